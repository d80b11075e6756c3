package squall.core.command;

import squall.api.Outcome;
import squall.core.model.MachineIds;
import squall.core.proto.Finish;
import squall.core.proto.Verdict;

/** Reads the reports in the log, whatever their case. */
public final class Finishes {
  private Finishes() {}

  /** The result that a report carries, final or not, or else an empty one. */
  public static Verdict result(Finish finish) {
    return switch (finish.getKindCase()) {
      case COMPLETED -> finish.getCompleted();
      case PROVISIONAL -> finish.getProvisional();
      case REFERRED -> finish.getReferred().getResult();
      case PASSED_AGAIN -> finish.getPassedAgain().getResult();
      case LAST_WORDS -> finish.getLastWords();
      default -> Verdict.getDefaultInstance();
    };
  }

  /** The same report with another {@link #result}. It must carry one. */
  public static Finish withResult(Finish finish, Verdict result) {
    Finish.Builder other = finish.toBuilder();
    switch (finish.getKindCase()) {
      case COMPLETED -> other.setCompleted(result);
      case PROVISIONAL -> other.setProvisional(result);
      case REFERRED -> other.getReferredBuilder().setResult(result);
      case PASSED_AGAIN -> other.getPassedAgainBuilder().setResult(result);
      case LAST_WORDS -> other.setLastWords(result);
      default -> throw new IllegalArgumentException(finish.getKindCase() + " has no result.");
    }
    return other.build();
  }

  /** How the report ends the attempt of a worker that holds its lease. It must be one that does. */
  static Ending.Reported ending(Finish finish, String worker) {
    return switch (finish.getKindCase()) {
      case COMPLETED -> new Ending.Completed(finish.getCompleted());
      case RELEASED -> new Ending.Released(finish.getReleased());
      case UNDELIVERED -> new Ending.Released(finish.getUndelivered());
      case MOVED -> new Ending.Moved(finish.getMoved());
      case OUTGREW -> new Ending.Outgrew(finish.getOutgrew());
      case SLICED -> new Ending.Sliced(finish.getSliced());
      case SETUP_FAILED -> new Ending.SetupFailed(finish.getSetupFailed());
      case NO_ROOM -> new Ending.NoRoom(finish.getNoRoom());
      case SHUT_DOWN -> new Ending.ShutDown(finish.getShutDown());
      case TERM_TO_ALL -> new Ending.TermToAll(finish.getTermToAll());
      case STOPPED_WORKER -> new Ending.StoppedWorker(finish.getStoppedWorker());
      case TROUBLED ->
          new Ending.Troubled(finish.getTroubled().getReport(), finish.getTroubled().getExited());
      case REFERRED ->
          new Ending.Referred(
              finish.getReferred().getReport(), ranOn(finish, worker), machine(finish, worker));
      case PASSED_AGAIN ->
          new Ending.PassedAgain(
              finish.getPassedAgain().getReport(), ranOn(finish, worker), machine(finish, worker));
      case ERASED -> new Ending.Erased(finish.getErased(), machine(finish, worker));
      // Its holder takes the lease to be over, and has stopped the job.
      case LAST_WORDS, OUTLIVED, FAILED_UNHEARD ->
          new Ending.Released(Verdict.newBuilder().setOutcome(Outcome.OUTCOME_RELEASED).build());
      case PROVISIONAL, OWED, KIND_NOT_SET ->
          throw new IllegalArgumentException(finish.getKindCase() + " ends no attempt.");
    };
  }

  /** The report's result, for another machine to record. */
  static Verdict ranOn(Finish finish, String worker) {
    return result(finish).toBuilder().setRanOn(worker).build();
  }

  private static String machine(Finish finish, String worker) {
    return MachineIds.of(worker, finish.getInstance());
  }
}

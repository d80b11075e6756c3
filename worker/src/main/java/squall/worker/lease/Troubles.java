package squall.worker.lease;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import squall.api.Attempt;
import squall.api.Finding;
import squall.api.Inquiry;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Report;
import squall.api.Strikes;
import squall.worker.AttemptResult;
import squall.worker.Callbacks;
import squall.worker.Scheduler;
import squall.worker.Texts;
import squall.worker.Trouble;
import squall.worker.blame.WorkKind;
import squall.worker.capacity.SlotThrottle;

/**
 * Hands back the attempts that met trouble on this machine. A job that may have caused it, as by
 * filling the disk, gets its verdict once it has enough {@link Strikes}, or if no other machine
 * could run it.
 */
final class Troubles {
  /** After so many jobs in a row were blamed, the rest of their sweep is not tried again. */
  private static final int ENOUGH_BLAMED = 3;

  private static final long ANSWER_MS = 3_000;

  /**
   * What a job's earlier attempts make of one more trouble.
   *
   * @param stands it is the job's own doing, if the attempt has not got on
   * @param standsAnyway it is so even if it has
   * @param oftenHere the job has met it again and again, but only on this machine
   */
  record Past(boolean stands, boolean standsAnyway, boolean oftenHere) {
    private static final Past NONE = new Past(false, false, false);

    static Past of(Lease lease, String worker) {
      if (lease.getAttemptsCount() == 0) {
        return NONE;
      }
      List<Attempt> troubled = lease.getAttemptsList().stream().filter(Strikes::isTrouble).toList();
      return new Past(
          Strikes.stands(lease, Strikes::isTrouble, /* gotOn= */ false),
          Strikes.stands(lease, Strikes::isTrouble, /* gotOn= */ true),
          troubled.size() >= Strikes.TO_STAND
              && troubled.stream().allMatch(it -> it.getWorker().equals(worker)));
    }
  }

  private static final String VOID_PASS =
      "squall: its exit code does not count as a pass, as it may have found nothing to run.\n";

  private final Scheduler scheduler;
  private final SlotThrottle throttle;
  private final IntSupplier busySlots;
  private final BiConsumer<HeldLease, Report> report;
  private final Consumer<Inquiry> inquire;

  /** By job: what is to hear whether another machine could run it. */
  private final Map<String, Consumer<Boolean>> asking = new HashMap<>();

  private @Nullable WorkKind blamedKind;
  private int blamedInARow;

  Troubles(
      Scheduler scheduler,
      SlotThrottle throttle,
      IntSupplier busySlots,
      BiConsumer<HeldLease, Report> report,
      Consumer<Inquiry> inquire) {
    this.scheduler = scheduler;
    this.throttle = throttle;
    this.busySlots = busySlots;
    this.report = report;
    this.inquire = inquire;
  }

  void onSuccess() {
    blamedInARow = 0;
    throttle.onSuccess();
  }

  /** Finds out, now or within seconds, whether the job is to blame for its attempt's trouble. */
  CompletableFuture<Boolean> judge(
      HeldLease lease, Past past, AttemptResult ending, boolean gotOn) {
    if (!requireNonNull(ending.trouble()).mayBeJobsDoing()) {
      return completedFuture(false);
    }
    boolean likeTheLast =
        blamedInARow >= ENOUGH_BLAMED
            && lease.kind.equals(blamedKind)
            && !lease.command.wasGivenUp()
            && !isVoidPass(lease, ending);
    boolean proven = gotOn ? past.standsAnyway() : past.stands();
    if (likeTheLast || proven || lease.mayNotRunAgain() || gotOn || !past.oftenHere()) {
      return completedFuture(likeTheLast || proven);
    }
    CompletableFuture<Boolean> isBlamed = new CompletableFuture<>();
    asking.put(lease.jobId(), anotherMayFit -> isBlamed.complete(!anotherMayFit));
    inquire.accept(
        Inquiry.newBuilder().setJobId(lease.jobId()).setEpoch(lease.ref.getEpoch()).build());
    scheduler.schedule(ANSWER_MS, () -> answer(lease.jobId(), true));
    return isBlamed;
  }

  /** Ends the lease, once it is known who is to blame. */
  void onTrouble(
      HeldLease lease, AttemptResult ending, Trouble trouble, CompletableFuture<Boolean> isBlamed) {
    if (!isBlamed.getNow(false)) {
      throttle.onTrouble(trouble, busySlots.getAsInt());
    }
    whenKnown(
        isBlamed,
        blamed -> {
          if (blamed) {
            blame(lease, ending);
          } else {
            handBack(lease, ending, trouble);
          }
        });
  }

  void whenKnown(CompletableFuture<Boolean> isBlamed, Consumer<Boolean> task) {
    if (isBlamed.isDone()) {
      task.accept(isBlamed.join());
    } else {
      Callbacks.then(isBlamed, scheduler, task);
    }
  }

  /** What is recorded for a job that is blamed. */
  static AttemptResult verdict(HeldLease lease, AttemptResult ending) {
    return isVoidPass(lease, ending)
        ? AttemptResult.of(Outcome.OUTCOME_FAILED, -1, Texts.detail(ending.output()) + VOID_PASS)
        : ending.withoutTrouble();
  }

  void onFinding(Finding finding) {
    answer(finding.getJobId(), finding.getOthers() > 0 || finding.getMayMissOthers());
  }

  private void answer(String jobId, boolean anotherMayFit) {
    Consumer<Boolean> asker = asking.remove(jobId);
    if (asker != null) {
      asker.accept(anotherMayFit);
    }
  }

  private void blame(HeldLease lease, AttemptResult ending) {
    blamedInARow = lease.kind.equals(blamedKind) ? blamedInARow + 1 : 1;
    blamedKind = lease.kind;
    throttle.forgive();
    report.accept(lease, LeaseReports.completion(lease, verdict(lease, ending)));
  }

  private static boolean isVoidPass(HeldLease lease, AttemptResult ending) {
    return ending.trouble() != null && ending.trouble().voidsPass() && ending.passed(lease.skipOn);
  }

  /** Only a doubt counts against the job. */
  private void handBack(HeldLease lease, AttemptResult ending, Trouble trouble) {
    if (lease.mayNotRunAgain()) {
      String output = Texts.detail(ending.output()) + "\nsquall: it met trouble: " + trouble.what();
      report.accept(
          lease, LeaseReports.release(lease, Outcome.OUTCOME_MACHINE_IN_DOUBT, output, ending));
      return;
    }
    Outcome outcome =
        trouble.mayBeJobsDoing() ? Outcome.OUTCOME_MACHINE_IN_DOUBT : Outcome.OUTCOME_RELEASED;
    String detail = (trouble.mayBeJobsDoing() ? "it met trouble: " : "") + trouble.what();
    report.accept(lease, LeaseReports.release(lease, outcome, detail, ending));
  }
}

package squall.worker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collections;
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

/**
 * Hands back the attempts that met trouble on this machine. A job that may have caused it, as by
 * filling the disk, gets its verdict once it has met trouble often enough.
 */
final class Troubles {
  /**
   * A job is blamed after so many doubts, unless all were this machine's and there are other
   * machines.
   */
  private static final int ENOUGH_DOUBTS = 4;

  /** After so many jobs in a row were blamed, the rest of their sweep is not tried again. */
  private static final int ENOUGH_BLAMED = 3;

  /** Or after so many, if all were. */
  private static final int MOST_DOUBTS = 15;

  private static final long ANSWER_MS = 3_000;

  /**
   * How many of a job's earlier attempts met trouble that it may have caused, and how many here.
   */
  record Past(int troubles, int here) {
    private static final Past NONE = new Past(0, 0);

    static Past of(Lease lease, String worker) {
      if (lease.getAttemptsCount() == 0) {
        return NONE;
      }
      List<String> workers =
          lease.getAttemptsList().stream()
              .filter(
                  it ->
                      it.getOutcome() == Outcome.OUTCOME_MACHINE_IN_DOUBT
                          && Trouble.isBehind(it.getCause()))
              .map(Attempt::getWorker)
              .toList();
      return new Past(workers.size(), Collections.frequency(workers, worker));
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
  CompletableFuture<Boolean> judge(HeldLease lease, Past past, AttemptResult ending) {
    if (!requireNonNull(ending.trouble()).mayBeJobsDoing()) {
      return completedFuture(false);
    }
    boolean likeTheLast =
        blamedInARow >= ENOUGH_BLAMED
            && lease.kind.equals(blamedKind)
            && !lease.neverRan
            && !isVoidPass(lease, ending);
    boolean proven =
        past.troubles() >= (past.troubles() > past.here() ? ENOUGH_DOUBTS : MOST_DOUBTS);
    if (likeTheLast || proven || lease.mayNotRunAgain() || past.troubles() < ENOUGH_DOUBTS) {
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
    var _ =
        isBlamed.thenAccept(
            blamed -> {
              if (blamed) {
                blame(lease, ending);
              } else {
                handBack(lease, ending, trouble);
              }
            });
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
    report.accept(lease, lease.completion(verdict(lease, ending)));
  }

  private static boolean isVoidPass(HeldLease lease, AttemptResult ending) {
    return ending.trouble() != null && ending.trouble().voidsPass() && ending.passed(lease.skipOn);
  }

  /** Only a doubt counts against the job. */
  private void handBack(HeldLease lease, AttemptResult ending, Trouble trouble) {
    if (lease.mayNotRunAgain()) {
      String output = Texts.detail(ending.output()) + "\nsquall: it met trouble: " + trouble.what();
      report.accept(lease, lease.release(Outcome.OUTCOME_MACHINE_IN_DOUBT, output, ending));
      return;
    }
    Outcome outcome =
        trouble.mayBeJobsDoing() ? Outcome.OUTCOME_MACHINE_IN_DOUBT : Outcome.OUTCOME_RELEASED;
    String detail = (trouble.mayBeJobsDoing() ? "it met trouble: " : "") + trouble.what();
    Report.Builder release = lease.release(outcome, detail, ending).toBuilder();
    ending.addFailedCasesTo(release.getReleaseBuilder());
    report.accept(lease, release.build());
  }
}

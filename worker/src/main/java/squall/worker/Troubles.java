package squall.worker;

import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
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

  /** Begins the detail of an attempt whose trouble counts against its job. */
  static final String IN_DOUBT = "it met trouble: ";

  private static final String VOID_PASS =
      "squall: its exit code does not count as a pass, as it may have found nothing to run.\n";

  private final SlotThrottle throttle;
  private final Witness witness;
  private final IntSupplier busySlots;
  private final BiConsumer<HeldLease, Report> report;
  private String blamedFamily = "";
  private int blamedInARow;

  Troubles(
      SlotThrottle throttle,
      Witness witness,
      IntSupplier busySlots,
      BiConsumer<HeldLease, Report> report) {
    this.throttle = throttle;
    this.witness = witness;
    this.busySlots = busySlots;
    this.report = report;
  }

  void onSuccess() {
    blamedInARow = 0;
    throttle.onSuccess();
  }

  void onTrouble(Failure failure, Trouble trouble) {
    Failure.Background job = failure.background();
    boolean likeTheLast =
        blamedInARow >= ENOUGH_BLAMED && job.family().equals(blamedFamily) && !isVoidPass(failure);
    if (trouble.mayBeJobsDoing() && (likeTheLast || isProvenElsewhere(job))) {
      blame(failure);
      return;
    }
    throttle.onTrouble(trouble, busySlots.getAsInt());
    if (trouble.mayBeJobsDoing() && job.troubles() >= ENOUGH_DOUBTS) {
      witness.fleet(
          fleet -> {
            if (fleet.isOnlyMachine()) {
              blame(failure);
            } else {
              handBack(failure, trouble);
            }
          });
    } else {
      handBack(failure, trouble);
    }
  }

  private static boolean isProvenElsewhere(Failure.Background job) {
    return job.troubles()
        >= (job.troubles() > job.ourTroubles() ? ENOUGH_DOUBTS : Judge.MOST_DOUBTS);
  }

  private void blame(Failure failure) {
    String family = failure.background().family();
    blamedInARow = family.equals(blamedFamily) ? blamedInARow + 1 : 1;
    blamedFamily = family;
    throttle.forgive();
    AttemptResult ending = failure.ending();
    if (isVoidPass(failure)) {
      ending =
          AttemptResult.of(Outcome.OUTCOME_FAILED, -1, Texts.detail(ending.output()) + VOID_PASS);
    }
    report.accept(failure.claim(), failure.claim().completion(ending));
  }

  private static boolean isVoidPass(Failure failure) {
    AttemptResult ending = failure.ending();
    return ending.trouble() != null
        && ending.trouble().voidsPass()
        && ending.passed(failure.claim().skipOn);
  }

  /** Only a doubt counts against the job. */
  private void handBack(Failure failure, Trouble trouble) {
    Outcome outcome =
        trouble.mayBeJobsDoing() ? Outcome.OUTCOME_MACHINE_IN_DOUBT : Outcome.OUTCOME_RELEASED;
    HeldLease claim = failure.claim();
    String detail = (trouble.mayBeJobsDoing() ? IN_DOUBT : "") + trouble.what();
    report.accept(claim, claim.release(outcome, detail, failure.ending()));
  }
}

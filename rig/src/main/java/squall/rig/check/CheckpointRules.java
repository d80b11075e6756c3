package squall.rig.check;

import java.util.HashSet;
import java.util.Set;
import squall.rig.history.SavePoint;

/**
 * Checks what each lease resumed from against what earlier leases saved. Epochs and sequences
 * decide this, so it needs no clock, and records may come in any order.
 */
final class CheckpointRules {
  private record Withheld(String job, int writer, long sequence, int digest) {}

  private final Violations violations;
  private final Set<Withheld> withheld = new HashSet<>();

  CheckpointRules(Violations violations) {
    this.violations = violations;
  }

  void resumed(Attempt attempt, SavePoint from) {
    attempt.resumedSequence = from.getSequence();
    attempt.resumedDigest = from.getDigest();
    attempt.resumedWriter = from.getWriterEpoch();
    attempt.resumedWorkMs = from.getWorkMs();
    boolean byEarlierHolder = from.getWriterEpoch() > 0 && from.getWriterEpoch() < attempt.epoch;
    if (from.getSequence() > 0 && !byEarlierHolder) {
      breach(attempt, "no earlier holder of this job wrote it");
    }
    compareWithOthers(attempt);
  }

  void saved(Attempt attempt, SavePoint point) {
    if (point.getSequence() > attempt.savedSequence) {
      attempt.savedSequence = point.getSequence();
      attempt.savedDigest = point.getDigest();
      attempt.savedWorkMs = point.getWorkMs();
      compareWithOthers(attempt);
    }
  }

  /** Only such a save may take effect after its lease. Its record must come before the retry's. */
  void withheld(String job, SavePoint save) {
    withheld.add(new Withheld(job, save.getWriterEpoch(), save.getSequence(), save.getDigest()));
  }

  /** Only the holder that records its failure may bring it in. Any later run voids it. */
  private boolean resumedWithheld(Attempt run, Attempt between) {
    return between.records
        && between.savedSequence == 0
        && between.resumedWriter <= run.resumedWriter
        && withheld.contains(
            new Withheld(run.job.id, run.resumedWriter, run.resumedSequence, run.resumedDigest));
  }

  private void compareWithOthers(Attempt attempt) {
    for (Attempt other = attempt.job.attempts; other != null; other = other.next) {
      if (other.epoch < attempt.epoch) {
        compare(other, attempt);
      } else if (other.epoch > attempt.epoch) {
        compare(attempt, other);
      }
    }
  }

  private void compare(Attempt earlier, Attempt later) {
    if (later.resumedSequence == Attempt.UNKNOWN) {
      return;
    }
    requireReached(later, earlier.savedSequence, earlier.savedDigest, earlier, "saved");
    requireReached(later, earlier.resumedSequence, earlier.resumedDigest, earlier, "resumed from");
    if (earlier.resumedSequence != Attempt.UNKNOWN
        && later.resumedSequence > earlier.resumedSequence
        && later.resumedWriter < earlier.epoch
        && !resumedWithheld(later, earlier)) {
      violations.add(
          Promise.ONE_RESULT,
          later.job.id,
          "Checkpoint %d of epoch %d was saved after epoch %d was granted."
              .formatted(later.resumedSequence, later.resumedWriter, earlier.epoch));
    }
  }

  private void requireReached(Attempt later, long sequence, int digest, Attempt by, String verb) {
    if (later.resumedSequence < sequence) {
      breach(later, "epoch " + by.epoch + " " + verb + " checkpoint " + sequence);
    } else if (sequence > 0 && later.resumedSequence == sequence && later.resumedDigest != digest) {
      breach(later, "its bytes are not those that epoch " + by.epoch + " " + verb);
    }
  }

  private void breach(Attempt attempt, String but) {
    String from =
        attempt.resumedSequence == 0 ? "nothing" : "checkpoint " + attempt.resumedSequence;
    violations.add(
        Promise.LATEST_CHECKPOINT,
        attempt.job.id,
        "Epoch " + attempt.epoch + " resumed from " + from + ", but " + but + ".");
  }
}

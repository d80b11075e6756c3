package squall.worker.reports;

import java.util.List;
import java.util.stream.Stream;
import squall.api.Attempt;
import squall.api.Case;
import squall.api.FailedCases;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.SavedFailures;

/**
 * The failures that an attempt had shown when it was handed back. The next attempt takes them as if
 * its checkpoint had them, and its own saves carry on those that it has not run again.
 */
final class ReleasedFailures {
  /** Leaves room for the tags and the count. */
  private static final int ROOM_BYTES = Limits.FAILED_CASES_BYTES - 24;

  private static final int MOST_KEYS = ROOM_BYTES / Long.BYTES;

  private ReleasedFailures() {}

  /** The first of them keep their names. */
  static FailedCases encode(SavedFailures all) {
    SavedFailures.Builder shown =
        SavedFailures.newBuilder()
            .addAllKeys(all.getKeysList().subList(0, Math.min(MOST_KEYS, all.getKeysCount())))
            .setTooMany(all.getTooMany() || all.getKeysCount() > MOST_KEYS);
    for (Case one : all.getCasesList()) {
      if (shown.addCases(one).build().getSerializedSize() > ROOM_BYTES) {
        shown.removeCases(shown.getCasesCount() - 1);
        break;
      }
    }
    return FailedCases.newBuilder().setShown(shown).setShownCount(all.getKeysCount()).build();
  }

  static boolean anyIn(Lease lease) {
    return Stream.concat(
            lease.getAttemptsList().stream().map(Attempt::getFailedCases),
            lease.getFailedRunsMap().values().stream())
        .anyMatch(FailedCases::hasShown);
  }

  /** Those that its checkpoint has not taken in. */
  static FailureSet of(Lease lease) {
    SavedFailures saved = lease.getCheckpoint().getFailures();
    FailureSet set = new FailureSet();
    for (Attempt attempt : lease.getAttemptsList()) {
      FailedCases failed = attempt.getFailedCases();
      if (attempt.getEpoch() >= saved.getFromEpoch() && !attempt.getErased()) {
        // A save has room for more, and may have had them all.
        boolean lacksSome =
            failed.getShown().getTooMany() && saved.getKeysCount() < failed.getShownCount();
        set.addAll(FailureSet.of(failed.getShown().toBuilder().setTooMany(lacksSome).build()));
      }
    }
    for (FailedCases run :
        saved.getFromEpoch() == 0 ? lease.getFailedRunsMap().values() : List.<FailedCases>of()) {
      // A rerun is the way out for a job with too many, or with reports of ever new names.
      set.addAll(FailureSet.of(run.getShown().toBuilder().clearTooMany().build()).inAnyReport());
    }
    return set;
  }
}

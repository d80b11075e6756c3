package squall.worker.reports;

import static squall.api.CaseState.CASE_STATE_PASSED;
import static squall.api.CaseState.CASE_STATE_SKIPPED;

import java.util.LinkedHashSet;
import java.util.Set;
import squall.api.CaseTrail;
import squall.api.CaseTrails;
import squall.api.Lease;
import squall.worker.reports.CasePlaces.Found;

/** Writes what {@link CaseTrails} reads. */
final class Trails {
  private static final int MOST_PARTS = 64;
  private static final int MOST_PASSES = 2_048;
  private static final int MOST_SKIPS = 1_024;

  private Trails() {}

  /** That of the checkpoint which an attempt began with, and then what a reading of it shows. */
  static CaseTrail after(Lease lease, Reading reading) {
    CaseTrail.Builder trail = lease.getCheckpoint().getFailures().getTrail().toBuilder();
    if (trail.getPartsCount() >= MOST_PARTS) {
      dropOldest(trail);
    }
    Set<Integer> passed = new LinkedHashSet<>();
    Set<Integer> unpassed = new LinkedHashSet<>();
    Set<Integer> skipped = new LinkedHashSet<>();
    CaseTrail.Part.Builder own = CaseTrail.Part.newBuilder().setEpoch(lease.getEpoch());
    for (Found found : reading.cases) {
      (found.is(CASE_STATE_PASSED) ? passed : unpassed).add(found.hash());
      if (found.is(CASE_STATE_SKIPPED)) {
        boolean isDeclared = Clearing.isDeclared(lease, found.name());
        skipped.addAll(CaseTrails.hashesOfSkip(found.one(), isDeclared));
        own.setSkipsUndeclared(own.getSkipsUndeclared() || !isDeclared);
      }
    }
    passed.removeAll(unpassed);
    int passes = trail.getPartsList().stream().mapToInt(CaseTrail.Part::getPassedCount).sum();
    int skips = trail.getPartsList().stream().mapToInt(CaseTrail.Part::getSkippedCount).sum();
    passed.stream().limit(Math.max(0, MOST_PASSES - passes)).forEach(own::addPassed);
    skipped.stream().limit(Math.max(0, MOST_SKIPS - skips)).forEach(own::addSkipped);
    return trail.addParts(own.setSkipsMore(own.getSkippedCount() < skipped.size())).build();
  }

  /** Its passes then clear nothing, and the next part answers for its skips. */
  private static void dropOldest(CaseTrail.Builder trail) {
    CaseTrail.Part oldest = trail.getParts(0);
    CaseTrail.Part.Builder next = trail.removeParts(0).getPartsBuilder(0);
    next.addAllSkipped(oldest.getSkippedList())
        .setSkipsMore(next.getSkipsMore() || oldest.getSkipsMore())
        .setSkipsUndeclared(next.getSkipsUndeclared() || oldest.getSkipsUndeclared());
  }
}

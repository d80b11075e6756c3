package squall.worker;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Which recent sweeps this machine has shown that it can pass, and which only others have. */
final class Passes {
  private static final int REMEMBERED = 1_000;

  private final SequencedMap<String, Boolean> passedHere = new LinkedHashMap<>();

  void onPassHere(HeldLease claim) {
    note(claim, true);
  }

  /** That job had failed here. */
  void onPassElsewhere(HeldLease claim) {
    note(claim, passedHere.getOrDefault(claim.family, false));
  }

  /** Whether a job of its sweep has failed here and then passed, and none has passed here. */
  boolean areAllElsewhere(HeldLease claim) {
    return !passedHere.getOrDefault(claim.family, true);
  }

  private void note(HeldLease claim, boolean here) {
    if (claim.jobId().contains(":")) {
      passedHere.putLast(claim.family, here);
      if (passedHere.size() > REMEMBERED) {
        passedHere.pollFirstEntry();
      }
    }
  }
}

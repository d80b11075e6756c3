package squall.core.model;

import java.util.List;
import squall.api.Attempt;
import squall.api.Outcome;
import squall.core.proto.Ended;
import squall.core.proto.LostLease;

/**
 * The leases of one job that ended without their holders' word. Those that ran out in formats up to
 * 11 are known only from its attempts, and have no secret.
 */
public record LostLeases(List<LostLease> kept, List<Attempt> attempts) {
  public static LostLeases of(Ended record) {
    return new LostLeases(record.getLostList(), record.getEarlierList());
  }

  public boolean isEmpty() {
    return kept.isEmpty() && attempts.stream().noneMatch(LostLeases::isLost);
  }

  /** The fence for late word. */
  public boolean wasHeld(int epoch, int secret) {
    return kept.stream()
        .filter(it -> it.getEpoch() == epoch)
        .findAny()
        .map(it -> it.getHolder() == 0 || it.getHolder() == secret)
        .orElseGet(() -> attempts.stream().anyMatch(it -> isLost(it) && it.getEpoch() == epoch));
  }

  private static boolean isLost(Attempt attempt) {
    return attempt.getOutcome() == Outcome.OUTCOME_LOST;
  }
}

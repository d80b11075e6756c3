package squall.server.speed;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import squall.api.SpeedReport;
import squall.server.proto.SpeedQuestion;

/** The kinds of job in the latest reports at one server. A census brings only their tables. */
public final class WantedKinds {
  /** When each was last heard of, oldest first. */
  private final Int2LongLinkedOpenHashMap heardMs = new Int2LongLinkedOpenHashMap();

  public void add(SpeedReport report, long nowMs) {
    for (int i = 0; i < Lateness.jobsIn(report); i++) {
      heardMs.putAndMoveToLast(report.getKinds(i), nowMs);
    }
    while (heardMs.size() > LifeTables.MOST_KINDS) {
      heardMs.removeFirstLong();
    }
  }

  /** Forgets those from before that time. */
  public SpeedQuestion since(long fromMs) {
    while (!heardMs.isEmpty() && heardMs.get(heardMs.firstIntKey()) < fromMs) {
      heardMs.removeFirstLong();
    }
    return SpeedQuestion.newBuilder().addAllKinds(heardMs.keySet()).build();
  }
}

package squall.server.call;

import squall.replication.Cluster;
import squall.replication.TimeStanding;

/** The guard for calls that give something up because of its age. */
public final class Ages {
  private Ages() {}

  public static void requireKnown(Cluster cluster) {
    if (cluster.timeStanding() != TimeStanding.AGREED) {
      throw Refusal.Kind.UNAVAILABLE.because(
          "The servers have not agreed on the time, so this one cannot tell what is old. Nothing"
              + " was changed. `squall cluster status` shows their clocks.");
    }
  }
}

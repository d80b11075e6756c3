package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.platform.sim.SimNetwork;
import squall.platform.sim.SimNetwork.BadLink;
import squall.replication.SimCluster.Box;
import squall.replication.wire.Frame;

class ProbeTurnsTest {
  @ParameterizedTest
  @CsvSource({"0.05, 0", "0, 40"})
  void nineServersProbeNoMoreEachThanThreeAndStillNameABadOneInTime(double loss, long delayMs) {
    SimCluster cluster = SimCluster.of(9, 3, 3, Tuning.DEFAULT);
    AtomicInteger probes = new AtomicInteger();
    cluster.world.network().setFilter(sent -> probes.addAndGet(isProbe(sent) ? 1 : 0) >= 0);
    cluster.world.runFor(2_000);
    assertThat(probes.get() / 2 / 9).isBetween(18, 22);

    Box bad = cluster.box("e");
    cluster.world.network().setBadLink(bad.host, new BadLink(loss, 100_000_000, delayMs));

    cluster.within(10_000, bad.node()::isSlow);
  }

  private static boolean isProbe(SimNetwork.Envelope sent) {
    try {
      Frame frame = Frame.parseFrom(sent.message());
      return frame.hasProbe() && !frame.getProbe().getEcho();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }
}

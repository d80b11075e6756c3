package squall.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.simulation.Lab.ENDLESS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.SubmitReply;
import squall.simulation.cluster.Reply;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.SimServer;

/** More calls than can be served: what waits is bounded, and what is too late never runs. */
final class OverloadTest {
  private static final int BUFFER_BYTES = 256 << 10;

  private final List<Reply<SubmitReply>> replies = new ArrayList<>();

  /** The cut heals at several moments, since calls wait in waves of three seconds. */
  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1_400, 2_100})
  void aFloodDuringAnOutageStaysBoundedAndNothingOfItRunsAfterItsDeadline(int longerMs) {
    Lab lab = new Lab(Setup.standard(1).withBufferBytes(BUFFER_BYTES));
    SimServer survivor = lab.anyBut(lab.leaderOf(0));
    lab.stage.world().network().isolate(survivor.host());
    lab.sim.runFor(1_000);

    long mostWaiting = 0;
    for (int atMs = 0; atMs < 10_000 + longerMs; atMs += 5) {
      offer(lab, survivor, 1);
      lab.sim.runFor(5);
      mostWaiting = Math.max(mostWaiting, requireNonNull(survivor.process()).waitingBytes());
    }
    lab.sim.runFor(5_000);
    lab.stage.world().network().heal();
    lab.sim.runFor(10_000);

    assertThat(mostWaiting).isBetween(BUFFER_BYTES / 10L, (long) BUFFER_BYTES);
    assertThat(replies).hasSizeGreaterThanOrEqualTo(2_000).noneMatch(Reply::isOk);
    assertThat(lab.truth.submitted()).isZero();
    assertThat(requireNonNull(survivor.process()).waitingBytes()).isZero();
  }

  @Test
  void callsThatWaitedInAServerThroughALongPauseAreDropped() {
    Lab lab = new Lab(1);
    SimServer front = lab.anyBut(lab.leaderOf(0));
    lab.stage.world().network().isolate(front.host());
    lab.sim.runFor(1_000);
    IntStream.range(0, 100).forEach(_ -> offer(lab, front, 1));
    lab.sim.runFor(100);

    front.host().pause();
    lab.stage.world().network().heal();
    lab.sim.runFor(10_000);
    front.host().resume();
    lab.sim.runFor(10_000);

    assertThat(lab.truth.submitted()).isZero();
  }

  /** The first server by name does the counting. What it let in is saved once it is back. */
  @ParameterizedTest
  @ValueSource(ints = {2_700, 3_000, 3_300, 3_600})
  void theBacklogLimitHoldsToAFewPercentWhileTheServerThatCountsIsCutOff(int cutMs) {
    Lab lab = new Lab(Setup.standard(3).withBacklogLimit(1_000));
    List<SimServer> servers = lab.servers();
    lab.stage.world().network().isolate(servers.getFirst().host());
    lab.stage.after(cutMs, lab.stage.world().network()::heal);

    for (int wave = 0; wave < 8; wave++) {
      servers.forEach(server -> IntStream.range(0, 100).forEach(_ -> offer(lab, server, 10)));
      lab.sim.runFor(500);
    }
    lab.sim.runFor(10_000);

    assertThat(lab.truth.submitted()).isBetween(1_000L, 1_050L);
  }

  private void offer(Lab lab, SimServer server, int jobs) {
    lab.sim.wire().call(server, lab.submission(jobs, ENDLESS).call(), replies::add);
  }
}

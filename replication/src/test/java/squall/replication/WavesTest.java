package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import squall.replication.SimCluster.Box;

/** Which messages a leader spares itself, and that its reads stay true without them. */
class WavesTest {
  private final SimCluster cluster = SimCluster.of(3, 1, 3, Tuning.DEFAULT);
  private final Box leader = cluster.leader(0);
  private final Wires wires = new Wires(cluster.world);
  private final List<Answer> reads = new ArrayList<>();

  @BeforeEach
  void callsComeInWaves() {
    leader.node().setCallsComeInWaves(true);
    cluster.boxes().forEach(box -> box.host.disk().setLatency(0.2, 0.4));
    cluster.world.network().setDelay(0.1, 0.2);
    cluster.world.runFor(500);
    wires.seen.clear();
  }

  @Test
  void aWavesEntriesLeaveTogetherAndConfirmItsReads() {
    sendWave();
    cluster.world.runFor(10);

    assertThat(reads).singleElement().isInstanceOf(Answer.Value.class);
    assertThat(appends()).containsExactly(2, 2);
  }

  @Test
  void readsDoNotWaitLongForDisksThatStall() {
    cluster.others(leader).forEach(box -> box.host.disk().setStalled(true));
    sendWave();
    cluster.world.runFor(5);
    cluster.propose(leader, 0, 10, _ -> {});
    cluster.world.runFor(5);

    assertThat(reads).singleElement().isInstanceOf(Answer.Value.class);
  }

  @Test
  void anAcknowledgementOfAnEarlierEntryConfirmsNoRead() {
    wires.block(sent -> sent.message().hasAck());
    sendWave();
    Wires.Sent earlier = wires.await(sent -> sent.message().hasAck());
    cluster.query(leader, 0, reads::add);
    cluster.world.runFor(10);

    wires.deliver(earlier);
    cluster.world.runFor(50);

    assertThat(reads).hasSize(1);
  }

  @Test
  void aPeekTakesNoMessageAtItsLeader() {
    leader.node().peek(0, ByteString.EMPTY, 1_000, cluster.clients, reads::add);
    cluster.world.runFor(10);

    assertThat(reads).singleElement().isInstanceOf(Answer.Value.class);
    assertThat(appends()).isEmpty();
  }

  private void sendWave() {
    cluster.query(leader, 0, reads::add);
    cluster.propose(leader, 0, 10, _ -> {});
    cluster.propose(leader, 0, 10, _ -> {});
  }

  /** How many entries each had. */
  private List<Integer> appends() {
    return wires.seen.stream()
        .filter(sent -> sent.message().hasAppend())
        .map(sent -> sent.message().getAppend().getEntriesCount())
        .toList();
  }
}

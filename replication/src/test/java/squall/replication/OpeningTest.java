package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.platform.sim.SimDisk;
import squall.replication.SimCluster.Box;

/** The command with which a machine opens its term. */
class OpeningTest {
  private final SimCluster cluster = SimCluster.of(3, 1, 3);
  private final List<Answer> answers = new ArrayList<>();
  private long terms;

  @Test
  void isAppendedThoughTheLeadersDiskFillsBeforeItsFirstCommit() {
    List<Boolean> wasFull = new ArrayList<>();
    cluster.boxes().forEach(Box::kill);
    cluster.boxes().forEach(box -> box.host.disk().setLatency(50, 50));
    cluster.boxes().forEach(Box::start);
    assertThat(cluster.world.runUntil(() -> elected().size() == 1, 20_000)).isTrue();
    Box leader = elected().getFirst();
    cluster
        .audits
        .getFirst()
        .openTermsWith(
            leadership -> {
              wasFull.add(leader.node().diskFull());
              leadership.propose(ByteString.copyFrom(Longs.toByteArray(--terms)), answers::add);
            });

    for (Box box : cluster.boxes()) {
      SimDisk disk = box.host.disk();
      disk.setCapacity(box.equals(leader) ? 0 : disk.usedBytes() + 2_000);
    }
    cluster.world.runFor(3_000);

    assertThat(wasFull).startsWith(true);
    assertThat(answers).first().isInstanceOf(Answer.Value.class);
  }

  private List<Box> elected() {
    return cluster.boxes().stream().filter(box -> box.node().counters().elections() > 0).toList();
  }
}

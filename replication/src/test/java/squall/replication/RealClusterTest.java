package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RealClusterTest {
  private static final int PARTITIONS = 3;

  @Test
  void commandsOutlastAnEmptiedDiskAndARestartOfAll(@TempDir Path folder) throws IOException {
    ReplicatedStateMachine.Factory ledgers =
        (_, _, state, log) -> new HashChainMachine(state, log, 100, HashChainMachine.Witness.NONE);
    Tuning small = Tuning.DEFAULT.withLog(1000, 256 << 10);
    try (var cluster = new RealCluster(folder, 3, PARTITIONS, small, ledgers)) {
      cluster.settle();
      IntStream.range(0, 600)
          .mapToObj(
              i -> cluster.propose(i % 2, i % PARTITIONS, ByteString.copyFrom(new byte[i * 9])))
          .toList()
          .forEach(CompletableFuture::join);
      List<Answer> heads = heads(cluster, 0);
      assertThat(heads)
          .allMatch(head -> HashChainMachine.Head.parse(((Answer.Value) head).bytes()).count() > 0);

      cluster.stop(2);
      MoreFiles.deleteRecursively(cluster.data(2));
      cluster.start(2);
      cluster.settle();
      assertThat(heads(cluster, 2)).isEqualTo(heads);

      for (int server = 0; server < 3; server++) {
        cluster.stop(server);
      }
      for (int server = 0; server < 3; server++) {
        cluster.start(server);
      }
      cluster.settle();
      assertThat(heads(cluster, 1)).isEqualTo(heads);
    }
  }

  private static List<Answer> heads(RealCluster cluster, int via) {
    return IntStream.range(0, PARTITIONS).mapToObj(p -> cluster.query(via, p)).toList();
  }
}

package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Servers of another release answer and have the data, so nobody is told to give them up. */
class HalfUpgradedTest {
  @Test
  void theStatusNamesTheReleaseAndNoServerThatAnswersCanBeGivenUp(@TempDir Path folder)
      throws IOException {
    ReplicatedStateMachine.Factory ledgers =
        (_, _, state, log) -> new HashChainMachine(state, log, 100, HashChainMachine.Witness.NONE);
    try (var cluster = new RealCluster(folder, 3, 1, Tuning.DEFAULT, ledgers)) {
      cluster.settle();
      cluster.stop(0);
      cluster.start(0, RealCluster.PROTOCOL + 1);
      Node upgraded = cluster.node(0);

      RealCluster.await(
          () -> problems(upgraded).matches(".*s1 runs release 0.5.0.*s2 runs release 0.5.0.*"));
      RealCluster.await(() -> problems(cluster.node(1)).contains("s0 runs a later release"));
      assertThat(problems(upgraded) + problems(cluster.node(1))).doesNotContain("--lost", "trust");
      CompletableFuture<Answer> lost = new CompletableFuture<>();
      upgraded.removeServer("s1", true, Runnable::run, lost::complete);
      assertThat(lost.join()).isInstanceOf(Answer.Refused.class).asString().contains("0.5.0");
      CompletableFuture<Answer> trusted = new CompletableFuture<>();
      upgraded.trustServer("s0", Set.of(), Runnable::run, trusted::complete);
      assertThat(trusted.join()).isInstanceOf(Answer.Refused.class).asString().contains("running");

      cluster.stop(2);
      RealCluster.await(() -> problems(upgraded).contains("remove s2 --lost"));
      assertThat(problems(upgraded)).doesNotContain("remove s1", "trust");
    }
  }

  private static String problems(Node node) {
    return String.join(" ", RealCluster.view(node).problems());
  }
}

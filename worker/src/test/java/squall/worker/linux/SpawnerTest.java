package squall.worker.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static squall.worker.linux.Namespaces.Extra.USER_NAMESPACE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpawnerTest {
  /** On a busy machine, that can reach the process which made the group before it has left. */
  @Test
  void aCommandThatKillsItsGroupAtOnceHasStarted() throws Exception {
    try (Descriptor nothing = Descriptor.open(Path.of("/dev/null"))) {
      for (int i = 0; i < 500; i++) {
        Child child =
            Spawner.spawn(SpawnRequest.chore("kill -KILL 0"), Spawner.UNMARKED, nothing, nothing);
        assertThat(child.await(60_000).orElseThrow().exitCode()).isEqualTo(137);
      }
    }
  }

  @Test
  void aJobWithNoImageIsNotBlamedForAPathThatCannotBeHidden(@TempDir Path dir) throws Exception {
    assumeTrue(
        new ProcessBuilder("unshare", "-Urm", "true").start().waitFor() == 0,
        "This system has no user namespaces.");
    // Its folder has become a file since the worker looked.
    Path token = Files.createFile(dir.resolve("cluster")).resolve("token");
    var view =
        new Namespaces(
            Set.of(USER_NAMESPACE), () -> List.of(token), List.of(), List.of(), false, null);

    try (Descriptor nothing = Descriptor.open(Path.of("/dev/null"))) {
      assertThatIOException()
          .isThrownBy(
              () ->
                  Spawner.spawn(
                      SpawnRequest.chore("true").with(view), Spawner.UNMARKED, nothing, nothing))
          .isNotInstanceOf(Spawner.CannotRun.class)
          .withMessageContaining("Not a directory");
    }
  }
}

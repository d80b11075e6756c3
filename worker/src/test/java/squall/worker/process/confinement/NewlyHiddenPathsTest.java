package squall.worker.process.confinement;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static squall.worker.linux.Namespaces.Extra.USER_NAMESPACE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import squall.worker.linux.EventLoop;
import squall.worker.linux.FolderEvents;
import squall.worker.linux.Namespaces;
import squall.worker.linux.SpawnRequest;
import squall.worker.process.outputs.Output;
import squall.worker.process.tree.ProcessTags;
import squall.worker.process.tree.ProcessTree;
import squall.worker.process.tree.Supervisor;

class NewlyHiddenPathsTest {
  @Test
  void aFileThatIsReplacedWhileAJobStartsIsHiddenFromIt(@TempDir Path dir) throws Exception {
    assumeTrue(
        new ProcessBuilder("unshare", "-Urm", "true").start().waitFor() == 0,
        "This system has no user namespaces.");
    Path token = Files.writeString(dir.resolve("token"), "old");
    var end = new CompletableFuture<ProcessTree.Result>();
    var loop = new EventLoop("jobs", end::completeExceptionally);
    var supervisor =
        new Supervisor(loop, new ProcessTags(new SplittableRandom(1)), Duration.ofSeconds(1));
    try (var events = new FolderEvents(loop)) {
      NewlyHiddenPaths.keep(() -> List.of(token), supervisor, events);
      // The job gets no cover, as if that had gone with the old file before the loop knew the job.
      Callable<SpawnRequest> command =
          () -> {
            Files.move(Files.writeString(dir.resolve("next"), "new"), token, ATOMIC_MOVE);
            CompletableFuture.runAsync(events::catchUp, loop).get();
            return SpawnRequest.chore("until [ -c \"$1\" ]; do sleep 0.02; done", token.toString())
                .with(
                    new Namespaces(
                        Set.of(USER_NAMESPACE), List::of, List.of(), List.of(), false, null));
          };
      var bounds = new ProcessTree.Bounds(Duration.ofSeconds(30), 0);
      supervisor.start(
          command,
          bounds,
          Output.withoutSecrets(),
          end::complete,
          _ -> {},
          end::completeExceptionally);
      loop.start();

      assertThat(end.get().succeeded()).isTrue();
    } finally {
      loop.stop();
      supervisor.close();
    }
  }
}

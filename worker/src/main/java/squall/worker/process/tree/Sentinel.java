package squall.worker.process.tree;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import squall.worker.linux.Child;
import squall.worker.linux.Descriptor;
import squall.worker.linux.EventLoop;
import squall.worker.linux.Processes;
import squall.worker.linux.SpawnRequest;
import squall.worker.linux.Spawner;

/**
 * An idle child of the worker, which only something that signals all of the worker's processes
 * would kill. Its death shows that jobs may have been cut short. It is in no job's group, and its
 * name keeps it from those who end all shells. Lives on the event loop.
 */
public final class Sentinel {
  private static final String SCRIPT = "printf squall-sentinel > /proc/$$/comm; read -r _";

  private record Post(Child shell, Descriptor leash) {}

  private final EventLoop loop;
  private Runnable onDeath = () -> {};
  private @Nullable Post post;
  private volatile long deaths;

  Sentinel(EventLoop loop) {
    this.loop = loop;
  }

  public void onDeath(Runnable listener) {
    onDeath = listener;
  }

  /** Makes sure that one lives, and returns how many have died. No job starts without this. */
  public long post() throws IOException {
    long before = deaths();
    if (post == null) {
      Descriptor.Pipe leash = Descriptor.Pipe.open();
      try (Descriptor input = leash.reader()) {
        Child shell = Spawner.spawn(SpawnRequest.chore(SCRIPT), Spawner.UNMARKED, input, input);
        post = new Post(shell, leash.writer());
        loop.watch(shell.exit(), () -> collect(shell));
      } catch (IOException e) {
        leash.writer().close();
        throw e;
      }
    }
    return before;
  }

  /** One counts from the moment that its signal is sent, though it may wait long for a core. */
  public long deaths() {
    if (post != null && Processes.isSignalledOrEnded(post.shell().pid())) {
      countDeath(post);
    }
    return deaths;
  }

  /** The same with no new look, for any thread. */
  long deathsCounted() {
    return deaths;
  }

  private void countDeath(Post dead) {
    dead.leash().close();
    post = null;
    deaths = deathsCounted() + 1;
    onDeath.run();
  }

  private void collect(Child shell) {
    if (post != null && post.shell().equals(shell)) {
      countDeath(post);
    }
    var _ = Child.reap(shell.pid());
    shell.exit().close();
  }

  /** Call it once the loop has stopped. */
  void close() throws InterruptedException {
    if (post != null) {
      post.leash().close();
      var _ = post.shell().await(1_000);
      post = null;
    }
  }
}

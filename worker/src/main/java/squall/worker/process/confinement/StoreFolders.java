package squall.worker.process.confinement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The folders of a shared store, which hold every team's files. They lie on a mount that may hang,
 * and jobs that need no store must start all the same. Any thread may call.
 */
public final class StoreFolders {
  private static final int PATIENCE_MS = 2_000;
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("squall-store").daemon().factory());

  /** A folder has one at a time. Its {@code answer} is empty if it takes too long. */
  private record Look(CompletableFuture<?> ended, CompletableFuture<Optional<Path>> answer) {}

  private static final Look NONE =
      new Look(CompletableFuture.completedFuture(true), new CompletableFuture<>());

  private final Map<Path, Look> looks = new ConcurrentHashMap<>();

  public void add(Path folder) {
    looks.putIfAbsent(folder, NONE);
  }

  /** The real paths of those that are there and answer. It may wait, so it is not for the loop. */
  List<Path> present() {
    List<Look> all =
        looks.keySet().stream().map(it -> looks.compute(it, StoreFolders::renewed)).toList();
    return all.stream().flatMap(look -> look.answer.join().stream()).toList();
  }

  private static Look renewed(Path folder, Look last) {
    if (!last.ended.isDone()) {
      return last;
    }
    var real = CompletableFuture.supplyAsync(() -> realPath(folder), THREADS);
    return new Look(
        real, real.copy().completeOnTimeout(Optional.empty(), PATIENCE_MS, MILLISECONDS));
  }

  private static Optional<Path> realPath(Path folder) {
    try {
      return Optional.of(folder.toRealPath());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}

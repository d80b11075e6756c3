package squall.worker.process;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.File;

/**
 * Hollow files with the names and sizes of an attempt's files, outside its folders. A job may
 * remove its own files, so their loss shows nothing. But a cleaner that picks one by name or size
 * also takes its twin. {@link Seal} catches those that go by age. Lives on the event loop.
 */
final class Twins {
  private static final long LOOK_MS = 1_000;
  private static final long REST_MS_PER_FILE = 2;

  private final RunnerContext machine;
  private final Set<Path> paths = ConcurrentHashMap.newKeySet();
  private @Nullable Path folder;
  private @Nullable Path laterFolder;
  private boolean removed;

  Twins(RunnerContext machine) {
    this.machine = machine;
  }

  /** For files that have been laid out, so that their paths are known to be sound. */
  void layOut(squall.api.Files shipped) throws IOException {
    if (shipped.getFilesCount() == 0) {
      return;
    }
    folder = machine.workspace().newPath("t");
    Files.createDirectory(folder);
    for (File file : shipped.getFilesList()) {
      Path path = folder.resolve(file.getPath()).normalize();
      Files.createDirectories(path.getParent());
      try (var twin = new RandomAccessFile(path.toFile(), "rw")) {
        twin.setLength(file.getData().size());
      }
      paths.add(path);
    }
  }

  /** From now on, the files that the job makes get twins too. */
  void follow(JobFolder job) {
    machine
        .loop()
        .schedule(
            LOOK_MS,
            () -> {
              if (!removed) {
                laterFolder = machine.workspace().newPath("t");
                look(new LaterTwins(job, laterFolder, paths));
              }
            });
  }

  private void look(LaterTwins later) {
    if (removed) {
      return;
    }
    machine
        .supervisor()
        .atLeisure(
            later::catchUp,
            files -> {
              if (removed) {
                remove(laterFolder, () -> {});
              } else {
                machine.loop().schedule(LOOK_MS + files * REST_MS_PER_FILE, () -> look(later));
              }
            });
  }

  void check(Consumer<Boolean> areThere) {
    if (paths.isEmpty()) {
      areThere.accept(true);
    } else {
      machine.supervisor().inspect(() -> paths.stream().noneMatch(this::isLost), areThere);
    }
  }

  /** One that is retired leaves the set before it leaves the disk. */
  private boolean isLost(Path twin) {
    return Files.notExists(twin) && paths.contains(twin);
  }

  /** It does not wait for a look, which clears up after itself. */
  void remove(Runnable then) {
    removed = true;
    remove(folder, () -> remove(laterFolder, then));
  }

  private void remove(@Nullable Path made, Runnable then) {
    if (made == null) {
      then.run();
    } else {
      machine.supervisor().remove(made, then);
    }
  }
}

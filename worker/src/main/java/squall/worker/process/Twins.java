package squall.worker.process;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.File;

/**
 * Hollow files with the names and sizes of an attempt's shipped files, outside its folders. A job
 * may remove its own files, so their loss shows nothing. But a cleaner that picks one by name or
 * size also takes its twin. {@link Seal} catches those that go by age. Lives on the event loop.
 */
final class Twins {
  private final RunnerContext machine;
  private final List<Path> paths = new ArrayList<>();
  private @Nullable Path folder;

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

  void check(Consumer<Boolean> areThere) {
    if (paths.isEmpty()) {
      areThere.accept(true);
    } else {
      machine.supervisor().inspect(() -> paths.stream().noneMatch(Files::notExists), areThere);
    }
  }

  void remove(Runnable then) {
    if (folder == null) {
      then.run();
    } else {
      machine.supervisor().remove(folder, then);
    }
  }
}

package squall.worker.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The saves that a job may have had under way at one moment. A file's times are too coarse to tell
 * that for the last few milliseconds, so the folders in which jobs draft their saves are listed.
 */
final class Drafts {
  private static final int MOST_NAMES = 256;

  /** More than a tick of the clock that dates files. */
  private static final long TICK_MS = 20;

  private final Set<Object> identities = new HashSet<>();
  private final long atMs;

  Drafts(JobFolder job, boolean checkpointIsOpen) {
    atMs = nowMs(job);
    for (Path folder : List.of(job.work(), job.root())) {
      try (Stream<Path> files = Files.list(folder)) {
        files.limit(MOST_NAMES).filter(it -> !it.equals(job.checkpoint())).forEach(this::add);
      } catch (IOException | UncheckedIOException _) {
        // Their times must do.
      }
    }
    if (checkpointIsOpen) {
      add(job.checkpoint());
    }
  }

  /** Whether this save was one of them. The next write to the same file is not. */
  boolean cameTo(FileVersion save) {
    return identities.remove(save.identity()) || save.written().toMillis() < atMs - TICK_MS;
  }

  private static long nowMs(JobFolder job) {
    try {
      return new FileClock(job.root()).nowMs();
    } catch (IOException _) {
      return 0; // The lists must do.
    }
  }

  private void add(Path file) {
    FileVersion version = FileVersion.of(file);
    if (version != null) {
      identities.add(version.identity());
    }
  }
}

package squall.worker.process.folders;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import squall.worker.linux.Self;

/** Where on a machine jobs should work. See journal/job-folders.md. */
public final class WorkFolders {
  private static final Path MACHINES = Path.of("/var/lib/squall-worker");

  /** Of a socket's 107 bytes, our folders take up to 30, and Python's multiprocessing 32. */
  private static final int PATH_BYTES = 45;

  private final Map<String, String> environment;

  public WorkFolders(Map<String, String> environment) {
    this.environment = environment;
  }

  /** The machine's folder if this user may write there, or else one in their home. */
  public Optional<Path> standard() {
    return candidates().stream().filter(WorkFolders::canMake).findFirst();
  }

  /**
   * How to work in a folder that the operator has named. It fails unless nothing can clean that.
   *
   * @param noCleaner the operator says that nothing does
   */
  public WorkDir named(Path folder, boolean noCleaner) throws IOException {
    if (noCleaner) {
      return new WorkDir.NotCleaned(folder);
    }
    for (Path own : candidates()) {
      if (real(folder).startsWith(real(own))) {
        return new WorkDir.Standard(folder);
      }
    }
    if (Self.userId() != 0) {
      throw cannotProtect(folder, "it is not root");
    }
    return new WorkDir.Protected(
        folder,
        standard().orElseThrow(() -> cannotProtect(folder, "it cannot write in " + MACHINES)));
  }

  static IOException cannotProtect(Path folder, String why) {
    return new IOException(
        ("This worker cannot protect %s from cleaners, since %s. A suite whose tests are removed"
             + " may pass. If nothing else deletes files there, add --no-cleaner. Otherwise leave"
             + " out --work-dir. See \"The work folder\" in docs/workers.md.")
            .formatted(folder, why));
  }

  public List<Path> candidates() {
    Stream<Path> own = folderIn("HOME").map(home -> home.resolve(".local/state/squall"));
    return Stream.concat(Stream.of(MACHINES), own).toList();
  }

  /** Why jobs should not work in this folder, if they should not. */
  public Optional<String> objection(Path folder) throws IOException {
    Path real = real(folder);
    Stream<Path> usual = Stream.of("/tmp", "/var/tmp", "/dev/shm").map(Path::of);
    for (Path temporary : Stream.concat(usual, folderIn("TMPDIR")).toList()) {
      if (real.startsWith(real(temporary))) {
        return Optional.of(
            "a cleaner of %s could take a job's tests, and so make it pass".formatted(temporary));
      }
    }
    return objectionToLength(folder);
  }

  public static Optional<String> objectionToLength(Path folder) throws IOException {
    return real(folder).toString().getBytes(UTF_8).length > PATH_BYTES
        ? Optional.of("so long a path leaves little room for the names of jobs' sockets")
        : Optional.empty();
  }

  private Stream<Path> folderIn(String variable) {
    return Stream.ofNullable(environment.get(variable)).map(Path::of).filter(Path::isAbsolute);
  }

  /** It need not exist. */
  private static Path real(Path path) throws IOException {
    return path.toFile().getCanonicalFile().toPath();
  }

  private static boolean canMake(Path folder) {
    return Files.exists(folder)
        ? Files.isDirectory(folder) && Files.isWritable(folder)
        : canMake(folder.resolveSibling(""));
  }
}

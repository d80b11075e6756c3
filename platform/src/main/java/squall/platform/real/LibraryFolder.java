package squall.platform.real;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** Where Netty's and RocksDB's native libraries are unpacked, for the moment that loading takes. */
public final class LibraryFolder {
  private static final String PROPERTY = "io.netty.native.workdir";

  private LibraryFolder() {}

  /** The temporary folder if code may run from it, as on hardened machines it may not; or data. */
  public static Path find(Path data) throws IOException {
    for (Path folder : List.of(current(), data)) {
      if (runsCode(folder)) {
        return folder;
      }
    }
    throw new IOException(
        ("A server must unpack native libraries, but %s and %s are each mounted noexec or"
                + " read-only. Name another folder with SQUALL_JAVA_OPTS=-Djava.io.tmpdir=DIR.")
            .formatted(current(), data));
  }

  /** Call it before anything loads a library. */
  public static void choose(Path data) throws IOException {
    System.setProperty(PROPERTY, find(data).toString());
  }

  static Path current() {
    return Path.of(System.getProperty(PROPERTY, System.getProperty("java.io.tmpdir")));
  }

  private static boolean runsCode(Path folder) {
    try {
      Path trial = Files.createTempFile(folder, ".squall-trial", null);
      try {
        Files.setPosixFilePermissions(trial, PosixFilePermissions.fromString("rwx------"));
        return Files.isExecutable(trial);
      } finally {
        Files.delete(trial);
      }
    } catch (IOException _) {
      return false;
    }
  }
}

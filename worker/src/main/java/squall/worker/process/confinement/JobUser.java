package squall.worker.process.confinement;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import squall.worker.linux.Account;
import squall.worker.linux.Self;
import squall.worker.linux.SpawnRequest;

/** The account that jobs run under. */
public sealed interface JobUser {
  /** The worker's own. */
  JobUser SAME = new Same();

  /** Makes a file or folder theirs. */
  void give(Path path) throws IOException;

  /** Makes a folder that lies directly in the worker's theirs, and shuts other users out. */
  void giveAlone(Path folder) throws IOException;

  /** The command, changed to run as them. */
  SpawnRequest impersonate(SpawnRequest command);

  /** The variables that describe them, where those differ from the worker's. */
  Map<String, String> variables();

  boolean isRoot();

  /** Null for the worker's own. */
  @Nullable Account account();

  /** Looks up an account, for a worker that runs as root. */
  static JobUser named(String name) throws IOException, InterruptedException {
    if (Self.userId() != 0) {
      throw new IOException("Only a worker that runs as root can run jobs as " + name + ".");
    }
    String[] entry = lookUp(name, "getent", "passwd").split(":", -1);
    int[] groups =
        Arrays.stream(lookUp(entry[0], "id", "-G").split(" ", -1))
            .mapToInt(Integer::parseUnsignedInt)
            .toArray();
    int uid = Integer.parseUnsignedInt(entry[2]);
    int gid = Integer.parseUnsignedInt(entry[3]);
    return new Other(entry[0], uid, gid, entry[5], new Account(uid, gid, groups));
  }

  private static String lookUp(String name, String program, String what)
      throws IOException, InterruptedException {
    Process lookup = new ProcessBuilder(program, what, "--", name).start();
    try (var lines = lookup.inputReader()) {
      String answer = lines.readAllAsString().strip();
      if (lookup.waitFor() != 0) {
        throw new IOException("This machine has no user called " + name + ".");
      }
      return answer;
    }
  }

  /** The worker's own account. */
  record Same() implements JobUser {
    @Override
    public @Nullable Account account() {
      return null;
    }

    @Override
    public void give(Path path) {}

    @Override
    public void giveAlone(Path folder) {}

    @Override
    public SpawnRequest impersonate(SpawnRequest command) {
      return command;
    }

    @Override
    public Map<String, String> variables() {
      return Map.of();
    }

    @Override
    public boolean isRoot() {
      return Self.userId() == 0;
    }
  }

  /** Another account. */
  record Other(String name, int uid, int gid, String home, Account account) implements JobUser {
    @Override
    public void give(Path path) throws IOException {
      Files.setAttribute(path, "unix:uid", uid, LinkOption.NOFOLLOW_LINKS);
      Files.setAttribute(path, "unix:gid", gid, LinkOption.NOFOLLOW_LINKS);
    }

    @Override
    public void giveAlone(Path folder) throws IOException {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
      give(folder);
    }

    @Override
    public SpawnRequest impersonate(SpawnRequest command) {
      return command.with(account);
    }

    @Override
    public Map<String, String> variables() {
      return Map.of("USER", name, "LOGNAME", name, "HOME", home);
    }

    @Override
    public boolean isRoot() {
      return uid == 0;
    }
  }
}

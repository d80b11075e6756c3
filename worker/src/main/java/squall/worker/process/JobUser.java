package squall.worker.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import squall.worker.linux.Command;
import squall.worker.linux.Self;

/** The account that jobs run under. */
public sealed interface JobUser {
  /** The worker's own. */
  JobUser SAME = new Same();

  /** Makes a file or folder theirs. */
  void give(Path path) throws IOException;

  /** The command, changed to run as them. */
  Command impersonate(Command command) throws IOException;

  /** The variables that describe them, where those differ from the worker's. */
  Map<String, String> variables();

  /** Looks up an account, for a worker that runs as root. */
  static JobUser named(String name) throws IOException, InterruptedException {
    if (Self.userId() != 0) {
      throw new IOException("Only a worker that runs as root can run jobs as " + name + ".");
    }
    String[] entry;
    Process lookup = new ProcessBuilder("getent", "passwd", "--", name).start();
    try (var lines = lookup.inputReader()) {
      entry = lines.readAllAsString().split(":", -1);
    }
    if (lookup.waitFor() != 0) {
      throw new IOException("This machine has no user called " + name + ".");
    }
    Command setpriv = Command.chore("");
    Path program =
        new Command(List.of("setpriv"), setpriv.environment(), setpriv.folder()).program();
    return new Other(
        entry[0], Integer.parseInt(entry[2]), Integer.parseInt(entry[3]), entry[5], program);
  }

  /** The worker's own account. */
  record Same() implements JobUser {
    @Override
    public void give(Path path) {}

    @Override
    public Command impersonate(Command command) {
      return command;
    }

    @Override
    public Map<String, String> variables() {
      return Map.of();
    }
  }

  /** Another account, entered through util-linux's setpriv. */
  record Other(String name, int uid, int gid, String home, Path setpriv) implements JobUser {
    @Override
    public void give(Path path) throws IOException {
      Files.setAttribute(path, "unix:uid", uid, LinkOption.NOFOLLOW_LINKS);
      Files.setAttribute(path, "unix:gid", gid, LinkOption.NOFOLLOW_LINKS);
    }

    /**
     * The job's variables reach setpriv, which is still root, only under harmless names: LD_PRELOAD
     * would run the job's code in it. A shell that is no longer root gives them their own.
     */
    @Override
    public Command impersonate(Command command) throws IOException {
      var _ = command.program();
      Map<String, String> disguised = new HashMap<>();
      StringBuilder script = new StringBuilder();
      StringBuilder unset = new StringBuilder("unset PWD");
      command
          .environment()
          .forEach(
              (variable, value) -> {
                String alias = "SQUALL_PASS_" + disguised.size();
                disguised.put(alias, variable + "=" + value);
                script.append("command export \"$").append(alias).append("\"; ");
                unset.append(' ').append(alias);
              });
      List<String> arguments = new ArrayList<>();
      arguments.addAll(List.of(setpriv.toString(), "--reuid=" + uid, "--regid=" + gid));
      arguments.addAll(List.of("--init-groups", "--", "/bin/sh", "-c"));
      arguments.addAll(List.of(script + unset.toString() + "; exec \"$@\"", "squall"));
      arguments.addAll(command.arguments());
      return new Command(arguments, disguised, command.folder());
    }

    @Override
    public Map<String, String> variables() {
      return Map.of("USER", name, "LOGNAME", name, "HOME", home);
    }
  }
}

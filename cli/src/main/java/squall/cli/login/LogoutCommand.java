package squall.cli.login;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import squall.cli.ConnectionOptions;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.client.ClusterFinder;
import squall.client.SquallException;
import squall.client.StoredLogin;

@Command(
    description = {"End your login to a cluster, and forget it.", "Your jobs go on."},
    footer = "  squall logout")
final class LogoutCommand implements Callable<Integer> {
  private final Terminal terminal;

  @Mixin private final ConnectionOptions connection;

  LogoutCommand(Terminal terminal) {
    this.terminal = terminal;
    connection = new ConnectionOptions(terminal);
  }

  @Override
  public Integer call() throws IOException {
    List<StoredLogin> logins = logins(connection.finder());
    if (logins.isEmpty()) {
      terminal.note("You are not signed in to this cluster.");
    }
    int exitCode = ExitCode.OK;
    for (StoredLogin login : logins) {
      try {
        login.logOut();
        terminal.note(login.name() + " is signed out.");
      } catch (SquallException e) {
        exitCode = ExitCode.UNAVAILABLE;
        terminal.warn(
            "The login of %s is forgotten here, but a copy of it may still work. %s"
                .formatted(login.name(), e.getMessage()));
      }
    }
    return exitCode;
  }

  private static List<StoredLogin> logins(ClusterFinder finder) {
    boolean hasNone = StoredLogin.allIn(finder.loginsDir()).isEmpty();
    return hasNone ? List.of() : finder.loginsFor(finder.urls());
  }
}

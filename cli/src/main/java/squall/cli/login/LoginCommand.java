package squall.cli.login;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.cli.CliException;
import squall.cli.ConnectionOptions;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.client.ClusterFinder;
import squall.client.LoginCalls;
import squall.client.ServerUrl;
import squall.client.SquallException;
import squall.client.StoredLogin;

@Command(
    description = {
      "Sign in through your company's provider.",
      "Later commands and the client libraries use the login, and renew it by themselves."
    },
    footer = {
      "  squall login --servers https://squall.example.com:7400 --ca-file ca.pem",
      "  squall login --id-token-file job.jwt"
    })
final class LoginCommand implements Callable<Integer> {
  /** RFC 8628 says so. */
  private static final Duration SLOWER_BY = Duration.ofSeconds(5);

  /** Since a provider that is away cannot say that the code has expired. */
  private static final int MOST_OUTAGES_IN_A_ROW = 12;

  private final Terminal terminal;

  @Option(
      names = "--id-token-file",
      paramLabel = "FILE",
      description = "Sign in with no browser, by the identity token that a CI job was given.")
  private @Nullable Path idTokenFile;

  @Mixin private final ConnectionOptions connection;

  LoginCommand(Terminal terminal) {
    this.terminal = terminal;
    connection = new ConnectionOptions(terminal);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (connection.givenToken() != null) {
      throw CliException.usage("A login needs no token. Leave out --token and --token-file.");
    }
    ClusterFinder finder = connection.finder();
    List<ServerUrl> servers = finder.urls();
    if (servers.isEmpty()) {
      throw CliException.usage("No server is named. Give at least one URL.");
    }
    Path trusted = finder.trusted(finder.loginsFor(servers).stream().findFirst().orElse(null));
    LoginCalls calls = new LoginCalls(servers, trusted);
    Map<String, String> reply =
        idTokenFile == null ? inBrowser(calls) : exchange(calls, idTokenFile);
    StoredLogin login = StoredLogin.save(finder.loginsDir(), servers, trusted, idTokenFile, reply);
    terminal.note(
        "Signed in as %s, with the rights of %s.".formatted(login.name(), reply.get("groups")));
    if (idTokenFile == null && reply.getOrDefault("ticket", "").isEmpty()) {
      terminal.warn(
          "The provider offers no renewal, so this login ends at %s."
              .formatted(Text.time(Long.parseLong(reply.getOrDefault("expiresMs", "0")))));
    }
    warnIfUnused(login);
    return ExitCode.OK;
  }

  private Map<String, String> inBrowser(LoginCalls calls) throws InterruptedException {
    Map<String, String> begun = calls.begin();
    terminal.note(
        "Open this address in a browser, and sign in. If it asks for a code, give %s.\n\n  %s\n"
            .formatted(begun.get("userCode"), begun.get("url")));
    Duration pause = Duration.ofMillis(Long.parseLong(begun.getOrDefault("intervalMs", "5000")));
    for (int outages = 0; ; ) {
      Thread.sleep(pause);
      try {
        Map<String, String> reply = calls.redeem(begun.getOrDefault("ticket", ""));
        if (!reply.getOrDefault("token", "").isEmpty()) {
          return reply;
        }
        outages = 0;
        pause = Boolean.parseBoolean(reply.get("slowDown")) ? pause.plus(SLOWER_BY) : pause;
      } catch (SquallException e) {
        if (!e.isTemporary() || ++outages == MOST_OUTAGES_IN_A_ROW) {
          throw e;
        }
      }
    }
  }

  /** Many CI jobs may begin at once, and a server turns some away. */
  private Map<String, String> exchange(LoginCalls calls, Path file)
      throws IOException, InterruptedException {
    long giveUpNanos = System.nanoTime() + connection.retryFor().toNanos();
    while (true) {
      try {
        return calls.exchange(file);
      } catch (SquallException e) {
        if (!e.isTemporary() || System.nanoTime() - giveUpNanos >= 0) {
          throw e;
        }
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private void warnIfUnused(StoredLogin login) {
    ClusterFinder later = new ClusterFinder(terminal.environment());
    if (later.givesToken()) {
      terminal.warn("Commands use SQUALL_TOKEN in place of this login. Unset it.");
    }
    try {
      if (login.isFor(later.urls())) {
        return;
      }
    } catch (ClusterFinder.NoClusterException _) {
      // SQUALL_CLUSTER names a folder with no cluster.
    }
    terminal.note(
        "Commands go to another cluster by default. To use this one:\n\n  export SQUALL_SERVERS="
            + String.join(",", login.servers().stream().map(ServerUrl::toString).toList()));
  }
}

package squall.cli.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.AdminGrpc;
import squall.api.ListTokensReply;
import squall.api.ListTokensRequest;
import squall.api.RevokeTokenRequest;
import squall.api.Role;
import squall.api.Roles;
import squall.api.SealedAuthority;
import squall.api.Secrets;
import squall.api.Token;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.Table;
import squall.cli.output.Text;
import squall.client.AccessToken;
import squall.client.SquallClient;

@Command(
    description = "Make, list and revoke tokens.",
    subcommands = {TokenCommand.Create.class, TokenCommand.Show.class, TokenCommand.Revoke.class})
final class TokenCommand {
  @Command(
      name = "create",
      description = "Make a token and print it. It cannot be shown again.",
      footer = {
        "  squall token create ci --role user --queue-prefix ci- > ci.token",
        "  squall token create ana --own-only --expires 30d > ana.token",
        "  squall token create grafana --role read-only",
        "  squall token create spares --role join --max-servers 3 --dir prod > join.token"
      })
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "Shown in the record of who did what.")
    private String name = "";

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        description = "admin, user, read-only, worker, autoscaler or join. Default: user.")
    private String role = "user";

    @Mixin private final RightsOptions rights = new RightsOptions();

    @Option(
        names = "--own-only",
        description =
            "It acts only on jobs that this name submitted, and waives and deletes nothing.")
    private boolean ownOnly;

    @Option(
        names = "--expires",
        paramLabel = "DURATION",
        description = "It is refused after this long. Its jobs go on. Default: never.")
    private @Nullable Duration expires;

    @Option(
        names = "--max-servers",
        paramLabel = "N",
        description = "A join token admits a server while fewer run. Default: as many as now.")
    private @Nullable Integer maxServers;

    @Option(
        names = "--dir",
        paramLabel = "D",
        description = "The folder of 'squall cluster init', whose authority a join token needs.")
    private @Nullable Path dir;

    @Mixin private final JsonOption json = new JsonOption();

    Create(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected int run(SquallClient client) throws IOException {
      Token.Builder wanted =
          rights.token().setName(name).setRole(Roles.parse(role)).setOwnOnly(ownOnly);
      wanted.setValidForMs(RightsOptions.validForMs(expires));
      if (maxServers != null && maxServers < 1) {
        throw CliException.usage("--max-servers must be at least 1.");
      } else if (maxServers != null) {
        wanted.setMaxServers(maxServers);
      }
      String pin = connection().settings().token().pin();
      if (pin != null && (dir != null || wanted.getRole() == Role.ROLE_JOIN)) {
        wanted.setSecret(Secrets.draw());
        wanted.setSealedAuthority(SealedAuthority.seal(authority(pin), wanted.getSecret()));
      }
      Token made = client.call(AdminGrpc.getCreateTokenMethod(), wanted.build());
      // It pins the authority that the admin's own token has just vouched for.
      String whole = new AccessToken(made.getSecret(), pin).reveal();
      makeOutputFilePrivate();
      if (json.wanted()) {
        terminal.printJson(made.toBuilder().setSecret(whole).build());
      } else {
        terminal.println(whole);
      }
      return ExitCode.OK;
    }

    private String authority(String pin) throws IOException {
      if (dir == null) {
        throw CliException.usage(
            "Give --dir with the folder of 'squall cluster init': servers that join need"
                + " certificates from its authority.");
      }
      String pem = SealedAuthority.read(dir);
      if (!SealedAuthority.pin(pem).equals(pin)) {
        throw CliException.usage("%s is the folder of another cluster.", dir);
      }
      return pem;
    }

    /** The shell makes the file of "> FILE" readable by all. One with text in it is a log. */
    private static void makeOutputFilePrivate() {
      Path output = Path.of("/dev/stdout");
      try {
        if (Files.isRegularFile(output) && Files.size(output) == 0) {
          Files.setPosixFilePermissions(output, PosixFilePermissions.fromString("rw-------"));
        }
      } catch (IOException _) {
        // It is another user's file, whose mode is theirs to choose.
      }
    }
  }

  @Command(name = "list", description = "List the tokens, without their secrets.")
  static final class Show extends ClientCommand {
    @Mixin private final JsonOption json = new JsonOption();

    Show(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected int run(SquallClient client) {
      ListTokensReply reply =
          client.call(AdminGrpc.getListTokensMethod(), ListTokensRequest.getDefaultInstance());
      if (json.wanted()) {
        terminal.printJson(reply);
        return ExitCode.OK;
      }
      Table table =
          new Table(
              "NAME", "ROLE", "MAY", "QUEUES", "MAX PRIORITY", "MAX SERVERS", "CREATED", "EXPIRES");
      for (Token token : reply.getTokensList()) {
        table.row(
            token.getName(),
            Roles.word(token.getRole()),
            forEachGrant(token, RightsOptions::describe),
            forEachGrant(token, it -> it.getQueuePrefix() + "*"),
            forEachGrant(token, it -> it.hasMaxPriority() ? "" + it.getMaxPriority() : "-"),
            token.getMaxServers() > 0 ? Integer.toString(token.getMaxServers()) : "-",
            Text.time(token.getCreatedMs()),
            token.getExpiresMs() == 0 ? "never" : Text.time(token.getExpiresMs()));
      }
      terminal.println(table.toString());
      return ExitCode.OK;
    }

    private static String forEachGrant(Token token, Function<Token, String> cell) {
      return Roles.allLimits(token).map(cell).collect(Collectors.joining(" | "));
    }
  }

  @Command(
      name = "revoke",
      description = "Revoke a token, and end the calls and streams that use it.",
      footer = "  squall token revoke ci")
  static final class Revoke extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "As 'squall token list' shows it.")
    private String name = "";

    Revoke(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected int run(SquallClient client) {
      client.call(
          AdminGrpc.getRevokeTokenMethod(), RevokeTokenRequest.newBuilder().setName(name).build());
      terminal.note("Token " + name + " is revoked.");
      return ExitCode.OK;
    }
  }
}

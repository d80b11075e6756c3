package squall.cli.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.AdminGrpc;
import squall.api.ListTokensReply;
import squall.api.ListTokensRequest;
import squall.api.RevokeTokenRequest;
import squall.api.Roles;
import squall.api.Token;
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
        "  squall token create grafana --role read-only"
      })
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "Shown in the record of who did what.")
    private String name = "";

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        description = "admin, user, read-only, worker or autoscaler. Default: user.")
    private String role = "user";

    @Option(
        names = "--queue-prefix",
        paramLabel = "TEXT",
        description = "It may submit to and act on only queues that start with this.")
    private String queuePrefix = "";

    @Option(
        names = "--max-priority",
        paramLabel = "N",
        description = "The highest that it may give.")
    private @Nullable Integer maxPriority;

    @Mixin private final JsonOption json = new JsonOption();

    Create(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected int run(SquallClient client) {
      Token.Builder wanted =
          Token.newBuilder().setName(name).setRole(Roles.parse(role)).setQueuePrefix(queuePrefix);
      if (maxPriority != null) {
        wanted.setMaxPriority(maxPriority);
      }
      Token made = client.call(AdminGrpc.getCreateTokenMethod(), wanted.build());
      // It pins the authority that the admin's own token has just vouched for.
      String whole =
          new AccessToken(made.getSecret(), connection().settings().token().pin()).reveal();
      makeOutputFilePrivate();
      if (json.wanted()) {
        terminal.printJson(made.toBuilder().setSecret(whole).build());
      } else {
        terminal.println(whole);
      }
      return ExitCode.OK;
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
      Table table = new Table("NAME", "ROLE", "QUEUES", "MAX PRIORITY", "CREATED");
      for (Token token : reply.getTokensList()) {
        table.row(
            token.getName(),
            Roles.word(token.getRole()),
            token.getQueuePrefix() + "*",
            token.hasMaxPriority() ? Integer.toString(token.getMaxPriority()) : "-",
            Text.time(token.getCreatedMs()));
      }
      terminal.println(table.toString());
      return ExitCode.OK;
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

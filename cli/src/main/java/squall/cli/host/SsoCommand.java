package squall.cli.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.ChangeSsoRequest;
import squall.api.Durations;
import squall.api.GetSsoRequest;
import squall.api.Grant;
import squall.api.Provider;
import squall.api.Role;
import squall.api.Roles;
import squall.api.SsoGrpc;
import squall.api.SsoSettings;
import squall.api.Token;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.Table;
import squall.cli.output.Text;
import squall.client.SquallClient;

@Command(
    description = "Show or set who may sign in through OpenID Connect, and with which rights.",
    subcommands = {
      SsoCommand.SetProvider.class,
      SsoCommand.Unset.class,
      SsoCommand.GiveGrant.class,
      SsoCommand.Revoke.class
    })
final class SsoCommand extends ClientCommand {
  @Mixin private final JsonOption json = new JsonOption();

  SsoCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    SsoSettings all = client.call(SsoGrpc.getGetSsoMethod(), GetSsoRequest.getDefaultInstance());
    StringJoiner text = new StringJoiner("\n\n").setEmptyValue("No provider is set.");
    all.getProvidersList().forEach(provider -> text.add(describe(provider)));
    json.print(terminal, all, text::toString);
    return ExitCode.OK;
  }

  private static String describe(Provider provider) {
    Table table = new Table("GROUP", "ROLE", "MAY", "QUEUES", "MAX PRIORITY", "TOKENS LAST");
    for (Grant grant : provider.getGrantsList()) {
      table.row(
          grant.getGroup(),
          Roles.word(grant.getRole()),
          RightsOptions.describe(Roles.limits(grant)),
          grant.getQueuePrefix() + "*",
          grant.hasMaxPriority() ? Integer.toString(grant.getMaxPriority()) : "-",
          Durations.format(Duration.ofMillis(grant.getValidForMs())));
    }
    String title =
        "%s: issuer %s, client %s, groups in the claim '%s'"
            .formatted(
                provider.getName().isEmpty() ? "People" : "Provider " + provider.getName(),
                provider.getIssuer(),
                provider.getClientId(),
                provider.getGroupsClaim());
    return Text.block(title) + "\n" + (table.isEmpty() ? "No group has a grant." : table);
  }

  /** One change, to one provider. */
  abstract static class Change extends ClientCommand {
    @Option(
        names = "--provider",
        paramLabel = "NAME",
        order = 900,
        description = "Another provider, such as a CI system. Default: the one for people.")
    private String provider = "";

    Change(Terminal terminal) {
      super(terminal);
    }

    int send(SquallClient client, ChangeSsoRequest.Builder change, String done) {
      client.call(SsoGrpc.getChangeSsoMethod(), change.setProvider(provider).build());
      terminal.note(done);
      return ExitCode.OK;
    }
  }

  @Command(
      name = "set",
      description = "Set the provider. The servers try it first. Its grants stay.",
      footer = "  squall sso set --issuer https://id.example.com/realms/acme --client squall")
  static final class SetProvider extends Change {
    @Option(
        names = "--issuer",
        paramLabel = "URL",
        required = true,
        description = "Exactly as its tokens name it. HTTPS, or HTTP on loopback.")
    private String issuer = "";

    @Option(
        names = "--client",
        paramLabel = "ID",
        required = true,
        description = "A public client there, which its tokens have as their audience.")
    private String client = "";

    @Option(
        names = "--groups-claim",
        paramLabel = "CLAIM",
        description = "The claim that lists groups. Nobody may edit their own. Default: groups.")
    private String groupsClaim = "";

    @Option(
        names = "--issuer-ca-file",
        paramLabel = "FILE",
        description = "Certificates that the servers trust for it. Default: the public ones.")
    private @Nullable Path caFile;

    SetProvider(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected int run(SquallClient squall) throws IOException {
      Provider.Builder provider =
          Provider.newBuilder()
              .setIssuer(issuer)
              .setClientId(client)
              .setGroupsClaim(groupsClaim)
              .setCaPem(caFile == null ? "" : Files.readString(caFile));
      return send(
          squall,
          ChangeSsoRequest.newBuilder().setSet(provider),
          "The provider is set. A group's members can sign in once it has a 'squall sso grant'.");
    }
  }

  @Command(name = "unset", description = "Remove the provider, its grants and its logins.")
  static final class Unset extends Change {
    Unset(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected int run(SquallClient client) {
      return send(
          client,
          ChangeSsoRequest.newBuilder().setUnset(true),
          "The provider is removed, and its logins have ended.");
    }
  }

  @Command(
      name = "grant",
      description = "Say what a group's members may do. It replaces that group's earlier grant.",
      footer = {
        "  squall sso grant /fw-devs --queue-prefix fw- --max-priority 0",
        "  squall sso grant /release-leads --may waive,delete"
      })
  static final class GiveGrant extends Change {
    @Parameters(paramLabel = "GROUP", description = "Exactly as the provider's tokens name it.")
    private String group = "";

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        description = "user, read-only or admin. Default: user.")
    private String role = "user";

    @Mixin private final RightsOptions rights = new RightsOptions();

    @Option(
        names = "--own-only",
        description = "Each acts only on their own jobs, and waives and deletes none. The default.")
    private boolean ownOnly;

    @Option(
        names = "--any-job",
        description = "They act on, waive and delete anybody's jobs in their queues.")
    private boolean anyJob;

    @Option(
        names = "--expires",
        paramLabel = "DURATION",
        description =
            "How long a token lasts before the provider is asked again. At most and by default:"
                + " 12h.")
    private @Nullable Duration expires;

    GiveGrant(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected int run(SquallClient client) {
      if (ownOnly && (anyJob || Roles.parse(role) != Role.ROLE_USER)) {
        throw CliException.usage("--own-only is only for the role user, without --any-job.");
      }
      Token.Builder limits = rights.token();
      Grant.Builder grant =
          Grant.newBuilder()
              .setGroup(group)
              .setRole(Roles.parse(role))
              .setQueuePrefix(limits.getQueuePrefix())
              .addAllMay(limits.getMayList())
              .setAnyJob(anyJob)
              .setValidForMs(RightsOptions.validForMs(expires));
      if (limits.hasMaxPriority()) {
        grant.setMaxPriority(limits.getMaxPriority());
      }
      return send(
          client,
          ChangeSsoRequest.newBuilder().setGrant(grant),
          "Members of " + group + " get these rights when they sign in.");
    }
  }

  @Command(
      name = "revoke",
      description = "Remove a group's grant, and end the tokens that have it. Their jobs go on.",
      footer = "  squall sso revoke /fw-devs")
  static final class Revoke extends Change {
    @Parameters(paramLabel = "GROUP", description = "As 'squall sso' shows it.")
    private String group = "";

    Revoke(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected int run(SquallClient client) {
      return send(
          client,
          ChangeSsoRequest.newBuilder().setRevoke(group),
          "The grant of " + group + " is revoked, with its tokens.");
    }
  }
}

package squall.cli.fleet;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import squall.api.ListWebhooksReply;
import squall.api.ListWebhooksRequest;
import squall.api.Webhook;
import squall.api.WebhooksGrpc;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.Table;
import squall.client.SquallClient;

@Command(
    description = "List the addresses that 'submit --notify' can name. It needs an admin's token.",
    subcommands = {WebhookCommand.Add.class, WebhookCommand.Remove.class})
final class WebhookCommand extends ClientCommand {
  @Mixin private final JsonOption json = new JsonOption();

  WebhookCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    ListWebhooksReply all =
        client.call(WebhooksGrpc.getListWebhooksMethod(), ListWebhooksRequest.getDefaultInstance());
    Table table = new Table("NAME", "URL", "PROBLEM");
    all.getWebhooksList().forEach(it -> table.row(it.getName(), it.getUrl(), it.getProblem()));
    json.print(terminal, all, () -> table.isEmpty() ? "There is no webhook." : table.toString());
    return ExitCode.OK;
  }

  @Command(
      name = "add",
      description = "Add or replace a webhook, and print the new secret that signs its events.",
      footer = "  squall webhook add ci https://ci.example.com/squall")
  static final class Add extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "Its name for --notify.")
    private String name = "";

    @Parameters(index = "1", paramLabel = "URL", description = "HTTPS, or HTTP on loopback.")
    private String url = "";

    @Mixin private final JsonOption json = new JsonOption();

    Add(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected int run(SquallClient client) {
      Webhook added = client.addWebhook(name, url);
      json.print(terminal, added, added::getSecret);
      return ExitCode.OK;
    }
  }

  @Command(
      name = "remove",
      description = "Remove a webhook. Its events wait for a day, in case it is added again.",
      footer = "  squall webhook remove ci")
  static final class Remove extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "As 'squall webhook' shows it.")
    private String name = "";

    Remove(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected int run(SquallClient client) {
      client.removeWebhook(name);
      terminal.note("Webhook " + name + " is gone.");
      return ExitCode.OK;
    }
  }
}

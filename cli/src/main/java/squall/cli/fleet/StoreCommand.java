package squall.cli.fleet;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.AdoptStoreRequest;
import squall.api.GetStoreRequest;
import squall.api.ObjectsGrpc;
import squall.api.SetStoreRequest;
import squall.api.StoreStatus;
import squall.api.UnpinRequest;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.Table;
import squall.cli.output.Text;
import squall.client.SquallClient;

@Command(
    description = "Show or set where jobs' inputs, outputs, whole logs and large checkpoints live.",
    subcommands = {StoreCommand.Change.class, StoreCommand.Unpin.class, StoreCommand.Adopt.class})
final class StoreCommand extends ClientCommand {
  @Mixin private final JsonOption json = new JsonOption();

  StoreCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    StoreStatus store = read(client);
    json.print(terminal, store, () -> describe(store));
    return ExitCode.OK;
  }

  private static StoreStatus read(SquallClient client) {
    return client.call(ObjectsGrpc.getGetStoreMethod(), GetStoreRequest.getDefaultInstance());
  }

  private static String describe(StoreStatus store) {
    if (store.getUrl().isEmpty()) {
      return "The cluster has no store. 'squall store set URL' names one.";
    }
    StringBuilder text = new StringBuilder(Text.line(store.getUrl()));
    if (!store.getEndpoint().isEmpty()) {
      text.append(" at ").append(store.getEndpoint());
    }
    text.append(
        ": %s, %s"
            .formatted(Text.count(store.getObjects(), "object"), Text.bytes(store.getBytes())));
    if (store.getCountedMs() != 0) {
      text.append(", as of ").append(Text.time(store.getCountedMs()));
    }
    if (!store.getProblem().isEmpty()) {
      text.append('\n').append(Text.line(store.getProblem()));
    }
    store.getEarlierUrlsList().forEach(url -> text.append("\nAlso reads ").append(Text.line(url)));
    if (store.getAwaitsAdoption()) {
      text.append(
          "\nThis cluster was copied, moved or restored, and deletes no file from before that. If"
              + " the original is gone for good, run 'squall store adopt'.");
    }
    Table pins = new Table("PIN", "BACKUP TAKEN");
    store.getPinsList().forEach(pin -> pins.row(pin.getId(), Text.time(pin.getTakenMs())));
    return pins.isEmpty() ? text.toString() : text + "\n\n" + pins;
  }

  @Command(
      name = "set",
      description = {
        "Try a store from every server, and use it for new objects. Older ones stay where they"
            + " are.",
        "Servers take its keys from the usual AWS_* settings. A folder must be shared by all"
            + " machines."
      },
      footer = {
        "  squall store set s3://builds/squall --region eu-west-1",
        "  squall store set file:///mnt/shared/squall"
      })
  static final class Change extends ClientCommand {
    @Parameters(paramLabel = "URL", description = "s3://BUCKET/PREFIX or file:///DIR.")
    private String url = "";

    @Option(
        names = "--endpoint",
        paramLabel = "URL",
        description = "For an S3 service other than Amazon's.")
    private String endpoint = "";

    @Option(names = "--region", paramLabel = "R", description = "Default: the servers' AWS_REGION.")
    private String region = "";

    @Option(
        names = "--only",
        description =
            "Give up the earlier stores that were copied to this one. What this one"
                + " lacks of them is then missing.")
    private boolean only;

    @Option(
        names = "--gone",
        paramLabel = "URL",
        description =
            "With --only: also give up this store, which was not copied and is gone for good.")
    private List<String> gone = new ArrayList<>();

    @Mixin private final JsonOption json = new JsonOption();

    Change(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected int run(SquallClient client) {
      var request =
          SetStoreRequest.newBuilder()
              .setUrl(url)
              .setEndpoint(endpoint)
              .setRegion(region)
              .setOnly(only)
              .addAllGone(gone);
      StoreStatus store = client.call(ObjectsGrpc.getSetStoreMethod(), request.build());
      json.print(terminal, store, () -> describe(store));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "adopt",
      description =
          "Say that the cluster which this one was copied, moved or restored from will never run"
              + " again. Its files are then deleted once no job here and no pin needs them.",
      footer = "  squall store adopt")
  static final class Adopt extends ClientCommand {
    @Mixin private final JsonOption json = new JsonOption();

    Adopt(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected int run(SquallClient client) {
      StoreStatus store =
          client.call(ObjectsGrpc.getAdoptStoreMethod(), AdoptStoreRequest.getDefaultInstance());
      json.print(terminal, store, () -> describe(store));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "unpin",
      description =
          "Let go of the objects that only a backup needs. A cluster that is made from it may then"
              + " lack them.",
      footer = "  squall store unpin btk3f2a")
  static final class Unpin extends ClientCommand {
    @Parameters(paramLabel = "PIN", description = "As 'squall store' shows it.")
    private String id = "";

    Unpin(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected int run(SquallClient client) {
      if (read(client).getPinsList().stream().noneMatch(pin -> pin.getId().equals(id))) {
        throw CliException.usage("There is no pin '%s'. 'squall store' lists them.", id);
      }
      client.call(ObjectsGrpc.getUnpinMethod(), UnpinRequest.newBuilder().setId(id).build());
      terminal.note("Pin " + id + " is gone.");
      return ExitCode.OK;
    }
  }
}

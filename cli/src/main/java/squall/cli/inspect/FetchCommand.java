package squall.cli.inspect;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Selector;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.ProtoJson;
import squall.cli.output.Text;
import squall.cli.output.TransferLine;
import squall.cli.select.RerunsOption;
import squall.cli.select.Selection;
import squall.cli.select.Selectors;
import squall.client.SquallClient;
import squall.client.files.JobFiles;

@Command(
    description = {
      "Download the files that jobs have stored, and check them against their digests.",
      "A job's arrive as DIR/PATH, a sweep's as DIR/INDEX/PATH, and a queue's as DIR/JOB/PATH. A"
          + " repeat fetches only what is missing."
    },
    footer = {"  squall fetch $build --out .", "  squall fetch $sweep --state failed --out triage"})
final class FetchCommand extends ClientCommand {
  @Mixin private Selection selection = new Selection();
  @Mixin private RerunsOption reruns = new RerunsOption();

  @Option(names = "--out", paramLabel = "DIR", required = true, description = "Where to put them.")
  private String out = "";

  @Mixin private JsonOption json = new JsonOption();

  FetchCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws IOException {
    if (out.isEmpty()) {
      throw CliException.usage("--out is empty. Is a shell variable unset?");
    }
    Selector selector = reruns.apply(selection.one());
    JobFiles.Fetched fetched;
    try (TransferLine line = new TransferLine(terminal, client, "fetched")) {
      fetched = line.files().fetch(selector, Path.of(out));
    }
    if (json.wanted()) {
      terminal.println(asJson(fetched));
    } else if (fetched.files() > 0) {
      terminal.note(
          "Fetched %s, %s."
              .formatted(Text.count(fetched.files(), "file"), Text.bytes(fetched.bytes())));
    }
    if (fetched.jobs() == 0) {
      terminal.warn(Selectors.noMatch(selector));
    } else if (fetched.unfinished() > 0) {
      terminal.warn(Text.count(fetched.unfinished(), "job") + " had not ended.");
    } else if (fetched.files() + fetched.lacking() == 0) {
      terminal.warn("no file was stored. Name files with 'squall submit --output'.");
    }
    if (fetched.lacking() > 0) {
      terminal.warn(
          "the files of %s were not stored."
              .formatted(Text.count(fetched.lacking(), "failed job")));
    }
    return ExitCode.OK;
  }

  private static String asJson(JobFiles.Fetched fetched) {
    return ProtoJson.toString(
        json -> {
          json.writeStartObject();
          json.writeNumberField("jobs", fetched.jobs());
          json.writeNumberField("files", fetched.files());
          json.writeNumberField("bytes", fetched.bytes());
          json.writeNumberField("unfinished", fetched.unfinished());
          json.writeNumberField("lackingFiles", fetched.lacking());
          json.writeEndObject();
        });
  }
}

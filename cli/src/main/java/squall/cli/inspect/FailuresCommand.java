package squall.cli.inspect;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.BrokenMachine;
import squall.api.Counts;
import squall.api.FailureGroup;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.Selector;
import squall.api.Standout;
import squall.cli.Converters;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.ReadingCommand;
import squall.cli.Terminal;
import squall.cli.exports.ExportedJobs;
import squall.cli.output.JobText;
import squall.cli.output.Text;
import squall.cli.select.JobSource;
import squall.cli.select.Selectors;
import squall.client.JobStates;

@Command(
    description = {
      "Group failed jobs by cause, largest group first.",
      "Each group has an example, and any parameter or machine that stands out in it."
          + " With --state flaky it groups the failures that jobs got over."
    },
    footer = {
      "  squall failures $sweep",
      "  squall failures $sweep --where firmware=4.2 --json",
      "  squall failures $sweep --pattern 'assert (\\w+)'"
    })
final class FailuresCommand extends ReadingCommand {
  /** What no cause is made of, and so need not be read from an export. */
  private static final Set<String> NOT_NEEDED =
      Set.of("command", "env", "submittedBy", "submittedMs", "cpuMs", "peakMemoryMib");

  @Option(
      names = "--limit",
      paramLabel = "N",
      converter = Converters.Positive.class,
      description = "At most this many groups. Default: 20.")
  private int limit = 20;

  @Option(
      names = "--pattern",
      paramLabel = "REGEX",
      description =
          "The cause is what this matches, or what its groups capture, in a failed case's"
              + " message, or else in the last line of output that has a match.")
  private String pattern = "";

  @Option(
      names = "--field",
      paramLabel = "NAME",
      description = "The cause is this field of what the job wrote to SQUALL_RESULT, such as a.b.")
  private String field = "";

  @Mixin private JsonOption json = new JsonOption();

  FailuresCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected ExportedJobs open(Path file, Selector asked) throws IOException {
    return ExportedJobs.read(file, asked, field -> !NOT_NEEDED.contains(field.getJsonName()));
  }

  @Override
  protected int read(JobSource jobs, Selector selector) {
    var request = FailuresRequest.newBuilder().setSelector(selector).setLimit(limit);
    request.setPattern(pattern).setField(field);
    FailuresReply reply = jobs.failures(request.build());
    boolean flaky = Selectors.states(selector).contains("flaky");
    if (reply.getFailed() == 0) {
      Counts all = jobs.countSome(Selectors.inAnyState(selector));
      if (!JobStates.allSucceeded(all)) {
        terminal.warn("not every job has passed. " + JobText.counts(all) + ".");
      }
    }
    json.print(terminal, reply, () -> describe(reply, flaky));
    return ExitCode.OK;
  }

  private static String describe(FailuresReply reply, boolean flaky) {
    if (reply.getFailed() == 0) {
      return flaky ? "No job is flaky." : "No job has failed.";
    }
    StringJoiner text = new StringJoiner("\n\n");
    String failed = flaky ? " failed at least once" : " failed";
    text.add(Text.count(reply.getFailed(), "job") + failed + waived(reply.getWaived()) + ".");
    reply.getGroupsList().forEach(group -> text.add(describe(group)));
    int shown = reply.getGroupsList().stream().mapToInt(FailureGroup::getCount).sum();
    boolean byCase = reply.getGroupsList().stream().anyMatch(it -> it.getFailedCases() > 0);
    if (reply.getMoreGroups() > 0 && (byCase || shown >= reply.getFailed())) {
      text.add(Text.count(reply.getMoreGroups(), "smaller group") + " left out; see --limit.");
    } else if (shown < reply.getFailed()) {
      text.add(Text.count(reply.getFailed() - shown) + " more are in smaller groups; see --limit.");
    }
    reply.getBrokenMachinesList().forEach(machine -> text.add(onBroken(machine)));
    return text.toString();
  }

  private static String onBroken(BrokenMachine machine) {
    int more = machine.getFailed() - machine.getJobsCount();
    return "%s failed on %s, which was later found broken, and may be sound. To run again:\n  %s%s"
        .formatted(
            Text.count(machine.getFailed(), "job"),
            Text.line(machine.getWorker()),
            String.join(" ", machine.getJobsList()),
            more > 0 ? " and " + Text.count(more) + " more" : "");
  }

  private static String waived(int jobs) {
    return jobs == 0 ? "" : " (" + Text.count(jobs) + " waived)";
  }

  private static String describe(FailureGroup group) {
    StringJoiner lines = new StringJoiner("\n  ");
    // A job that fails by its report, whatever its command said, has no exit code of its own.
    String ending =
        group.getExitCode() < 0
            ? Text.word(group.getOutcome())
            : JobText.ending(group.getOutcome(), group.getExitCode());
    String message = group.getMessage().isEmpty() ? "" : ": " + group.getMessage();
    lines.add(
        Text.line(
            Text.count(group.getCount(), "job")
                + waived(group.getWaived())
                + ", "
                + ending
                + message));
    boolean masked = !group.getExampleMessage().equals(group.getMessage());
    String example = group.getExample() + (masked ? ": " + group.getExampleMessage() : "");
    lines.add("example     " + Text.line(example));
    if (group.getFailedCases() > 0 && group.getCaseName().isEmpty()) {
      lines.add(
          "cases       %s failed: %s%s"
              .formatted(
                  Text.count(group.getFailedCases()),
                  Text.line(String.join(", ", group.getCaseNamesList())),
                  group.getMoreCaseNames() ? " and others" : ""));
    }
    for (Standout standout : group.getStandoutsList()) {
      lines.add(
          "stands out  %s=%s, in %s of them"
              .formatted(
                  Text.line(standout.getKey()),
                  Text.line(standout.getValue()),
                  Text.count(standout.getCount())));
    }
    return lines.toString();
  }
}

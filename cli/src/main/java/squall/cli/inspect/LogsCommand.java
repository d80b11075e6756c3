package squall.cli.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobState;
import squall.api.JobsGrpc;
import squall.api.LogsReply;
import squall.api.OpenFileRequest;
import squall.api.Outcome;
import squall.api.Sizes;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.Converters;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.JobText;
import squall.cli.output.Text;
import squall.cli.select.Selectors;
import squall.cli.watch.Outages;
import squall.client.JobStates;
import squall.client.JobVisit;
import squall.client.SquallClient;

@Command(
    description = "Print the end of a job's output, also while it runs.",
    footer = {
      "  squall logs $sweep:17",
      "  squall logs $sweep:17 --attempt 1",
      "  squall logs $sweep:17 --file sim.log --follow"
    })
final class LogsCommand extends ClientCommand {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  @Parameters(paramLabel = "JOB", description = "A job's ID.")
  private String id = "";

  @Option(
      names = {"-f", "--follow"},
      description = "Go on printing, through any further attempts, until the job has ended.")
  private boolean follow;

  @Option(
      names = "--attempt",
      paramLabel = "N",
      converter = Converters.Positive.class,
      description =
          "That attempt's, as 'squall status' numbers them. One that gave no result keeps only its"
              + " last KiB.")
  private @Nullable Integer attempt;

  @Option(names = "--full", description = "All of it, if the job has ended and had --keep-log.")
  private boolean full;

  @Option(
      names = "--file",
      paramLabel = "PATH",
      description =
          "Print this file of the running job's folder instead. --follow then ends with that"
              + " attempt.")
  private @Nullable String file;

  @Option(
      names = "--last",
      paramLabel = "SIZE",
      description = "With --file: begin this far before its end, such as 64K.")
  private @Nullable String last;

  @Option(names = "--raw", description = "Keep colours and other control characters.")
  private boolean raw;

  @Mixin private JsonOption json = new JsonOption();

  LogsCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws IOException, InterruptedException {
    JobRequest request = Selectors.job(id);
    if (file != null) {
      return printFile(client, file);
    }
    if (last != null) {
      throw CliException.usage("--last needs --file.");
    }
    if (full && (follow || attempt != null || json.wanted())) {
      throw CliException.usage("--full goes with none of --follow, --attempt and --json.");
    }
    if (full && WholeLog.print(client, client.job(id), terminal, raw)) {
      return ExitCode.OK;
    }
    if (follow) {
      if (attempt != null) {
        throw CliException.usage("Give --follow or --attempt, not both.");
      }
      follow(client);
      return ExitCode.OK;
    }
    LogsReply logs =
        attempt == null
            ? client.call(JobsGrpc.getGetLogsMethod(), request)
            : ofAttempt(client, client.job(id), attempt).toBuilder().clearOffset().build();
    if (attempt == null
        && !logs.getLive()
        && client.job(id).getState() == JobState.JOB_STATE_RUNNING) {
      terminal.note("The worker of " + id + " does not answer, or has yet to start it.");
      print(logs);
    } else if (logs.getOutput().isEmpty() && !json.wanted()) {
      String which = attempt == null ? id : "Attempt " + attempt + " of " + id;
      terminal.note(which + " has no output. State: " + JobText.state(client.job(id)) + ".");
    } else {
      print(logs);
    }
    return ExitCode.OK;
  }

  private int printFile(SquallClient client, String path) throws IOException {
    if (full || attempt != null || json.wanted()) {
      throw CliException.usage("--file goes with none of --full, --attempt and --json.");
    }
    OpenFileRequest.Builder request =
        OpenFileRequest.newBuilder().setId(id).setPath(path).setFollow(follow);
    if (last != null) {
      request.setLastBytes(Sizes.bytes(last));
    }
    JobVisit visit = client.openFile(request.build());
    try (PlainText text = new PlainText(terminal.out())) {
      return Visits.copy(visit, raw ? terminal.out() : text, terminal.err());
    }
  }

  private LogsReply ofAttempt(SquallClient client, Job job, int number) {
    if (number > job.getAttemptsCount()) {
      throw CliException.usage(
          "%s has %s on record.", id, Text.count(job.getAttemptsCount(), "attempt"));
    }
    Attempt chosen = job.getAttempts(number - 1);
    if (chosen.getOutcome() == Outcome.OUTCOME_UNSPECIFIED) {
      return client.call(JobsGrpc.getGetLogsMethod(), Selectors.job(id));
    }
    boolean gaveResult = job.hasResult() && job.getResult().getEpoch() == chosen.getEpoch();
    return LogsReply.newBuilder()
        .setOutput(gaveResult ? job.getResult().getOutput() : chosen.getDetail())
        .setOffset(gaveResult ? job.getResult().getOutputOffset() : chosen.getDetailOffset())
        .build();
  }

  private void follow(SquallClient client) throws IOException, InterruptedException {
    Outages outages = new Outages(terminal);
    Job job = client.job(id);
    int first = job.getEpoch() + (job.getState() == JobState.JOB_STATE_QUEUED ? 1 : 0);
    for (int epoch = first; ; ) {
      int least = epoch;
      job =
          outages.readUntil(() -> client.job(id), now -> hasEnded(now) || now.getEpoch() >= least);
      Attempt next =
          job.getAttemptsList().stream()
              .filter(it -> it.getEpoch() >= least)
              .findFirst()
              .orElse(null);
      if (next == null) {
        return;
      }
      if (epoch > first) {
        terminal.note("It runs again, on " + Text.line(next.getWorker()) + ".");
      }
      followAttempt(client, outages, next.getEpoch());
      epoch = next.getEpoch() + 1;
    }
  }

  /** The job is read after each look, to be sure that the look was at this attempt. */
  private void followAttempt(SquallClient client, Outages outages, int epoch)
      throws IOException, InterruptedException {
    OutputFollower output = new OutputFollower();
    while (true) {
      LogsReply look =
          outages.read(() -> client.call(JobsGrpc.getGetLogsMethod(), Selectors.job(id)));
      Job job = outages.read(() -> client.job(id));
      if (job.getState() != JobState.JOB_STATE_RUNNING || job.getEpoch() != epoch) {
        for (int number = 1; number <= job.getAttemptsCount(); number++) {
          if (job.getAttempts(number - 1).getEpoch() == epoch) {
            printNews(output, ofAttempt(client, job, number));
          }
        }
        return;
      }
      if (look.getLive()) {
        printNews(output, look);
      }
      Thread.sleep(BETWEEN_LOOKS);
    }
  }

  private void printNews(OutputFollower output, LogsReply look) throws IOException {
    boolean wasUnsure = output.unsure();
    String news = output.news(look);
    if (output.skipped()) {
      terminal.note("Some output is missing here: only its end is kept.");
    } else if (output.unsure() && !wasUnsure) {
      terminal.note(
          "Some output may be missing from here on: it repeats itself, and only its end is kept.");
    }
    if (!news.isEmpty()) {
      print(look.toBuilder().setOutput(news).clearOffset().build());
    }
  }

  private void print(LogsReply logs) throws IOException {
    if (json.wanted()) {
      terminal.printJson(logs);
    } else {
      terminal.out().write((raw ? logs.getOutput() : Text.block(logs.getOutput())).getBytes(UTF_8));
    }
    terminal.out().flush();
  }

  private static boolean hasEnded(Job job) {
    return JobStates.allEnded(JobStates.counts(job));
  }
}

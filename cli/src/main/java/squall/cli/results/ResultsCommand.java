package squall.cli.results;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Counts;
import squall.api.Ids;
import squall.api.Selector;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.ReadingCommand;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.cli.select.JobSource;
import squall.cli.select.ListedFiles;
import squall.cli.select.Selectors;
import squall.cli.watch.Outages;
import squall.client.JobStates;
import squall.client.ListedJob;

@Command(
    description = {
      "Stream every job with its result, as JSON Lines, CSV or JUnit XML.",
      "It exits with 0 however the jobs ended. To gate on them, use 'squall wait'."
    },
    footer = {
      "  squall results $sweep --format junit --with-reruns > report.xml",
      "  squall results $sweep --state failed --format csv > failed.csv",
      "  squall results $sweep --follow | jq -r .id"
    })
final class ResultsCommand extends ReadingCommand {
  enum Format {
    JSONL,
    CSV,
    JUNIT
  }

  @Option(names = "--format", paramLabel = "FORMAT", description = "jsonl (default), csv or junit.")
  private Format format = Format.JSONL;

  @Option(
      names = "--cases",
      description =
          "A row for each test case, and for each job whose cases do not tell how it ended. JUnit"
              + " always goes by case.")
  private boolean cases;

  @Option(
      names = "--follow",
      description = "Print each job as it ends, until the last has. A queue is followed for ever.")
  private boolean follow;

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "With --follow: record the place in this file, and start from it if it exists.")
  private @Nullable Path cursorFile;

  @Mixin private JsonOption json = new JsonOption();

  private final Outages outages;

  ResultsCommand(Terminal terminal) {
    super(terminal);
    outages = new Outages(terminal);
  }

  @Override
  protected int read(JobSource jobs, Selector selector) throws IOException, InterruptedException {
    checkOptions(selector);
    if (selector.getWithReruns()
        && jobs instanceof JobSource.Live(var client)
        && jobs.count(Selectors.inAnyState(selector)).getRunning() > 0) {
      CancelledRuns.awaitFamily(client, selector.getId());
    }
    StateFilter filter = new StateFilter(selector);
    Layout layout = patiently(() -> layout(jobs, selector, filter));
    try (JobWriter writer = new JobWriter(layout, terminal.out())) {
      if ((cases || format == Format.JUNIT) && jobs instanceof JobSource.Live(var client)) {
        writer.complete(new CaseFetches(client::casesAsync, this::patiently, terminal::warn));
      }
      if (layout instanceof JsonLayout && jobs instanceof JobSource.Live(var client)) {
        writer.completeFiles(new ListedFiles(client, terminal::warn)::complete);
      }
      if (follow && jobs instanceof JobSource.Live(var client)) {
        new Following(client, selector, outages, cursorFile).writeTo(writer);
      } else {
        writeAll(
            format == Format.JUNIT ? filter.list(jobs) : jobs.download(selector), selector, writer);
      }
      writer.finish();
    }
    return ExitCode.OK;
  }

  private void checkOptions(Selector selector) {
    if (json.wanted() && format != Format.JSONL) {
      throw CliException.usage("--json means --format jsonl. Give only one format.");
    }
    if (follow && readsAnExport()) {
      throw CliException.usage("An export does not change. Leave out --follow or --from.");
    }
    if (follow && selector.getWithReruns()) {
      throw CliException.usage("--follow cannot fold reruns. Follow each sweep, or wait first.");
    }
    if (follow && format == Format.JUNIT && (cursorFile != null || Selectors.isByState(selector))) {
      throw CliException.usage(
          "A JUnit report of some jobs could look like a pass of all. Leave out --follow.");
    }
    List<String> states = Selectors.states(selector);
    if (follow && states.contains("waived") && !states.contains("failed")) {
      throw CliException.usage(
          "A job is waived after it has ended, so --follow would miss it. Follow --state failed, or"
              + " leave out --follow.");
    }
    if (!follow && cursorFile != null) {
      throw CliException.usage("--cursor-file needs --follow.");
    }
  }

  /** A follower never gives up on a cluster. */
  private <T> T patiently(Supplier<T> reading) {
    try {
      return follow ? outages.read(reading) : reading.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    }
  }

  private Layout layout(JobSource jobs, Selector selector, StateFilter filter) {
    if (cases && format != Format.JUNIT) {
      return new CaseLayout(format == Format.CSV);
    }
    return switch (format) {
      case JSONL -> new JsonLayout();
      case CSV -> new CsvLayout(parameters(jobs, selector));
      case JUNIT -> junit(jobs, selector, filter);
    };
  }

  private static Optional<List<String>> parameters(JobSource jobs, Selector selector) {
    if (Ids.isSweep(selector.getId())) {
      return Optional.of(jobs.sweep(selector.getId()).getColumnsList());
    }
    return selector.getId().isEmpty()
        ? Optional.empty()
        : Optional.of(List.copyOf(jobs.job(selector.getId()).getParamsMap().keySet()));
  }

  /** A CI server takes a report with no failure for a pass, whatever it leaves out. */
  private JunitLayout junit(JobSource jobs, Selector selector, StateFilter filter) {
    Selector anyState = Selectors.inAnyState(selector);
    Counts all = jobs.countSome(anyState);
    boolean byState = !anyState.equals(selector);
    Counts shown = byState ? jobs.count(selector) : all;
    if (endedBadly(all) > endedBadly(shown)) {
      // The error that stands for those left out counts as a cancelled job does.
      shown = JobStates.sum(shown, Counts.newBuilder().setTotal(1).setCancelled(1).build());
    }
    boolean settled =
        !selector.getId().isEmpty()
            && JobStates.allEnded(all)
            && !all.getSkippedFailure()
            && !hasReports(jobs, selector.getId());
    TestNames names =
        new TestNames(
            sweep ->
                String.join(" ", patiently(() -> jobs.sweep(sweep)).getJob().getCommandList()));
    return new JunitLayout(
        Selectors.arguments(selector),
        settled ? Optional.of(shown) : Optional.empty(),
        filter::leftOut,
        names);
  }

  /** Counts of such jobs are not those of their tests. */
  private static boolean hasReports(JobSource jobs, String id) {
    return (Ids.isSweep(id) ? jobs.sweep(id).getJob() : jobs.job(id).getSpec()).getReportsCount()
        > 0;
  }

  private static long endedBadly(Counts counts) {
    return counts.getFailed() - counts.getWaived() + counts.getCancelled();
  }

  private void writeAll(Iterable<ListedJob> listing, Selector selector, JobWriter writer)
      throws IOException {
    Iterator<ListedJob> jobs = listing.iterator();
    if (!jobs.hasNext()) {
      terminal.warn(Selectors.noMatch(selector));
    }
    long unfinished = 0;
    while (jobs.hasNext()) {
      ListedJob job = jobs.next();
      writer.write(job);
      unfinished += job.hasEnded() ? 0 : 1;
    }
    if (unfinished > 0 && !readsAnExport()) {
      writer.flush();
      terminal.warn(Text.count(unfinished, "job") + " had not ended.");
    }
  }
}

package squall.cli.submit;

import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.cli.CliException;
import squall.cli.ConnectionOptions;
import squall.cli.Terminal;
import squall.client.PastRuns;
import squall.client.SquallClient;

/** The option of a dry run that asks what to rent. */
final class MachineOption {
  @Option(
      names = "--machine",
      paramLabel = "slots=N,...",
      order = 703,
      description =
          "With --dry-run, --deadline and estimates: say how many such machines end it in time, and"
              + " their cost. As in slots=16,memory=32G,price=0.31.")
  private @Nullable String machine;

  void check(boolean isDryRun) {
    if (machine != null && !isDryRun) {
      throw CliException.usage("--machine only plans what to rent, so it needs --dry-run.");
    }
  }

  /** {@code nowMs} is the Unix time from which the deadline was counted. */
  Optional<Quote> quote(Plan plan, long nowMs, ConnectionOptions connection, Terminal terminal) {
    if (machine == null) {
      return Optional.empty();
    }
    MachineType type = MachineType.parse(machine, plan.job().getUseMap());
    if (!(plan instanceof Plan.Table sweep) || !sweep.estimates().areGiven()) {
      throw CliException.usage("--machine needs a sweep's run times, from --estimate or --like.");
    }
    long withinMs = sweep.request().getOptions().getDeadlineMs() - nowMs;
    if (withinMs <= 0) {
      throw CliException.usage("--machine needs a --deadline that is still to come, such as 8h.");
    }
    return Optional.of(Quote.of(sweep, estimates(sweep, connection), type, withinMs, terminal));
  }

  /** Only --like with a sweep's ID needs the cluster. */
  private static ToLongFunction<List<String>> estimates(
      Plan.Table sweep, ConnectionOptions connection) {
    int place = LateEstimates.place(sweep.estimates().column(), sweep.columns());
    if (place >= 0) {
      return row -> LateEstimates.cellMs(row, place, 0);
    }
    PastRuns past =
        sweep
            .estimates()
            .pastRuns(sweep.columns(), null)
            .orElseGet(
                () -> {
                  try (SquallClient client = connection.connect()) {
                    return sweep.estimates().pastRuns(sweep.columns(), client).orElseThrow();
                  }
                });
    return past::estimateMs;
  }
}

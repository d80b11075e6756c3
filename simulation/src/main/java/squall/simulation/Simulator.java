package squall.simulation;

import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command that runs a range of seeds, or replays one. */
@Command(
    name = "simulation/run",
    sortOptions = false,
    footer = "With --variant FILE first, it runs the product with the edits of that file.",
    description = "Runs whole clusters on simulated time, under faults that a seed decides.")
public final class Simulator implements Callable<Integer> {
  @Option(names = "--from", description = "The first seed. Default: ${DEFAULT-VALUE}.")
  long from = 1;

  @Option(names = "--seeds", description = "How many to run. Default: ${DEFAULT-VALUE}.")
  long seeds = 1_000;

  @Option(
      names = "--only",
      paramLabel = "REGEX",
      description = "Runs only the seeds whose plan, as a replay prints it, has a match.")
  Pattern only = Pattern.compile("");

  @Option(names = "--threads", description = "How many at once. Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      description = "Stops after this many. Default: ${DEFAULT-VALUE}.")
  int maxFailures = 20;

  @Option(names = "--minutes", description = "Starts no more seeds after this long.")
  long minutes = Integer.MAX_VALUE;

  @Option(
      names = "--replay",
      paramLabel = "SEED",
      description = "Runs one seed and prints its trace.")
  @Nullable Long replay;

  @Option(names = "--help", usageHelp = true, description = "Shows this text.")
  boolean help;

  public static void main(String[] args) {
    System.exit(new CommandLine(new Simulator()).execute(args));
  }

  @Override
  public Integer call() throws InterruptedException {
    PrintStream out = System.out;
    if (replay == null) {
      Search search = new Search(from, seeds, only, maxFailures, Duration.ofMinutes(minutes), out);
      return search.run(threads).isEmpty() ? 0 : 1;
    }
    Trial.Verdict verdict = Trial.run(replay, out);
    out.printf("Fingerprint %016x. %s%n", verdict.fingerprint(), verdict.tallies());
    Throwable failure = verdict.failure();
    if (failure != null) {
      failure.printStackTrace(out);
    }
    return failure == null ? 0 : 1;
  }
}

package squall.simulation;

import com.google.common.base.Ascii;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command that shows that each check catches the bugs that are planted for it. */
@Command(
    name = "simulation/plant-bugs",
    sortOptions = false,
    description =
        "Plants each bug of simulation/bugs, and runs its check or test until that fails.")
public final class PlantBugs implements Callable<Integer> {
  /** Begins the line in which {@code RunTests} names a test that has failed. */
  static final String FAILED_TEST = "Failed test: ";

  private static final Pattern FAILURE = Pattern.compile("Seed (\\d+): (\\w+)");
  private static final int LINE_CHARS = 120;

  /** Most bugs are caught within these, before the optimising compiler would repay its cost. */
  private static final int FIRST_SEEDS = 40;

  /** A bug that other checks catch this often is taken to name the wrong one. */
  private static final int MOST_OTHER_FAILURES = 200;

  @Parameters(paramLabel = "NAME", description = "The bugs to plant. Default: all.")
  List<String> names = new ArrayList<>();

  @Option(names = "--seeds", description = "The most for one bug. Default: ${DEFAULT-VALUE}.")
  long seeds = 100_000;

  @Option(names = "--threads", description = "Seeds at once. Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--help", usageHelp = true, description = "Shows this text.")
  boolean help;

  public static void main(String[] args) {
    System.exit(new CommandLine(new PlantBugs()).execute(args));
  }

  @Override
  public Integer call() throws IOException {
    List<PlantedBug> bugs = new ArrayList<>(PlantedBug.all());
    List<String> known = bugs.stream().map(PlantedBug::name).toList();
    if (!known.containsAll(names)) {
      System.err.printf("Not all of %s are bugs. Choose from %s.%n", names, known);
      return 2;
    }
    bugs.removeIf(bug -> !names.isEmpty() && !names.contains(bug.name()));
    Map<Path, String> sources = Variant.sources();
    int caught = 0;
    for (PlantedBug bug : bugs) {
      System.out.printf("%-32s ", bug.name());
      try (VariantBuild build = new VariantBuild(bug.variant(), sources)) {
        if (bug.isForSeeds() ? aSeedCatches(bug, build) : aTestCatches(bug, build)) {
          caught++;
        }
      } catch (IOException e) {
        System.out.println("NOT CAUGHT. " + e.getMessage());
      }
    }
    System.out.printf("%d of %d bugs were caught.%n", caught, bugs.size());
    return caught == bugs.size() ? 0 : 1;
  }

  private boolean aSeedCatches(PlantedBug bug, VariantBuild build) throws IOException {
    Multiset<String> others = TreeMultiset.create();
    long first = Math.min(seeds, FIRST_SEEDS);
    boolean found =
        isCaught(bug, build.simulate(true, range(bug, 1, first)), others)
            || isCaught(bug, build.simulate(false, range(bug, first + 1, seeds)), others);
    if (!found) {
      System.out.printf("NOT CAUGHT by %s. Other failures: %s%n", bug.caughtBy(), others);
    }
    return found;
  }

  private static boolean aTestCatches(PlantedBug bug, VariantBuild build) throws IOException {
    Optional<String> test = firstFailure(build.test(bug.caughtBy()));
    if (test.isPresent() && firstFailure(VariantBuild.testUnchanged(test.get())).isPresent()) {
      throw new IOException("This fails without the bug too, so mend it first: " + test.get());
    }
    System.out.println(test.orElse("NOT CAUGHT by " + bug.caughtBy() + "."));
    return test.isPresent();
  }

  private static Optional<String> firstFailure(ProcessBuilder tests) throws IOException {
    Process process = tests.redirectErrorStream(true).start();
    try (BufferedReader lines = process.inputReader()) {
      return lines
          .lines()
          .filter(line -> line.startsWith(FAILED_TEST))
          .map(line -> line.substring(FAILED_TEST.length()))
          .findFirst();
    } finally {
      process.destroyForcibly();
    }
  }

  private List<String> range(PlantedBug bug, long first, long last) {
    return List.of(
        "--from=" + first,
        "--seeds=" + (last - first + 1),
        "--only=" + bug.only(),
        "--threads=" + threads,
        "--max-failures=" + MOST_OTHER_FAILURES);
  }

  /** Prints the first failure of the bug's own check, and counts those before it. */
  private static boolean isCaught(PlantedBug bug, ProcessBuilder search, Multiset<String> others)
      throws IOException {
    Process process = search.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try (BufferedReader lines = process.inputReader()) {
      for (String line; (line = lines.readLine()) != null; ) {
        Matcher failure = FAILURE.matcher(line);
        if (!failure.lookingAt()) {
          continue;
        }
        if (failure.group(2).equals(bug.caughtBy())) {
          process.destroyForcibly();
          if (Trial.run(Long.parseLong(failure.group(1)), null).failure() != null) {
            throw new IOException("This fails without the bug too, so mend it first: " + line);
          }
          System.out.println(Ascii.truncate(line, LINE_CHARS, "..."));
          return true;
        }
        others.add(failure.group(2));
      }
      return false;
    } finally {
      process.destroyForcibly();
    }
  }
}

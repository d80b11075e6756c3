package squall.cli.compare;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.CompareReply;
import squall.api.CompareRequest;
import squall.api.SuitesGrpc;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.select.JobSource;
import squall.client.SquallClient;
import squall.core.compare.Comparison;

@Command(
    description = {
      "Say what newly fails, is fixed, is flaky or is missing between two sweeps.",
      "Each counts with its reruns and waivers. It exits with 1 if a test is missing, or newly"
          + " fails with no waiver, and with 2 if either sweep has not ended."
    },
    footer = {
      "  squall compare $yesterday $today --match test,seed",
      "  squall compare release.jsonl.gz $today --cases --json"
    })
final class CompareCommand extends ClientCommand {
  private static final int PAGE = 10_000;

  /** About 100 MB. */
  private static final int TESTS_AT_ONCE = 4_200_000;

  @Parameters(index = "0", paramLabel = "OLD", description = "A sweep, or its export.")
  private String old = "";

  @Parameters(index = "1", paramLabel = "NEW", description = "A later one, or its export.")
  private String now = "";

  @Option(
      names = "--match",
      paramLabel = "COLUMN",
      split = ",",
      description =
          "The columns that name a test, or index. By default all that both have. Of several jobs"
              + " that agree in them, the worst counts.")
  private List<String> match = new ArrayList<>();

  @Option(
      names = "--cases",
      description =
          "Compare the test cases of the jobs that match. The default if both have reports.")
  private boolean cases;

  @Option(
      names = "--by-name",
      description = "Compare cases by name alone, for shards that are dealt anew each time.")
  private boolean byName;

  @Option(
      names = "--by-job",
      description =
          "Compare jobs though they have reports, as when cases change their names with each run."
              + " An old failure then hides its job's new ones.")
  private boolean byJob;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Tests to show of each list (default: 20). JSON has all.")
  private int limit = 20;

  @Mixin private JsonOption json = new JsonOption();

  CompareCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (old.isEmpty() || now.isEmpty()) {
      throw CliException.usage("A sweep's ID is empty. Is a shell variable unset?");
    }
    if (limit < 1) {
      throw CliException.usage("--limit must be at least 1.");
    }
    return Operand.isExport(old) && Operand.isExport(now) ? compareHere(null) : super.call();
  }

  @Override
  protected int run(SquallClient client) throws IOException {
    if (Operand.isExport(old) || Operand.isExport(now)) {
      return compareHere(client);
    }
    CompareRequest.Builder request = request(old, now).toBuilder();
    return print(
        token -> client.call(SuitesGrpc.getCompareMethod(), request.setPageToken(token).build()));
  }

  private int compareHere(@Nullable SquallClient client) throws IOException {
    CompletableFuture<Operand> reading = CompletableFuture.supplyAsync(() -> open(old, client));
    try (Operand after = open(now, client);
        Operand before = reading.join()) {
      CompareRequest request = request(before.id(), after.id());
      Comparison comparison =
          new Comparison(request, before, after, TESTS_AT_ONCE, Thread::startVirtualThread);
      long[] offsets = new long[Comparison.LISTS];
      return print(
          _ ->
              comparison
                  .page(before, after, offsets, request.getPageSize())
                  .setNextPageToken(comparison.hasMore(offsets) ? "more" : "")
                  .build());
    }
  }

  private Operand open(String given, @Nullable SquallClient client) {
    try {
      return client == null || Operand.isExport(given)
          ? Operand.ofExport(given, byJob)
          : new Operand(given, new JobSource.Live(client));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CompareRequest request(String before, String after) {
    return CompareRequest.newBuilder()
        .setOld(before)
        .setNew(after)
        .addAllMatch(match)
        .setCases(cases)
        .setByName(byName)
        .setByJob(byJob)
        .setPageSize(json.wanted() ? PAGE : limit)
        .build();
  }

  /** Takes the way from a page's token to that page. */
  private int print(Function<String, CompareReply> pages) throws IOException {
    CompareReply first = pages.apply("");
    if (json.wanted()) {
      ComparisonJson.write(first, pages, terminal.out());
    } else {
      terminal.println(ComparisonText.of(first));
    }
    return first.getPassed() ? ExitCode.OK : ExitCode.FAILED;
  }
}

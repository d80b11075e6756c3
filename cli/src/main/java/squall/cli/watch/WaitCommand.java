package squall.cli.watch;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Durations;
import squall.api.Selector;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.select.RerunsOption;
import squall.cli.select.Selection;
import squall.cli.select.Selectors;
import squall.client.SquallClient;

@Command(
    description = {
      "Wait until jobs have ended, and show their progress.",
      "Exits with 0 if all succeeded or are waived, 1 if any other failed or was cancelled, and 4"
          + " if --timeout passed."
          + " A filter on state, or one that matches no job, exits with 2."
          + " No outage of the cluster ends the wait, and Ctrl-C leaves the jobs alone."
    },
    footer = {
      "  squall wait $sweep --timeout 8h",
      "  squall wait $sweep --with-reruns && ./release.sh"
    })
final class WaitCommand extends ClientCommand {
  /** Enough to connect and read once, so that even --timeout 0s sees jobs that have ended. */
  private static final Duration SHORTEST = Duration.ofSeconds(1);

  @Mixin private Selection selection = new Selection();

  @Option(names = "--timeout", paramLabel = "DURATION", description = "Stop waiting after this.")
  private @Nullable Duration timeout;

  @Mixin private RerunsOption reruns = new RerunsOption();
  @Mixin private JsonOption json = new JsonOption();

  WaitCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws InterruptedException {
    List<Selector> selectors = selection.each().stream().map(reruns::apply).toList();
    if (Selectors.isByState(selectors.getFirst())) {
      throw CliException.usage(
          "wait takes no filter on state, which would leave jobs that did not pass out of its"
              + " verdict. Leave it out, or count by state with 'squall status'.");
    }
    if (timeout == null) {
      return awaitAll(client, selectors);
    }
    // On a thread of its own, so that the limit holds even in the middle of a silent call.
    FutureTask<Integer> waiting = new FutureTask<>(() -> awaitAll(client, selectors));
    Thread thread = Thread.ofPlatform().name("wait").daemon().start(waiting);
    try {
      return waiting.get(Math.max(timeout.toMillis(), SHORTEST.toMillis()), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      thread.interrupt();
      thread.join();
      String waited = Durations.format(timeout);
      throw new CliException(ExitCode.TIMEOUT, "Stopped waiting after " + waited + ". Jobs go on.");
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    }
  }

  private int awaitAll(SquallClient client, List<Selector> selectors) throws InterruptedException {
    int exitCode = ExitCode.OK;
    for (Selector selector : selectors) {
      Verdict verdict = Verdict.await(terminal, client, selector);
      terminal.println(json.wanted() ? verdict.json() : verdict.summary());
      verdict.advise(terminal);
      exitCode = Math.max(exitCode, verdict.exitCode());
    }
    return exitCode;
  }
}

package squall.cli.submit;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.JobRequest;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.cli.watch.Verdict;
import squall.client.Keys;
import squall.client.SquallClient;
import squall.client.SquallException;

/** What the commands that make jobs share: a key, one ID on stdout, and the choice to wait. */
public final class Submission {
  /** Makes the jobs under a key, and returns their ID. */
  @FunctionalInterface
  public interface Sender {
    String send(String key) throws IOException;
  }

  @Option(
      names = "--key",
      paramLabel = "KEY",
      order = 700,
      description = "Makes a repeat of this command harmless: it prints the first ID again.")
  private @Nullable String key;

  @Option(
      names = "--wait",
      order = 701,
      description = "Wait for the end, and exit with 1 if any job failed or was cancelled.")
  private boolean waits;

  /**
   * Spares the fleet the jobs of a build that was aborted. Off, since a closed terminal would then
   * end a campaign. Use it in CI. See journal/updates.md.
   */
  @Option(
      names = "--cancel-on-exit",
      order = 701,
      description = "With --wait: cancel the jobs if INT, TERM or HUP ends this command.")
  private boolean cancelsOnExit;

  private @Nullable CancelOnExit cancelOnExit;

  @Mixin private JsonOption json = new JsonOption();

  @Nullable String key() {
    return key;
  }

  /** Checks of a rerun of that sweep, which do not stop a repeat under its key. */
  public NewSubmissionChecks rerunChecks(SquallClient client, String sweep, Terminal terminal) {
    return new NewSubmissionChecks(
        () -> key != null && Keys.isUsedForRerun(client, key, sweep), terminal);
  }

  boolean wantsJson() {
    return json.wanted();
  }

  /** Sends, and prints the ID. */
  public String send(Terminal terminal, SquallClient client, Sender sender) throws IOException {
    if (!cancelsOnExit) {
      return send(terminal, sender);
    }
    if (!waits) {
      throw CliException.usage("--cancel-on-exit needs --wait. Nothing was submitted.");
    }
    CancelOnExit guard = new CancelOnExit(terminal, client);
    try {
      String id =
          send(
              terminal,
              chosen -> {
                String saved = sender.send(chosen);
                guard.onSubmitted(saved);
                return saved;
              });
      cancelOnExit = guard;
      return id;
    } finally {
      if (cancelOnExit == null) {
        guard.close();
      }
    }
  }

  private String send(Terminal terminal, Sender sender) throws IOException {
    if ("".equals(key)) {
      throw CliException.usage("--key is empty. Is a shell variable unset?");
    }
    String chosen = key != null ? key : Keys.random();
    String id;
    try {
      id = sender.send(chosen);
    } catch (SquallException e) {
      throw e.isTemporary() ? repeatWith(chosen, String.valueOf(e.getMessage()).strip()) : e;
    }
    try {
      json.print(terminal, JobRequest.newBuilder().setId(id).build(), () -> id);
    } catch (UncheckedIOException e) {
      String why = Throwables.getRootCause(e).getMessage();
      throw repeatWith(
          chosen, "%s was submitted, but its ID was not printed: %s".formatted(id, why));
    }
    return id;
  }

  private static CliException repeatWith(String key, String trouble) {
    return new CliException(
        ExitCode.UNAVAILABLE,
        "%s\nRepeat the command with --key %s, and no job can be submitted twice."
            .formatted(trouble, Text.shell(key)));
  }

  /** Waits if that was asked for, and returns the exit code. */
  public int finish(Terminal terminal, SquallClient client, String id) throws InterruptedException {
    if (!waits) {
      return ExitCode.OK;
    }
    if (terminal.interactive()) {
      terminal.note(
          cancelsOnExit
              ? "Waiting. Ctrl-C cancels the jobs."
              : "Waiting. Ctrl-C leaves the jobs alone; 'squall wait " + id + "' goes on.");
    }
    try {
      return Verdict.awaitSubmitted(terminal, client, id);
    } finally {
      if (cancelOnExit != null) {
        cancelOnExit.close();
      }
    }
  }
}

package squall.cli.submit;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import squall.api.ActRequest;
import squall.api.JobsGrpc;
import squall.api.Verb;
import squall.cli.Terminal;
import squall.cli.select.Selectors;
import squall.client.SquallClient;
import squall.client.SquallException;

/**
 * Cancels a submission if INT, TERM or HUP ends the command. It is set up before the submission is
 * sent, and waits for its answer, since the jobs may be saved by the time that the signal comes.
 */
final class CancelOnExit {
  private final CompletableFuture<Optional<String>> submitted = new CompletableFuture<>();
  private final Thread hook;

  CancelOnExit(Terminal terminal, SquallClient client) {
    hook = new Thread(() -> submitted.join().ifPresent(id -> cancel(terminal, client, id)));
    Runtime.getRuntime().addShutdownHook(hook);
  }

  void onSubmitted(String id) {
    submitted.complete(Optional.of(id));
  }

  /** If a signal has come, this waits for the cancel, which needs the client to stay open. */
  void close() {
    submitted.complete(Optional.empty());
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      Uninterruptibles.joinUninterruptibly(hook);
    }
  }

  private static void cancel(Terminal terminal, SquallClient client, String id) {
    try {
      var cancel = ActRequest.newBuilder().setVerb(Verb.VERB_CANCEL).setSelector(Selectors.of(id));
      var _ = client.call(JobsGrpc.getActMethod(), cancel.build());
      terminal.note("Cancelled " + id + ".");
    } catch (SquallException e) {
      terminal.warn(
          "%1$s was not cancelled. Run 'squall cancel %1$s'. %2$s".formatted(id, e.getMessage()));
    }
  }
}

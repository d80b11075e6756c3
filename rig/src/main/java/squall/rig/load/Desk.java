package squall.rig.load;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import squall.client.AttemptListener;
import squall.client.Channels;
import squall.client.ClientOptions;
import squall.client.SquallClient;
import squall.client.SquallException;
import squall.rig.history.Event;
import squall.rig.part.Loops;
import squall.rig.part.Records;
import squall.rig.part.Script;

/** What the clients of one part share: their loop, their connections' threads and the history. */
final class Desk {
  /** After this a call comes back to the rig, which decides whether to go on with it. */
  private static final Duration CLIENT_RETRIES_FOR = Duration.ofSeconds(5);

  final Script script;
  final long runId;
  private final Channels channels;
  private final Loops loops;
  private final EventLoop loop;
  private final Consumer<Event> history;
  private final List<SquallClient> clients = new ArrayList<>();

  Desk(Script script, Channels channels, Loops loops, EventLoop loop, Consumer<Event> history) {
    this.script = script;
    this.runId = script.runId();
    this.channels = channels;
    this.loops = loops;
    this.loop = loop;
    this.history = history;
  }

  /** A client of its own, as a user would have. */
  SquallClient connect(int number, AttemptListener listener) {
    clients.add(
        SquallClient.connect(
            channels, new ClientOptions(CLIENT_RETRIES_FOR, number, listener, Runnable::run)));
    return clients.getLast();
  }

  /** Passes a call's answer to the loop. */
  <R> void when(CompletableFuture<R> call, Consumer<R> answer, Consumer<SquallException> failed) {
    var _ =
        call.whenComplete(
            (reply, thrown) ->
                execute(
                    () -> {
                      Throwable cause =
                          thrown instanceof CompletionException ? thrown.getCause() : thrown;
                      if (cause instanceof SquallException failure) {
                        failed.accept(failure);
                      } else {
                        answer.accept(reply);
                      }
                    }));
  }

  long nowMs() {
    return script.clock().nowMs();
  }

  void at(long atMs, Runnable task) {
    loops.at(atMs, loop, task);
  }

  void execute(Runnable task) {
    if (!loop.isShuttingDown()) {
      loop.execute(() -> loops.guard(task));
    }
  }

  void record(Event.Builder event) {
    history.accept(event.build());
  }

  void trouble(String what) {
    history.accept(Records.trouble(script.clock(), what));
  }

  void close(Runnable lastTask) throws InterruptedException {
    loops.halt();
    lastTask.run();
    clients.forEach(SquallClient::close);
    channels.close();
    loops.stop();
  }
}

package squall.rig.load;

import io.netty.handler.ssl.SslProvider;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.api.Job;
import squall.api.Selector;
import squall.client.Channels;
import squall.client.ClientOptions;
import squall.client.Follower;
import squall.client.SquallClient;
import squall.client.SquallException;
import squall.rig.check.Evidence;
import squall.rig.history.Event;
import squall.rig.part.Actor;
import squall.rig.part.PartId;
import squall.rig.part.Records;
import squall.rig.part.Script;

/** One part's share of the clients that each follow one queue's results. */
final class Followers implements Actor {
  private static final int NETWORK_THREADS = 2;
  private static final Duration WAIT = Duration.ofSeconds(10);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

  private final PartId part;
  private final Script script;
  private final List<Thread> threads = new ArrayList<>();
  private @Nullable Channels channels;

  Followers(PartId part, Script script) {
    this.part = part;
    this.script = script;
  }

  /** Followers take the scenario's queues in turn, and start again when each has one. */
  @Override
  public void start(Consumer<Event> history) {
    int followers = script.scenario().followers();
    List<String> queues =
        script.scenario().sources().stream()
            .flatMap(
                source -> IntStream.range(0, source.queues().size()).mapToObj(source::queueName))
            .limit(followers)
            .toList();
    Channels shared = new Channels(script.cluster(), NETWORK_THREADS, SslProvider.OPENSSL);
    channels = shared;
    for (int number : IntStream.range(0, followers).filter(part::owns).toArray()) {
      var options = ClientOptions.defaults().withFirstServer(number).withCallbacks(Runnable::run);
      SquallClient client = SquallClient.connect(shared, options);
      String queue = queues.get(number % queues.size());
      threads.add(Thread.ofVirtual().start(() -> follow(client, queue, history)));
    }
  }

  @Override
  public void stop() throws InterruptedException {
    threads.forEach(Thread::interrupt);
    for (Thread thread : threads) {
      thread.join();
    }
    if (channels != null) {
      channels.close();
    }
  }

  private void follow(SquallClient client, String queue, Consumer<Event> history) {
    try (client) {
      Follower follower = client.follow(Selector.newBuilder().setQueue(queue).build());
      script.clock().sleepUntil(0);
      while (true) {
        Thread.sleep(poll(follower, history) ? Duration.ZERO : PAUSE_AFTER_FAILURE);
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }

  private boolean poll(Follower follower, Consumer<Event> history) {
    long sentMs = script.clock().nowMs();
    try {
      for (Job job : follower.poll(WAIT)) {
        Event.Builder read = Evidence.read(job, sentMs, script.clock().nowMs());
        read.getReadBuilder().setFollowed(true);
        history.accept(read.build());
      }
      return true;
    } catch (SquallException e) {
      if (!e.isTemporary() && !Thread.currentThread().isInterrupted()) {
        history.accept(Records.trouble(script.clock(), "A follower failed: " + e.getMessage()));
      }
      return false;
    }
  }
}

package squall.server.jobs.follow;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import squall.platform.Loop;

/** The calls that wait for a job of their topic to end. The front's loop owns it. */
final class Sleepers {
  /** Callers who have hung up are among them, so past this the oldest is answered early. */
  private static final int MOST = 20_000;

  private final Loop loop;
  private final SequencedSet<Sleeper> all = new LinkedHashSet<>();
  private final Map<Topic, Set<Sleeper>> byTopic = new HashMap<>();

  Sleepers(Loop loop) {
    this.loop = loop;
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  /** Completes with true when the topic may have news, or with false when the wait is over. */
  CompletableFuture<Boolean> sleep(Topic topic, long waitMs) {
    if (all.size() == MOST) {
      all.getFirst().wake(false);
    }
    Sleeper sleeper = new Sleeper(topic, waitMs);
    all.add(sleeper);
    byTopic.computeIfAbsent(topic, _ -> new LinkedHashSet<>()).add(sleeper);
    return sleeper.woken;
  }

  void wake(Topic topic) {
    List.copyOf(byTopic.getOrDefault(topic, Set.of())).forEach(sleeper -> sleeper.wake(true));
  }

  void wakeAll() {
    List.copyOf(all).forEach(sleeper -> sleeper.wake(true));
  }

  private final class Sleeper {
    final CompletableFuture<Boolean> woken = new CompletableFuture<>();
    private final Topic topic;
    private final Loop.Timer timer;

    Sleeper(Topic topic, long waitMs) {
      this.topic = topic;
      timer = loop.schedule(waitMs, () -> wake(false));
    }

    void wake(boolean news) {
      timer.cancel();
      all.remove(this);
      byTopic.computeIfPresent(topic, (_, own) -> own.remove(this) && own.isEmpty() ? null : own);
      woken.complete(news);
    }
  }
}

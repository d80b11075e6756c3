package squall.worker;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import squall.api.Rest;

/**
 * The jobs whose saves are large or frequent, in line. The servers share an allowance for such
 * saves among queues, and tell us to rest a queue that is over its share. Its jobs run on, and each
 * later sends only its newest save.
 */
final class HeavySaves {
  private final Scheduler scheduler;
  private final Runnable onRested;
  private final Set<Claim> waiting = new LinkedHashSet<>(0);

  /** A queue is named once for each of its rests that is not over. */
  private final List<String> resting = new ArrayList<>(0);

  HeavySaves(Scheduler scheduler, Runnable onRested) {
    this.scheduler = scheduler;
    this.onRested = onRested;
  }

  void add(Claim claim) {
    waiting.add(claim);
  }

  /** Returns whether it was in line. */
  boolean remove(Claim claim) {
    return !waiting.isEmpty() && waiting.remove(claim);
  }

  /** The first in line whose queue is not resting. */
  @Nullable Claim first() {
    if (!waiting.isEmpty()) {
      for (Claim claim : waiting) {
        if (!resting.contains(claim.queue)) {
          return claim;
        }
      }
    }
    return null;
  }

  void rest(Rest rest) {
    resting.add(rest.getQueue());
    scheduler.schedule(
        rest.getForMs(),
        () -> {
          resting.remove(rest.getQueue());
          onRested.run();
        });
  }
}

package squall.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import squall.replication.SimCluster.Box;

/** A steady stream of commands and queries, each through a random running server. */
final class SteadyLoad {
  final List<Answer> failures = new ArrayList<>();
  long answered;
  long slowestMs;

  private final SimCluster cluster;
  private final long gapMs;
  private List<Box> fronts;
  private boolean stopped;

  SteadyLoad(SimCluster cluster, List<Box> fronts, long gapMs) {
    this.cluster = cluster;
    this.fronts = fronts;
    this.gapMs = gapMs;
    next();
  }

  void useOnly(List<Box> newFronts) {
    fronts = newFronts;
  }

  /** Returns once the calls in flight have ended. */
  void stop() {
    stopped = true;
    cluster.world.runFor(SimCluster.CALL_MS + 100);
  }

  private void next() {
    if (stopped) {
      return;
    }
    RandomGenerator random = cluster.world.random();
    Box via = fronts.get(random.nextInt(fronts.size()));
    int partition = random.nextInt(cluster.audits.size());
    if (via.host.isUp() && random.nextInt(3) == 0) {
      cluster.query(via, partition, timed());
    } else if (via.host.isUp()) {
      cluster.propose(via, partition, 1 << random.nextInt(11), timed());
    }
    cluster.world.after(random.nextLong(2 * gapMs + 1), this::next);
  }

  private Consumer<Answer> timed() {
    long beganMs = cluster.world.nowMs();
    return answer -> {
      slowestMs = Math.max(slowestMs, cluster.world.nowMs() - beganMs);
      if (answer instanceof Answer.Value) {
        answered++;
      } else {
        failures.add(answer);
      }
    };
  }
}

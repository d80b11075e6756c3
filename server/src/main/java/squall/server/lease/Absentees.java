package squall.server.lease;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import squall.api.Hello;
import squall.platform.Loop;
import squall.replication.Cluster;
import squall.server.config.LeaseBudget;

/**
 * The workers that may hold leases with no stream to show for them. A lease outlasts its stream, so
 * a worker that is absent has not left until its leases would have run out. The front's loop owns
 * it.
 */
final class Absentees {
  private static final int MAX_BYTES = 1 << 20;

  private record Absent(Hello hello, long untilMs) {}

  private final Loop loop;
  private final Cluster cluster;
  private final long lastsMs;
  private final ArrayDeque<Absent> known = new ArrayDeque<>();
  private List<String> servers = List.of();
  private long bytes;
  private long anyoneUntilMs;

  /** A server that starts knows nothing of the workers that it had before. */
  Absentees(Loop loop, Cluster cluster, LeaseBudget budget) {
    this.loop = loop;
    this.cluster = cluster;
    lastsMs = budget.longestMs();
    suspectAnyone();
  }

  /** Also for while leases do not run out, as when a partition has no leader. */
  void suspectAnyone() {
    anyoneUntilMs = untilMs(loop.nowMs());
  }

  /** When a lease that was renewed at this time is sure to have run out. */
  long untilMs(long renewedMs) {
    return renewedMs + lastsMs;
  }

  void add(Hello hello, long heardMs) {
    if (bytes + hello.getSerializedSize() > MAX_BYTES) {
      suspectAnyone();
    } else {
      bytes += hello.getSerializedSize();
      known.add(new Absent(hello, untilMs(heardMs)));
    }
  }

  /** A server that is no longer a member is not asked about the workers that it had. */
  private void noticeDepartures() {
    List<String> now = cluster.members().stream().map(Cluster.Member::name).toList();
    if (!now.containsAll(servers)) {
      suspectAnyone();
    }
    servers = now;
  }

  void review() {
    noticeDepartures();
    while (!known.isEmpty() && known.getFirst().untilMs() < loop.nowMs()) {
      bytes -= known.remove().hello().getSerializedSize();
    }
  }

  boolean mayInclude(Predicate<Hello> wanted) {
    noticeDepartures();
    long nowMs = loop.nowMs();
    return nowMs <= anyoneUntilMs
        || known.stream().anyMatch(it -> nowMs <= it.untilMs() && wanted.test(it.hello()));
  }
}

package squall.server.lease;

import java.util.LinkedHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.api.Hello;
import squall.platform.Loop;

/**
 * The leases that workers with no stream have taken or renewed at this server, until they end here
 * or would have run out. The front's loop owns it.
 */
final class SingleLeases {
  private static final int MAX_BYTES = 2 << 20;
  private static final int LEASE_BYTES = 200;

  private record Key(String job, int epoch) {}

  /** A renewal does not name its worker, so one whose lease came from elsewhere may be any. */
  private record Held(@Nullable Hello worker, long untilMs, int bytes) {}

  private final Loop loop;
  private final Absentees absentees;

  /** The first to run out first. */
  private final LinkedHashMap<Key, Held> held = new LinkedHashMap<>();

  private long bytes;

  SingleLeases(Loop loop, Absentees absentees) {
    this.loop = loop;
    this.absentees = absentees;
  }

  void granted(String job, int epoch, @Nullable Hello worker) {
    ended(job, epoch);
    int size = LEASE_BYTES + job.length() + (worker == null ? 0 : worker.getSerializedSize());
    if (bytes + size > MAX_BYTES) {
      absentees.suspectAnyone();
    } else {
      bytes += size;
      held.put(new Key(job, epoch), new Held(worker, absentees.untilMs(loop.nowMs()), size));
    }
  }

  void renewed(String job, int epoch) {
    Held before = held.get(new Key(job, epoch));
    granted(job, epoch, before == null ? null : before.worker());
  }

  void ended(String job, int epoch) {
    Held gone = held.remove(new Key(job, epoch));
    bytes -= gone == null ? 0 : gone.bytes();
  }

  void forgetOld() {
    while (!held.isEmpty() && held.firstEntry().getValue().untilMs() < loop.nowMs()) {
      bytes -= held.pollFirstEntry().getValue().bytes();
    }
  }

  boolean mayBeHeldBy(Predicate<Hello> wanted) {
    return held.values().stream().anyMatch(it -> it.worker() == null || wanted.test(it.worker()));
  }
}

package squall.server.objects;

import com.google.protobuf.ByteString;
import java.util.Map;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.store.ObjectStore;

/**
 * Says whether this server collects. The leader of partition 0 does, and while it cannot use the
 * store it has one stand in that can. The front's loop owns it.
 */
final class CollectorDuty {
  private static final String SERVICE = "collect";
  private static final int PATIENCE_MS = 10_000;
  private static final int TURN_MS = 3 * Collector.EVERY_MS;

  private final FrontParts parts;
  private long standsInUntilMs = Long.MIN_VALUE;

  /** A task has failed since this server last passed a trial of the store. */
  private boolean inDoubt;

  CollectorDuty(FrontParts parts) {
    this.parts = parts;
  }

  void start() {
    parts
        .cluster()
        .serve(
            SERVICE,
            parts.loop(),
            (_, answer) -> {
              standsInUntilMs = parts.loop().nowMs() + TURN_MS;
              answer.accept(ByteString.EMPTY);
            });
    watch();
  }

  boolean isHere() {
    return (parts.cluster().leadsHere(0) || parts.loop().nowMs() < standsInUntilMs)
        && !parts.store().ownPlaces().isEmpty();
  }

  void taskFailed() {
    inDoubt = true;
  }

  private void watch() {
    parts.loop().schedule(Collector.EVERY_MS, this::watch);
    if (inDoubt && parts.cluster().leadsHere(0) && isHere()) {
      ObjectStore store = parts.store();
      Calls.whenDone(
          store.peers().tryAtAll(store.ownPlaces().getLast(), PATIENCE_MS), this::tried, _ -> {});
    }
  }

  private void tried(Map<String, String> problems) {
    inDoubt = !"".equals(problems.get(parts.cluster().self()));
    problems.entrySet().stream()
        .filter(it -> inDoubt && it.getValue().isEmpty())
        .findFirst()
        .ifPresent(
            it ->
                parts
                    .cluster()
                    .call(
                        it.getKey(),
                        SERVICE,
                        ByteString.EMPTY,
                        PATIENCE_MS,
                        parts.loop(),
                        _ -> {}));
  }
}

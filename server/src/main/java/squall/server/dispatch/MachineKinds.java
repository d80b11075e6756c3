package squall.server.dispatch;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import squall.api.Hello;
import squall.core.proto.Shape;

/** The kinds of machine that have lately had room at this server, as far as they fit in a list. */
final class MachineKinds {
  private static final int MAX_KINDS = 128;
  private static final int KEPT_MS = 30_000;

  /** A pull is noted at most this often. */
  private static final int NOTE_MS = 1_000;

  private record Kind(Hello machine, Set<String> failedSetups, List<String> barredSweeps) {
    boolean suits(Shape shape) {
      return Pull.lack(machine, failedSetups, shape) == null;
    }
  }

  /** When each was last seen, the oldest first. */
  private final LinkedHashMap<Kind, Long> seenMs = new LinkedHashMap<>();

  void note(Pull pull, long nowMs) {
    if (pull.slots > 0 && pull.notedMs <= nowMs - NOTE_MS) {
      pull.notedMs = nowMs;
      seenMs.putLast(new Kind(pull.kind(), pull.failedSetups, pull.barredSweeps()), nowMs);
      if (seenMs.size() > MAX_KINDS) {
        seenMs.pollFirstEntry();
      }
    }
  }

  boolean any(long nowMs) {
    while (!seenMs.isEmpty() && seenMs.firstEntry().getValue() < nowMs - KEPT_MS) {
      seenMs.pollFirstEntry();
    }
    return !seenMs.isEmpty();
  }

  /** The sweeps that one of them leaves to others. */
  Stream<String> barredSweeps(long nowMs) {
    return any(nowMs)
        ? seenMs.keySet().stream().flatMap(it -> it.barredSweeps.stream()).distinct()
        : Stream.empty();
  }

  /** Those of some shapes that one of them could not run, though it could run another. */
  Set<Shape> passedOver(Collection<Shape> shapes, long nowMs) {
    Set<Shape> passed = new LinkedHashSet<>(0);
    if (shapes.size() > 1 && any(nowMs)) {
      for (Kind kind : seenMs.keySet()) {
        if (shapes.stream().anyMatch(kind::suits)) {
          shapes.stream().filter(shape -> !kind.suits(shape)).forEach(passed::add);
        }
      }
    }
    return passed;
  }
}

package squall.server.board;

import com.google.protobuf.TextFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import squall.core.proto.Shape;

/** When calls for a queue's permits last named each shape, on this server's monotonic clock. */
public final class PassedOver {
  /** In place of a hash: every shape. */
  public static final int ALL = 0;

  public static final int CALL_LASTS_MS = 10_000;

  private final Map<Integer, Long> calledMs = new HashMap<>(0);

  /** The same on every server, as a message's own hash is not. */
  public static int hash(Shape shape) {
    return TextFormat.printer().printToString(shape).hashCode() | 1;
  }

  void heard(List<Integer> hashes, long nowMs) {
    calledMs.values().removeIf(atMs -> atMs < nowMs - CALL_LASTS_MS);
    hashes.forEach(hash -> calledMs.put(hash, nowMs));
  }

  public boolean anySince(long sinceMs) {
    return !calledMs.isEmpty() && calledMs.values().stream().anyMatch(atMs -> atMs >= sinceMs);
  }

  public boolean namedSince(int hash, long sinceMs) {
    return calledMs.getOrDefault(hash, Long.MIN_VALUE) >= sinceMs
        || calledMs.getOrDefault(ALL, Long.MIN_VALUE) >= sinceMs;
  }
}

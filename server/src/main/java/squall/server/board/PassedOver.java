package squall.server.board;

import com.google.common.hash.Hashing;
import com.google.protobuf.TextFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import squall.core.proto.Shape;

/**
 * When calls for a queue's permits last named each shape or sweep, on this server's monotonic
 * clock.
 */
public final class PassedOver {
  /** In place of a hash: every shape. */
  public static final int ALL = 0;

  public static final int CALL_LASTS_MS = 10_000;

  private final Map<Integer, Long> calledMs = new HashMap<>(0);

  /** The same on every server, as a message's own hash is not. */
  public static int hash(Shape shape) {
    return TextFormat.printer().printToString(shape).hashCode() | 1;
  }

  /** It is even, so it is that of no shape. */
  public static int hash(long sweep) {
    return Hashing.murmur3_32_fixed().hashLong(sweep).asInt() << 2 | 2;
  }

  boolean namesSweepOf(Line line, long sinceMs) {
    long sweep = line.key.getSweep();
    return sweep != 0 && calledMs.getOrDefault(hash(sweep), Long.MIN_VALUE) >= sinceMs;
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

package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The connections that wait for a handshake on one group of loops. Only so many are under way at
 * once, so connections that are open keep their share of each loop. One that waits costs nothing if
 * its client gives up, and in a rush the newest goes first, as its client is the likeliest to be
 * there still. The accepting thread owns it.
 */
final class HandshakeLine {
  private static final long LONGEST_REST_NANOS = 5_000_000;
  private static final long RUSH_NANOS = 250_000_000;

  /** A connection that waits. */
  interface Entrant {
    /** Sends it to a loop. It must then say that it is done, or lost. */
    void handOver();
  }

  /** With the times at which they came. */
  private final SequencedMap<Entrant, Long> waiting = new LinkedHashMap<>();

  private final EventExecutor thread;
  private final int loops;
  private final int atOncePerLoop;
  private final int rest;
  private int free;
  private int onTheirWay;
  private volatile @Nullable Long firstCameNanos;

  /** A handshake is followed by {@code rest} times as long for its loop's other work. */
  HandshakeLine(EventExecutor thread, int loops, int atOncePerLoop, int rest) {
    this.thread = thread;
    this.loops = loops;
    this.atOncePerLoop = atOncePerLoop;
    this.rest = rest;
    free = atOncePerLoop * loops;
  }

  void add(Entrant entrant) {
    waiting.put(entrant, nowNanos());
    noteFirst();
    thread.execute(this::advance);
  }

  /** Returns whether it was still waiting. */
  boolean remove(Entrant entrant) {
    boolean waited = waiting.remove(entrant) != null;
    noteFirst();
    return waited;
  }

  /** Of those that wait now. Any thread may ask. */
  long longestWaitMs() {
    Long cameNanos = firstCameNanos;
    return cameNanos == null ? 0 : NANOSECONDS.toMillis(nowNanos() - cameNanos);
  }

  private void noteFirst() {
    firstCameNanos = waiting.isEmpty() ? null : waiting.firstEntry().getValue();
  }

  /** A loop has just taken one, so it is sent as many as there are places for. */
  void done(long tookNanos) {
    onTheirWay--;
    var _ = thread.schedule(this::rested, rest == 0 && squall.server.call.Cold.isLate() ? squall.server.call.Cold.PACE_MS * 1_000_000L : restNanos(tookNanos), NANOSECONDS);
    advanceTo(Integer.MAX_VALUE);
  }

  /** One that was handed over has closed before it reached a loop. */
  void lost() {
    onTheirWay--;
    rested();
  }

  /** How long a place stays empty, so that all of them together take what a lone one would. */
  private long restNanos(long tookNanos) {
    long aloneNanos = Math.min(rest * tookNanos, LONGEST_REST_NANOS);
    return atOncePerLoop * aloneNanos + (atOncePerLoop - 1) * aloneNanos / Math.max(1, rest);
  }

  private void rested() {
    free++;
    advance();
  }

  /** A loop may be stuck, so it is sent one. The rest can still be told to go elsewhere. */
  private void advance() {
    advanceTo(loops);
  }

  private void advanceTo(int mostOnTheirWay) {
    while (free > 0 && onTheirWay < mostOnTheirWay && !waiting.isEmpty()) {
      free--;
      onTheirWay++;
      boolean rush = nowNanos() - waiting.firstEntry().getValue() > RUSH_NANOS;
      (rush ? waiting.pollLastEntry() : waiting.pollFirstEntry()).getKey().handOver();
      noteFirst();
    }
  }

  private long nowNanos() {
    return thread.ticker().nanoTime();
  }
}

package squall.server.dispatch;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import squall.platform.Loop;
import squall.server.board.Line;

/**
 * The machines that keep their room for jobs which do not fit yet, counted by some key. Nobody
 * knows how long their running jobs will take, so each is reviewed. One that has gained no room
 * since its last review has <i>stalled</i>, and another may be tried. The first to stall are kept,
 * so that the wait has an end. Later ones go back to work. See journal/reservations.md.
 */
final class Reservations<K> {
  private static final int LEAST_PATIENCE_MS = 5_000;

  /** The patience grows with the whole wait, until it outlasts the gaps between ordinary jobs. */
  private static final int TRIES_IN_WAIT = 4;

  private final class Reservation {
    final K key;
    final Pull pull;
    final Line line;
    final long allowed;
    final long sinceMs = loop.nowMs();
    double shortfall;

    Reservation(K key, Pull pull, Line line, long allowed) {
      this.key = key;
      this.pull = pull;
      this.line = line;
      this.allowed = allowed;
      shortfall = pull.shortfall(line.key().getShape());
    }
  }

  /** The reservations under one key, oldest first. */
  private final class Kept {
    final SequencedSet<Reservation> gaining = new LinkedHashSet<>();
    final SequencedSet<Reservation> stalled = new LinkedHashSet<>();

    /** The machines that went back to work, and until when they are not tried again. */
    final LinkedHashMap<Pull, Long> passedOver = new LinkedHashMap<>(0);

    long waitMs() {
      return stalled.isEmpty() ? 0 : loop.nowMs() - stalled.getFirst().sinceMs;
    }
  }

  private final Loop loop;
  private final Consumer<Pull> onGivenUp;
  private final Map<K, Kept> byKey = new HashMap<>();
  private final Map<Pull, Reservation> byPull = new HashMap<>();

  /** {@code onGivenUp} must {@link #remove} that pull, and have it served again. */
  Reservations(Loop loop, Consumer<Pull> onGivenUp) {
    this.loop = loop;
    this.onGivenUp = onGivenUp;
  }

  /** Returns whether the pull is to keep its room. So many may, besides as many that stall. */
  boolean add(K key, Pull pull, Line line, long allowed) {
    Kept kept = byKey.get(key);
    if (allowed == 0 || (kept != null && (kept.gaining.size() >= allowed || rests(kept, pull)))) {
      return false;
    }
    remove(pull);
    kept = byKey.computeIfAbsent(key, _ -> new Kept());
    Reservation reservation = new Reservation(key, pull, line, allowed);
    kept.gaining.add(reservation);
    byPull.put(pull, reservation);
    planReview(kept, reservation);
    return true;
  }

  private boolean rests(Kept kept, Pull pull) {
    return !kept.stalled.isEmpty()
        && kept.passedOver.getOrDefault(pull, Long.MIN_VALUE) > loop.nowMs();
  }

  /** Returns whether it had a reservation. */
  boolean remove(Pull pull) {
    Reservation reservation = byPull.remove(pull);
    if (reservation != null) {
      byKey.computeIfPresent(
          reservation.key,
          (_, kept) -> {
            kept.gaining.remove(reservation);
            kept.stalled.remove(reservation);
            return kept.gaining.isEmpty() && kept.stalled.isEmpty() ? null : kept;
          });
    }
    return reservation != null;
  }

  List<Pull> pulls(K key) {
    Kept kept = byKey.get(key);
    return kept == null
        ? List.of()
        : Stream.concat(kept.gaining.stream(), kept.stalled.stream()).map(it -> it.pull).toList();
  }

  /** The last jobs of a machine end further apart than the first, so its reviews do too. */
  private void planReview(Kept kept, Reservation reservation) {
    long patienceMs =
        Math.max((loop.nowMs() - reservation.sinceMs) / 2, kept.waitMs() / TRIES_IN_WAIT);
    loop.schedule(Math.max(LEAST_PATIENCE_MS, patienceMs), () -> review(kept, reservation));
  }

  private void review(Kept kept, Reservation reservation) {
    if (!kept.gaining.contains(reservation)) {
      return;
    }
    double shortfall = reservation.pull.shortfall(reservation.line.key().getShape());
    if (shortfall < reservation.shortfall || shortfall == 0) {
      reservation.shortfall = shortfall;
      planReview(kept, reservation);
    } else if (kept.stalled.size() < reservation.allowed) {
      kept.gaining.remove(reservation);
      kept.stalled.add(reservation);
    } else {
      while (!kept.passedOver.isEmpty()
          && kept.passedOver.firstEntry().getValue() <= loop.nowMs()) {
        kept.passedOver.pollFirstEntry();
      }
      kept.passedOver.putLast(reservation.pull, loop.nowMs() + 2 * kept.waitMs());
      onGivenUp.accept(reservation.pull);
    }
  }
}

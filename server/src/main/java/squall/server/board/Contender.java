package squall.server.board;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.core.model.SmallMap;
import squall.core.model.SmallSet;
import squall.core.proto.Shape;
import squall.server.board.Line.Rank;

/**
 * One queue's lines in one group. Their order among themselves does not depend on the queue's share
 * or permits, so a grant moves this in its group, and not each of them.
 */
final class Contender extends Rival {
  /** A dispatcher that finds machines for these asks for the next by itself. */
  private static final int LINES_ANNOUNCED = 16;

  final QueueView queue;

  /** That from which all its jobs take a permit. */
  final @Nullable QueueView pool;

  final @Nullable QueueView team;
  final @Nullable TeamContender within;
  final ShapeGroup group;

  /** By their sweep, or 0 for the lines that all jobs may share. */
  final Map<Long, Siblings> siblings = new SmallMap<>();

  /** How many of its lines have each shape. */
  final Map<Shape, Integer> shapes = new SmallMap<>();

  private final Ranking<Siblings> ranked = new Ranking<>();

  /** Those whose place in {@link #ranked} may be wrong. */
  private final Set<Siblings> stale = new SmallSet<>();

  /** Its lines that have jobs to give. */
  int rankedLines;

  Contender(
      QueueView queue,
      @Nullable QueueView pool,
      @Nullable TeamContender within,
      ShapeGroup group,
      long id) {
    super(within == null ? group.rivals : within.queues, id);
    this.queue = queue;
    this.pool = pool;
    this.within = within;
    this.group = group;
    team = within == null ? null : within.team;
  }

  /** Visits what counts its jobs: its queue, and any pool and team. */
  void forEachOwner(Consumer<QueueView> visitor) {
    visitor.accept(queue);
    if (pool != null) {
      visitor.accept(pool);
    }
    if (team != null) {
      visitor.accept(team);
    }
  }

  void markStale(Siblings changed) {
    stale.add(changed);
    markStale();
  }

  @Override
  void markStale() {
    if (!siblings.isEmpty()) {
      super.markStale();
    }
  }

  @Override
  void rerank() {
    group.rankedQueues -= rank == null ? 0 : 1;
    super.rerank();
    group.rankedQueues += rank == null ? 0 : 1;
  }

  @Override
  Ranking<?> parts() {
    return ranked;
  }

  @Override
  void watch() {
    queue.watchers.add(this);
    if (pool != null) {
      pool.watchers.add(this);
    }
    if (team != null) {
      team.roomWatchers.add(this);
    }
  }

  @Override
  @Nullable Rank best(Fit fit) {
    rerankSiblings();
    long open = queue.openPartitions();
    open &= pool == null ? PartitionHints.ALL : pool.openPartitions();
    open &= team == null ? PartitionHints.ALL : team.openPartitions();
    Search search = new Search(fit, open);
    ranked.first(fit, search.open, search);
    return search.best;
  }

  /** Names the first few lines that have jobs in these partitions, and one that needs least. */
  void announce(long partitions, Consumer<Line> listener) {
    rerankSiblings();
    if (announce(Fit.ANY, partitions, LINES_ANNOUNCED, listener)) {
      announce(Fit.upTo(ranked.leastMemoryMib()), partitions, 1, listener);
    }
  }

  /** Returns whether there may be more. */
  private boolean announce(Fit fit, long partitions, int most, Consumer<Line> listener) {
    int[] count = {0};
    Predicate<Line> enough =
        line -> {
          listener.accept(line);
          return ++count[0] == most;
        };
    return ranked.first(fit, partitions, some -> some.ranked.first(fit, partitions, enough) != null)
        != null;
  }

  void rerankSiblings() {
    while (!stale.isEmpty()) {
      Siblings changed = stale.iterator().next();
      stale.remove(changed);
      if (changed.rank != null) {
        ranked.remove(changed);
      }
      Line first = changed.ranked.first();
      changed.rank = first == null ? null : first.rankInTeam();
      if (first != null) {
        changed.memoryMib = changed.ranked.leastMemoryMib();
        changed.topMemoryMib = changed.ranked.mostMemoryMib();
        changed.partitions = changed.ranked.allPartitions();
        ranked.add(changed);
      }
    }
  }

  /**
   * Siblings are ranked by their first line, which may not fit. So this goes on while one could
   * win.
   */
  private static final class Search implements Predicate<Siblings> {
    private final Fit fit;
    private final long open;
    private @Nullable Rank best;

    Search(Fit fit, long open) {
      this.fit = fit;
      this.open = open;
    }

    @Override
    public boolean test(Siblings next) {
      Rank bound = Objects.requireNonNull(next.rank);
      if (best != null && best.compareInQueue(bound) < 0) {
        return true;
      }
      Line found = next.ranked.first(fit, open, line -> fit.allows(line) && line.hasAvailable());
      best = found == null ? best : Rank.better(best, found.rankInTeam());
      return bound.line().equals(found);
    }
  }
}

package squall.server.board;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.core.proto.Shape;
import squall.server.board.Line.Rank;

/**
 * The lines whose jobs need the same slots, labels, secrets, resources and pool, and memory within
 * a factor of two. It puts its queues in order only when asked, so a group that no machine can run
 * costs nothing.
 */
public final class ShapeGroup {
  private final Shape shape;
  final long id;
  final String trait;
  final Ranking<Contender> ranked = new Ranking<>();

  /** Those whose place in {@link #ranked} may be wrong. */
  final SequencedSet<Contender> stale = new LinkedHashSet<>();

  /** By queue, with or without jobs to give. */
  final Map<QueueView, Contender> members = new HashMap<>(2);

  ShapeGroup(Shape shape, long id, String trait) {
    this.shape = shape;
    this.id = id;
    this.trait = trait;
  }

  /** The least that any of its jobs needs. */
  public Shape shape() {
    return shape;
  }

  /** Of the lines that fit and have jobs to give. */
  public @Nullable Rank best(Fit fit) {
    while (!stale.isEmpty()) {
      stale.removeFirst().rerank();
    }
    Search search = new Search(fit);
    ranked.first(fit.memoryMib(), PartitionHints.ALL, search);
    return search.best;
  }

  /** The queues that had jobs to give when {@link #best} last looked. */
  public int contenders() {
    return ranked.size();
  }

  /** A queue is ranked by its best line, which may not fit. So this goes on while one could win. */
  private static final class Search implements Predicate<Contender> {
    private final Fit fit;
    private @Nullable Rank best;

    Search(Fit fit) {
      this.fit = fit;
    }

    @Override
    public boolean test(Contender next) {
      Rank bound = next.rank();
      if (best != null && best.compareTo(bound) < 0) {
        return true;
      }
      boolean fits = fit.allows(bound.line());
      best = fits ? bound : Rank.better(best, next.best(fit));
      return fits;
    }
  }
}

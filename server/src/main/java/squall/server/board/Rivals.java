package squall.server.board;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.server.board.Line.Rank;

/** Those that take turns in a group, or within a team there. They are ordered only when asked. */
final class Rivals {
  final Ranking<Rival> ranked = new Ranking<>();

  /** Those whose place in {@link #ranked} may be wrong. */
  private final SequencedSet<Rival> stale = new LinkedHashSet<>();

  private final Runnable onStale;

  Rivals(Runnable onStale) {
    this.onStale = onStale;
  }

  void markStale(Rival rival) {
    stale.add(rival);
    onStale.run();
  }

  /** It must have no jobs left. */
  void remove(Rival rival) {
    rival.rerank();
    stale.remove(rival);
    onStale.run();
  }

  @Nullable Rank best(Fit fit) {
    while (!stale.isEmpty()) {
      stale.removeFirst().rerank();
    }
    Search search = new Search(fit);
    ranked.first(fit, PartitionHints.ALL, search);
    return search.best;
  }

  /** Each is ranked by its best line, which may not fit. So this goes on while one could win. */
  private static final class Search implements Predicate<Rival> {
    private final Fit fit;
    private @Nullable Rank best;

    Search(Fit fit) {
      this.fit = fit;
    }

    @Override
    public boolean test(Rival next) {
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

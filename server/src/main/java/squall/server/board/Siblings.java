package squall.server.board;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import squall.server.board.Line.Rank;

/**
 * The lines of one {@link Contender} that share their {@link Turns}, so that a turn moves them as
 * one.
 */
final class Siblings extends Ranking.Member<Siblings> {
  final Contender contender;
  final Turns turns;

  /** Those with jobs to give. */
  final Ranking<Line> ranked = new Ranking<>();

  /** Its lines, with or without jobs to give. */
  int lines;

  /** That of its first line when it took its place in its contender. Null while it has none. */
  @Nullable Rank rank;

  Siblings(Contender contender, Turns turns, long id) {
    super(id);
    this.contender = contender;
    this.turns = turns;
  }

  void markStale() {
    contender.markStale(this);
  }

  @Override
  public int compareTo(Siblings other) {
    return Objects.requireNonNull(rank).compareInQueue(Objects.requireNonNull(other.rank));
  }
}

package squall.server.board;

import org.jspecify.annotations.Nullable;
import squall.server.board.Line.Rank;

/**
 * One team's queues in one group. Their order among themselves does not depend on the team's share,
 * so a grant moves this in its group, and not each of them.
 */
final class TeamContender extends Rival {
  final QueueView team;
  final Rivals queues = new Rivals(this::markStale);

  /** Its queues, with or without jobs to give. */
  int members;

  TeamContender(QueueView team, ShapeGroup group, long id) {
    super(group.rivals, id);
    this.team = team;
  }

  @Override
  @Nullable Rank best(Fit fit) {
    Rank best = queues.best(fit);
    return best == null ? null : best.in(team);
  }

  @Override
  Ranking<?> parts() {
    return queues.ranked;
  }

  @Override
  void watch() {
    team.watchers.add(this);
  }

  @Override
  void markStale() {
    if (members > 0) {
      super.markStale();
    }
  }
}

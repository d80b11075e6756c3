package squall.server.board;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import squall.core.model.SmallMap;
import squall.core.proto.Shape;
import squall.server.board.Line.Rank;

/**
 * The lines whose jobs need the same slots, secrets, resources and pool. They may differ in memory,
 * and in any label that no machine here has been found to lack. It puts its queues in order only
 * when asked, so a group that no machine can run costs nothing. See journal/dispatch-cost.md.
 */
public final class ShapeGroup {
  /**
   * What its lines have in common.
   *
   * @param labelled they require labels, whether or not the shape has any of those
   */
  record Key(Shape shape, boolean labelled) {}

  final Key key;
  final long id;
  final String trait;
  final Rivals rivals = new Rivals(() -> {});
  final Map<QueueView, TeamContender> teams = new HashMap<>(0);

  /** Its queues that have a place among their rivals. */
  int rankedQueues;

  /** By queue, with or without jobs to give. */
  final Map<QueueView, Contender> members = new SmallMap<>();

  ShapeGroup(Key key, long id, String trait) {
    this.key = key;
    this.id = id;
    this.trait = trait;
  }

  /** The least that any of its jobs needs. */
  public Shape shape() {
    return key.shape;
  }

  public boolean requiresLabels() {
    return key.labelled;
  }

  /** The most that any job needed when {@link #best} last looked. */
  public long mostMemoryMib() {
    return (isAlone() ? onlyMember().parts() : rivals.ranked).mostMemoryMib();
  }

  /** Of the lines that fit and have jobs to give. */
  public @Nullable Rank best(Fit fit) {
    if (!isAlone()) {
      return rivals.best(fit);
    }
    Contender only = onlyMember();
    Rank best = only.best(fit);
    return best == null || only.team == null ? best : best.in(only.team);
  }

  /** The queues that had jobs to give when {@link #best} last looked. */
  public int contenders() {
    return isAlone() ? 1 : rankedQueues;
  }

  /** One queue needs no place among rivals, which each of its grants would change. */
  private boolean isAlone() {
    return members.size() == 1;
  }

  private Contender onlyMember() {
    return Iterables.getOnlyElement(members.values());
  }
}

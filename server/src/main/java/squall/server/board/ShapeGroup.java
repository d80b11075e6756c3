package squall.server.board;

import java.util.HashMap;
import java.util.Map;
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
  final Rivals rivals = new Rivals(() -> {});
  final Map<QueueView, TeamContender> teams = new HashMap<>(0);

  /** Its queues that have a place among their rivals. */
  int rankedQueues;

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
    return rivals.best(fit);
  }

  /** The queues that had jobs to give when {@link #best} last looked. */
  public int contenders() {
    return rankedQueues;
  }
}

package squall.server.board;

import java.util.TreeSet;
import squall.core.proto.Shape;

/** The lines whose jobs need the same of a machine, best first. */
public final class ShapeGroup {
  private final Shape shape;
  final TreeSet<Line.Rank> ranks = new TreeSet<>();

  /** Lines of this shape, with or without jobs to give. */
  int lines;

  ShapeGroup(Shape shape) {
    this.shape = shape;
  }

  public Shape shape() {
    return shape;
  }

  public boolean hasWork() {
    return !ranks.isEmpty();
  }

  /** Only while it has work. */
  public Line.Rank best() {
    return ranks.first();
  }

  /** Lines that have jobs to give. */
  public int contenders() {
    return ranks.size();
  }
}

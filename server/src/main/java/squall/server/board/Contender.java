package squall.server.board;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.server.board.Line.Rank;

/**
 * One queue's lines in one group. Their order among themselves does not depend on the queue's share
 * or permits, so a grant moves this in its group, and not each of them.
 */
final class Contender extends Ranking.Member<Contender> {
  /** A dispatcher that finds machines for these asks for the next by itself. */
  private static final int LINES_ANNOUNCED = 16;

  final QueueView queue;
  final ShapeGroup group;

  /** Lines that all jobs may share take one turn together, and each large sweep takes its own. */
  private final Ranking<Line> shared = new Ranking<>();

  private final Ranking<Line> sweeps = new Ranking<>();

  /** Its lines, with or without jobs to give. */
  int lines;

  /** Its queue will tell it of the next change. */
  boolean watching;

  /** Its place in its group, which holds it only while it has jobs to give. */
  private @Nullable Rank rank;

  Contender(QueueView queue, ShapeGroup group, long id) {
    super(id);
    this.queue = queue;
    this.group = group;
    partitions = PartitionView.ALL;
  }

  Ranking<Line> rankingOf(Line line) {
    return line.key.getSweep() == 0 ? shared : sweeps;
  }

  int rankedLines() {
    return shared.size() + sweeps.size();
  }

  /** Only while its group holds it. */
  Rank rank() {
    return Objects.requireNonNull(rank);
  }

  void markStale() {
    if (lines > 0) {
      group.stale.add(this);
    }
  }

  void rerank() {
    if (rank != null) {
      group.ranked.remove(this);
    }
    rank = best(Fit.ANY);
    if (rank != null) {
      memoryMib = Math.min(shared.leastMemoryMib(), sweeps.leastMemoryMib());
      group.ranked.add(this);
    }
    queue.watch(this);
  }

  @Nullable Rank best(Fit fit) {
    return Rank.better(best(shared, fit), best(sweeps, fit));
  }

  /** Names the first few lines that have jobs in these partitions. */
  void announce(long partitions, Consumer<Line> listener) {
    announce(shared, partitions, listener);
    announce(sweeps, partitions, listener);
  }

  @Override
  public int compareTo(Contender other) {
    return rank().compareTo(other.rank());
  }

  private @Nullable Rank best(Ranking<Line> lines, Fit fit) {
    Predicate<Line> test = line -> fit.allows(line) && line.hasAvailable();
    Line first = lines.first(fit.memoryMib(), queue.openPartitions(), test);
    return first == null ? null : first.rank();
  }

  private static void announce(Ranking<Line> lines, long partitions, Consumer<Line> listener) {
    int[] count = {0};
    lines.first(
        Long.MAX_VALUE,
        partitions,
        line -> {
          listener.accept(line);
          return ++count[0] == LINES_ANNOUNCED;
        });
  }
}

package squall.server.board;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import squall.server.board.Line.Rank;

/** What takes turns for a group's machines: a queue's lines there, or a team's queues. */
abstract class Rival extends Ranking.Member<Rival> {
  /** Those that it takes turns with. */
  final Rivals among;

  /** Its place there, which it has only while it has jobs to give. */
  @Nullable Rank rank;

  Rival(Rivals among, long id) {
    super(id);
    this.among = among;
    partitions = PartitionHints.ALL;
  }

  /** Of its lines that fit and have jobs to give. */
  abstract @Nullable Rank best(Fit fit);

  /** What it is made of. */
  abstract Ranking<?> parts();

  /** Asks to be marked stale once its place may be wrong. */
  abstract void watch();

  void markStale() {
    among.markStale(this);
  }

  void rerank() {
    if (rank != null) {
      among.ranked.remove(this);
    }
    rank = best(Fit.ANY);
    if (rank != null) {
      memoryMib = parts().leastMemoryMib();
      topMemoryMib = parts().mostMemoryMib();
      among.ranked.add(this);
    }
    watch();
  }

  /** Only while it has a place. */
  final Rank rank() {
    return Objects.requireNonNull(rank);
  }

  @Override
  public final int compareTo(Rival other) {
    return rank().compareTo(other.rank());
  }
}

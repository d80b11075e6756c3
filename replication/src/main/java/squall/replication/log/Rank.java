package squall.replication.log;

import java.util.Comparator;
import squall.replication.wire.Position;

/** How up to date a log is: by era, then by its last entry's term and index. */
public record Rank(int era, int term, long index) implements Comparable<Rank> {
  public static final Rank NONE = new Rank(0, 0, 0);

  private static final Comparator<Rank> ORDER =
      Comparator.comparingInt(Rank::era)
          .thenComparingInt(Rank::term)
          .thenComparingLong(Rank::index);

  public static Rank of(Position position) {
    return new Rank(position.getEra(), position.getTerm(), position.getIndex());
  }

  public Position position() {
    return Position.newBuilder().setEra(era).setTerm(term).setIndex(index).build();
  }

  @Override
  public int compareTo(Rank other) {
    return ORDER.compare(this, other);
  }

  public boolean below(Rank other) {
    return compareTo(other) < 0;
  }
}

package squall.server.call;

import java.util.List;
import java.util.Optional;
import squall.replication.wire.CommitPosition;

/**
 * What a port needs in order to tell callers how far the cluster has come, and to hear that from
 * them again. To a caller a position is opaque text. Any thread may call.
 */
public interface Positions {
  /** For a port with no replicas behind it. */
  Positions NONE =
      new Positions() {
        @Override
        public Optional<String> issue(int mostParts) {
          return Optional.empty();
        }

        @Override
        public void require(String position) {}
      };

  /**
   * One that covers the answers given so far, unless too many were asked for just now. Each of its
   * parts tells of about 30 partitions, those that answered last first, and may be shown alone.
   */
  Optional<String> issue(int mostParts);

  /** The same, but other callers can crowd this one out only once it has used its own ration. */
  default Optional<String> issue(int mostParts, Ration own) {
    return issue(mostParts);
  }

  /** It is enough for every answer to a command, however long that waits. */
  static Ration rationOfACaller() {
    return new Ration(500, 50);
  }

  /** What one of this cluster's says. Any other text says nothing. */
  default List<CommitPosition> read(String position) {
    return List.of();
  }

  /** No later call is answered from a history that lacks it. Any other text is ignored. */
  void require(String position);
}

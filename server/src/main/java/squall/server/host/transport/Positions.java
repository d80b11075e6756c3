package squall.server.host.transport;

import java.util.List;
import java.util.Optional;

/**
 * What a port needs in order to tell callers how far the cluster has come, and to hear that from
 * them again. To a caller a position is opaque text. Any thread may call.
 */
public interface Positions {
  /** For a port with no replicas behind it. */
  Positions NONE =
      new Positions() {
        @Override
        public Optional<String> issue() {
          return Optional.empty();
        }

        @Override
        public void require(String position) {}
      };

  /** One that covers the answers given so far, unless too many were asked for just now. */
  Optional<String> issue();

  /** The same, and before it as many more as tell of the partitions that it has no room for. */
  default List<String> issueAll() {
    return issue().stream().toList();
  }

  /** No later call is answered from a history that lacks it. Any other text is ignored. */
  void require(String position);
}

package squall.replication.consensus;

import io.microraft.RaftEndpoint;
import java.util.List;

/** A server, as the library names it. */
record LibraryEndpoint(String name) implements RaftEndpoint {
  /**
   * Given to the library as the only founder, since it never takes a founder back as a learner; as
   * the subject of each change, since a replica that replays its own removal shuts down; and as the
   * winner of a vote that is spent.
   */
  static final LibraryEndpoint NOBODY = new LibraryEndpoint("");

  static List<RaftEndpoint> all(List<String> names) {
    return names.stream().<RaftEndpoint>map(LibraryEndpoint::new).toList();
  }

  static String nameOf(RaftEndpoint endpoint) {
    return ((LibraryEndpoint) endpoint).name();
  }

  @Override
  public Object getId() {
    return name;
  }
}

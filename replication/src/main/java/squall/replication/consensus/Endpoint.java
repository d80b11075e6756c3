package squall.replication.consensus;

import io.microraft.RaftEndpoint;
import java.util.List;

/** A server, as the library names it. */
record Endpoint(String name) implements RaftEndpoint {
  /**
   * Given to the library as the only founder, since it never takes a founder back as a learner; as
   * the subject of each change, since a replica that replays its own removal shuts down; and as the
   * winner of a vote that is spent.
   */
  static final Endpoint NOBODY = new Endpoint("");

  static List<RaftEndpoint> all(List<String> names) {
    return names.stream().<RaftEndpoint>map(Endpoint::new).toList();
  }

  static String nameOf(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).name();
  }

  @Override
  public Object getId() {
    return name;
  }
}

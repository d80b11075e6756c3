package squall.server.jobs.follow;

import java.util.List;
import squall.core.proto.PlacedRun;
import squall.core.proto.Scope;

/** What a follower follows, short of its filter: a batch, a queue, or with neither everything. */
record Topic(long batch, String queue) {
  private static final Topic ALL = new Topic(0, "");

  static Topic of(Scope scope) {
    return new Topic(scope.getBatch(), scope.getQueue());
  }

  /** Those that a run belongs to. */
  static List<Topic> of(PlacedRun run) {
    return List.of(ALL, new Topic(0, run.getQueue()), new Topic(run.getRun().getBatch(), ""));
  }
}

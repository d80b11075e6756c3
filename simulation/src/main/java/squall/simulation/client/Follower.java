package squall.simulation.client;

import java.util.HashSet;
import java.util.Set;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.Job;
import squall.simulation.check.Check;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;

/** Follows all jobs as they end, with one cursor that it carries from server to server. */
public final class Follower {
  private final Stage stage;
  private final Wire wire;
  private final Set<String> seen = new HashSet<>();

  public Follower(Stage stage, Wire wire) {
    this.stage = stage;
    this.wire = wire;
    follow("");
  }

  public int seen() {
    return seen.size();
  }

  private void follow(String cursor) {
    FollowRequest request =
        FollowRequest.newBuilder()
            .setCursor(cursor)
            .setBrief(true)
            .setWaitMs(stage.between(0, 1) * 1_000)
            .setPageSize(stage.anyScale(2, 2_000))
            .build();
    wire.<FollowReply>demand(
        "Following",
        Check.COUNTS,
        (front, caller) -> front.jobs().follow(request, caller),
        reply -> {
          for (Job job : reply.value().getJobsList()) {
            stage
                .trace()
                .require(seen.add(job.getId()), Check.COUNTS, "%s came twice.", job.getId());
            stage.history().read(job, reply.sentMs());
          }
          stage.after(stage.between(1, 600), () -> follow(reply.value().getCursor()));
        });
  }
}

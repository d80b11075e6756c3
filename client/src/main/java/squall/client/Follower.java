package squall.client;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.List;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.Job;
import squall.api.JobsGrpc;
import squall.api.Outputs;
import squall.api.Selector;

/** Reads jobs as they end, each exactly once, whichever servers fail. For use by one thread. */
public final class Follower {
  private static final int PAGE_JOBS = 5_000;

  private final SquallClient client;
  private final Selector selector;
  private String cursor;
  private boolean behind;

  Follower(SquallClient client, Selector selector, String cursor) {
    this.client = client;
    this.selector = selector;
    this.cursor = cursor;
  }

  /**
   * The next jobs to have ended, or none if none ends within {@code wait}. After a failure it can
   * be called again, and nothing is missed.
   */
  public List<Job> poll(Duration wait) {
    FollowRequest request =
        FollowRequest.newBuilder()
            .setSelector(selector)
            .setCursor(cursor)
            .setWaitMs(Ints.saturatedCast(Math.max(0, wait.toMillis())))
            .setPageSize(PAGE_JOBS)
            .setAcceptsDeflated(true)
            .build();
    FollowReply reply = client.call(JobsGrpc.getFollowMethod(), request);
    cursor = reply.getCursor();
    behind = reply.getBehind();
    // Each only as it is taken, since a page of long outputs could expand to hundreds of megabytes.
    return Lists.transform(reply.getJobsList(), Outputs::expanded);
  }

  /** Whether more jobs may have ended than the polls have given, though the last gave none. */
  public boolean isBehind() {
    return behind;
  }

  /** Save this after handling a poll's jobs, to carry on from there in another process. */
  public String cursor() {
    return cursor;
  }
}

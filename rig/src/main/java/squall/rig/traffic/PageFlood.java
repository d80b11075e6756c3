package squall.rig.traffic;

import io.netty.handler.codec.http2.Http2Headers;
import squall.api.JobsGrpc;
import squall.api.Limits;
import squall.api.ListJobsRequest;

/** Asks for the largest page of all jobs, and reads it slowly or never, in both possible ways. */
final class PageFlood extends PooledSender {
  private static final ListJobsRequest LARGEST =
      ListJobsRequest.newBuilder().setPageSize(Limits.ITEMS_IN_CALL).build();

  private final Http2Headers method;
  private final int bytesInTick;

  PageFlood(Share share, double bytesPerMs) {
    super(share, n -> n % 2 == 0 ? Connection.Reading.SLOW_SOCKET : Connection.Reading.SLOW_WINDOW);
    method = share.dialer().headers(JobsGrpc.getListJobsMethod());
    bytesInTick = (int) Math.ceil(bytesPerMs * TICK_MS);
  }

  @Override
  boolean send(long dueMs) {
    return pool.offer(
        (connection, _) -> connection.call(method, LARGEST, (end, _) -> count(end, dueMs)));
  }

  @Override
  void tick() {
    if (share.nowMs() >= share.traffic().endMs()) {
      pool.close();
    } else {
      super.tick();
      pool.connections().forEach(connection -> connection.allow(bytesInTick));
    }
  }
}

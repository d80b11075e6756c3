package squall.server.host.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the large messages, such as leases with their checkpoints, that workers have yet to take.
 * Past the limit the connections that have been behind for longest are closed, and their leases run
 * out. That is a last resort, so the limit is generous. Any thread may call.
 */
final class Unsent {
  private static final Logger LOG = LoggerFactory.getLogger(Unsent.class);

  private final long limitBytes;
  private final Map<Channel, Long> behind = new LinkedHashMap<>();
  private long totalBytes;

  Unsent(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  synchronized void add(Channel connection, long bytes) {
    behind.merge(connection, bytes, Long::sum);
    totalBytes += bytes;
    while (totalBytes > limitBytes) {
      Channel slowest = behind.keySet().iterator().next();
      clear(slowest);
      LOG.warn(
          "Dropping the worker at {}, which is slow to take its jobs.", slowest.remoteAddress());
      // A close from the other end of the pipeline would be graceful, and wait for the worker.
      ChannelHandlerContext bySocket = slowest.pipeline().firstContext();
      if (bySocket != null) {
        var _ = bySocket.close();
      }
    }
  }

  synchronized void clear(Channel connection) {
    Long bytes = behind.remove(connection);
    totalBytes -= bytes == null ? 0 : bytes;
  }
}

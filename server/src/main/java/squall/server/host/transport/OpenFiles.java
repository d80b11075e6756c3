package squall.server.host.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import squall.platform.real.PeerNetwork;
import squall.platform.real.RocksStore;
import squall.server.store.BucketLink;
import squall.server.webhooks.HttpPoster;
import squall.server.webhooks.RationedPoster;

/**
 * A server's one budget of open files. Everything that opens them has a bound, which is set aside
 * here, and clients' connections get the rest. A store that finds none left stops the server.
 */
public final class OpenFiles {
  /** The jars, the loops, the log's segments and the links to the other servers. */
  private static final int OWN = 320;

  private static final int RESERVED =
      RocksStore.MAX_OPEN_FILES
          + OWN
          + PeerNetwork.MOST_STRANGERS
          + BucketLink.REQUESTS_AT_ONCE
          + RationedPoster.MOST_OPEN
          + HttpPoster.MOST_IDLE
          + Connections.MOST_UNADMITTED;

  private OpenFiles() {}

  /** This process's limit. The JVM has raised it as far as it may. */
  public static long limit() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getMaxFileDescriptorCount();
  }

  /** How many clients a server can hold under a limit. A small server needs little reserve. */
  public static int roomUnder(long limit) {
    return Math.clamp(Math.max(limit - RESERVED, limit / 4), 1, 1 << 24);
  }
}

package squall.server.store;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import squall.platform.Bucket;
import squall.server.call.Positions;
import squall.server.proto.Location;
import squall.server.store.buckets.Buckets;

/**
 * How a server reaches stores.
 *
 * @param io runs what may block
 * @param positions for the one that the store keeps, which names every group
 */
public record StoreAccess(String clusterId, Opener opener, Executor io, Positions positions) {
  /** It may block. */
  public interface Opener {
    Bucket open(Location location) throws IOException;
  }

  /** A shared folder that hangs holds its callers' threads, so those are not virtual. */
  public static StoreAccess real(String clusterId, Positions positions) {
    var threads = Thread.ofPlatform().daemon().name("store-", 0).factory();
    return new StoreAccess(
        clusterId, Buckets::open, Executors.newCachedThreadPool(threads), positions);
  }
}

package squall.cli;

import io.grpc.LoadBalancerRegistry;
import io.grpc.NameResolverRegistry;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.DefaultChannelId;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Sets gRPC and Netty up for a process that is a client. */
public final class Libraries {
  /** Held here, as a logger that nobody holds forgets its level. */
  private static final Logger GRPC_LOG = Logger.getLogger("io.grpc");

  private Libraries() {}

  public static void prepare() {
    // Or Netty would start the server's logging library, which is slow to start.
    InternalLoggerFactory.setDefaultFactory(JdkLoggerFactory.INSTANCE);
    // Commands report a failed connection in their own words.
    GRPC_LOG.setLevel(Level.SEVERE);
    Thread.ofPlatform().name("preload").daemon().start(Libraries::preload);
  }

  /** Does the slowest parts of a first connection while the command line is being parsed. */
  private static void preload() {
    var _ = NameResolverRegistry.getDefaultRegistry();
    var _ = LoadBalancerRegistry.getDefaultRegistry();
    var _ = DefaultChannelId.newInstance();
    PooledByteBufAllocator.DEFAULT.directBuffer(1).release();
  }
}

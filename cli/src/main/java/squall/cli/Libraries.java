package squall.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultChannelId;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.logging.Level;
import java.util.logging.Logger;
import squall.api.JobsGrpc;
import squall.api.Selector;
import squall.cli.output.Text;

/**
 * Sets the libraries up for a process that is a client. Their slowest first steps are taken on
 * other threads while the command line is being parsed.
 */
public final class Libraries {
  private static final String TRUST_STORE = "javax.net.ssl.trustStore";

  private static volatile CompletableFuture<Void> messages = completedFuture(null);

  /** Apart, because the first logger opens every jar in search of a back end. */
  private static final class GrpcLog {
    /** Held here, as a logger that nobody holds forgets its level. */
    static final Logger LOGGER = Logger.getLogger("io.grpc");
  }

  private Libraries() {}

  /** A worker lives long, so there is no hurry that would repay work which it may never need. */
  static void prepareForWorker() {
    InternalLoggerFactory.setDefaultFactory(JdkLoggerFactory.INSTANCE);
  }

  public static void prepare() {
    // Or Netty would start the server's logging library, which is slow to start.
    InternalLoggerFactory.setDefaultFactory(JdkLoggerFactory.INSTANCE);
    Executor threads = task -> Thread.ofPlatform().name("preload").daemon().start(task);
    threads.execute(Libraries::preloadNetwork);
    messages = CompletableFuture.runAsync(Libraries::preloadMessages, threads);
    threads.execute(Libraries::preloadText);
  }

  /**
   * Netty's first use of TLS reads all the system's authorities, for contexts that it throws away.
   * This takes that step with none. Later contexts still get them.
   */
  public static void prepareTls() {
    if (System.getProperty(TRUST_STORE) == null) {
      System.setProperty(TRUST_STORE, "NONE");
      try {
        Class.forName("io.netty.handler.ssl.JdkSslContext");
        Class.forName("io.netty.handler.ssl.JdkAlpnApplicationProtocolNegotiator");
      } catch (ClassNotFoundException e) {
        throw new LinkageError("Netty has changed.", e);
      } finally {
        System.clearProperty(TRUST_STORE);
      }
    }
  }

  /** Protobuf's classes set each other up in circles, so two threads must not start on them. */
  static void awaitMessages() {
    messages.join();
  }

  private static void preloadNetwork() {
    // Commands report a failed connection in their own words.
    GrpcLog.LOGGER.setLevel(Level.SEVERE);
    var _ = DefaultChannelId.newInstance();
    var _ = ByteBufAllocator.DEFAULT;
  }

  private static void preloadMessages() {
    var _ = Selector.newBuilder().putWhere("", "").build().toByteString();
    var _ = JobsGrpc.getGetSweepMethod();
  }

  private static void preloadText() {
    var _ = Text.time(0) + "%,d %.1f".formatted(0, 0.0);
  }
}

package squall.server.host.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.linecorp.armeria.server.ServiceRequestContext;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.util.AttributeKey;
import java.lang.management.ManagementFactory;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import squall.platform.real.RocksStore;
import squall.server.call.Refusal;

/**
 * Keeps clients' connections clear of the open-file limit. A few more are accepted for a moment, so
 * that they can be told why they must go elsewhere; any beyond those are closed unread.
 */
public final class Connections {
  static final int MAX_BEING_REFUSED = 128;

  /** The store, the log, the peers, the jars, and connections that are being refused. */
  private static final int RESERVED_FILES = RocksStore.MAX_OPEN_FILES + 384 + MAX_BEING_REFUSED;

  private static final long REFUSED_FOR_S = 3;
  private static final AttributeKey<Boolean> OVER = AttributeKey.valueOf(Connections.class, "over");

  private final int limit;
  private final AtomicInteger admitted = new AtomicInteger();

  Connections(int limit) {
    this.limit = limit;
  }

  /** This process's limit on open files. The JVM has raised it as far as it may. */
  public static long openFileLimit() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getMaxFileDescriptorCount();
  }

  /** How many clients a server can hold under a limit. A small server needs little reserve. */
  public static int roomUnder(long openFileLimit) {
    return Math.clamp(Math.max(openFileLimit - RESERVED_FILES, openFileLimit / 4), 1, 1 << 24);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
  void opened(Channel channel) {
    if (admitted.incrementAndGet() <= limit) {
      channel.closeFuture().addListener(_ -> admitted.decrementAndGet());
    } else {
      admitted.decrementAndGet();
      channel.attr(OVER).set(true);
      channel.eventLoop().schedule(() -> channel.close(), REFUSED_FOR_S, SECONDS);
    }
  }

  /**
   * Completes when a call has ended or its connection has closed. Armeria alone would end an HTTP/1
   * call a second after the close, and in that second a parked pull could be granted jobs.
   */
  static CompletableFuture<Boolean> whenOver(ServiceRequestContext call) {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    ChannelFuture closed = Objects.requireNonNull(call.log().partial().channel()).closeFuture();
    ChannelFutureListener onClose = _ -> over.complete(true);
    var _ = closed.addListener(onClose);
    var _ =
        call.log()
            .whenComplete()
            .thenRun(
                () -> {
                  var _ = closed.removeListener(onClose);
                  over.complete(true);
                });
    return over;
  }

  boolean isOverLimit(ServiceRequestContext call) {
    Channel channel = call.log().partial().channel();
    return channel != null && channel.hasAttr(OVER);
  }

  /** "Unavailable" rather than "overloaded", since that makes a client try the next server. */
  Refusal refusal() {
    return Refusal.Kind.UNAVAILABLE.because(
        "This server holds %d connections, its limit. Use another server, or add one."
            .formatted(limit));
  }

  int open() {
    return admitted.get();
  }

  int limit() {
    return limit;
  }
}

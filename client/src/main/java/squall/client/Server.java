package squall.client;

import io.grpc.MethodDescriptor;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import squall.api.Methods;

/** One server as a client knows it. Used only on the client's thread. */
final class Server {
  /** For a first answer, which takes a handshake, perhaps in a process that has just started. */
  private static final Duration UNCONNECTED = Duration.ofMillis(500);

  /** Longer than a server's pauses, since a client that calls often would meet them all. */
  private static final Duration IN_USE = Duration.ofMillis(250);

  /** For a server that may have died long ago, unnoticed. */
  private static final Duration UNHEARD = Duration.ofMillis(40);

  private static final long IN_USE_NANOS = Duration.ofMillis(1_500).toNanos();

  private static final long BETWEEN_LEAVINGS_NANOS = Duration.ofMinutes(1).toNanos();

  private final ServerUrl url;
  private final Channels channels;
  private final EventLoop thread;
  private final BiConsumer<Server, List<ServerUrl>> onServers;
  private final Window reads = new Window();
  private final Window changes = new Window();
  private @Nullable FrameChannel channel;
  private String secret = "";
  private long answers;
  private long answeredNanos = System.nanoTime();
  private long leftNanos = System.nanoTime() - BETWEEN_LEAVINGS_NANOS;

  Server(
      ServerUrl url,
      Channels channels,
      EventLoop thread,
      BiConsumer<Server, List<ServerUrl>> onServers) {
    this.url = url;
    this.channels = channels;
    this.thread = thread;
    this.onServers = onServers;
  }

  ServerUrl url() {
    return url;
  }

  FrameChannel channel() {
    // A connection shows its token once, so a renewed login needs another.
    String latest = channels.credential().secret();
    if (channel == null || !latest.equals(secret)) {
      if (channel != null) {
        thread.execute(channel::closeOnceIdle);
      }
      secret = latest;
      channel = channels.open(url, thread);
      channel.onServers(urls -> onServers.accept(this, urls));
    }
    return channel;
  }

  /** What its present channel has shown. */
  String secret() {
    return secret;
  }

  /** Reads have their own, so that a storm of them never holds up a submission. */
  Window windowFor(MethodDescriptor<?, ?> method) {
    return Methods.isRead(method) ? reads : changes;
  }

  boolean isConnected() {
    return channel != null && channel.isConnected();
  }

  /** Which of its host's addresses it is connected to. */
  Optional<InetAddress> address() {
    return Optional.ofNullable(channel).flatMap(FrameChannel::address);
  }

  boolean isUntrusted() {
    return channel != null && channel.isUntrusted();
  }

  long answers() {
    return answers;
  }

  void countAnswer() {
    answers++;
    answeredNanos = System.nanoTime();
  }

  long answeredNanos() {
    return answeredNanos;
  }

  /** The least silence, from now on, that suggests that it is gone. */
  Duration patience() {
    if (!isConnected()) {
      return UNCONNECTED;
    }
    return System.nanoTime() - answeredNanos < IN_USE_NANOS ? IN_USE : UNHEARD;
  }

  /** The same when it is asked only to say something. It may be in another region. */
  Duration patienceForASign() {
    return isConnected() ? IN_USE : UNCONNECTED;
  }

  boolean wasHeardSince(long nanos) {
    return channel != null && channel.isConnected() && channel.heardNanos() - nanos >= 0;
  }

  /**
   * Whether to do as it asks, now that it has answered. A client that is back so soon has found the
   * others no better, and would otherwise try them all again for every call.
   */
  boolean isToBeLeft() {
    long nowNanos = System.nanoTime();
    boolean leaves = asksToBeAvoided() && nowNanos - leftNanos >= BETWEEN_LEAVINGS_NANOS;
    leftNanos = leaves ? nowNanos : leftNanos;
    return leaves;
  }

  boolean asksToBeAvoided() {
    return channel != null && channel.asksToBeAvoided();
  }

  void closeOnceIdle() {
    if (channel != null) {
      channel.closeOnceIdle();
    }
  }

  void close() {
    if (channel != null) {
      channel.close();
    }
  }
}

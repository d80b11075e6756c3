package squall.client;

import io.grpc.MethodDescriptor;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import squall.api.Methods;

/** One server as a client knows it. Used only on the client's thread. */
final class Server {
  private final ServerUrl url;
  private final Channels channels;
  private final EventLoop thread;
  private final BiConsumer<Server, List<ServerUrl>> onServers;
  private final Window reads = new Window();
  private final Window changes = new Window();
  private @Nullable FrameChannel channel;
  private long answers;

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
    if (channel == null) {
      channel = channels.open(url, thread);
      channel.onServers(urls -> onServers.accept(this, urls));
    }
    return channel;
  }

  /** Reads have their own, so that a storm of them never holds up a submission. */
  Window windowFor(MethodDescriptor<?, ?> method) {
    return Methods.isRead(method) ? reads : changes;
  }

  boolean isConnected() {
    return channel != null && channel.isConnected();
  }

  long answers() {
    return answers;
  }

  void countAnswer() {
    answers++;
  }

  void close() {
    if (channel != null) {
      channel.close();
    }
  }
}

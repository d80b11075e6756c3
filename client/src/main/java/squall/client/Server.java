package squall.client;

import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;

/** One server as a client knows it. Used only on the client's thread. */
final class Server {
  private final ServerUrl url;
  private final Channels channels;
  private final EventLoop thread;
  private @Nullable FrameChannel channel;
  private long answers;

  Server(ServerUrl url, Channels channels, EventLoop thread) {
    this.url = url;
    this.channels = channels;
    this.thread = thread;
  }

  ServerUrl url() {
    return url;
  }

  FrameChannel channel() {
    if (channel == null) {
      channel = channels.open(url, thread);
    }
    return channel;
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

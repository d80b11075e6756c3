package squall.client;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import org.jspecify.annotations.Nullable;

/** One server as a client knows it. Used only on the client's thread. */
final class Server {
  private final ServerUrl url;
  private final Channels channels;
  private @Nullable ManagedChannel channel;
  private long answers;

  Server(ServerUrl url, Channels channels) {
    this.url = url;
    this.channels = channels;
  }

  ServerUrl url() {
    return url;
  }

  ManagedChannel channel() {
    if (channel == null) {
      channel = channels.open(url);
    } else if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      // Calls pace themselves. gRPC's own backoff would shun a restarted server for minutes.
      channel.resetConnectBackoff();
    }
    return channel;
  }

  /** False also for a frozen server, whose kernel accepts connections that it never greets. */
  boolean isConnected() {
    return channel != null && channel.getState(false) == ConnectivityState.READY;
  }

  long answers() {
    return answers;
  }

  void countAnswer() {
    answers++;
  }

  void close() {
    if (channel != null) {
      channel.shutdownNow();
    }
  }
}

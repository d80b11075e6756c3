package squall.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** A port that is silent until it is led to a server with TLS, and later perhaps to another. */
final class MovingAddress implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> accepted = new CopyOnWriteArrayList<>();
  private final CompletableFuture<ServerUrl> target = new CompletableFuture<>();

  private volatile boolean frozen;

  MovingAddress() throws IOException {
    Thread.startVirtualThread(this::serve);
  }

  ServerUrl url() {
    return ServerUrl.parse("https://127.0.0.1:" + listener.getLocalPort());
  }

  void moveTo(ServerUrl next) throws IOException {
    target.obtrudeValue(next);
    for (Socket socket : accepted) {
      socket.close();
    }
  }

  /** Its connections stay open, and pass nothing on. */
  void freeze() {
    frozen = true;
  }

  private void serve() {
    try {
      while (true) {
        Socket in = listener.accept();
        accepted.add(in);
        ServerUrl server = target.join();
        Socket out = new Socket(server.host(), server.port());
        Thread.startVirtualThread(() -> copy(in, out));
        Thread.startVirtualThread(() -> copy(out, in));
      }
    } catch (IOException e) {
      // The test is over.
    }
  }

  private void copy(Socket from, Socket to) {
    try (to) {
      byte[] bytes = new byte[8192];
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        to.getOutputStream().write(bytes, 0, frozen ? 0 : count);
      }
    } catch (IOException e) {
      // One end has hung up.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}

package squall.platform.real;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Passes connections on to a test's own server, until it is told to swallow their bytes. */
final class Relay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final List<Socket> silenced = new CopyOnWriteArrayList<>();

  Relay(String target) throws IOException {
    Thread.startVirtualThread(() -> accept(HostAndPort.fromString(target)));
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** The connections that are open now stay open, and carry nothing more. */
  void silenceOpenConnections() {
    silenced.addAll(sockets);
  }

  InetAddress firstCaller() {
    return sockets.getFirst().getInetAddress();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void accept(HostAndPort target) {
    try {
      while (true) {
        Socket caller = listener.accept();
        Socket called = new Socket(InetAddress.getLoopbackAddress(), target.getPort());
        sockets.addAll(List.of(caller, called));
        Thread.startVirtualThread(() -> copy(caller, called));
        Thread.startVirtualThread(() -> copy(called, caller));
      }
    } catch (IOException _) {
      // The test is over.
    }
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[4096];
    try {
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        if (!silenced.contains(from)) {
          to.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException _) {
      // One end has given up.
    }
  }
}

package squall.cli.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Ports for tests that run side by side, in any process or language. A block belongs to whoever
 * listens on its last port, so it stays theirs while their servers restart. Blocks lie above the
 * ports that the rig picks, and below those that the system hands out by itself.
 */
public final class Ports {
  private static final int FIRST = 30_000;
  private static final int END = 32_760;
  private static final int BLOCK = 20;

  /** Held until this JVM ends. */
  private static final List<ServerSocket> CLAIMS = new ArrayList<>();

  private Ports() {}

  /** The first of 19 free ports in a row. */
  public static synchronized int reserve() {
    for (int first = FIRST; first < END; first += BLOCK) {
      try {
        CLAIMS.add(listen(first + BLOCK - 1));
        for (int port = first; port < first + BLOCK - 1; port++) {
          listen(port).close();
        }
        return first;
      } catch (IOException _) {
        // Another test has the block, or a stranger has part of it.
      }
    }
    throw new IllegalStateException("No block of ports is free from " + FIRST + " to " + END + ".");
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}

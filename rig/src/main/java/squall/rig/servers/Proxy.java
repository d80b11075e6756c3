package squall.rig.servers;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;

/**
 * Passes TCP connections on. One that is cut goes silent: nothing passes either way, not even its
 * end, and what was held back arrives once it is healed.
 */
final class Proxy implements AutoCloseable {
  private static final int BACKLOG = 4096;
  private static final int BUFFER_BYTES = 16 << 10;
  private static final long RECHECK_MS = 20;

  private final ServerSocket listener = ServerSocketChannel.open().socket();
  private volatile InetSocketAddress target;
  private final Predicate<InetAddress> isCut;
  private final ExecutorService threads;

  /**
   * Starts to listen.
   *
   * @param isCut whether connections from an address are cut just now
   * @param kind makes the two threads of each connection
   */
  Proxy(
      InetSocketAddress address,
      InetSocketAddress target,
      Predicate<InetAddress> isCut,
      Thread.Builder kind)
      throws IOException {
    this.target = target;
    this.isCut = isCut;
    threads = Executors.newThreadPerTaskExecutor(kind.factory());
    listener.setReuseAddress(true);
    listener.bind(address, BACKLOG);
    spawn(this::acceptAll);
  }

  /** For connections from now on. */
  void retarget(InetSocketAddress next) {
    target = next;
  }

  int port() {
    return listener.getLocalPort();
  }

  private interface Work {
    void run() throws IOException, InterruptedException;
  }

  /** A failure ends only its own connection, whose ends find that out for themselves. */
  private void spawn(Work work) {
    var _ =
        threads.submit(
            () -> {
              work.run();
              return null;
            });
  }

  private void acceptAll() throws IOException {
    while (!listener.isClosed()) {
      Socket caller = listener.accept();
      spawn(() -> serve(caller));
    }
  }

  private void serve(Socket caller) throws IOException, InterruptedException {
    InetAddress from = caller.getInetAddress();
    try (caller;
        Socket server = SocketChannel.open().socket()) {
      awaitHealed(from);
      server.connect(target);
      spawn(() -> pump(server, caller, from));
      pump(caller, server, from);
    }
  }

  private void pump(Socket source, Socket sink, InetAddress caller)
      throws IOException, InterruptedException {
    try (sink) {
      sink.setTcpNoDelay(true);
      InputStream in = source.getInputStream();
      byte[] buffer = new byte[BUFFER_BYTES];
      try {
        for (int count; (count = in.read(buffer)) >= 0; ) {
          awaitHealed(caller);
          sink.getOutputStream().write(buffer, 0, count);
        }
      } finally {
        awaitHealed(caller);
      }
    }
  }

  private void awaitHealed(InetAddress caller) throws InterruptedException {
    while (isCut.test(caller)) {
      Thread.sleep(RECHECK_MS);
    }
  }

  /** Interrupting a thread closes the channel that it waits on. */
  @Override
  public void close() {
    threads.shutdownNow();
  }
}

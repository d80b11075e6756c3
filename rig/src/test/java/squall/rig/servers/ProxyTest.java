package squall.rig.servers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ProxyTest {
  @Test
  void aCutConnectionIsSilentAndWhatItHeldArrivesWhenItHeals() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    AtomicBoolean cut = new AtomicBoolean();
    try (ServerSocket server = new ServerSocket(0, 1, loopback);
        Proxy proxy =
            new Proxy(
                new InetSocketAddress(loopback, 0),
                new InetSocketAddress(loopback, server.getLocalPort()),
                _ -> cut.get(),
                Thread.ofPlatform());
        Socket caller = new Socket(loopback, proxy.port());
        Socket called = server.accept()) {
      called.getOutputStream().write(1);
      assertThat(caller.getInputStream().read()).isEqualTo(1);

      cut.set(true);
      caller.getOutputStream().write(2);
      caller.shutdownOutput();
      called.setSoTimeout(200);
      assertThatExceptionOfType(SocketTimeoutException.class)
          .isThrownBy(() -> called.getInputStream().read());

      cut.set(false);
      called.setSoTimeout(0);
      assertThat(called.getInputStream().readAllBytes()).containsExactly(2);
    }
  }
}

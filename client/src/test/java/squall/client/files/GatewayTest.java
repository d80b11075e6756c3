package squall.client.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayTest {
  @ParameterizedTest
  @CsvSource({
    "502, true, true",
    "503, true, true",
    "504, true, true",
    "503, false, false",
    "403, true, false",
    "501, true, false"
  })
  void aMachineIsCutOffIfItsGatewayLacksAStoreThatTheServersReach(
      int status, boolean serversReach, boolean isCutOff) throws Exception {
    assertThat(isCutOff(call -> call.sendResponseHeaders(status, -1), serversReach))
        .isEqualTo(isCutOff);
  }

  @Test
  @Tag("known-issue")
  void soIsOneWhoseGatewayForbidsTheStore() throws Exception {
    HttpHandler ownPage =
        call -> {
          call.getResponseHeaders().set("Content-Type", "text/html");
          call.sendResponseHeaders(403, -1);
        };
    boolean isCutOff = isCutOff(ownPage, true);

    assertThatThrownBy(() -> assertThat(isCutOff).as("cut off").isTrue())
        .hasMessageContaining("cut off");
  }

  private static boolean isCutOff(HttpHandler answer, boolean serversReach) throws Exception {
    HttpServer gateway =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext("/", answer);
    gateway.start();
    try {
      URI uri = URI.create("http://127.0.0.1:" + gateway.getAddress().getPort() + "/bucket/object");
      Route route =
          new Route(
              new HttpAddress(uri),
              false,
              () -> serversReach ? Route.Reached.THE_STORE : Route.Reached.NOTHING);

      Throwable thrown = catchThrowable(() -> route.requireNotCutOff("it fails"));

      return thrown instanceof CutOffException;
    } finally {
      gateway.stop(0);
    }
  }
}

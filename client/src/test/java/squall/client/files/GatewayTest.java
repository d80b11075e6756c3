package squall.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayTest {
  @ParameterizedTest
  @CsvSource({
    "502, '', true, true",
    "503, '', true, true",
    "504, '', true, true",
    "403, <html>Forbidden</html>, true, true",
    "200, <html>Log in</html>, true, true",
    "503, '', false, false",
    "403, <html>Forbidden</html>, false, false",
    "403, <Error><Code>AccessDenied</Code></Error>, true, false",
    "501, <Error><Code>NotImplemented</Code></Error>, true, false",
    "206, x, true, false"
  })
  void aMachineIsCutOffIfOnlyItsGatewayAnswersForAStoreThatTheServersReach(
      int status, String body, boolean serversReach, boolean isCutOff) throws Exception {
    HttpHandler answer =
        call -> {
          call.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
          call.getResponseBody().write(body.getBytes(UTF_8));
          call.close();
        };

    assertThat(isCutOff(answer, serversReach)).isEqualTo(isCutOff);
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

      Throwable thrown =
          catchThrowable(() -> route.requireNotCutOff(new StoreUnavailableException("it fails")));

      return thrown instanceof CutOffException;
    } finally {
      gateway.stop(0);
    }
  }
}

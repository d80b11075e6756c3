package squall.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.function.Function;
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
    Route.Reached reached = serversReach ? Route.Reached.THE_STORE : Route.Reached.NOTHING;

    assertThat(
            isCutOff(
                answer(status, body),
                uri -> new Route(new HttpAddress(uri), false, () -> reached),
                new StoreUnavailableException("it fails")))
        .isEqualTo(isCutOff);
  }

  @ParameterizedTest
  @CsvSource({"NONE, true", "GET, true", "PUT, false"})
  void soIsOneWhoseUploadIsForbiddenUnlessItMayWriteByAFreshAddress(
      String allowed, boolean isCutOff) throws Exception {
    HttpHandler store =
        call -> {
          call.getRequestBody().readAllBytes();
          if (!call.getRequestMethod().equals(allowed)) {
            answer(403, "<Error><Code>AccessDenied</Code></Error>").handle(call);
          } else {
            call.getResponseHeaders().add("ETag", "tag");
            (allowed.equals("GET") ? answer(206, "x") : answer(200, "")).handle(call);
          }
        };
    Function<URI, Route> route =
        uri ->
            new Route(
                new HttpAddress(uri),
                true,
                () -> new Route.Reached(true, "", HttpAddress.writeProbe(uri + "2", new byte[1])));

    assertThat(isCutOff(store, route, new StoreUnavailableException("it answered 403", true)))
        .isEqualTo(isCutOff);
  }

  private static HttpHandler answer(int status, String body) {
    return call -> {
      call.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      call.getResponseBody().write(body.getBytes(UTF_8));
      call.close();
    };
  }

  private static boolean isCutOff(
      HttpHandler answer, Function<URI, Route> route, StoreUnavailableException failure)
      throws Exception {
    HttpServer gateway =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext("/", answer);
    gateway.start();
    try {
      URI uri = URI.create("http://127.0.0.1:" + gateway.getAddress().getPort() + "/bucket/object");

      Throwable thrown = catchThrowable(() -> route.apply(uri).requireNotCutOff(failure));

      return thrown instanceof CutOffException;
    } finally {
      gateway.stop(0);
    }
  }
}

package squall.cli.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;

/** EC2's metadata service, on loopback. */
final class AwsMock implements AutoCloseable {
  /** The one token that is valid. */
  final AtomicInteger token = new AtomicInteger();

  final AtomicInteger allClears = new AtomicInteger();
  volatile boolean reclaiming;
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  AwsMock() throws IOException {
    server.createContext("/latest/api/token", call -> reply(call, 200, token.toString()));
    server.createContext("/latest/meta-data/spot/instance-action", this::answer);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void answer(HttpExchange call) throws IOException {
    if (!token.toString().equals(call.getRequestHeaders().getFirst("X-aws-ec2-metadata-token"))) {
      reply(call, 401, "");
    } else if (reclaiming) {
      reply(
          call,
          200,
          "{\"action\": \"terminate\", \"time\": \"" + Instant.now().plusSeconds(25) + "\"}");
    } else {
      allClears.incrementAndGet();
      reply(call, 404, "");
    }
  }

  private static void reply(HttpExchange call, int status, String body) throws IOException {
    try (call) {
      call.sendResponseHeaders(status, 0);
      call.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}

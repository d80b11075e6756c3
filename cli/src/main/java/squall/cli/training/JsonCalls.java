package squall.cli.training;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import squall.server.host.config.ClusterFolder;

/**
 * Trains what the rig leaves out: JSON, HTTP/1.1, caps, actions and queries. A method that training
 * never compiled spends a server's first minute in its slow, profiling form.
 */
final class JsonCalls {
  private static final int CALLERS = 8;
  private static final int ROUNDS_EACH = 4;
  private static final Pattern NAME = Pattern.compile("ROUND|JOB|SWEEP|LEASED|EPOCH");

  private final String url;
  private final String token;
  private final SSLSocketFactory sockets;

  record Reply(int status, String body) {}

  JsonCalls(String url, ClusterFolder folder) throws IOException {
    this.url = url;
    token = Files.readString(folder.adminToken()).strip();
    var trusting =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(folder.authority().toFile())
                .build();
    sockets = trusting.context().getSocketFactory();
  }

  /** Makes the calls of calls.txt, in many rounds. */
  void makeAll() throws IOException {
    List<String> lines =
        Resources.readLines(Resources.getResource(JsonCalls.class, "calls.txt"), UTF_8).stream()
            .filter(line -> line.startsWith("/"))
            .toList();
    var threads = Thread.ofPlatform().daemon();
    IntStream.range(0, CALLERS)
        .mapToObj(caller -> CompletableFuture.runAsync(() -> rounds(caller, lines), threads::start))
        .toList()
        .forEach(CompletableFuture::join);
    call("/v1/cluster", "");
    call("/metrics", "");
  }

  private void rounds(int caller, List<String> lines) {
    Map<String, String> known = new HashMap<>(Map.of("LEASED", "none", "EPOCH", "1"));
    for (int round = 0; round < ROUNDS_EACH; round++) {
      known.put("ROUND", "r" + caller + "x" + round);
      for (String line : lines) {
        String[] parts =
            NAME.matcher(line).replaceAll(it -> known.getOrDefault(it.group(), "")).split(" ", 2);
        try {
          learn(parts[0], call(parts[0], parts.length > 1 ? parts[1] : ""), known);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  /** Rounds take each other's jobs, so any call may be refused, but none for its form. */
  private static void learn(String path, Reply reply, Map<String, String> known)
      throws IOException {
    if (reply.status == HttpsURLConnection.HTTP_BAD_REQUEST) {
      throw new IOException(path + " was refused: " + reply.body);
    }
    Map<String, String> fields =
        switch (path) {
          case "/v1/jobs" -> Map.of("JOB", "ids");
          case "/v1/sweeps" -> Map.of("SWEEP", "id");
          case "/v1/leases" -> Map.of("LEASED", "jobId", "EPOCH", "epoch");
          default -> Map.of();
        };
    fields.forEach(
        (name, field) -> {
          Matcher value = Pattern.compile('"' + field + "\"\\W+([\\w:.-]+)").matcher(reply.body);
          if (value.find()) {
            known.put(name, value.group(1));
          }
        });
  }

  /** With no body it is a GET. */
  Reply call(String path, String body) throws IOException {
    var http = (HttpsURLConnection) URI.create(url + path).toURL().openConnection(Proxy.NO_PROXY);
    http.setSSLSocketFactory(sockets);
    http.setRequestProperty("Authorization", "Bearer " + token);
    http.setRequestProperty("Squall-Position", "none");
    if (!body.isEmpty()) {
      http.setDoOutput(true);
      http.getOutputStream().write(body.getBytes(UTF_8));
    } else {
      http.setRequestProperty("Connection", "close");
    }
    int status = http.getResponseCode();
    boolean failed = status >= HttpsURLConnection.HTTP_BAD_REQUEST;
    try (InputStream in = failed ? http.getErrorStream() : http.getInputStream()) {
      return new Reply(status, in == null ? "" : new String(in.readAllBytes(), UTF_8));
    }
  }
}

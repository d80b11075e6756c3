package squall.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import squall.api.Destination;
import squall.api.Done;
import squall.api.DownloadReply;
import squall.api.DownloadRequest;
import squall.api.FinishUploadRequest;
import squall.api.NewObject;
import squall.api.UploadReply;
import squall.api.UploadRequest;
import squall.client.SquallException;

/**
 * A store on loopback that fails on request, and the servers' calls for it. It refuses what Amazon
 * refuses, by the sources in journal/signed-uploads.md. Its addresses show what they sign.
 */
final class FakeS3 implements Calls, AutoCloseable {
  static final int PART_BYTES = 5 << 20;

  /** What becomes of one request. */
  enum Fault {
    NONE,
    THROTTLED,
    EXPIRED,
    PROXY_404,
    PROXY_PAGE,
    FLIPPED,
    CUT_OFF
  }

  final Map<String, byte[]> objects = new ConcurrentHashMap<>();
  final Map<String, byte[]> parts = new ConcurrentHashMap<>();

  /** What the addresses for downloads put before an object's name. */
  volatile String copy = "";

  final AtomicInteger generation = new AtomicInteger();
  final AtomicInteger requests = new AtomicInteger();
  final AtomicLong movedBytes = new AtomicLong();

  /** The start of new objects' names, which each store has its own of. */
  volatile String place = "";

  /** By the request's number. */
  volatile IntFunction<Fault> faults = _ -> Fault.NONE;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer http;

  FakeS3() throws IOException {
    http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 64);
    http.setExecutor(threads);
    http.createContext("/", this::serve);
    http.start();
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    return (R)
        switch (request) {
          case UploadRequest upload -> destinations(upload);
          case FinishUploadRequest finish -> join(finish);
          case DownloadRequest download ->
              DownloadReply.newBuilder()
                  .addAllUrls(download.getNamesList().stream().map(it -> url(copy + it)).toList())
                  .build();
          default -> throw new IllegalArgumentException(method.getFullMethodName());
        };
  }

  /** Only the first few, as a server may. */
  private UploadReply destinations(UploadRequest request) {
    UploadReply.Builder reply =
        UploadReply.newBuilder().setUpload("u").setGeneration(generation.get());
    for (NewObject object : request.getObjectsList().stream().limit(2).toList()) {
      Destination.Builder to =
          Destination.newBuilder().setName(place + object.getLabel()).setPartBytes(PART_BYTES);
      boolean inParts = object.getBytes() > PART_BYTES;
      for (int part = 0; (long) part * PART_BYTES < object.getBytes(); part++) {
        long bytes = Math.min(PART_BYTES, object.getBytes() - (long) part * PART_BYTES);
        String url = url(to.getName() + (inParts ? "." + part : "")) + "&content-length=" + bytes;
        if (object.containsMd5(part)) {
          byte[] md5 = object.getMd5OrThrow(part).toByteArray();
          url += "&content-md5=" + Base64.getEncoder().encodeToString(md5);
        } else if (request.getWithMd5()) {
          url = "";
        }
        to.setMultipartId(inParts ? "m" : "").addUrls(url);
      }
      reply.addDestinations(to);
    }
    return reply.build();
  }

  private Done join(FinishUploadRequest request) {
    if (!parts.keySet().containsAll(request.getEtagsList())) {
      throw new SquallException(Status.Code.NOT_FOUND, "The parts are gone.");
    }
    byte[][] all = request.getEtagsList().stream().map(parts::get).toArray(byte[][]::new);
    if (Arrays.stream(all, 0, all.length - 1).anyMatch(part -> part.length < PART_BYTES)) {
      throw new SquallException(Status.Code.UNAVAILABLE, "It answered EntityTooSmall.");
    }
    objects.put(request.getName(), Bytes.concat(all));
    return Done.getDefaultInstance();
  }

  private String url(String name) {
    return "http://127.0.0.1:" + http.getAddress().getPort() + "/" + name + "?signature=secret";
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String name = exchange.getRequestURI().getPath().substring(1);
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (refusesHeaders(exchange)) {
        return;
      }
      Fault fault = faults.apply(requests.incrementAndGet());
      switch (fault) {
        case THROTTLED -> refuse(exchange, 503, "<Code>SlowDown</Code>");
        case EXPIRED -> refuse(exchange, 403, "<Code>AccessDenied</Code>");
        case PROXY_404 -> refuse(exchange, 404, "no backend");
        case PROXY_PAGE -> {
          exchange.getResponseHeaders().set("ETag", "of the page");
          refuse(exchange, 200, "<html>Down for maintenance</html>");
        }
        case NONE, FLIPPED, CUT_OFF -> {
          if (exchange.getRequestMethod().equals("GET")) {
            get(exchange, name, fault == Fault.CUT_OFF);
          } else if (!arrivedWhole(exchange, body, fault == Fault.FLIPPED)) {
            refuse(exchange, 400, "<Code>BadDigest</Code>");
          } else if (fault != Fault.CUT_OFF) {
            movedBytes.addAndGet(body.length);
            (name.contains(".") ? parts : objects).put(name, body);
            exchange.getResponseHeaders().set("ETag", name);
            exchange.sendResponseHeaders(200, -1);
          }
        }
      }
    }
  }

  private static boolean refusesHeaders(HttpExchange exchange) throws IOException {
    String query = Strings.nullToEmpty(exchange.getRequestURI().getRawQuery());
    Map<String, String> signed = new HashMap<>();
    for (String pair : Splitter.on('&').omitEmptyStrings().split(query)) {
      signed.put(pair.substring(0, pair.indexOf('=')), pair.substring(pair.indexOf('=') + 1));
    }
    Headers sent = exchange.getRequestHeaders();
    if (signed.remove("signature") == null
        || sent.keySet().stream()
            .map(Ascii::toLowerCase)
            .filter(name -> name.equals("content-md5") || name.startsWith("x-amz-"))
            .anyMatch(name -> !signed.containsKey(name))) {
      refuse(exchange, 403, "<Code>AccessDenied</Code>");
    } else if (sent.containsKey("Transfer-Encoding")) {
      refuse(exchange, 501, "<Code>NotImplemented</Code>");
    } else if (!signed.entrySet().stream()
        .allMatch(it -> it.getValue().equals(sent.getFirst(it.getKey())))) {
      refuse(exchange, 403, "<Code>SignatureDoesNotMatch</Code>");
    } else {
      return false;
    }
    return true;
  }

  @SuppressWarnings("deprecation")
  private static boolean arrivedWhole(HttpExchange exchange, byte[] body, boolean flips) {
    body[0] ^= (byte) (flips ? 1 : 0);
    String checksum = exchange.getRequestHeaders().getFirst("Content-MD5");
    return checksum == null
        || Arrays.equals(
            Base64.getDecoder().decode(checksum), Hashing.md5().hashBytes(body).asBytes());
  }

  private void get(HttpExchange exchange, String name, boolean cutOff) throws IOException {
    byte[] object = objects.get(name);
    int[] range =
        Arrays.stream(exchange.getRequestHeaders().getFirst("Range").substring(6).split("-", 2))
            .mapToInt(Integer::parseInt)
            .toArray();
    if (object == null) {
      refuse(exchange, 404, "<Code>NoSuchKey</Code>");
    } else if (range[0] >= object.length) {
      refuse(exchange, 416, "<Code>InvalidRange</Code>");
    } else {
      int length = Math.min(range[1] + 1, object.length) - range[0];
      movedBytes.addAndGet(cutOff ? 0 : length);
      exchange.sendResponseHeaders(206, length);
      exchange.getResponseBody().write(object, range[0], cutOff ? length / 2 : length);
      if (cutOff) {
        throw new IOException("The server closes the connection for this.");
      }
    }
  }

  private static void refuse(HttpExchange exchange, int status, String text) throws IOException {
    exchange.sendResponseHeaders(status, text.length());
    exchange.getResponseBody().write(text.getBytes(UTF_8));
  }

  @Override
  public void close() {
    http.stop(0);
    threads.shutdownNow();
  }
}

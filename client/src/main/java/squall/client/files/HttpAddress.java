package squall.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Strings;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A presigned address of S3. journal/moving-bytes.md says why it uses HttpURLConnection. */
record HttpAddress(URI uri) implements Address {
  private static final int SILENCE_MS = 30_000;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w{1,64})</Code>");

  @Override
  public InputStream get(long offset, long bytes) throws IOException {
    HttpURLConnection connection = open();
    connection.setRequestProperty("Range", "bytes=" + offset + "-" + (offset + bytes - 1));
    int status = StoreInput.atStore(connection::getResponseCode);
    long length = connection.getContentLengthLong();
    // Any other answer of 200 is a proxy's own page.
    boolean isWhole = status == HttpURLConnection.HTTP_OK && offset == 0 && length == bytes;
    if (status == HttpURLConnection.HTTP_PARTIAL || isWhole) {
      if (length < 0 || length >= bytes) {
        return new StoreInput(StoreInput.atStore(connection::getInputStream), bytes, false);
      }
      connection.disconnect();
      throw new Absent("is cut short");
    }
    String code = errorCode(connection);
    if (status == RANGE_NOT_SATISFIABLE) {
      throw new Absent("is cut short");
    }
    // A proxy answers 404 too while the store behind it is away, but it does not give this code.
    throw code.equals("NoSuchKey") ? new Absent("is missing") : refusal(status, code);
  }

  @Override
  public String put(Part part, Streams.Stream stream) throws IOException {
    HttpURLConnection connection = open();
    connection.setRequestProperty(
        "Content-MD5", Base64.getEncoder().encodeToString(part.md5(stream).toByteArray()));
    try (InputStream content = part.open()) {
      return put(connection, part.bytes, content, stream);
    }
  }

  /** A socket's writes have no time limit, so another thread makes them while this one watches. */
  private String put(
      HttpURLConnection connection, long bytes, InputStream content, Streams.Stream stream)
      throws IOException {
    connection.setRequestMethod("PUT");
    connection.setDoOutput(true);
    connection.setFixedLengthStreamingMode(bytes);
    AtomicLong chunks = new AtomicLong();
    Future<String> answer = Streams.THREADS.submit(() -> send(connection, content, stream, chunks));
    try {
      for (long seen = -1; seen != chunks.get(); ) {
        seen = chunks.get();
        try {
          return answer.get(SILENCE_MS, MILLISECONDS);
        } catch (TimeoutException e) {
          // It may only be slow.
        }
      }
      Streams.THREADS.execute(connection::disconnect);
      throw new StoreUnavailableException(uri.getHost() + " has stopped taking bytes");
    } catch (ExecutionException e) {
      connection.disconnect();
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw new IllegalStateException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private String send(
      HttpURLConnection connection, InputStream content, Streams.Stream stream, AtomicLong chunks)
      throws IOException {
    OutputStream body = StoreInput.atStore(connection::getOutputStream);
    byte[] buffer = stream.buffer();
    for (int count; (count = content.read(buffer)) > 0; stream.onMoved(count)) {
      try {
        body.write(buffer, 0, count);
      } catch (IOException e) {
        throw StoreInput.unavailable(e);
      }
      chunks.incrementAndGet();
    }
    int status = StoreInput.atStore(connection::getResponseCode);
    if (status / 100 != 2) {
      String code = errorCode(connection);
      throw code.equals("NoSuchUpload") ? new Absent("has lost its parts") : refusal(status, code);
    }
    String etag = Strings.nullToEmpty(connection.getHeaderField("ETag"));
    if (StoreInput.atStore(() -> hasBody(connection)) || etag.isEmpty()) {
      throw refusal(status, "with a page that is not the store's");
    }
    return etag;
  }

  private static boolean hasBody(HttpURLConnection connection) throws IOException {
    try (InputStream body = connection.getInputStream()) {
      return body.read() >= 0;
    }
  }

  /**
   * Asks for the object with no signature. The store's own refusal will do, which has an error
   * code. A gateway's page, which lacks one, will not.
   */
  @Override
  public boolean isReachable(boolean toWrite) {
    try {
      HttpURLConnection connection = new HttpAddress(uri.resolve(uri.getRawPath())).open();
      connection.setRequestProperty("Range", "bytes=0-0");
      boolean isPublic = connection.getResponseCode() == HttpURLConnection.HTTP_PARTIAL;
      boolean isStore = isPublic || !errorCode(connection).isEmpty();
      connection.disconnect();
      return isStore;
    } catch (IOException e) {
      return false;
    }
  }

  /** Asks whether the store gives this machine the object at an address, if there is one. */
  static @Nullable BooleanSupplier readProbe(String url) {
    return url.isEmpty() ? null : new HttpAddress(URI.create(url))::isReadable;
  }

  /** The same for whether it takes these few bytes. */
  static @Nullable BooleanSupplier writeProbe(String url, byte[] data) {
    return url.isEmpty() ? null : () -> new HttpAddress(URI.create(url)).takes(data);
  }

  private boolean takes(byte[] data) {
    Part whole = new Part(Content.of(data), 0, data.length);
    try {
      Streams.run(List.of(stream -> put(whole, stream)), new Transfer(Duration.ZERO, moved -> {}));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private boolean isReadable() {
    try (InputStream first = get(0, 1)) {
      return first.read() >= 0;
    } catch (IOException e) {
      return false;
    }
  }

  private HttpURLConnection open() throws IOException {
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection();
    connection.setConnectTimeout(SILENCE_MS);
    connection.setReadTimeout(SILENCE_MS);
    connection.setInstanceFollowRedirects(false);
    connection.setUseCaches(false);
    return connection;
  }

  private static String errorCode(HttpURLConnection connection) {
    try (InputStream body = connection.getErrorStream()) {
      String text = body == null ? "" : new String(body.readNBytes(4_096), UTF_8);
      Matcher code = ERROR_CODE.matcher(text);
      return code.find() ? code.group(1) : "";
    } catch (IOException e) {
      return "";
    }
  }

  private StoreUnavailableException refusal(int status, String code) {
    return new StoreUnavailableException(
        (uri.getHost() + " answered " + status + " " + code).strip(),
        status == HttpURLConnection.HTTP_FORBIDDEN);
  }
}

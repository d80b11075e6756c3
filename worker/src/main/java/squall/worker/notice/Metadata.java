package squall.worker.notice;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Struct;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.function.UnaryOperator;
import squall.worker.Json;

/** Calls a cloud's metadata service, never through a proxy. */
record Metadata(URI base) {
  private static final int CONNECT_MS = 2_000;
  private static final int BODY_BYTES = 1 << 20;

  record Reply(int status, String body, String etag) {
    /** This reply, if it is a plain success. */
    Reply ok() throws IOException {
      if (status != HttpURLConnection.HTTP_OK) {
        throw new IOException("it answered with status " + status);
      }
      return this;
    }

    Struct json() throws IOException {
      return Json.parseObject(ok().body().getBytes(UTF_8), UnaryOperator.identity());
    }
  }

  Reply call(String method, String path, Map<String, String> headers, Duration timeout)
      throws IOException {
    URI address = URI.create(base.toString().replaceFirst("/$", "") + path);
    HttpURLConnection http = (HttpURLConnection) address.toURL().openConnection(Proxy.NO_PROXY);
    http.setRequestMethod(method);
    http.setInstanceFollowRedirects(false);
    http.setConnectTimeout(CONNECT_MS);
    http.setReadTimeout((int) timeout.toMillis());
    headers.forEach(http::setRequestProperty);
    if (method.equals("PUT")) {
      http.setDoOutput(true);
    }
    int status = http.getResponseCode();
    try (InputStream body = status < 400 ? http.getInputStream() : http.getErrorStream()) {
      String text = body == null ? "" : new String(body.readNBytes(BODY_BYTES), UTF_8);
      String etag = http.getHeaderField("ETag");
      return new Reply(status, text.strip(), etag == null ? "" : etag);
    }
  }

  /** A field's text, or "". */
  static String text(Struct object, String field) {
    return object.containsFields(field) ? object.getFieldsOrThrow(field).getStringValue() : "";
  }
}

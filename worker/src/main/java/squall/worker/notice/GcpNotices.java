package squall.worker.notice;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Compute Engine's flag that an instance is preempted. By default the shutdown begins as it is set.
 * An instance may be made with a notice of 120 s before that, but the flag does not say so, and
 * whoever asks for the notice must therefore also set an attribute. See journal/googles-notice.md.
 */
final class GcpNotices implements NoticeSource {
  private static final String PATH = "/computeMetadata/v1/instance/preempted";
  private static final Map<String, String> HEADERS = Map.of("Metadata-Flavor", "Google");

  private static final String NOTICE_PATH =
      "/computeMetadata/v1/instance/attributes/squall-preemption-notice";

  /** The only notice that Google offers. */
  private static final String LONG_NOTICE = "120s";

  /** Less the pause between two calls, and the time that they take. */
  private static final Duration LONG_WARNING = Duration.ofSeconds(118);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Metadata metadata;

  /** Null until the attribute has been read, or found to be absent. */
  private @Nullable Duration warning;

  /** When the machine goes, by the monotonic clock, once the flag has been seen. */
  private @Nullable Long deadlineNs;

  /** The last call found the flag clear, so it cannot have been set for long. */
  private boolean wasClear;

  /** The version last read. Waiting from it misses no change between two calls. */
  private String etag = "";

  GcpNotices(Metadata metadata) {
    this.metadata = metadata;
  }

  @Override
  public Optional<Duration> ask() throws IOException {
    String since = etag;
    etag = "";
    boolean fresh = wasClear;
    wasClear = false;
    String wait =
        "?wait_for_change=true&timeout_sec=60&last_etag=" + URLEncoder.encode(since, UTF_8);
    Metadata.Reply reply =
        since.isEmpty()
            ? metadata.call("GET", PATH, HEADERS, TIMEOUT)
            : metadata.call("GET", PATH + wait, HEADERS, Duration.ofSeconds(70));
    return switch (reply.ok().body()) {
      case "TRUE" -> Optional.of(timeLeft(fresh));
      case "FALSE" -> {
        etag = reply.etag();
        wasClear = true;
        if (warning == null) {
          readWarning();
        }
        yield Optional.empty();
      }
      default -> throw new IOException("it answered neither TRUE nor FALSE");
    };
  }

  private void readWarning() {
    try {
      Metadata.Reply reply = metadata.call("GET", NOTICE_PATH, HEADERS, TIMEOUT);
      boolean isSet =
          reply.status() != HttpURLConnection.HTTP_NOT_FOUND
              && reply.ok().body().equals(LONG_NOTICE);
      warning = isSet ? LONG_WARNING : Duration.ZERO;
    } catch (IOException _) {
      // That must not hide the flag. It is tried again, and until then no notice is counted on.
    }
  }

  private Duration timeLeft(boolean fresh) {
    long nowNs = System.nanoTime();
    if (deadlineNs == null) {
      deadlineNs = nowNs + (fresh && warning != null ? warning.toNanos() : 0);
    }
    return Duration.ofNanos(Math.max(0, deadlineNs - nowNs));
  }
}

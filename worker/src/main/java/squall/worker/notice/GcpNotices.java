package squall.worker.notice;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Compute Engine's flag that an instance is preempted. It names no time, but the notice is 30 s.
 */
final class GcpNotices implements NoticeSource {
  private static final String PATH = "/computeMetadata/v1/instance/preempted";
  private static final Map<String, String> HEADERS = Map.of("Metadata-Flavor", "Google");

  /** Less the second between two calls. */
  private static final Duration WARNING = Duration.ofSeconds(29);

  private final Metadata metadata;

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
            ? metadata.call("GET", PATH, HEADERS, Duration.ofSeconds(2))
            : metadata.call("GET", PATH + wait, HEADERS, Duration.ofSeconds(70));
    return switch (reply.ok().body()) {
      case "TRUE" -> Optional.of(timeLeft(fresh));
      case "FALSE" -> {
        etag = reply.etag();
        wasClear = true;
        yield Optional.empty();
      }
      default -> throw new IOException("it answered neither TRUE nor FALSE");
    };
  }

  private Duration timeLeft(boolean fresh) {
    long nowNs = System.nanoTime();
    if (deadlineNs == null) {
      deadlineNs = nowNs + (fresh ? WARNING.toNanos() : 0);
    }
    return Duration.ofNanos(Math.max(0, deadlineNs - nowNs));
  }
}

package squall.worker.notice;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Compute Engine's flag that an instance is preempted. It names no time, so it means now. */
final class GcpNotices implements NoticeSource {
  private static final String PATH = "/computeMetadata/v1/instance/preempted";
  private static final Map<String, String> HEADERS = Map.of("Metadata-Flavor", "Google");

  private final Metadata metadata;

  /** The version last read. Waiting from it misses no change between two calls. */
  private String etag = "";

  GcpNotices(Metadata metadata) {
    this.metadata = metadata;
  }

  @Override
  public Optional<Duration> ask() throws IOException {
    String since = etag;
    etag = "";
    String wait =
        "?wait_for_change=true&timeout_sec=60&last_etag=" + URLEncoder.encode(since, UTF_8);
    Metadata.Reply reply =
        since.isEmpty()
            ? metadata.call("GET", PATH, HEADERS, Duration.ofSeconds(2))
            : metadata.call("GET", PATH + wait, HEADERS, Duration.ofSeconds(70));
    return switch (reply.ok().body()) {
      case "TRUE" -> Optional.of(Duration.ZERO);
      case "FALSE" -> {
        etag = reply.etag();
        yield Optional.empty();
      }
      default -> throw new IOException("it answered neither TRUE nor FALSE");
    };
  }
}

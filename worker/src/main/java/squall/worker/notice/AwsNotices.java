package squall.worker.notice;

import com.google.protobuf.Struct;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import java.util.Optional;

/** EC2's notice that a Spot instance will be interrupted. */
final class AwsNotices implements NoticeSource {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration WARNING = Duration.ofMinutes(2);

  private final Metadata metadata;
  private String token = "";

  AwsNotices(Metadata metadata) {
    this.metadata = metadata;
  }

  @Override
  public Optional<Duration> ask() throws IOException {
    Metadata.Reply reply = readAction();
    if (reply.status() == HttpURLConnection.HTTP_UNAUTHORIZED) {
      token = "";
      reply = readAction();
    }
    if (reply.status() == HttpURLConnection.HTTP_NOT_FOUND) {
      return Optional.empty();
    }
    Struct notice = reply.json();
    return switch (Metadata.text(notice, "action")) {
      case "stop", "terminate" ->
          Optional.of(
              NoticeSource.until(
                  Metadata.text(notice, "time"), DateTimeFormatter.ISO_OFFSET_DATE_TIME, WARNING));
      case "hibernate" -> Optional.of(Duration.ZERO);
      default -> throw new IOException("its notice names no known action");
    };
  }

  private Metadata.Reply readAction() throws IOException {
    if (token.isEmpty()) {
      token = newToken();
    }
    Map<String, String> headers =
        token.isEmpty() ? Map.of() : Map.of("X-aws-ec2-metadata-token", token);
    return metadata.call("GET", "/latest/meta-data/spot/instance-action", headers, TIMEOUT);
  }

  /** Returns "" if none can be had, as in a container. The older protocol needs none. */
  private String newToken() {
    Map<String, String> headers = Map.of("X-aws-ec2-metadata-token-ttl-seconds", "21600");
    try {
      return metadata.call("PUT", "/latest/api/token", headers, TIMEOUT).ok().body();
    } catch (IOException _) {
      return "";
    }
  }
}

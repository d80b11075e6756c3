package squall.worker.notice;

import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import java.io.IOException;
import java.time.Duration;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Azure's scheduled events, which also tell of neighbouring machines. */
final class AzureNotices implements NoticeSource {
  private static final Map<String, String> HEADERS = Map.of("Metadata", "true");

  /** The events that end a machine's jobs, and the longest warning of each. A freeze does not. */
  private static final Map<String, Duration> WARNINGS =
      Map.of(
          "Preempt", Duration.ofSeconds(30),
          "Terminate", Duration.ofMinutes(15),
          "Redeploy", Duration.ofMinutes(10),
          "Reboot", Duration.ofMinutes(15));

  private final Metadata metadata;
  private String machine = "";

  /**
   * The IDs of events that have been under way since we first asked. Such an event is what started
   * this machine, and stays listed for a while after the boot.
   */
  private @Nullable List<String> past;

  /** The first call switches the service on, which can take two minutes. */
  private Duration timeout = Duration.ofSeconds(130);

  AzureNotices(Metadata metadata) {
    this.metadata = metadata;
  }

  @Override
  public Optional<Duration> ask() throws IOException {
    Struct document =
        metadata
            .call("GET", "/metadata/scheduledevents?api-version=2020-07-01", HEADERS, timeout)
            .json();
    timeout = Duration.ofSeconds(5);
    List<Struct> events =
        list(document, "Events").stream()
            .map(Value::getStructValue)
            .filter(event -> WARNINGS.containsKey(Metadata.text(event, "EventType")))
            .toList();
    if (!events.isEmpty() && machine.isEmpty()) {
      String path = "/metadata/instance/compute/name?api-version=2021-02-01&format=text";
      machine = metadata.call("GET", path, HEADERS, timeout).ok().body();
    }
    List<String> started =
        events.stream()
            .filter(event -> Metadata.text(event, "EventStatus").equals("Started"))
            .map(event -> Metadata.text(event, "EventId"))
            .toList();
    List<String> ignored =
        past == null ? started : past.stream().filter(started::contains).toList();
    past = ignored;
    return events.stream()
        .filter(event -> !ignored.contains(Metadata.text(event, "EventId")))
        .filter(this::namesUs)
        .map(AzureNotices::timeLeft)
        .min(Comparator.naturalOrder());
  }

  private boolean namesUs(Struct event) {
    return list(event, "Resources").stream()
        .anyMatch(name -> name.getStringValue().equalsIgnoreCase(machine));
  }

  private static Duration timeLeft(Struct event) {
    Duration longest = WARNINGS.getOrDefault(Metadata.text(event, "EventType"), Duration.ZERO);
    return NoticeSource.until(
        Metadata.text(event, "NotBefore"), DateTimeFormatter.RFC_1123_DATE_TIME, longest);
  }

  private static List<Value> list(Struct object, String field) {
    return object.containsFields(field)
        ? object.getFieldsOrThrow(field).getListValue().getValuesList()
        : List.of();
  }
}

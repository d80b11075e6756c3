package squall.rig.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.client.ServerUrl;
import squall.rig.history.Event;
import squall.rig.history.ServerChange;
import squall.rig.part.Script;

/**
 * Follows a file in which somebody else says what they did to the servers. A line is a time, "down"
 * or "up", and a server's place in the list, such as "315 down 2".
 */
final class OutsideFaults {
  private static final Pattern LINE =
      Pattern.compile("(\\d{1,11}(?:\\.\\d+)?) +(down|up) +(\\d{1,4})");

  /** A time from this on is Unix time. A smaller one counts from the run's start. */
  private static final double UNIX_TIME_S = 1e9;

  private final Path file;
  private final Script script;
  private final Consumer<String> notes;
  private int linesRead;

  OutsideFaults(Path file, Script script, Consumer<String> notes) {
    this.file = file;
    this.script = script;
    this.notes = notes;
  }

  /** The events of the whole lines that were added since the last call. */
  List<Event> readNew() throws IOException {
    String text = Files.exists(file) ? Files.readString(file) : "";
    List<String> lines = text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
    List<ServerUrl> servers = script.cluster().servers();
    List<Event> events = new ArrayList<>();
    for (; linesRead < lines.size(); linesRead++) {
      Matcher line = LINE.matcher(lines.get(linesRead).strip());
      int server = line.matches() ? Integer.parseInt(line.group(3)) : 0;
      if (server >= 1 && server <= servers.size()) {
        events.add(event(line, servers.get(server - 1)));
      } else if (!lines.get(linesRead).isBlank()) {
        notes.accept(
            "%s, line %d is ignored. Write SECONDS down|up SERVER, with SERVER from 1 to %d."
                .formatted(file, linesRead + 1, servers.size()));
      }
    }
    return events;
  }

  private Event event(Matcher line, ServerUrl server) {
    double seconds = Double.parseDouble(line.group(1));
    long originMs = seconds < UNIX_TIME_S ? 0 : script.clock().startUnixMs();
    boolean down = line.group(2).equals("down");
    return Event.newBuilder()
        .setAtMs(Math.round(seconds * 1000) - originMs)
        .setServer(
            ServerChange.newBuilder()
                .setKind(down ? ServerChange.Kind.KIND_DOWN : ServerChange.Kind.KIND_SERVING)
                .setName(server.toString())
                .setWhat("hit from outside"))
        .build();
  }
}

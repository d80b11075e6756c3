package squall.replication.directory;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Collectors;
import squall.replication.peers.ClusterClock;
import squall.replication.peers.Roster;
import squall.replication.wire.Pulse;

/** Names the servers whose clocks are wrong, by what each says of its own. */
final class ClockAdvice {
  private ClockAdvice() {}

  static List<String> problems(Roster roster) {
    List<String> heard = roster.names().stream().filter(roster::reachable).toList();
    LongSummaryStatistics clocks =
        heard.stream().map(roster::pulse).mapToLong(Pulse::getClockMs).summaryStatistics();
    if (heard.size() > 1
        && clocks.getMax() - clocks.getMin() > ClusterClock.TOLERANCE_MS
        && heard.stream().map(roster::pulse).noneMatch(Pulse::hasClockFastMs)) {
      return List.of(
          "The servers' clocks disagree, and there is no majority to say which is right: %s. Set the wrong one. Until then work is dated by the latest, and `delete --older-than` is refused."
              .formatted(
                  heard.stream()
                      .map(name -> name + " shows " + shown(roster.pulse(name)))
                      .collect(Collectors.joining(", "))));
    }
    return heard.stream()
        .filter(name -> Math.abs(roster.pulse(name).getClockFastMs()) > ClusterClock.TOLERANCE_MS)
        .map(
            name ->
                "The clock of server %s is %s. It goes by the cluster's time meanwhile. Set its clock, as with NTP."
                    .formatted(name, error(roster.pulse(name).getClockFastMs())))
        .toList();
  }

  private static Instant shown(Pulse pulse) {
    return Instant.ofEpochSecond(pulse.getClockMs() / 1000);
  }

  private static String error(long fastMs) {
    Duration off = Duration.ofMillis(Math.abs(fastMs));
    String amount;
    if (off.toHours() >= 48) {
      amount = off.plusHours(12).toDays() + " days";
    } else if (off.toMinutes() >= 120) {
      amount = off.plusMinutes(30).toHours() + " hours";
    } else if (off.toSeconds() >= 120) {
      amount = off.plusSeconds(30).toMinutes() + " minutes";
    } else {
      amount = off.plusMillis(500).toSeconds() + " seconds";
    }
    return amount + (fastMs > 0 ? " fast" : " slow");
  }
}

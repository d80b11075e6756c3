package squall.replication.peers;

import static squall.replication.Tuning.PULSE_MS;

import java.util.Comparator;
import java.util.List;
import squall.replication.wire.Pulse;

/**
 * Decides whether this server <em>stutters</em>: whether its {@link Lateness} is far above that of
 * a majority. It then leaves leading and callers to the others, but keeps its workers, whom a pause
 * does not harm. Where all are late, as in an overload, none stutters. The control loop owns it.
 *
 * <p>A server judges itself, since a vote would take longer than callers can wait. See
 * journal/stuttering-server.md.
 */
final class Stutters {
  /** A call makes about three times as many hops as a sample, and its tail is far longer. */
  private static final int HARMLESS_MICROS = 8_000;

  private static final int TIMES_LATER = 4;

  /** The others' lateness fades in about 10 s, since servers on a crowded host suffer in turn. */
  private static final double KEPT_IN_A_TICK = 0.99;

  private final Roster roster;
  private final Probation probation = new Probation();
  private double othersMicros;
  private boolean wasLate;
  private long forMs;
  private long nowMs;

  Stutters(Roster roster) {
    this.roster = roster;
  }

  static boolean isFarLater(int micros, double othersMicros) {
    return micros > HARMLESS_MICROS + TIMES_LATER * othersMicros;
  }

  /** For how long it has stuttered. It is 0 if it does not. */
  long forMs() {
    return forMs;
  }

  void tick(int ownMicros) {
    nowMs += PULSE_MS;
    List<String> rest = roster.reached().stream().filter(it -> takesOver(it, ownMicros)).toList();
    boolean late = isFarLaterThanMost(ownMicros, rest) && !isCold();
    // A pause of all servers shows here a tick before their pulses tell of it.
    boolean confirmed = late && wasLate;
    wasLate = late;
    if (confirmed && forMs == 0) {
      probation.begin(nowMs, Probation.LONGEST_MS);
    } else if (forMs > 0 && isFarLater(ownMicros, othersMicros / 2)) {
      // It takes less to stay away than to go, or a server near the line would come and go.
      probation.restart(nowMs);
    }
    boolean goesOn = forMs > 0 && !probation.isOver(nowMs) && rest.size() >= roster.majority();
    forMs = confirmed || goesOn ? forMs + PULSE_MS : 0;
  }

  /** If too many stutter, the least late of them goes back to work. */
  private boolean takesOver(String server, int ownMicros) {
    return !server.equals(roster.self())
        && !roster.isSlow(server)
        && !(roster.stutters(server) && roster.pulse(server).getLateMicros() > ownMicros);
  }

  private boolean isFarLaterThanMost(int ownMicros, List<String> rest) {
    List<Integer> micros =
        rest.stream()
            .filter(roster::prompt)
            .map(roster::pulse)
            .map(Pulse::getLateMicros)
            .sorted(Comparator.naturalOrder())
            .toList();
    if (micros.size() < roster.majority()) {
      return false;
    }
    othersMicros = Math.max(micros.get(roster.majority() - 1), KEPT_IN_A_TICK * othersMicros);
    return isFarLater(ownMicros, othersMicros);
  }

  /** It is no news that a new process is late, and it gets its work by degrees anyway. */
  private boolean isCold() {
    return roster.pulse(roster.self()).getColdPercent() > 0;
  }
}

package squall.worker.linux;

import java.util.Locale;
import java.util.Optional;

/** Signals, with their numbers on Linux. */
public enum Signal {
  HUP(1),
  INT(2),
  QUIT(3),
  ABRT(6),
  KILL(9),
  USR1(10),
  USR2(12),
  ALRM(14),
  TERM(15),
  CONT(18),
  STOP(19),
  TSTP(20),
  URG(23),
  XCPU(24),
  VTALRM(26),
  WINCH(28),
  PWR(30);

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  /** Finds a signal by a name such as USR1 or SIGUSR1, or by its number. */
  public static Optional<Signal> named(String name) {
    String plain = name.toUpperCase(Locale.ROOT).replaceFirst("^SIG", "");
    for (Signal signal : values()) {
      if (plain.equals(signal.name()) || plain.equals(String.valueOf(signal.number))) {
        return Optional.of(signal);
      }
    }
    return Optional.empty();
  }

  /** Sends it to a process, if that still exists. */
  public void sendTo(int pid) {
    Libc.KILL.call(pid, number);
  }

  public int number() {
    return number;
  }
}

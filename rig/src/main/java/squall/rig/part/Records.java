package squall.rig.part;

import squall.rig.history.Event;
import squall.rig.history.Mark;

/** Short ways to write the plainest events. */
public final class Records {
  private Records() {}

  public static Event.Builder at(RunClock clock) {
    return Event.newBuilder().setAtMs(clock.nowMs());
  }

  public static Event ofMachine(RunClock clock, int machine, Mark mark) {
    return at(clock).setMachine(machine).setMark(mark).build();
  }

  public static Event trouble(RunClock clock, String what) {
    return at(clock).setTrouble(what).build();
  }
}

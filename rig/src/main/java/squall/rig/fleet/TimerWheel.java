package squall.rig.fleet;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * The timers of all the machines on one loop, of which there is one for every running job. Unlike
 * the loop's own timers these make no objects, which would live just long enough to be promoted,
 * and they fire in groups, which saves wake-ups. One loop owns a wheel.
 */
final class TimerWheel {
  private static final long TICK_MS = 4;

  /** A timer that is more than one turn away, 33 s, waits in its slot for the next turn. */
  private static final int SLOTS = 1 << 13;

  private static final class Slot {
    final LongArrayList ticks = new LongArrayList();
    final List<Executor> owners = new ArrayList<>();
    final List<Runnable> tasks = new ArrayList<>();

    void add(long tick, Executor owner, Runnable task) {
      ticks.add(tick);
      owners.add(owner);
      tasks.add(task);
    }

    void clear() {
      ticks.clear();
      owners.clear();
      tasks.clear();
    }
  }

  private final Slot[] slots = Stream.generate(Slot::new).limit(SLOTS).toArray(Slot[]::new);
  private Slot spare = new Slot();
  private long nextTick;

  /** Has {@code owner} run a task at the first tick that is not before a time. */
  void at(long atMs, Executor owner, Runnable task) {
    long tick = Math.max(nextTick, Math.ceilDiv(atMs, TICK_MS));
    slots[Math.floorMod(tick, SLOTS)].add(tick, owner, task);
  }

  /** Runs the timers of one tick if it is due, and returns when the next is. */
  long turn(long nowMs) {
    if (nextTick * TICK_MS <= nowMs) {
      long tick = nextTick++;
      int place = Math.floorMod(tick, SLOTS);
      Slot due = slots[place];
      slots[place] = spare;
      for (int i = 0; i < due.ticks.size(); i++) {
        if (due.ticks.getLong(i) == tick) {
          due.owners.get(i).execute(due.tasks.get(i));
        } else {
          slots[place].add(due.ticks.getLong(i), due.owners.get(i), due.tasks.get(i));
        }
      }
      due.clear();
      spare = due;
    }
    return nextTick * TICK_MS;
  }
}

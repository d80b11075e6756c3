package squall.server.route;

import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import squall.platform.Loop;
import squall.server.call.SocketLoop;

/**
 * The timetable of a callers' loop, which owns it. A call can leave no sooner than the next beat,
 * so a busy loop sleeps until then, and reads all its sockets in one turn. See
 * journal/one-pipeline.md.
 */
final class RestingTimetable implements Timetable {
  /** A beat with fewer departures may be that of one caller, who waits for each answer. */
  private static final int BUSY_DEPARTURES = 2;

  private final Loop loop;
  private final LongConsumer restUntil;
  private final Linger beat;
  private final Long2ObjectSortedMap<List<Runnable>> due = new Long2ObjectRBTreeMap<>();

  RestingTimetable(SocketLoop callers, Linger beat) {
    loop = callers.loop();
    restUntil = callers.restUntil();
    this.beat = beat;
  }

  @Override
  public void at(long ms, Runnable task) {
    tasksAt(ms).add(task);
  }

  /** The calls that it reads on waking for a beat leave on that beat, however long that takes. */
  @Override
  public long arrivalMs(long nowMs) {
    return due.isEmpty() ? nowMs : Math.min(nowMs, due.firstLongKey());
  }

  private List<Runnable> tasksAt(long ms) {
    List<Runnable> tasks = due.get(ms);
    if (tasks == null) {
      tasks = new ArrayList<>();
      due.put(ms, tasks);
      loop.schedule(ms - loop.nowMs(), () -> depart(ms));
    }
    return tasks;
  }

  private void depart(long ms) {
    List<Runnable> tasks = due.remove(ms);
    tasks.forEach(Runnable::run);
    if (tasks.size() >= BUSY_DEPARTURES) {
      long nextMs = beat.next(loop.nowMs() + 1);
      var _ = tasksAt(nextMs);
      restUntil.accept(nextMs);
    }
  }
}

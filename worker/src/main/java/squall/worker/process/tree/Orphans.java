package squall.worker.process.tree;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import squall.worker.linux.Child;
import squall.worker.linux.Descriptor;
import squall.worker.linux.EventLoop;
import squall.worker.linux.Processes;

/**
 * The processes that the worker has adopted, by mark. One listing serves all jobs, and a process's
 * mark is read once. Only a listing reaps, so a listed ID never passes to a stranger. Lives on the
 * event loop.
 */
final class Orphans {
  interface Marks {
    long of(int pid) throws Descriptor.Unavailable;
  }

  private final EventLoop loop;
  private final Marks markOf;
  private final BiConsumer<Long, Child.Remains> onReaped;
  private final Map<Integer, Long> marks = new HashMap<>();
  private final Map<Long, List<Integer>> living = new HashMap<>();

  /** The marks of those just reaped, which may have left us children since the list was read. */
  private final Set<Long> reaped = new HashSet<>();

  /** The machine was short of something, so the list may lack some. */
  private boolean partial;

  private long listedInTurn = -1;
  private long listedAtMs = Long.MIN_VALUE;

  Orphans(EventLoop loop, Marks markOf, BiConsumer<Long, Child.Remains> onReaped) {
    this.markOf = markOf;
    this.loop = loop;
    this.onReaped = onReaped;
  }

  /** Lists them again and reaps those that have ended, unless the list is younger than this. */
  void refresh(long ageMs) {
    if (listedInTurn == loop.turn() || loop.nowMs() < listedAtMs + ageMs) {
      return;
    }
    living.clear();
    reaped.clear();
    try {
      list();
      partial = false;
    } catch (Descriptor.Unavailable _) {
      partial = true;
    }
    listedInTurn = loop.turn();
    listedAtMs = loop.nowMs();
  }

  private void list() throws Descriptor.Unavailable {
    for (int pid : Processes.orphans()) {
      Long known = marks.get(pid);
      long mark = known != null ? known : markOf.of(pid);
      Child.Remains remains = Child.reap(pid).orElse(null);
      if (remains != null) {
        marks.remove(pid);
        reaped.add(mark);
        onReaped.accept(mark, remains);
      } else if (mark != Processes.UNREADABLE_MARK) {
        marks.put(pid, mark);
        living.computeIfAbsent(mark, _ -> new ArrayList<>()).add(pid);
      }
    }
  }

  List<Integer> of(long mark) {
    return living.getOrDefault(mark, List.of());
  }

  /** Whether the list proves that none bore this mark. */
  boolean noneOf(long mark) {
    return !partial && !living.containsKey(mark) && !reaped.contains(mark);
  }
}

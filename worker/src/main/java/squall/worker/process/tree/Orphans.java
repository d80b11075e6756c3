package squall.worker.process.tree;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import squall.worker.linux.Child;
import squall.worker.linux.EventLoop;
import squall.worker.linux.Processes;

/**
 * The processes that the worker has adopted, by mark. One listing serves all jobs, and a process's
 * mark is read once. Only a listing reaps, so a listed ID never passes to a stranger. Lives on the
 * event loop.
 */
final class Orphans {
  private final EventLoop loop;
  private final IntToLongFunction markOf;
  private final BiConsumer<Long, Child.Remains> onReaped;
  private final Map<Integer, Long> marks = new HashMap<>();
  private final Map<Long, List<Integer>> living = new HashMap<>();

  /** The marks of those just reaped, which may have left us children since the list was read. */
  private final Set<Long> reaped = new HashSet<>();

  private long listedInTurn = -1;
  private long listedAtMs = Long.MIN_VALUE;

  Orphans(EventLoop loop, IntToLongFunction markOf, BiConsumer<Long, Child.Remains> onReaped) {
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
    for (int pid : Processes.orphans()) {
      Long known = marks.get(pid);
      long mark = known != null ? known : markOf.applyAsLong(pid);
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
    listedInTurn = loop.turn();
    listedAtMs = loop.nowMs();
  }

  List<Integer> of(long mark) {
    return living.getOrDefault(mark, List.of());
  }

  /** Whether the list proves that none bore this mark. */
  boolean noneOf(long mark) {
    return !living.containsKey(mark) && !reaped.contains(mark);
  }
}

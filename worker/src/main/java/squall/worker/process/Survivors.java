package squall.worker.process;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import squall.worker.linux.Processes;
import squall.worker.linux.Signal;

/**
 * A program with threads may handle TERM on one of them, as every JVM does, while another sees its
 * test or simulator die of the same TERM, and saves that as a result. An event loop may come to the
 * death first, too. Any other program runs its handler before it goes on. One that ignores TERM
 * goes on in any case.
 */
final class Survivors {
  private static final Set<String> WRAPPERS = Set.of("timeout", "time", "make", "sudo", "busybox");

  private Survivors() {}

  /** Whether a TERM to these processes may mislead one of them. */
  static boolean mayBeMisled(Collection<Integer> members) {
    List<Integer> living = members.stream().filter(pid -> !Processes.hasEnded(pid)).toList();
    // A wrapper or a helper may ignore TERM just so that a handler can save.
    boolean unhandled = living.stream().noneMatch(pid -> Processes.hasHandler(pid, Signal.TERM));
    return living.stream()
        .filter(pid -> goesOn(pid) || (unhandled && Processes.ignores(pid, Signal.TERM)))
        .anyMatch(pid -> withWrappers(pid, living).size() < living.size());
  }

  /**
   * The tees of a job in which only their death could mislead. They need no TERM, as each ends with
   * its input. A wrapper that outlives TERM may pass it to them, or go on to save its program's
   * end.
   */
  static Set<Integer> teesToSpare(Set<Integer> members) {
    Set<Integer> tees =
        Set.copyOf(Sets.filter(members, pid -> Processes.programName(pid).equals("tee")));
    Set<Integer> rest = Sets.difference(members, tees);
    boolean helps =
        !tees.isEmpty()
            && rest.stream().anyMatch(Survivors::goesOn)
            && rest.stream().filter(Survivors::outlivesTerm).count() == 1
            && !mayBeMisled(rest);
    return helps ? tees : Set.of();
  }

  static boolean goesOn(int pid) {
    return outlivesTerm(pid) && (Processes.threads(pid) > 1 || Processes.hasEventLoop(pid));
  }

  private static boolean outlivesTerm(int pid) {
    return Processes.hasHandler(pid, Signal.TERM)
        || Processes.ignores(pid, Signal.TERM)
        || Processes.blocks(pid, Signal.TERM);
  }

  /** Any other ancestor may be a simulator that has started its own suite. */
  private static Set<Integer> withWrappers(int pid, List<Integer> living) {
    Set<Integer> line = new HashSet<>(Set.of(pid));
    int next = Processes.parent(pid);
    while (living.contains(next) && isWrapper(next) && line.add(next)) {
      next = Processes.parent(next);
    }
    return line;
  }

  private static boolean isWrapper(int pid) {
    return Processes.isShell(pid) || WRAPPERS.contains(Processes.programName(pid));
  }
}

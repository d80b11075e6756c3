package squall.worker.process;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import squall.worker.linux.Processes;
import squall.worker.linux.Signal;

/**
 * A program with threads may handle TERM on one of them, as every JVM does, while another sees its
 * test or simulator die of the same TERM, and saves that as a result. One without threads runs its
 * handler before it goes on. One that ignores TERM goes on in any case.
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
        .filter(
            pid -> hasThreadsThatGoOn(pid) || (unhandled && Processes.ignores(pid, Signal.TERM)))
        .anyMatch(pid -> withWrappers(pid, living).size() < living.size());
  }

  static boolean hasThreadsThatGoOn(int pid) {
    return Processes.threads(pid) > 1
        && (Processes.hasHandler(pid, Signal.TERM)
            || Processes.ignores(pid, Signal.TERM)
            || Processes.blocks(pid, Signal.TERM));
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

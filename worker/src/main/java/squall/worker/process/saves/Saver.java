package squall.worker.process.saves;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import squall.worker.linux.Processes;
import squall.worker.linux.Signal;

/**
 * The one process of a job that gets its checkpoint signal.
 *
 * @param ancestors the job's processes above it. They are stopped while it answers, so that none
 *     can save its death as a test's result. A wrong choice therefore costs only a save.
 * @param mayOnlyTidyUp it catches every signal, as does a bash with a trap on EXIT. That one runs
 *     the trap, which may kill other processes of the job, and then dies of the signal.
 */
record Saver(int pid, Signal signal, List<Integer> ancestors, boolean mayOnlyTidyUp) {
  /**
   * The process that the job named, if just one of its own has that ID and takes the signal. In a
   * sandbox, a process knows only its ID in that.
   */
  static Optional<Saver> named(int id, List<Integer> members, Signal signal) {
    List<Integer> meant =
        members.stream()
            .filter(pid -> (pid == id || Processes.ownId(pid) == id) && takes(pid, signal))
            .toList();
    if (meant.size() != 1) {
      return Optional.empty();
    }
    int pid = meant.getFirst();
    List<Integer> ancestors = new ArrayList<>();
    for (int up = Processes.parent(pid); members.contains(up); up = Processes.parent(up)) {
      ancestors.addFirst(up);
    }
    return Optional.of(new Saver(pid, signal, ancestors, false));
  }

  /**
   * Walks down from the command, through processes that wait for their only child. Takes the first
   * that has asked for this signal in particular, or else the first that catches all signals.
   */
  static Optional<Saver> below(int command, Signal signal) {
    List<Integer> chain = new ArrayList<>(List.of(command));
    for (List<Integer> children = Processes.children(command);
        children.size() == 1 && Processes.waitsForAChild(chain.getLast());
        children = Processes.children(chain.getLast())) {
      chain.addAll(children);
    }
    // A timeout catches a signal only to pass it to all below it, tests included.
    List<Integer> candidates =
        chain.stream().filter(pid -> !Processes.name(pid).equals("timeout")).toList();
    return candidates.stream()
        .filter(pid -> takesInParticular(pid, signal))
        .findFirst()
        .or(() -> candidates.stream().filter(pid -> Processes.hasHandler(pid, signal)).findFirst())
        .map(pid -> new Saver(pid, signal, chain.subList(0, chain.indexOf(pid)), catchesAll(pid)));
  }

  private static boolean takes(int pid, Signal signal) {
    return Processes.hasHandler(pid, signal)
        || Processes.blocks(pid, signal)
        || Processes.isInSigwait(pid);
  }

  private static boolean takesInParticular(int pid, Signal signal) {
    return !catchesAll(pid)
        && (Processes.isInSigwait(pid)
            || Processes.takesButDoesNotBlock(pid, signal, Signal.VTALRM));
  }

  /** Hardly any program asks for that one. */
  private static boolean catchesAll(int pid) {
    return Processes.hasHandler(pid, Signal.VTALRM);
  }

  /**
   * Between its fork and its exec, a child has its parent's handlers, and is about to lose them.
   */
  boolean mayBeStarting() {
    return !ancestors.isEmpty()
        && Processes.hasHandler(ancestors.getLast(), signal)
        && (Processes.isBusyFork(pid) || !takes(pid, signal));
  }

  /** Whether that process is neither this one nor stopped above it. */
  boolean isBystander(int other) {
    return other != pid && !ancestors.contains(other);
  }

  boolean hasEnded() {
    return Processes.hasEnded(pid);
  }
}

package squall.worker.process;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import squall.worker.linux.Processes;
import squall.worker.linux.Signal;

/**
 * Chooses which of the processes that catch the checkpoint signal are sent it. One that may only
 * die of it is spared if a process above it handles the signal, since that one would save the death
 * as a test's result. Not for the event loop.
 */
final class Recipients {
  /** What a process does with a signal that it catches. */
  enum Use {
    HANDLES,
    DIES,
    UNKNOWN
  }

  /** Valgrind's tools, and QEMU in user mode. */
  private static final Pattern EMULATOR =
      Pattern.compile("[-\\w]+-(amd64|x86|arm64|arm)-linux|qemu-\\w+(-static)?");

  private Recipients() {}

  /** A timeout catches a signal only to pass it to all below it, which kills a test. */
  static boolean mayWant(int pid, Signal signal) {
    return Processes.hasHandler(pid, signal) && !isTimeout(pid);
  }

  /**
   * Those that take the signal with no handler, as by sigwait, and would have had it passed on by a
   * command that is a timeout. Any other timeout may run a test that waits for other signals.
   */
  static List<Integer> waitingBelowTimeout(int command, List<Integer> members, Signal signal) {
    if (!isTimeout(command) || !Processes.hasHandler(command, signal)) {
      return List.of();
    }
    return members.stream()
        .filter(pid -> Processes.parent(pid) == command && Processes.blocks(pid, signal))
        .toList();
  }

  private static boolean isTimeout(int pid) {
    return Processes.programName(pid).equals("timeout");
  }

  /** Takes parents before their children. */
  static List<Integer> among(List<Integer> catchers, Signal signal) {
    List<Integer> chosen = new ArrayList<>();
    Set<Integer> covered = new HashSet<>();
    for (int pid : catchers) {
      Use use = useBy(pid, signal);
      if (use == Use.HANDLES || (use == Use.UNKNOWN && !covered.contains(pid))) {
        chosen.add(pid);
      }
      if (use == Use.HANDLES && !covered.contains(pid)) {
        covered.addAll(Processes.withDescendants(List.of(pid)));
      }
    }
    return chosen;
  }

  private static Use useBy(int pid, Signal signal) {
    return catchesForAGuest(pid) ? Use.UNKNOWN : ExitTraps.useBy(pid, signal);
  }

  /** An emulator that catches even PWR does so whatever its guest has asked for. */
  private static boolean catchesForAGuest(int pid) {
    return Processes.hasHandler(pid, Signal.PWR)
        && EMULATOR.matcher(Processes.programName(pid)).matches();
  }
}

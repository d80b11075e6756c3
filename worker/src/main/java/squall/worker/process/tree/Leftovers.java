package squall.worker.process.tree;

import java.util.List;
import squall.api.Limits;
import squall.worker.linux.Processes;

/** Names the work that a command did not wait for. */
final class Leftovers {
  private Leftovers() {}

  /** Not their arguments, which may hold secrets. */
  static List<String> names(List<Integer> pids) {
    return pids.stream()
        .filter(pid -> !Processes.hasEnded(pid))
        .map(pid -> Processes.name(pid).replaceAll("\\P{Print}", "?"))
        .filter(name -> !name.isEmpty())
        .distinct()
        .limit(Limits.KILLED_PROCESSES)
        .toList();
  }

  static String describe(List<String> names) {
    return "the command exited while these still ran, so they were killed: %s. If their work matters, wait for them."
        .formatted(String.join(", ", names));
  }
}

package squall.worker.process;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import squall.worker.linux.EventLoop;
import squall.worker.linux.Processes;
import squall.worker.linux.Signal;

/**
 * Sends TERM to a tree, so that no program saves the death of its child as a test's result.
 *
 * <p>A program that handles TERM runs on for a while, as every JVM does. So its children get theirs
 * once it is gone. If it is still there after its head start, saves end first. A shell needs no
 * head start, as it runs its trap only after its command has ended, and before it goes on. Lives on
 * the event loop.
 */
final class Termination {
  private static final long LOOK_MS = 20;
  private static final Pattern SHELL =
      Pattern.compile("((ba|da|a|z|m?k)?sh|busybox)([-.\\d].*)?( \\(deleted\\))?");

  private final EventLoop loop;
  private final Supplier<List<Integer>> members;
  private final Runnable endSaves;
  private final long lastMs;

  /** The parent of each process that waits for that parent's end. */
  private final Map<Integer, Integer> waiting = new HashMap<>();

  private Termination(
      EventLoop loop, Supplier<List<Integer>> members, long headStartMs, Runnable endSaves) {
    this.loop = loop;
    this.members = members;
    this.endSaves = endSaves;
    lastMs = loop.nowMs() + headStartMs;
  }

  /** The members come parents first, and are none once the tree is gone. */
  static void begin(
      EventLoop loop, Supplier<List<Integer>> members, long headStartMs, Runnable endSaves) {
    new Termination(loop, members, headStartMs, endSaves).signal(members.get());
  }

  private void signal(List<Integer> pids) {
    Set<Integer> outliving = new HashSet<>();
    Set<Integer> spared = new HashSet<>();
    List<Integer> now = new ArrayList<>();
    for (int pid : pids) {
      int parent = Processes.parent(pid);
      if (outliving.contains(parent)) {
        waiting.put(pid, parent);
        spared.add(pid);
      } else if (spared.contains(parent)) {
        spared.add(pid);
      } else {
        now.add(pid);
        if (Processes.hasHandler(pid, Signal.TERM)
            && !SHELL.matcher(Processes.programName(pid)).matches()) {
          outliving.add(pid);
        }
      }
    }
    now.forEach(Termination::send);
    if (!waiting.isEmpty()) {
      loop.schedule(LOOK_MS, this::look);
    }
  }

  private void look() {
    List<Integer> orphaned =
        waiting.entrySet().stream()
            .filter(child -> Processes.parent(child.getKey()) != child.getValue())
            .map(Map.Entry::getKey)
            .toList();
    orphaned.forEach(waiting::remove);
    if (waiting.isEmpty() || loop.nowMs() < lastMs) {
      signal(withDescendants(orphaned));
      return;
    }
    List<Integer> left = withDescendants(List.copyOf(waiting.keySet()));
    if (!left.isEmpty()) {
      endSaves.run();
    }
    left.forEach(Termination::send);
    withDescendants(orphaned).forEach(Termination::send);
  }

  /** A process may have gone, and its number to a stranger. */
  private List<Integer> withDescendants(List<Integer> roots) {
    return roots.isEmpty()
        ? roots
        : Processes.withDescendants(members.get().stream().filter(roots::contains).toList());
  }

  private static void send(int pid) {
    Signal.TERM.sendTo(pid);
    Signal.CONT.sendTo(pid);
  }
}

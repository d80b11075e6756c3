package squall.worker.lease;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import squall.api.Progress;

/**
 * The jobs that wait for a setup script, the scripts that lately succeeded, and how far any command
 * has come. From these an autoscaler tells a machine that works from one that is only busy.
 */
public final class SetupProgress {
  private static final int MOST_PASSED = 16;

  private final Set<HeldLease> waiting = new HashSet<>();
  private final SequencedSet<String> passed = new LinkedHashSet<>();
  private int slots;
  private Progress progress = Progress.PROGRESS_UNSTARTED;

  public Progress progress() {
    return progress;
  }

  /** It only moves forward. Returns whether it did. */
  boolean reach(Progress stage) {
    boolean isFurther = stage.getNumber() > progress.getNumber();
    progress = isFurther ? stage : progress;
    return isFurther;
  }

  public int slots() {
    return slots;
  }

  public Collection<String> passed() {
    return passed;
  }

  void await(HeldLease lease) {
    slots += waiting.add(lease) ? lease.slots : 0;
  }

  void stopAwaiting(HeldLease lease) {
    slots -= !waiting.isEmpty() && waiting.remove(lease) ? lease.slots : 0;
  }

  void pass(HeldLease lease, String key) {
    stopAwaiting(lease);
    if (passed.add(key) && passed.size() > MOST_PASSED) {
      passed.removeFirst();
    }
  }

  void fail(String key) {
    passed.remove(key);
  }
}

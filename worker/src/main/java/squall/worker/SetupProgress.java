package squall.worker;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The jobs that wait for a setup script, and the scripts that lately succeeded. From these an
 * autoscaler tells a machine that works from one that is only busy.
 */
final class SetupProgress {
  private static final int MOST_PASSED = 16;

  private final Set<HeldLease> waiting = new HashSet<>();
  private final SequencedSet<String> passed = new LinkedHashSet<>();
  private int slots;

  int slots() {
    return slots;
  }

  Collection<String> passed() {
    return passed;
  }

  void await(HeldLease claim) {
    slots += waiting.add(claim) ? claim.slots : 0;
  }

  void stopAwaiting(HeldLease claim) {
    slots -= !waiting.isEmpty() && waiting.remove(claim) ? claim.slots : 0;
  }

  void pass(HeldLease claim, String key) {
    stopAwaiting(claim);
    if (passed.add(key) && passed.size() > MOST_PASSED) {
      passed.removeFirst();
    }
  }

  void fail(String key) {
    passed.remove(key);
  }
}

package squall.rig.check;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The violations found so far: the first for each job and promise, up to a bound. */
final class Violations {
  private static final int KEPT_FOR_EACH_PROMISE = 200;

  private record Key(Promise promise, String job) {}

  private final Map<Key, Violation> kept = new LinkedHashMap<>();
  private final int[] counts = new int[Promise.values().length + 1];

  void add(Promise promise, String job, String detail) {
    Key key = new Key(promise, job);
    if (!kept.containsKey(key) && counts[promise.number()]++ < KEPT_FOR_EACH_PROMISE) {
      kept.put(key, new Violation(promise.number(), job, detail));
    }
  }

  List<Violation> list() {
    return List.copyOf(kept.values());
  }
}

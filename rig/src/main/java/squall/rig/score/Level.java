package squall.rig.score;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A quantity that goes up and down over a run. Its changes may be told in any order. */
final class Level {
  static final int STEP_MS = 100;

  /** By step: what lasts beyond the step, and what falls inside it times the ms that it covers. */
  private final LongArrayList lasting = new LongArrayList();

  private final LongArrayList inside = new LongArrayList();
  private long now;

  void change(long atMs, long by) {
    long ms = Math.max(0, atMs);
    int step = (int) (ms / STEP_MS);
    while (step >= lasting.size()) {
      lasting.add(0);
      inside.add(0);
    }
    lasting.set(step, lasting.getLong(step) + by);
    inside.set(step, inside.getLong(step) + by * (STEP_MS - ms % STEP_MS));
    now += by;
  }

  void raise(long fromMs, long untilMs, long by) {
    change(fromMs, by);
    change(untilMs, -by);
  }

  /** The sum of all changes so far. */
  long now() {
    return now;
  }

  /** Its mean in each whole step up to a time. */
  double[] means(long untilMs) {
    double[] means = new double[(int) (Math.max(0, untilMs) / STEP_MS)];
    long level = 0;
    for (int step = 0; step < means.length; step++) {
      boolean changed = step < lasting.size();
      means[step] = level + (changed ? (double) inside.getLong(step) / STEP_MS : 0);
      level += changed ? lasting.getLong(step) : 0;
    }
    return means;
  }
}

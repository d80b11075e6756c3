package squall.rig.check;

/**
 * A job's status as a number that may only rise: queued at epoch 0, running at 1, queued at 1,
 * running at 2 and so on, and then ended.
 */
final class Stage {
  static final int ENDED = Integer.MAX_VALUE;

  private Stage() {}

  static int running(int epoch) {
    return 2 * epoch - 1;
  }

  static int queued(int epoch) {
    return 2 * epoch;
  }

  static String words(int stage) {
    if (stage == ENDED) {
      return "ended";
    }
    return (stage % 2 == 0 ? "queued after epoch " : "running at epoch ") + (stage + 1) / 2;
  }
}

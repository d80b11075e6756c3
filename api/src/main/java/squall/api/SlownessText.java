package squall.api;

/** Says in words how a machine is slow. */
public final class SlownessText {
  private SlownessText() {}

  /** A clause about a machine that is slow, or is suspected of that. */
  public static String of(Slowness slowness) {
    if (slowness.getStarved()) {
      return "its jobs wait for CPU, and take about %d times as long"
          .formatted(slowness.getFactor());
    }
    return slowness.getSure()
        ? "its jobs take far longer than their fellows on other machines"
        : "few of its jobs have ended, for the time that they have run";
  }
}

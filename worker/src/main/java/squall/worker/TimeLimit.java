package squall.worker;

/**
 * A job's timeout, which an update may lengthen while it runs. It belongs to its runner's thread.
 */
public final class TimeLimit {
  private long limitMs;

  /** 0 means none. */
  public TimeLimit(long limitMs) {
    this.limitMs = limitMs;
  }

  /** Takes another limit, if that is longer. */
  public void extend(long otherMs) {
    limitMs = limitMs == 0 || otherMs == 0 ? 0 : Math.max(limitMs, otherMs);
  }

  public boolean isSet() {
    return limitMs > 0;
  }

  public long ms() {
    return limitMs;
  }
}

package squall.worker.process.tree;

import java.util.random.RandomGenerator;

/** Hands out marks for process trees: nine digits that name the worker, then ten that count. */
public final class ProcessTags {
  public static final String PREFIX_PATTERN = "[1-8][0-9]{8}";

  private static final long COUNTS = 10_000_000_000L;

  private final long prefix;
  private long count;

  public ProcessTags(RandomGenerator random) {
    prefix = random.nextLong(100_000_000, 900_000_000);
  }

  public String prefix() {
    return String.valueOf(prefix);
  }

  boolean isOurs(long mark) {
    return mark / COUNTS == prefix;
  }

  long next() {
    return prefix * COUNTS + count++ % COUNTS;
  }
}

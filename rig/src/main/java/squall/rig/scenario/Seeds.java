package squall.rig.scenario;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Derives independent random streams from one seed, the same in every process. */
public final class Seeds {
  private Seeds() {}

  public static long mix(long seed, long value) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(seed + 0x9E3779B97F4A7C15L) ^ value);
  }

  /** A 64-bit hash. */
  public static long of(String text) {
    long hash = text.length();
    for (int i = 0; i < text.length(); i++) {
      hash = Long.rotateLeft((hash ^ text.charAt(i)) * 0x9E3779B97F4A7C15L, 31);
    }
    return HashCommon.murmurHash3(hash);
  }

  public static RandomGenerator random(long seed, String purpose) {
    return new SplittableRandom(mix(seed, of(purpose)));
  }

  /** The wait until the next of a series of random arrivals. */
  public static double nextGapMs(RandomGenerator random, double perMs) {
    return -StrictMath.log(1 - random.nextDouble()) / perMs;
  }
}

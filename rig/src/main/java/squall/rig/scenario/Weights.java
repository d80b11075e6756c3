package squall.rig.scenario;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A choice among numbered things with relative weights. */
public final class Weights {
  private final double[] cumulative;

  Weights(double... weights) {
    cumulative = weights.clone();
    // In order: a parallel sum rounds by the number of cores, and all parts of a run must agree.
    for (int i = 1; i < cumulative.length; i++) {
      cumulative[i] += cumulative[i - 1];
    }
  }

  static Weights zipf(int size, double exponent) {
    return new Weights(
        IntStream.rangeClosed(1, size).mapToDouble(k -> StrictMath.pow(k, -exponent)).toArray());
  }

  public int size() {
    return cumulative.length;
  }

  public int draw(RandomGenerator random) {
    double point = random.nextDouble() * total();
    int low = 0;
    int high = size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (point < cumulative[middle]) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** What falls to one choice when a whole is split by weight. The portions add up exactly. */
  public int portion(int choice, int whole) {
    return (int) (Math.round(whole * upTo(choice + 1)) - Math.round(whole * upTo(choice)));
  }

  double share(int choice) {
    return upTo(choice + 1) - upTo(choice);
  }

  private double upTo(int choices) {
    return choices == 0 ? 0 : cumulative[choices - 1] / total();
  }

  private double total() {
    return cumulative[cumulative.length - 1];
  }

  @Override
  public String toString() {
    return Arrays.toString(cumulative);
  }
}

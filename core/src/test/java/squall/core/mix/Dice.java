package squall.core.mix;

import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;

/** A history's features and its chances. Each step has its own, so that others can be left out. */
final class Dice {
  /** Spreads neighbouring seeds, whose first numbers would be alike. */
  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  final Set<Feature> features = EnumSet.noneOf(Feature.class);

  /** Of its features, those that are not to be used just now. */
  Set<Feature> suspended = Set.of();

  private final long seed;
  private Random random;

  Dice(long seed) {
    this.seed = seed;
    random = new Random(seed * SPREAD);
    double share = 0.25 + 0.6 * fraction();
    for (Feature feature : Feature.values()) {
      if (fraction() < (Feature.RARE.contains(feature) ? share / 3 : share)) {
        features.add(feature);
      }
    }
  }

  void beginStep(int step) {
    random = new Random((seed * 1_000_003 + step) * SPREAD);
  }

  /** Makes something in one of a few ways, which are the same throughout the history. */
  <T> T asOneOf(int ways, Supplier<T> make) {
    Random own = random;
    random = new Random(seed * 31 + below(ways));
    T made = make.get();
    random = own;
    return made;
  }

  boolean has(Feature feature) {
    return features.contains(feature) && !suspended.contains(feature);
  }

  boolean may(Feature feature, int oneIn) {
    return oneIn(oneIn) && has(feature);
  }

  boolean oneIn(int tries) {
    return below(tries) == 0;
  }

  int below(int bound) {
    return (int) (fraction() * bound);
  }

  double fraction() {
    return random.nextDouble();
  }

  long anyLong() {
    return random.nextLong();
  }

  @SafeVarargs
  final <T> T of(T... choices) {
    return choices[below(choices.length)];
  }

  <T> T any(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  /** One of the last few. */
  <T> T recent(List<T> choices, int most) {
    return choices.get(choices.size() - 1 - below(Math.min(most, choices.size())));
  }
}

package squall.rig.scenario;

import java.util.random.RandomGenerator;

/** How long a source's jobs work. Draws are cut to the bounds by drawing again. */
public sealed interface RunTime {
  double minMs();

  double drawMs(RandomGenerator random);

  /** Any time between the bounds is as likely as any other. */
  record Uniform(double minMs, double maxMs) implements RunTime {
    @Override
    public double drawMs(RandomGenerator random) {
      return minMs + random.nextDouble() * (maxMs - minMs);
    }
  }

  /** Most jobs are short, and a few very long. */
  record Pareto(double minMs, double maxMs, double alpha) implements RunTime {
    @Override
    public double drawMs(RandomGenerator random) {
      // Inverting the truncated distribution gives what drawing again would, in one step.
      double inBounds = 1 - StrictMath.pow(minMs / maxMs, alpha);
      return minMs / StrictMath.pow(1 - random.nextDouble() * inBounds, 1 / alpha);
    }
  }

  /** The logarithm of the time is normal. */
  record LogNormal(double minMs, double maxMs, double medianMs, double sigma) implements RunTime {
    private static final int MAX_DRAWS = 10_000;

    @Override
    public double drawMs(RandomGenerator random) {
      for (int draw = 0; draw < MAX_DRAWS; draw++) {
        double ms = medianMs * StrictMath.exp(sigma * random.nextGaussian());
        if (ms >= minMs && ms <= maxMs) {
          return ms;
        }
      }
      // The bounds lie far out in one tail, where nearly all draws would be at the nearer bound.
      return Math.clamp(medianMs, minMs, maxMs);
    }
  }
}

package squall.rig.scenario;

import java.util.Scanner;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import squall.api.Limits;

/**
 * How a source's jobs behave. It travels as text in each job's command.
 *
 * @param checkpointMs 0 if its jobs never checkpoint
 * @param outputBytes the median size of their outputs
 * @param restartMs how long one that resumes takes to load its checkpoint
 * @param hang the share of its jobs that fall silent for good where they would have ended
 * @param hangFromMs before this time of the run, they end all the same
 */
public record Recipe(
    int source,
    long checkpointMs,
    int checkpointBytes,
    int outputBytes,
    double fail,
    RunTime run,
    int restartMs,
    double hang,
    int hangFromMs) {
  /** Every job of a source with this median prints exactly this much. */
  public static final int LEAST_OUTPUT_BYTES = 64;

  private static final double OUTPUT_SIGMA = 1.5;

  Behaviour draw(long token, int queue) {
    RandomGenerator random = new SplittableRandom(token);
    int runMs = (int) Math.round(run.drawMs(random));
    long phaseMs = 1 + (long) (random.nextDouble() * checkpointMs);
    int exitCode = random.nextDouble() < fail ? 1 : 0;
    int output = drawOutputBytes(random);
    boolean hangs = random.nextDouble() < hang;
    return new Behaviour(this, token, queue, runMs, phaseMs, exitCode, output, hangs);
  }

  private int drawOutputBytes(RandomGenerator random) {
    if (outputBytes == LEAST_OUTPUT_BYTES) {
      return outputBytes;
    }
    long bytes = Math.round(outputBytes * StrictMath.exp(OUTPUT_SIGMA * random.nextGaussian()));
    return Math.clamp(bytes, LEAST_OUTPUT_BYTES, Limits.OUTPUT_BYTES);
  }

  String text() {
    String times =
        switch (run) {
          case RunTime.Uniform(var min, var max) -> "uniform " + min + " " + max;
          case RunTime.Pareto(var min, var max, var alpha) ->
              "pareto " + min + " " + max + " " + alpha;
          case RunTime.LogNormal(var min, var max, var median, var sigma) ->
              "lognormal " + min + " " + max + " " + median + " " + sigma;
        };
    return source
        + " "
        + checkpointMs
        + " "
        + checkpointBytes
        + " "
        + outputBytes
        + " "
        + fail
        + " "
        + times
        + (restartMs == 0 && hang == 0 ? "" : " " + restartMs)
        + (hang == 0 ? "" : " " + hang + " " + hangFromMs);
  }

  static Recipe parse(String text) {
    Scanner words = new Scanner(text);
    return new Recipe(
        words.nextInt(),
        words.nextLong(),
        words.nextInt(),
        words.nextInt(),
        real(words),
        runTime(words),
        words.hasNext() ? words.nextInt() : 0,
        words.hasNext() ? real(words) : 0,
        words.hasNext() ? words.nextInt() : 0);
  }

  private static RunTime runTime(Scanner words) {
    return switch (words.next()) {
      case "pareto" -> new RunTime.Pareto(real(words), real(words), real(words));
      case "lognormal" -> new RunTime.LogNormal(real(words), real(words), real(words), real(words));
      default -> new RunTime.Uniform(real(words), real(words));
    };
  }

  private static double real(Scanner words) {
    return Double.parseDouble(words.next());
  }
}

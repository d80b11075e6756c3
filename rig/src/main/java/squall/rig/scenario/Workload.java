package squall.rig.scenario;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import squall.api.JobSpec;

/**
 * Writes the commands of a source's jobs, and reads any back. All that a job does follows from its
 * command, so any machine can run any job without a shared table.
 */
public final class Workload {
  private static final String PROGRAM = "squall-rig-job";
  private static final String SLEEP = "sleep ";

  /** Brings a command to about 200 bytes. */
  private static final String PADDING =
      "--suite=integration/storage/replication --config=/opt/tests/release/config.toml"
          + " --artifacts=/mnt/scratch/artifacts --color=never";

  /** A name and its value together. */
  private static final int VARIABLE_BYTES = 50;

  private static final Map<String, Recipe> RECIPES = new ConcurrentHashMap<>();

  private final Source source;
  private final String recipe;
  private final Map<String, String> sharedVariables = new TreeMap<>();

  public Workload(Source source) {
    this.source = source;
    recipe = source.recipe().text();
    for (int number = 1; number < source.envVars(); number++) {
      String name = "RIG_SETTING_" + number;
      sharedVariables.put(name, value(name, Seeds.mix(source.index(), number)));
    }
  }

  public JobSpec job(int queue, long token) {
    JobSpec.Builder job = spec(queue, token).addCommand(PADDING);
    if (source.envVars() > 0) {
      job.setName("case-" + Long.toHexString(token))
          .putAllEnv(sharedVariables)
          .putEnv("RIG_CASE", value("RIG_CASE", token));
    }
    return job.build();
  }

  /** The template of a sweep, whose jobs have the tokens that {@link #tokenAt} gives. */
  public JobSpec sweep(int queue, long token) {
    return spec(queue, token).addCommand("{index}").build();
  }

  public boolean hasEstimates() {
    return source.estimateSigma().isPresent();
  }

  /** A job's true run time, times a log-normal error. */
  public long estimateMs(int queue, long token) {
    double error = new SplittableRandom(Seeds.mix(token, -1)).nextGaussian();
    double factor = StrictMath.exp(source.estimateSigma().orElseThrow() * error);
    long ms = Math.round(source.recipe().draw(token, queue).runMs() * factor);
    return Math.clamp(ms, 1, Integer.MAX_VALUE);
  }

  /** The key of a submission, which no other run uses. */
  public static String key(long runId, long token) {
    return "rig-" + Long.toHexString(runId ^ token);
  }

  /** The token of the job at one place in a batch or sweep. */
  public static long tokenAt(long token, int place) {
    return Seeds.mix(token, place);
  }

  /** What a command does, or null if it is not one of the rig's. */
  public static @Nullable Behaviour behaviour(List<String> command) {
    if (command.size() != 5 || !command.getFirst().equals(PROGRAM)) {
      return null;
    }
    try {
      long token = ByteBuffer.wrap(Base64.getUrlDecoder().decode(command.get(3))).getLong(0);
      if (!command.get(4).equals(PADDING)) {
        token = tokenAt(token, Integer.parseInt(command.get(4)));
      }
      Recipe recipe = RECIPES.computeIfAbsent(command.get(1), Recipe::parse);
      return recipe.draw(token, Integer.parseInt(command.get(2)));
    } catch (IllegalArgumentException | IndexOutOfBoundsException | NoSuchElementException _) {
      return null;
    }
  }

  /** How long the finally script of one of the rig's jobs takes, or 0 if it has none. */
  public static long finallyMs(JobSpec job) {
    String script = job.getFinallyScript();
    return script.startsWith(SLEEP)
        ? Math.round(Double.parseDouble(script.substring(SLEEP.length())) * 1e3)
        : 0;
  }

  private static String value(String name, long seed) {
    String path = "/opt/tests/" + HexFormat.of().toHexDigits(seed) + "/release/config.toml.d/";
    return path.substring(0, VARIABLE_BYTES - name.length());
  }

  private JobSpec.Builder spec(int queue, long token) {
    ByteBuffer random = ByteBuffer.allocate(12).putLong(token).putInt((int) Seeds.mix(token, 0));
    return JobSpec.newBuilder()
        .setQueue(source.queueName(queue))
        .setPriority(source.priority())
        .setSlots(source.slots())
        .setSliceMs(source.sliceMs())
        .setPreempt(source.preempt())
        .setSilenceMs(source.silenceMs())
        .setCheckpointSignal(source.signalled() ? "USR1" : "")
        .setFinallyScript(source.finallyMs() == 0 ? "" : SLEEP + source.finallyMs() / 1e3)
        .addAllOutputs(source.outputs() ? List.of("coverage.dat") : List.of())
        .addCommand(PROGRAM)
        .addCommand(recipe)
        .addCommand(Integer.toString(queue))
        .addCommand(Base64.getUrlEncoder().encodeToString(random.array()));
  }
}

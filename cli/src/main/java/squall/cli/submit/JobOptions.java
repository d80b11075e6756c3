package squall.cli.submit;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.CountedThings;
import squall.api.Durations;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.MemoryGrowth;
import squall.api.RowSetting;
import squall.api.Sizes;
import squall.api.SweepOptions;
import squall.cli.CliException;
import squall.cli.Converters;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.cli.select.Pairs;

/** The options of submit that describe each job. */
final class JobOptions {
  @Option(names = "--name", paramLabel = "NAME", order = 100, description = "A name for lists.")
  private String name = "";

  @Option(names = "--tag", paramLabel = "K=V", order = 101, description = "A label for --where.")
  private List<String> tags = new ArrayList<>();

  @Option(
      names = "--queue",
      paramLabel = "NAME",
      order = 102,
      description = "Queues share the fleet fairly, and need no set-up. Default: default.")
  private String queue = "";

  @Option(
      names = "--priority",
      paramLabel = "N",
      order = 103,
      description = "Higher starts first, or {column} to take it from the row. Default: 0.")
  private @Nullable String priority;

  @Option(
      names = "--after",
      paramLabel = "ID",
      order = 104,
      description =
          "Start once this job or sweep has succeeded, counting reruns and waivers; be cancelled if"
              + " it ends otherwise. Repeat it to wait for several.")
  private List<String> after = new ArrayList<>();

  @Option(
      names = "--after-any",
      paramLabel = "ID",
      order = 105,
      description = "Start once this job or sweep has ended, however it ended.")
  private List<String> afterAny = new ArrayList<>();

  @Option(
      names = "--after-each",
      paramLabel = "SWEEP",
      order = 106,
      description = "As --after, but each job waits only for the one with its index in this sweep.")
  private @Nullable String afterEach;

  @Option(
      names = "--notify",
      paramLabel = "NAME",
      order = 107,
      description = "Tell this webhook when the job or sweep ends, or is forecast to be late.")
  private @Nullable String notify;

  @Option(
      names = "--slots",
      paramLabel = "N",
      order = 110,
      description = "Cores for each job, on one machine, or {column}. Default: 1.")
  private @Nullable String slots;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      order = 111,
      description =
          "Memory set aside for each job, such as 2G, or {column}. A job that uses more is killed.")
  private @Nullable String memory;

  @Option(
      names = "--memory-up-to",
      paramLabel = "SIZE",
      order = 111,
      description =
          "A job that is killed for its memory runs again with twice as much, up to this. It uses"
              + " no retry.")
  private @Nullable String memoryUpTo;

  @Option(
      names = "--require",
      paramLabel = "K=V",
      order = 112,
      description = "A label that the worker must have.")
  private List<String> require = new ArrayList<>();

  @Option(
      names = "--use",
      paramLabel = "NAME=N",
      order = 113,
      description =
          "So many of a worker's --resource, such as gpu=1. SQUALL_RESOURCE_GPU names the job's"
              + " own.")
  private List<String> use = new ArrayList<>();

  @Option(
      names = "--pool",
      paramLabel = "NAME",
      order = 114,
      description = "Take one from this pool, such as a licence, while it runs. See 'squall pool'.")
  private @Nullable String pool;

  @Option(
      names = "--env",
      paramLabel = "K=V",
      order = 120,
      description =
          "A variable for the job. With only K, its value here. In a sweep, V may hold {index} and"
              + " {column}.")
  private List<String> env = new ArrayList<>();

  @Option(
      names = "--secret",
      paramLabel = "NAME",
      order = 121,
      description = "A variable that the worker holds. Its value is never stored or shown.")
  private List<String> secrets = new ArrayList<>();

  @Option(
      names = "--cwd",
      paramLabel = "DIR",
      order = 123,
      description = "Run in this folder, which every worker must have, instead of a fresh one.")
  private @Nullable Path cwd;

  @Option(
      names = "--setup",
      paramLabel = "SCRIPT",
      order = 124,
      description = "Text for sh -c, run once on each machine, in SQUALL_SETUP_DIR.")
  private String setup = "";

  @Option(
      names = "--finally",
      paramLabel = "SCRIPT",
      order = 125,
      description = "Text for sh -c, run after every attempt, for example to give back a board.")
  private String finallyScript = "";

  @Mixin private OutputOptions outputs = new OutputOptions();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      order = 130,
      description = "The limit of each attempt, such as 90s, or {column} to take it from the row.")
  private @Nullable String timeout;

  @Option(
      names = "--silence",
      paramLabel = "DURATION",
      order = 130,
      description = "An attempt that neither prints nor saves for this long has timed out.")
  private @Nullable String silence;

  @Option(
      names = "--on-timeout",
      paramLabel = "SCRIPT",
      order = 130,
      description =
          "Text for sh -c, run for up to a minute before a job is stopped for --timeout or"
              + " --silence, as to dump the stacks of SQUALL_PID.")
  private String onTimeout = "";

  @Option(
      names = "--retries",
      paramLabel = "N",
      order = 131,
      converter = Converters.Natural.class,
      description = "Further attempts after a failure. A lost machine uses none. Default: 0.")
  private int retries;

  @Option(
      names = "--retry-on",
      paramLabel = "CODE",
      split = ",",
      order = 132,
      description =
          "Exit codes that are not the test's fault, tried again without using --retries.")
  private List<Integer> retryOn = new ArrayList<>();

  @Option(
      names = "--retry-on-limit",
      paramLabel = "N",
      order = 133,
      converter = Converters.Positive.class,
      description = "How often --retry-on applies to one job. Default: 10.")
  private int retryOnLimit;

  @Option(
      names = "--skip-on",
      paramLabel = "CODE",
      split = ",",
      order = 134,
      description =
          "Exit codes that mean skipped. Such a job has succeeded, unless it failed before.")
  private List<Integer> skipOn = new ArrayList<>();

  /**
   * Keeps a second attempt from taking the first one's half-written files for finished work. Off,
   * since each lost machine then fails its jobs. Use it under a workflow engine that retries by
   * itself. See journal/at-most-once.md.
   */
  @Option(
      names = "--at-most-once",
      order = 135,
      description = "Never start a job again that may have started. If its machine goes, it fails.")
  private boolean atMostOnce;

  /**
   * Lets a job save just before a planned stop, and so lose almost no work; the gain was not
   * measured. Off, since only the job's author knows which signal it saves on. Give it to every job
   * that can save on request. See journal/whole-warning.md.
   */
  @Option(
      names = "--checkpoint-signal",
      paramLabel = "SIGNAL",
      order = 140,
      description = "Asks the job to save, before it is moved, sliced or preempted; such as USR1.")
  private String checkpointSignal = "";

  @Option(
      names = "--save-time",
      paramLabel = "DURATION",
      order = 141,
      description = "How long the job needs between that signal and its save. Default: 8s.")
  private @Nullable String saveTime;

  /**
   * In a model, slices of 10 minutes ended a sweep after 102 minutes instead of 118, for 0.63
   * restarts a job. Off, since jobs must save on request, and good estimates do better alone (97)
   * than with slices (108). Use it for long jobs of unknown length. See journal/slices.md.
   */
  @Option(
      names = "--slice",
      paramLabel = "DURATION",
      order = 142,
      description =
          "While other jobs of its sweep wait, a job that has run this long saves and goes to the"
              + " back. Needs --checkpoint-signal.")
  private @Nullable String slice;

  /**
   * On a full fleet an urgent job started after 0.22 to 0.25 s, when its victim saved at once. Off,
   * since it stops other people's jobs. Use it for work that cannot wait for a free slot. See
   * journal/preemption.md.
   */
  @Option(
      names = "--preempt",
      order = 143,
      description =
          "If there is no room, jobs of lower priority that have a --checkpoint-signal save and"
              + " make way.")
  private boolean preempt;

  /**
   * Lets a failure be reproduced from its last save instead of from the start; the gain was not
   * measured. Off, since each failed job then keeps up to 1 MiB on every replica until it is
   * deleted. Use it for long tests that fail late. It has no journal entry of its own;
   * journal/store-and-disk.md describes how large values are stored.
   */
  @Option(
      names = "--keep-checkpoint",
      order = 149,
      description = "Keep a failed job's last checkpoint, for 'squall reproduce'.")
  private boolean keepCheckpoint;

  JobSpec toSpec(List<String> command, Terminal terminal) throws IOException {
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .addAllCommand(command)
            .setName(name)
            .putAllTags(sorted("--tag", tags))
            .setQueue(queue)
            .setPriority(fixed(RowSetting.PRIORITY, priority))
            .setSlots(fixed(RowSetting.SLOTS, slots))
            .setMemoryMib(fixed(RowSetting.MEMORY, memory))
            .putAllRequire(sorted("--require", require))
            .putAllEnv(sorted("--env", env.stream().map(v -> withValue(v, terminal)).toList()))
            .addAllSecrets(secrets)
            .setCwd(cwd == null ? "" : absolute(cwd).toString())
            .setSetupScript(setup)
            .setFinallyScript(finallyScript)
            .setOnTimeoutScript(onTimeout)
            .setRetries(retries)
            .addAllRetryOn(retryOn)
            .setRetryOnLimit(retryOnLimit)
            .addAllSkipOn(skipOn)
            .setAtMostOnce(atMostOnce)
            .setCheckpointSignal(checkpointSignal.toUpperCase(Locale.ROOT).replaceFirst("^SIG", ""))
            .setKeepCheckpoint(keepCheckpoint);
    if (secrets.stream().anyMatch(secret -> secret.contains("="))) {
      throw CliException.usage("--secret takes only a name. Start workers with that --secret.");
    }
    outputs.addTo(spec);
    addTimeout(spec);
    addSilence(spec);
    addMemoryGrowth(spec);
    addCountedThings(spec);
    addSaveTime(spec);
    addSlice(spec.setPreempt(preempt));
    addAfter(spec);
    if ("".equals(notify)) {
      throw CliException.usage("--notify is empty. Is a shell variable unset?");
    }
    spec.setNotify(Strings.nullToEmpty(notify));
    return spec.build();
  }

  /** Links are kept, as workers may have other ones, unless ".." leads out of one. */
  private static Path absolute(Path folder) throws IOException {
    Path plain = folder.toAbsolutePath().normalize();
    boolean same =
        !Files.exists(folder) || (Files.exists(plain) && Files.isSameFile(folder, plain));
    return same ? plain : folder.toRealPath();
  }

  /** Only the columns that give settings by row. */
  SweepOptions columns() {
    return SweepOptions.newBuilder()
        .setSlotsColumn(column(slots))
        .setMemoryColumn(column(memory))
        .setPriorityColumn(column(priority))
        .build();
  }

  /** Empty unless the value is a "{column}". */
  private static String column(@Nullable String value) {
    return value != null && value.matches("\\{[^{}]+}")
        ? value.substring(1, value.length() - 1)
        : "";
  }

  /** 0 unless a value is given for all jobs. */
  private static int fixed(RowSetting setting, @Nullable String value) {
    try {
      return value == null || !column(value).isEmpty() ? 0 : setting.parse(value);
    } catch (IllegalArgumentException e) {
      throw CliException.usage(
          "--%s: %s It may also be one {column} by itself.", setting.word(), e.getMessage());
    }
  }

  private void addCountedThings(JobSpec.Builder spec) {
    sorted("--use", use)
        .forEach(
            (resource, text) -> {
              Integer count = Ints.tryParse(text);
              if (count == null) {
                throw CliException.usage("--use takes a count, as in gpu=1, not '%s'.", text);
              }
              spec.putUse(resource, count);
            });
    CountedThings.checkResources(spec.getUseMap(), 1);
    if (pool != null) {
      CountedThings.checkPool(pool);
      spec.setPool(pool);
    }
  }

  /** So that the order in which options were typed never makes a repeat differ. */
  private static Map<String, String> sorted(String option, List<String> pairs) {
    return new TreeMap<>(Pairs.parse(option, pairs));
  }

  private static String withValue(String variable, Terminal terminal) {
    String value = terminal.environment().get(variable);
    if (value != null && value.indexOf(Text.UNDECODABLE) >= 0) {
      throw CliException.usage("The value of %s is not UTF-8. Convert it with iconv.", variable);
    }
    return value == null ? variable : variable + "=" + value;
  }

  private void addTimeout(JobSpec.Builder spec) {
    if (timeout == null) {
      return;
    }
    if (!column(timeout).isEmpty()) {
      spec.setTimeoutColumn(column(timeout));
    } else {
      spec.setTimeoutMs(Durations.parse(timeout).toMillis());
    }
  }

  private void addMemoryGrowth(JobSpec.Builder spec) {
    if (memoryUpTo != null) {
      spec.setMemoryUpToMib(Sizes.mebibytes(memoryUpTo));
      boolean byRow = !column(memory).isEmpty();
      if (byRow ? spec.getMemoryUpToMib() == 0 : !MemoryGrowth.isPossible(spec.build())) {
        throw CliException.usage(
            "--memory-up-to needs a smaller --memory to start from, as in --memory 2G"
                + " --memory-up-to 16G.");
      }
    }
  }

  private void addSilence(JobSpec.Builder spec) {
    if (silence != null) {
      spec.setSilenceMs(Durations.parse(silence).toMillis());
      if (spec.getSilenceMs() == 0) {
        throw CliException.usage("--silence must be longer than 0, such as 10m.");
      }
    }
  }

  private void addSlice(JobSpec.Builder spec) {
    if (slice == null) {
      return;
    }
    if (checkpointSignal.isEmpty()) {
      throw CliException.usage(
          "--slice needs --checkpoint-signal, the signal that asks the job to save.");
    }
    spec.setSliceMs(Durations.parse(slice).toMillis());
    if (spec.getSliceMs() == 0) {
      throw CliException.usage("--slice must be longer than 0, such as 10m.");
    }
  }

  private void addSaveTime(JobSpec.Builder spec) {
    if (saveTime == null) {
      return;
    }
    if (checkpointSignal.isEmpty()) {
      throw CliException.usage(
          "--save-time needs --checkpoint-signal, the signal that asks the job to save.");
    }
    long ms = Durations.parse(saveTime).toMillis();
    if (ms == 0 || ms > Limits.SAVE_TIME_MS) {
      throw CliException.usage("--save-time must be from 1ms to 1h, not %s.", saveTime);
    }
    spec.setSaveTimeMs((int) ms);
  }

  private void addAfter(JobSpec.Builder spec) {
    if (after.contains("") || afterAny.contains("") || "".equals(afterEach)) {
      throw CliException.usage("The ID of --after is empty. Is a shell variable unset?");
    }
    if (after.size() + afterAny.size() == 1) {
      spec.setAfter((after.isEmpty() ? afterAny : after).getFirst()).setAfterAny(after.isEmpty());
    } else {
      spec.addAllAfterAll(new TreeSet<>(after)).addAllAfterEnded(new TreeSet<>(afterAny));
    }
    spec.setAfterEach(Strings.nullToEmpty(afterEach));
  }
}

package squall.cli.worker;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.CountedThings;
import squall.api.Limits;
import squall.api.Prices;
import squall.api.Sizes;
import squall.cli.CliException;
import squall.cli.ConnectionOptions;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.select.Pairs;
import squall.client.ConnectionSettings;
import squall.worker.WorkerConfig;
import squall.worker.linux.Hardware;
import squall.worker.notice.Cloud;
import squall.worker.process.Environments;
import squall.worker.process.RunnerSettings;
import squall.worker.process.confinement.JobUser;
import squall.worker.process.folders.WorkDir;
import squall.worker.process.folders.WorkFolders;

/** `squall worker`: checks its options, and hands them to a {@link WorkerProcess}. */
@Command(
    description = {
      "Run jobs on this machine, in the foreground.",
      "On TERM it saves checkpoints, hands its jobs back and exits, within 20 seconds."
    },
    footer = {
      "  squall worker --slots 4",
      "  squall worker --servers https://a:7400,https://b:7400 --token-file keys/worker.token \\",
      "    --label zone=a --notice aws --idle-exit 5m --job-user tester"
    })
public final class WorkerCommand implements Callable<Integer> {
  static final String TOKEN_VARIABLE = "SQUALL_TOKEN";

  /** Java gives only the words of such errors. The launcher's locale keeps them English. */
  private static final Pattern PASSING_TROUBLE =
      Pattern.compile(
          "No space left|quota exceeded|Too many open files|Cannot allocate memory"
              + "|Resource temporarily unavailable|Input/output error|Stale file handle");

  private final Terminal terminal;

  @SuppressWarnings("NullAway.Init")
  @Mixin
  private ConnectionOptions connection;

  @Option(names = "--slots", paramLabel = "N", description = "Slots to offer. Default: its cores.")
  private int slots = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Memory to offer, such as 16G. Default: 90%% of its memory.")
  private @Nullable String memory;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Its name in the fleet. Default: HOST-PID.")
  private @Nullable String name;

  @Option(
      names = "--label",
      paramLabel = "K=V",
      description = "A label that jobs can --require. Repeatable.")
  private List<String> labels = new ArrayList<>();

  @Option(
      names = "--resource",
      paramLabel = "NAME=A,B",
      description =
          "Counted things that jobs can --use, each by its own name, such as gpu=0,1. Repeatable.")
  private List<String> resources = new ArrayList<>();

  /**
   * Keeps a dear machine free for the jobs that need it. Off, since a fleet of only such machines
   * would run no plain job. Use it where cheaper machines take those. See journal/scarce-things.md.
   */
  @Option(
      names = "--dedicated",
      description =
          "Take only jobs that --require one of its labels, or --use one of its resources.")
  private boolean dedicated;

  @Option(
      names = "--price",
      paramLabel = "N",
      description = "What its machine costs for an hour, such as 0.31, for `usage` and `status`.")
  private double price;

  @Option(
      names = "--secret",
      paramLabel = "NAME",
      description = "Offer this variable to jobs that ask for it. Repeatable.")
  private List<String> secrets = new ArrayList<>();

  @Option(
      names = "--pass-env",
      paramLabel = "NAME",
      description = "Give this variable to every job. Repeatable.")
  private List<String> passed = new ArrayList<>();

  /**
   * Stops a rented machine from costing money once the work runs out; the saving was not measured
   * against workers that stay. Off, since nothing starts the worker again when work comes. Use it
   * where an exit releases the machine. See journal/tail-across-servers.md.
   */
  @Option(
      names = "--idle-exit",
      paramLabel = "TIME",
      description = "Exit after this long without a job.")
  private @Nullable Duration idleExit;

  /**
   * Gives jobs the cloud's whole warning in which to save; the work that this spares was not
   * measured. Off, since each cloud is asked in its own way, and other machines have nobody to ask.
   * Use it on every preemptible machine of these clouds. See journal/whole-warning.md.
   */
  @Option(
      names = "--notice",
      paramLabel = "CLOUD",
      description = "Watch for the reclaim notices of aws, gcp or azure.")
  private @Nullable Cloud cloud;

  @Option(
      names = "--notice-url",
      paramLabel = "URL",
      description = "Where to ask for them. Default: the cloud's metadata service.")
  private @Nullable URI noticeUrl;

  @Option(
      names = "--work-dir",
      paramLabel = "DIR",
      description =
          "Where jobs' folders go. Default: /var/lib/squall-worker if it may write there, or else"
              + " ~/.local/state/squall. Any other needs root, or --no-cleaner.")
  private @Nullable Path workDir;

  /**
   * Lets a worker use a --work-dir that it cannot protect, and spares a root worker two mounts.
   * Off, since a suite whose tests a cleaner has taken may pass. Use it once you know that nothing
   * cleans that folder. See journal/job-folders.md.
   */
  @Option(
      names = "--no-cleaner",
      description =
          "Declare that nothing else deletes files in --work-dir, so it needs no protection.")
  private boolean noCleaner;

  /**
   * Keeps jobs from the worker's token even where namespaces are refused; its cost was not measured
   * by itself. Off, since it needs root and an account for jobs. Use it whenever the worker is
   * root. See journal/confinement.md and journal/bugs/lead-unconfined.md.
   */
  @Option(
      names = "--job-user",
      paramLabel = "USER",
      description = "Run jobs as this user. The worker must be root.")
  private @Nullable String jobUser;

  /**
   * On a busy machine, 3,000 empty jobs took 5.9 to 6.9 s with it, against 8.4 to 12.6 s in a later
   * round without. Off, since a job could read the worker's token and other jobs' secrets. Use it
   * only for trusted jobs that need their user's privileges. See journal/confinement.md.
   */
  @Option(
      names = "--no-confine",
      description = "Let jobs see tokens and each other, and keep all their user's privileges.")
  private boolean noConfine;

  @Option(names = "--no-exec", description = "Refuse 'squall exec' for this worker's jobs.")
  private boolean noExec;

  @Option(
      names = "--grace",
      paramLabel = "TIME",
      description = "How long a job has between TERM and KILL. Default: 5s.")
  private Duration grace = Duration.ofSeconds(5);

  @Option(
      names = "--finally-timeout",
      paramLabel = "TIME",
      description = "The time limit of a --finally script. Default: 5m.")
  private Duration finallyTime = Duration.ofMinutes(5);

  @Option(
      names = "--cache-size",
      paramLabel = "SIZE",
      description = "Disk space for inputs, images and --setup folders. Default: 20G.")
  private String cacheSize = "20G";

  @Option(names = "--rehearse", hidden = true, description = "Set by the rig for its workers.")
  private @Nullable String rehearsal;

  WorkerCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      throw CliException.usage("A worker needs Linux. Run it in a container or a virtual machine.");
    }
    try {
      return work();
    } catch (IOException | UncheckedIOException e) {
      // A supervisor gives up on a worker that exits as for bad options.
      if (PASSING_TROUBLE.matcher(String.valueOf(e.getMessage())).find()) {
        throw new CliException(
            ExitCode.FAILED, "The worker cannot start for now: " + e.getMessage());
      }
      throw e;
    }
  }

  private int work() throws IOException, InterruptedException {
    WorkerConfig settings = settings();
    RunnerSettings running = runnerSettings(settings.name());
    WorkerProcess.Notices notices = notices();
    ConnectionSettings cluster = connection.workerSettings();
    running = running.hiding(HiddenPaths.find(terminal, connection, running.workDir().path())::now);
    return new WorkerProcess(terminal, settings, running)
        .run(cluster, HiddenPaths.guardedToken(connection, cluster.token()), notices, rehearsal);
  }

  private WorkerConfig settings() throws IOException {
    if (slots < 1 || slots > Limits.SLOTS) {
      throw CliException.usage("--slots must be from 1 to %d, not %d.", Limits.SLOTS, slots);
    }
    if (name != null && name.isBlank()) {
      throw CliException.usage("--name is empty.");
    }
    if (idleExit != null && idleExit.isZero()) {
      throw CliException.usage("--idle-exit must be above zero. Leave it out to stay for good.");
    }
    if (dedicated && labels.isEmpty() && resources.isEmpty()) {
      throw CliException.usage("--dedicated needs a --label or a --resource, or no job could run.");
    }
    // A tenth is left for the system, the worker, and jobs that reserve nothing.
    long memoryMib =
        memory != null ? Sizes.mebibytes(memory) : (Hardware.memoryBytes() >> 20) * 9 / 10;
    return new WorkerConfig(
        name != null ? name : Hardware.hostName() + "-" + ProcessHandle.current().pid(),
        slots,
        Math.clamp(memoryMib, 1, Integer.MAX_VALUE),
        Pairs.parse("--label", labels),
        secrets.stream().distinct().toList(),
        resources(),
        dedicated,
        idleExit != null ? idleExit : Duration.ZERO,
        Prices.checked(price));
  }

  private Map<String, List<String>> resources() {
    Map<String, List<String>> all = new TreeMap<>();
    Pairs.parse("--resource", resources)
        .forEach(
            (kind, text) -> {
              List<String> devices = Splitter.on(',').trimResults().splitToList(text);
              if (devices.contains("") || Set.copyOf(devices).size() < devices.size()) {
                throw CliException.usage(
                    "--resource %s=%s: name each one once, as in gpu=0,1.", kind, text);
              }
              all.put(kind, devices);
            });
    CountedThings.checkResources(Maps.transformValues(all, List::size), 1);
    return all;
  }

  private RunnerSettings runnerSettings(String worker) throws IOException, InterruptedException {
    Map<String, String> inherited =
        Environments.inherited(terminal.environment(), variables("--pass-env", passed).keySet());
    inherited.keySet().removeAll(secrets);
    return new RunnerSettings(
        worker,
        workDir != null
            ? new WorkFolders(terminal.environment()).named(workDir, noCleaner)
            : new WorkDir.Standard(standardWorkDir()),
        inherited,
        variables("--secret", secrets),
        jobUser != null ? JobUser.named(jobUser) : JobUser.SAME,
        !noConfine,
        !noExec,
        List::of,
        grace,
        finallyTime,
        (long) Sizes.mebibytes(cacheSize) << 20);
  }

  private Path standardWorkDir() {
    return new WorkFolders(terminal.environment())
        .standard()
        .orElseThrow(
            () ->
                CliException.usage(
                    "This user can write neither in /var/lib/squall-worker nor in a home. Name a"
                        + " folder for jobs with --work-dir."));
  }

  private Map<String, String> variables(String option, List<String> names) {
    Map<String, String> values = new LinkedHashMap<>();
    for (String variable : names) {
      if (variable.contains("=")) {
        throw CliException.usage(
            "%s takes only a name. Put the value in the worker's environment.", option);
      }
      if (variable.equals(TOKEN_VARIABLE)) {
        throw CliException.usage("%s %s: jobs never get the worker's token.", option, variable);
      }
      String value = terminal.environment().get(variable);
      if (value == null) {
        throw CliException.usage(
            "%s %s: the worker has no such variable. Export it first.", option, variable);
      }
      values.put(variable, value);
    }
    return values;
  }

  private WorkerProcess.@Nullable Notices notices() {
    if (noticeUrl != null && cloud == null) {
      throw CliException.usage("--notice-url needs --notice aws, gcp or azure.");
    }
    if (noticeUrl != null
        && (noticeUrl.getHost() == null || !noticeUrl.toString().matches("https?://.*"))) {
      throw CliException.usage(
          "--notice-url must start with http:// or https://, and name a host.");
    }
    return cloud == null
        ? null
        : new WorkerProcess.Notices(cloud, noticeUrl != null ? noticeUrl : Cloud.METADATA_ADDRESS);
  }
}

package squall.simulation.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import squall.api.AddWebhookRequest;
import squall.api.JobSpec;
import squall.api.Row;
import squall.api.RowSet;
import squall.api.StageRowsReply;
import squall.api.StageRowsRequest;
import squall.api.SubmitSweepRequest;
import squall.api.SweepOptions;
import squall.api.Webhook;
import squall.server.config.FrontConfig;
import squall.simulation.check.Check;
import squall.simulation.client.Submission.Receipt;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;
import squall.worker.Runner;

/** Makes up submissions of every kind. */
public final class Campaign {
  public static final List<String> QUEUES = List.of("north", "south", "northeast");
  public static final List<String> POOLS = List.of("seats", "boards");

  /** Each team's name is also a prefix that it may have. */
  public static final List<String> TEAMS = List.of("north", "south");

  /** Most jobs are sound, some are flaky, and a few always fail. */
  private static final List<Integer> FAIL_PERCENTS =
      List.of(0, 0, 0, 0, 0, 0, 0, 0, 0, 40, 40, 100);

  /** The memory of a job that may grow, at first. No other job asks for any. */
  static final int FIRST_MIB = 100;

  private static final int LONGEST_RUN_MS = 4_000;

  /** Of one submission. Each holds its slot for seconds. */
  private static final int MOST_HUNG = 4;

  /** Just enough jobs that a sweep is dealt over all partitions. */
  private static final int SPREAD = 1_025;

  /** Longer than any job or pause, and shorter than most jumps of a wall clock. */
  private static final int TIMEOUT_MS = 300_000;

  /** A grant, a start and a result, each of which may wait for a beat of 50 ms. */
  private static final int THREE_BEATS_MS = 150;

  /** The most that the finally scripts of one submission take together. */
  private static final int ALL_FINALLY_MS = 20_000;

  /** Past every size at which a worker, a front or a partition treats something as large. */
  private static final int LARGE_BYTES = 80 << 10;

  private final Stage stage;
  private final Wire wire;
  private final Submitter submitter;
  private final boolean hasLargeJobs;

  /** By the token of a spread sweep's first job: the extra time for one run of it. */
  private final Map<Long, Long> allowancesMs = new HashMap<>();

  private boolean hasPools;
  private String webhook = "";
  private long withheldMs;

  public Campaign(Stage stage, Wire wire, Submitter submitter) {
    this.stage = stage;
    this.wire = wire;
    this.submitter = submitter;
    // No real server has so little memory, or so low a rate of credit, that one command fills it.
    FrontConfig front = stage.setup().front();
    hasLargeJobs =
        front.bufferBytes() > 100L * LARGE_BYTES
            && front.heavySaveBytesPerSecond() > LARGE_BYTES / 2
            && stage.oneIn(5);
  }

  /** Someone must then give each of the {@link #POOLS} a size. */
  public void usePools() {
    hasPools = true;
  }

  /**
   * How much longer its spread sweeps and their reruns may rightly take. A worker withholds the
   * result of a job that has a finally script or was asked to save, and a cap may have such jobs
   * run one after another. So may a small pool, where a server grants one job at a time.
   */
  public long withheldMs() {
    return withheldMs;
  }

  /** Once it is added, some submissions name it. */
  public void addWebhook() {
    var request =
        AddWebhookRequest.newBuilder().setName("ci").setUrl("http://localhost/").setKey("ci");
    wire.<Webhook>demand(
        "Adding a webhook",
        Check.WEBHOOKS,
        (front, caller) -> front.webhooks().addWebhook(request.build(), caller),
        added -> webhook = added.value().getName());
  }

  /** The jobs and sweeps whose ends the webhook is to hear of. */
  public List<String> notifying() {
    return submitter.receipts().stream()
        .filter(
            it -> !stage.audit().truth().job(it.ids().getFirst()).getSpec().getNotify().isEmpty())
        .flatMap(it -> it.sweep().isEmpty() ? it.ids().stream() : Stream.of(it.sweep()))
        .toList();
  }

  public void submitAny() {
    if (stage.oneIn(10)) {
      allowFor(submitter.rerunAny().stream().findFirst().orElse(0L));
    } else if (stage.oneIn(5)) {
      SweepOptions.Builder options = SweepOptions.newBuilder();
      options.setMaxRunning(stage.oneIn(3) ? stage.between(1, 4) : 0);
      submitSweep(stage.between(1, 12), anyScript(), options);
    } else {
      submitPlain(stage.anyScale(1, 6));
    }
  }

  /** Only renewals can keep its lease. */
  public void submitOneThatOutlastsALease() {
    int number = submitter.nextNumber();
    int leaseMs = stage.setup().leaseMs();
    Script script = Script.lasting(stage.between(leaseMs * 5 / 4, 2 * leaseMs));
    JobSpec job = script.job(number, "0").setQueue(stage.any(QUEUES)).build();
    submitter.offer(Submission.plain(number, List.of(job)));
  }

  /** Its jobs are brief, as there are so many. */
  public void submitSpread() {
    Script brief = new Script(stage.between(5, 60), 0, stage.oneIn(3) ? 1 : 0);
    submitSweep(SPREAD + stage.between(0, 40), brief, SweepOptions.newBuilder());
  }

  private void submitPlain(int count) {
    int number = submitter.nextNumber();
    JobSpec settings = anySettings(count);
    Script script = anyScript();
    // Jobs that differ in a variable are single jobs, and share a batch if they meet in a
    // partition.
    boolean seeded = stage.oneIn(2);
    List<JobSpec> jobs =
        IntStream.range(0, count)
            .mapToObj(index -> script.job(number, "" + index).mergeFrom(settings))
            .map(job -> seeded ? job.putEnv("SEED", job.getCommand(2)) : job)
            .map(job -> job.setPriority(stage.oneIn(6) ? 1 : 0).build())
            .toList();
    submitter.offer(Submission.plain(number, jobs));
  }

  private void submitSweep(int total, Script script, SweepOptions.Builder options) {
    int number = submitter.nextNumber();
    boolean hasRows = stage.oneIn(3);
    JobSpec settings = anySettings(total);
    SubmitSweepRequest.Builder sweep =
        SubmitSweepRequest.newBuilder()
            .setJob(script.job(number, hasRows ? "{row}" : "{index}").mergeFrom(settings))
            .setOptions(options.setMaxFailures(stage.oneIn(3) ? stage.between(1, 4) : 0));
    if (!settings.getCheckpointSignal().isEmpty() && !settings.getAtMostOnce() && !stage.oneIn(4)) {
      sweep.getJobBuilder().setSliceMs(stage.anyScale(10, 1_000));
    }
    if (total >= SPREAD) {
      allowancesMs.put(Script.token(number, 1), total * extraMsForEach(sweep.getJob()));
      allowFor(Script.token(number, 1));
    }
    if (!hasRows) {
      submitter.offer(Submission.sweep(number, total, sweep.setIndexes("1-" + total)));
      return;
    }
    boolean hasEstimates = stage.oneIn(2);
    stage.trace().count("sweeps with estimates", hasEstimates ? 1 : 0);

    // A server that could never hold its lanes would rightly refuse it. A spread sweep has them in
    // every partition, and a pool or a resource makes each far larger.
    boolean needsLittle =
        total < SPREAD && settings.getPool().isEmpty() && settings.getUseCount() == 0;
    if ((needsLittle || stage.setup().hasRoomForManyLanes()) && stage.oneIn(2)) {
      stage.trace().count("sweeps with settings by row", 1);
      options.setSlotsColumn("slots").setPriorityColumn("priority");
    }
    sweep.setOptions(options.setRowEstimates(hasEstimates));
    sweep.setRows(
        RowSet.newBuilder()
            .addAllColumns(List.of("row", "slots", "priority"))
            .setCount(total)
            .setDigest("rows"));
    StageRowsRequest.Builder rows =
        StageRowsRequest.newBuilder()
            .setKey(Submission.key(number))
            .setRowSet(sweep.getRows())
            .setOptions(options);
    for (int row = 1; row <= total; row++) {
      int estimateMs = hasEstimates && !stage.oneIn(10) ? stage.anyScale(1, 4_000) : 0;
      rows.addRows(
          Row.newBuilder()
              .addValues("" + row)
              .addValues(stage.any(List.of("", "1", "2")))
              .addValues(stage.any(List.of("", "-1", "1")))
              .setEstimateMs(estimateMs));
    }
    wire.<StageRowsReply>demand(
        "Staging rows",
        Check.SAVED,
        (front, caller) -> front.jobs().stageRows(rows.build(), caller),
        _ -> submitter.offer(Submission.sweep(number, total, sweep)));
  }

  private long extraMsForEach(JobSpec job) {
    if (job.getSliceMs() > 0 || !job.getFinallyScript().isEmpty()) {
      stage.trace().count("spread sweeps whose results are withheld", 1);
      return Runner.SHUTDOWN_RACE_MS;
    }
    boolean oneAtATime = stage.setup().front().thresholds().jobsInFlight() == 1;
    return oneAtATime && !job.getPool().isEmpty() ? THREE_BEATS_MS : 0;
  }

  private void allowFor(long firstToken) {
    withheldMs += allowancesMs.getOrDefault(firstToken, 0L);
  }

  private Script anyScript() {
    int runMs = stage.anyScale(20, LONGEST_RUN_MS);
    int saveEveryMs = stage.oneIn(2) ? 1 + runMs / stage.between(2, 6) : 0;
    int checkpointBytes =
        hasLargeJobs && stage.oneIn(4)
            ? stage.anyScale(LARGE_BYTES / 8, LARGE_BYTES)
            : Script.SMALL_CHECKPOINT_BYTES;
    return new Script(runMs, saveEveryMs, stage.any(FAIL_PERCENTS), checkpointBytes);
  }

  private JobSpec anySettings(int jobs) {
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setQueue(stage.any(QUEUES))
            .setSlots(stage.oneIn(10) ? 2 : 1)
            .setRetries(stage.oneIn(3) ? stage.between(1, 2) : 0)
            .setKeepCheckpoint(stage.oneIn(4))
            .setTimeoutMs(TIMEOUT_MS);
    if (stage.oneIn(5)) {
      int longestMs = ALL_FINALLY_MS / jobs;
      spec.setFinallyScript(
          Script.finallyLasting(stage.anyScale(Math.min(100, longestMs / 2), longestMs)));
    }
    if (hasPools && stage.oneIn(2)) {
      spec.setPool(stage.any(POOLS));
    }
    if (stage.oneIn(12)) {
      spec.putUse(ScriptRunner.RESOURCE, stage.between(1, 2));
    }
    if (hasLargeJobs && stage.oneIn(4)) {
      stage.trace().count("large settings", 1);
      spec.putEnv("PADDING", "x".repeat(stage.anyScale(500, LARGE_BYTES / 4)));
    }
    if (stage.oneIn(15) && !submitter.receipts().isEmpty()) {
      Receipt before = stage.any(submitter.receipts());
      spec.setAfter(before.sweep().isEmpty() ? stage.any(before.ids()) : before.sweep());
      spec.setAfterAny(stage.oneIn(2));
    }
    if (stage.oneIn(2)) {
      spec.setCheckpointSignal("USR1").setSaveTimeMs(stage.anyScale(100, 2_000));
    }
    spec.setNotify(!webhook.isEmpty() && stage.oneIn(2) ? webhook : "");
    spec.setAtMostOnce(spec.getRetries() == 0 && stage.oneIn(5));
    if (jobs < SPREAD && stage.oneIn(6)) {
      // A job is silent from one save to the next, or for all of its run.
      spec.setSilenceMs(stage.between(LONGEST_RUN_MS + 1, LONGEST_RUN_MS + 1_000));
      if (jobs <= MOST_HUNG && stage.oneIn(2)) {
        spec.putEnv(Script.HANGS, "");
      }
    }
    if (jobs < SPREAD && !spec.getAtMostOnce() && stage.oneIn(8)) {
      spec.setMemoryMib(FIRST_MIB)
          .setMemoryUpToMib(700)
          .putEnv(Script.NEEDS, "" + stage.between(1, 700));
    }
    return spec.setPreempt(stage.oneIn(3)).build();
  }
}

package squall.simulation;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import squall.api.GetJobsReply;
import squall.api.GetJobsRequest;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Limits;
import squall.api.Outcome;
import squall.core.model.EntryLayout;
import squall.core.proto.Commands;
import squall.simulation.check.Check;
import squall.simulation.check.History;
import squall.simulation.check.ServerLogs;
import squall.simulation.check.Trace;
import squall.simulation.check.Truth;
import squall.simulation.check.UsageRules;
import squall.simulation.client.Script;
import squall.simulation.client.Submitter;
import squall.simulation.cluster.Backup;
import squall.simulation.cluster.Reply;
import squall.simulation.cluster.ServerProcess;
import squall.simulation.cluster.Servers;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;

/**
 * A whole cluster on simulated time, with every check on. Time passes only in the methods here,
 * which throw a {@link squall.simulation.check.Breach} as soon as a check fails.
 */
public final class Simulation {
  /** How long a cluster with no fault left may take over anything. */
  static final int PATIENCE_MS = 300_000;

  private static final int POLL_MS = 100;
  private static final int KEPT_ATTEMPTS = 20;
  private static final int JOB_FRAMING_BYTES = 4;

  private final Stage stage;
  private final Trace trace;
  private final Servers servers;
  private final Wire wire;
  private final Submitter submitter;

  public Simulation(long seed, Setup setup, @Nullable PrintStream story) {
    this(Stage.of(seed, setup, story), null);
  }

  private Simulation(Stage stage, @Nullable Backup backup) {
    this.stage = stage;
    trace = stage.trace();
    servers = new Servers(stage, backup);
    wire = new Wire(stage, servers);
    submitter = new Submitter(stage, wire);
  }

  /** A new cluster in a world of its own, made from a backup of this one. */
  public Simulation restored(Backup backup, Setup setup, @Nullable PrintStream story) {
    Stage next = Stage.of(stage.random().nextLong(), setup, story);
    next.audit().expectRestore(stage.audit(), backup.cut(), backup.takenMs());
    next.history().stopJudging();
    return new Simulation(next, backup);
  }

  public Stage stage() {
    return stage;
  }

  public Servers servers() {
    return servers;
  }

  /** The users' way to the servers. */
  public Wire wire() {
    return wire;
  }

  public Submitter submitter() {
    return submitter;
  }

  public Truth truth() {
    return stage.audit().truth();
  }

  public void runFor(long ms) {
    var _ = runUntil(() -> false, ms);
  }

  /** Tests the condition after every step, and says whether it came to hold in time. */
  public boolean runUntil(BooleanSupplier condition, long limitMs) {
    BooleanSupplier stop = () -> trace.isBreached() || condition.getAsBoolean();
    boolean held = ServerLogs.during(trace, () -> stage.world().runUntil(stop, limitMs));
    trace.throwIfBreached();
    return held;
  }

  /** Runs until a condition holds that a sound cluster must reach. */
  public void await(String what, BooleanSupplier condition) {
    await(what, PATIENCE_MS, condition);
  }

  /** More than the usual patience lasts only while jobs go on ending. */
  void await(String what, long patienceMs, BooleanSupplier condition) {
    long deadlineMs = stage.nowMs() + patienceMs;
    await(what, () -> stage.nowMs() > deadlineMs, condition);
  }

  private void await(String what, BooleanSupplier overdue, BooleanSupplier condition) {
    long endedMs = JobDeadlines.clockMs(stage);
    while (!condition.getAsBoolean()) {
      if (overdue.getAsBoolean() || JobDeadlines.clockMs(stage) > endedMs + PATIENCE_MS) {
        giveUp(what);
      }
      long ended = truth().ended();
      runFor(POLL_MS);
      endedMs = truth().ended() > ended ? JobDeadlines.clockMs(stage) : endedMs;
    }
  }

  public void awaitHealthy() {
    var _ = this.<Boolean>awaitAnswer(done -> servers.whenHealthy(() -> done.accept(true)));
  }

  /** Runs until the very step in which all servers are ready. */
  public void awaitServing() {
    if (!runUntil(servers::allServe, PATIENCE_MS)) {
      giveUp("all servers to be ready");
    }
  }

  /** Makes a call, again if need be, and runs until it has a certain answer. */
  public <T> Reply<T> ask(Wire.Call<T> call) {
    return awaitAnswer(done -> wire.insist(call, done));
  }

  /** Begins something, and runs until the very step in which it gives its answer. */
  public <T> T awaitAnswer(Consumer<Consumer<T>> begin) {
    List<T> answers = new ArrayList<>();
    begin.accept(answers::add);
    if (!runUntil(() -> !answers.isEmpty(), PATIENCE_MS)) {
      giveUp("an answer");
    }
    return answers.getFirst();
  }

  public void awaitEnd() {
    awaitEnd(0);
  }

  void awaitEnd(long extraMs) {
    await(
        "every job to end",
        new JobDeadlines(stage, submitter, PATIENCE_MS + extraMs)::anyMissed,
        () -> submitter.isIdle() && truth().unfinished() == 0);
  }

  /** Reads every accepted job back, and compares all replicas. No job may move meanwhile. */
  public void verify() {
    awaitHealthy();
    submitter.repeatAll();
    int accepted = readAll(this::readBack);
    stage.history().finish();
    long exist = truth().submitted();
    trace.require(exist == accepted, Check.KEYS, "%d jobs exist, of %d accepted.", exist, accepted);
    List<Job> jobs =
        submitter.receipts().stream()
            .flatMap(it -> it.ids().stream())
            .map(id -> truth().job(id))
            .toList();
    UsageRules.check(trace, truth(), jobs, stage.setup().leaseMs());
    compareReplicas();
  }

  /** Every job has been deleted, and must now be gone from every replica. */
  public void verifyEmpty() {
    awaitHealthy();
    readAll(
        (job, _) -> {
          boolean gone = job.getState() == JobState.JOB_STATE_UNSPECIFIED;
          trace.require(gone, Check.FORWARD_ONLY, "%s outlived its deletion.", job.getId());
        });
    compareReplicas();
  }

  /** In calls that are as large as the limits allow. Returns how many jobs it read. */
  private int readAll(ObjLongConsumer<Job> withTimeSent) {
    List<String> ids = submitter.receipts().stream().flatMap(r -> r.ids().stream()).toList();
    int read = 0;
    for (int next = 0; next < ids.size(); ) {
      GetJobsRequest request = fullCall(ids.subList(next, ids.size()));
      List<Job> cancelled = cancelledAmong(request);
      Reply<GetJobsReply> reply = ask((front, caller) -> front.jobs().getJobs(request, caller));
      List<Job> jobs = reply.value().getJobsList();
      List<Job> overtaken = cancelled.stream().filter(this::hasGainedItsLastWords).toList();
      if (!overtaken.isEmpty()) {
        jobs.stream()
            .filter(job -> !overtaken.contains(job))
            .forEach(job -> withTimeSent.accept(job, reply.sentMs()));
        continue;
      }
      jobs.forEach(job -> withTimeSent.accept(job, reply.sentMs()));
      read += jobs.size();
      next += request.getIdsCount();
    }
    return read;
  }

  private GetJobsRequest fullCall(List<String> ids) {
    GetJobsRequest.Builder request = GetJobsRequest.newBuilder();
    long bytes = 0;
    for (String id : ids) {
      bytes += truth().job(id).getSerializedSize() + JOB_FRAMING_BYTES;
      if (bytes > Limits.REPLY_BYTES || request.getIdsCount() == Limits.ITEMS_IN_CALL) {
        break;
      }
      request.addIds(id);
    }
    return request.build();
  }

  private List<Job> cancelledAmong(GetJobsRequest request) {
    return request.getIdsList().stream()
        .map(id -> truth().job(id))
        .filter(job -> job.getState() == JobState.JOB_STATE_CANCELLED && job.getAttemptsCount() > 0)
        .toList();
  }

  /** A cancelled attempt's output comes after its end, so a read that it overtook is made again. */
  private boolean hasGainedItsLastWords(Job before) {
    return before.getAttemptsList().getLast().getDetail().isEmpty()
        && !truth().job(before.getId()).getAttemptsList().getLast().getDetail().isEmpty();
  }

  private void giveUp(String what) {
    String detail =
        "Waited in vain for %s, with %d jobs unfinished. %s%s"
            .formatted(what, truth().unfinished(), someUnfinished(), servers.describe());
    trace.fail(Check.RECOVERS, detail, null);
    trace.throwIfBreached();
  }

  /** Those that were granted most often. */
  private String someUnfinished() {
    return submitter.receipts().stream()
        .flatMap(receipt -> receipt.ids().stream())
        .map(truth()::job)
        .filter(
            job ->
                job.getState() == JobState.JOB_STATE_QUEUED
                    || job.getState() == JobState.JOB_STATE_RUNNING)
        .sorted(Comparator.comparingLong(Job::getEpoch).reversed())
        .limit(2)
        .map(job -> "%s@%d is %s. ".formatted(job.getId(), job.getEpoch(), job.getState()))
        .collect(Collectors.joining());
  }

  private void readBack(Job job, long sentMs) {
    stage.history().read(job, sentMs);
    trace.require(job.equals(truth().job(job.getId())), Check.SAVED, "The last read gave %s", job);
    stage.audit().verdicts().ended(job);
    stage.audit().aborts().ended(job);
    boolean timedOut =
        job.getAttemptsList().stream().anyMatch(a -> a.getOutcome() == Outcome.OUTCOME_TIMEOUT);
    trace.count("hung jobs timed out", timedOut ? 1 : 0);
    trace.require(
        !timedOut || Script.hangs(job.getSpec()), Check.TIMEOUTS, "%s was timed out.", job.getId());
    long failures =
        job.getAttemptsList().stream()
            .filter(a -> History.RETRIED.contains(a.getOutcome()))
            .count();
    int retries = job.getSpec().getRetries();
    boolean failedByItself =
        job.getState() == JobState.JOB_STATE_FAILED
            && History.RETRIED.contains(job.getResult().getOutcome());
    boolean allKept = job.getAttemptsCount() < KEPT_ATTEMPTS || job.getEpoch() == KEPT_ATTEMPTS;
    boolean right = failedByItself ? failures == retries + 1 || !allKept : failures <= retries;
    trace.require(right, Check.RETRIES, "%s failed %d times.", job.getId(), failures);
  }

  /** Replicas are compared as they apply an entry, so each partition is sent empty ones. */
  public void compareReplicas() {
    trace.throwIfBreached();
    stage.audit().compareAll();
    await(
        "every replica to apply the last entry",
        () -> {
          ServerProcess process = servers.any().process();
          for (int partition = 0;
              process != null && partition < stage.setup().partitions();
              partition++) {
            var nothing = EntryLayout.encode(Commands.getDefaultInstance(), List.of());
            process.node().propose(partition, nothing, PATIENCE_MS, process.loop(), _ -> {});
          }
          return stage.audit().hasCompared(stage.setup().replicas());
        });
  }
}

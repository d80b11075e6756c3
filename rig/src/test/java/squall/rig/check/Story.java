package squall.rig.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import squall.api.Checkpoint;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.Rejection;
import squall.api.ReleaseRequest;
import squall.api.RenewalAnswer;
import squall.api.Report;
import squall.api.Result;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.rig.history.Batch;
import squall.rig.history.Event;
import squall.rig.history.Granted;
import squall.rig.history.Mark;
import squall.rig.history.ServerChange;
import squall.rig.scenario.Seeds;

/** Writes a history as clients and machines would see it, with the test playing the servers. */
public final class Story {
  public static final int RUN_MS = 100_000;

  private final List<Event> events = new ArrayList<>();
  private final Map<Integer, WorkerTap> taps = new HashMap<>();
  private int restartMs;
  private long nowMs;
  private long reports;

  /** One lease, as its holder sees it. */
  public final class Holder {
    private final WorkerTap tap;
    private final String job;
    private final int epoch;

    private Holder(WorkerTap tap, String job, int epoch) {
      this.tap = tap;
      this.job = job;
      this.epoch = epoch;
    }

    /** Its checkpoint with this sequence stands for ten seconds of work for each. */
    public Checkpoint checkpoint(int sequence) {
      return Checkpoint.newBuilder()
          .setSequence(sequence)
          .setData(Evidence.checkpoint(job, epoch, sequence * 10_000, 64))
          .build();
    }

    public Sent save(int sequence) {
      return send(Report.newBuilder().setCheckpoint(request(sequence)));
    }

    public Sent failWithholding(int sequence) {
      var failure = CompleteRequest.newBuilder().setExitCode(1).setWithheldSave(request(sequence));
      return send(Report.newBuilder().setProvisional(failure));
    }

    private CheckpointRequest.Builder request(int sequence) {
      var save = CheckpointRequest.newBuilder().setId(job).setEpoch(epoch).setSequence(sequence);
      return save.setData(checkpoint(sequence).getData());
    }

    public Sent complete() {
      return complete(Evidence.output(job, epoch, 0));
    }

    public Sent complete(String output) {
      var result = CompleteRequest.newBuilder().setId(job).setEpoch(epoch).setOutput(output);
      return send(Report.newBuilder().setComplete(result));
    }

    public Sent release() {
      return send(
          Report.newBuilder().setRelease(ReleaseRequest.newBuilder().setId(job).setEpoch(epoch)));
    }

    public void toldLost() {
      var lost =
          RenewalAnswer.newBuilder().addLost(LeaseRef.newBuilder().setJobId(job).setEpoch(epoch));
      tap.received(ServerMessage.newBuilder().addRenewals(lost).build(), nowMs);
    }

    private Sent send(Report.Builder report) {
      long id = ++reports;
      tap.sent(WorkerMessage.newBuilder().addReports(report.setId(id)).build(), nowMs);
      return new Sent(answer -> tap.received(answer.build(), nowMs), id);
    }
  }

  /** A report that awaits its answer. */
  public record Sent(Consumer<ServerMessage.Builder> answer, long id) {
    public void accepted() {
      answer.accept(ServerMessage.newBuilder().addAccepted(id));
    }

    public void stale() {
      var rejection = Rejection.newBuilder().setId(id).setKind(Rejection.Kind.KIND_STALE);
      answer.accept(ServerMessage.newBuilder().addRejected(rejection));
    }
  }

  public List<Event> events() {
    return events;
  }

  public Story after(double seconds) {
    nowMs += Math.round(seconds * 1000);
    return this;
  }

  public long nowMs() {
    return nowMs;
  }

  public void submit(String job) {
    batch(Batch.Step.STEP_OFFERED, Batch.newBuilder());
    batch(Batch.Step.STEP_ACCEPTED, Batch.newBuilder().addJobs(job).addTokens(Seeds.of(job)));
  }

  public void batch(Batch.Step step, Batch.Builder batch) {
    add(Event.newBuilder().setBatch(batch.setStep(step).setCount(1).setDueMs(nowMs)));
  }

  public void join(int machine, int slots) {
    add(Event.newBuilder().setMachine(machine).setJoined(slots));
  }

  public void mark(int machine, Mark mark) {
    add(Event.newBuilder().setMachine(machine).setMark(mark));
  }

  public void askToCancel(String job) {
    add(Event.newBuilder().setJob(job).setMark(Mark.MARK_CANCEL_ASKED));
  }

  public void server(String name, ServerChange.Kind kind) {
    add(Event.newBuilder().setServer(ServerChange.newBuilder().setName(name).setKind(kind)));
  }

  public void restartsTake(int seconds) {
    restartMs = seconds * 1000;
  }

  public Holder grant(String job, int epoch, int machine, Checkpoint... resume) {
    Lease.Builder lease = Lease.newBuilder().setJobId(job).setEpoch(epoch);
    List.of(resume).forEach(lease::setCheckpoint);
    return grant(lease, machine);
  }

  public Holder grantToRecord(String job, int epoch, int machine) {
    Lease.Builder lease = Lease.newBuilder().setJobId(job).setEpoch(epoch);
    return grant(lease.setProvisional(CompleteRequest.newBuilder().setExitCode(1)), machine);
  }

  private Holder grant(Lease.Builder lease, int machine) {
    WorkerTap tap =
        taps.computeIfAbsent(machine, it -> new WorkerTap(it, this::describe, events::add));
    tap.received(ServerMessage.newBuilder().addLeases(lease).build(), nowMs);
    return new Holder(tap, lease.getJobId(), lease.getEpoch());
  }

  public void read(Job job) {
    events.add(Evidence.read(job, nowMs, nowMs).build());
  }

  public static Job job(String id, JobState state, int epoch) {
    return Job.newBuilder().setId(id).setState(state).setEpoch(epoch).build();
  }

  public static Job succeeded(String id, int epoch, String output) {
    return job(id, JobState.JOB_STATE_SUCCEEDED, epoch).toBuilder()
        .setResult(Result.newBuilder().setEpoch(epoch).setOutput(output))
        .build();
  }

  public static Job succeeded(String id, int epoch) {
    return succeeded(id, epoch, Evidence.output(id, epoch, 0));
  }

  private Granted.Builder describe(Lease lease) {
    return Granted.newBuilder()
        .setToken(Seeds.of(lease.getJobId()))
        .setRunMs(RUN_MS)
        .setRestartMs(lease.hasCheckpoint() ? restartMs : 0)
        .setSlots(1);
  }

  private void add(Event.Builder event) {
    events.add(event.setAtMs(nowMs).build());
  }
}

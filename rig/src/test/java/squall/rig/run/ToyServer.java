package squall.rig.run;

import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.JobState.JOB_STATE_RUNNING;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import squall.api.Checkpoint;
import squall.api.Finding;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.FleetsGrpc;
import squall.api.GetJobsReply;
import squall.api.GetJobsRequest;
import squall.api.Inquiry;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.LeasesGrpc;
import squall.api.Rejection;
import squall.api.RenewalAnswer;
import squall.api.Report;
import squall.api.Result;
import squall.api.ServerMessage;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.api.WorkerMessage;
import squall.server.call.Refusal;
import squall.server.host.http.LoopbackServer;

/**
 * A scheduler in memory, on one thread, in which a test can plant a bug for the rig to find. It
 * takes every job's first lease away at its first checkpoint, so that a bug shows however a slow
 * machine shifts the scenario's faults.
 */
final class ToyServer implements AutoCloseable {
  /** What it gets wrong. */
  enum Bug {
    NONE,
    NO_FENCING,
    DROPS_CHECKPOINTS
  }

  /** As if their outputs were large. */
  private static final int JOBS_IN_REPLY = 25;

  private static final class Entry {
    final Job.Builder job = Job.newBuilder().setState(JOB_STATE_QUEUED);
    JobSpec spec = JobSpec.getDefaultInstance();
    Checkpoint checkpoint = Checkpoint.getDefaultInstance();
    long renewedMs;
  }

  private final Bug bug;
  private final int leaseMs;
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, SubmitReply> byKey = new HashMap<>();
  private final ArrayDeque<Entry> queue = new ArrayDeque<>();
  private final Set<Machine> hungry = new LinkedHashSet<>();
  private final LoopbackServer server;

  ToyServer(Bug bug, int leaseMs) throws IOException {
    this.bug = bug;
    this.leaseMs = leaseMs;
    server =
        new LoopbackServer(
            null,
            thread,
            List.of(
                new Jobs().bindService(), new Leases().bindService(), new Fleets().bindService()));
    var _ = thread.scheduleAtFixedRate(this::expire, 0, leaseMs / 10, TimeUnit.MILLISECONDS);
  }

  String url() {
    return server.url();
  }

  @Override
  public void close() {
    server.close();
    thread.shutdownNow();
  }

  private static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }

  private Entry entry(String id) {
    return entries.get(Integer.parseInt(id));
  }

  private boolean holds(String id, int epoch) {
    Job.Builder job = entry(id).job;
    return job.getState() == JOB_STATE_RUNNING
        && (bug == Bug.NO_FENCING || job.getEpoch() == epoch);
  }

  private void expire() {
    long tooOldMs = nowMs() - leaseMs;
    entries.stream()
        .filter(it -> it.job.getState() == JOB_STATE_RUNNING && it.renewedMs < tooOldMs)
        .forEach(this::requeue);
    dispatch();
  }

  private void requeue(Entry entry) {
    entry.job.setState(JOB_STATE_QUEUED);
    queue.addFirst(entry);
  }

  private void dispatch() {
    while (!queue.isEmpty() && !hungry.isEmpty()) {
      Machine machine = hungry.iterator().next();
      ServerMessage.Builder grants = ServerMessage.newBuilder();
      machine.fill(grants);
      machine.out.onNext(grants.build());
    }
  }

  private static <R> void answer(StreamObserver<R> out, R reply) {
    out.onNext(reply);
    out.onCompleted();
  }

  private final class Jobs extends JobsGrpc.JobsImplBase {
    @Override
    public void submit(SubmitRequest request, StreamObserver<SubmitReply> out) {
      answer(out, byKey.computeIfAbsent(request.getKey(), _ -> save(request)));
      dispatch();
    }

    private SubmitReply save(SubmitRequest request) {
      SubmitReply.Builder reply = SubmitReply.newBuilder();
      for (JobSpec spec : request.getJobsList()) {
        Entry entry = new Entry();
        entry.spec = spec;
        reply.addIds(entry.job.setId(Integer.toString(entries.size())).getId());
        entries.add(entry);
        queue.add(entry);
      }
      return reply.build();
    }

    @Override
    public void getJob(JobRequest request, StreamObserver<Job> out) {
      answer(out, entry(request.getId()).job.build());
    }

    @Override
    public void getJobs(GetJobsRequest request, StreamObserver<GetJobsReply> out) {
      if (request.getIdsCount() > JOBS_IN_REPLY) {
        out.onError(Refusal.Kind.TOO_LARGE.because("Ask for fewer at a time.").toStatus());
        return;
      }
      GetJobsReply.Builder reply = GetJobsReply.newBuilder();
      request.getIdsList().forEach(id -> reply.addJobs(entry(id).job));
      answer(out, reply.build());
    }

    @Override
    public void cancelJob(JobRequest request, StreamObserver<Job> out) {
      Job.Builder job = entry(request.getId()).job;
      answer(out, (job.hasResult() ? job : job.setState(JOB_STATE_CANCELLED)).build());
    }
  }

  private static final class Fleets extends FleetsGrpc.FleetsImplBase {
    @Override
    public void getFleet(FleetRequest request, StreamObserver<Fleet> out) {
      answer(out, Fleet.getDefaultInstance());
    }
  }

  private final class Leases extends LeasesGrpc.LeasesImplBase {
    @Override
    public StreamObserver<WorkerMessage> work(StreamObserver<ServerMessage> out) {
      ((ServerCallStreamObserver<ServerMessage>) out).setOnCancelHandler(() -> {});
      return new Machine(out);
    }
  }

  private final class Machine implements StreamObserver<WorkerMessage> {
    final StreamObserver<ServerMessage> out;
    private long offered;
    private long taken;
    private long heardMs;

    Machine(StreamObserver<ServerMessage> out) {
      this.out = out;
    }

    @Override
    public void onNext(WorkerMessage message) {
      heardMs = nowMs();
      ServerMessage.Builder reply = ServerMessage.newBuilder().setRenewEveryMs(leaseMs / 6);
      if (message.hasRenewal()) {
        RenewalAnswer.Builder answer =
            reply.addRenewalsBuilder().setId(message.getRenewal().getId());
        message.getRenewal().getLeasesList().forEach(lease -> renew(lease, answer));
      }
      for (Report report : message.getReportsList()) {
        if (report.hasProvisional() || apply(report)) {
          reply.addAccepted(report.getId());
        } else {
          reply.addRejectedBuilder().setId(report.getId()).setKind(Rejection.Kind.KIND_STALE);
        }
      }
      for (Inquiry inquiry : message.getInquiriesList()) {
        reply
            .addFindingsBuilder()
            .setJobId(inquiry.getJobId())
            .setEpoch(inquiry.getEpoch())
            .setStage(Finding.Stage.STAGE_HELD);
      }
      if (message.hasOffer()) {
        offered = message.getOffer().getSlots();
        reply.setQuiet(message.getOffer().getClosed());
      }
      fill(reply);
      out.onNext(reply.build());
    }

    void fill(ServerMessage.Builder reply) {
      boolean alive = nowMs() - heardMs < leaseMs / 3;
      while (alive && taken < offered && !queue.isEmpty()) {
        Entry entry = queue.remove();
        if (entry.job.getState() == JOB_STATE_QUEUED) {
          taken++;
          reply.addLeases(grant(entry));
        }
      }
      if (alive && taken < offered) {
        hungry.add(this);
      } else {
        hungry.remove(this);
      }
    }

    private Lease.Builder grant(Entry entry) {
      entry.job.setState(JOB_STATE_RUNNING).setEpoch(entry.job.getEpoch() + 1);
      entry.renewedMs = nowMs();
      Lease.Builder lease =
          Lease.newBuilder()
              .setJobId(entry.job.getId())
              .setEpoch(entry.job.getEpoch())
              .setTtlMs(leaseMs)
              .addAllCommand(entry.spec.getCommandList())
              .setSpec(entry.spec.toBuilder().clearCommand());
      boolean resumes = entry.checkpoint.getSequence() > 0 && bug != Bug.DROPS_CHECKPOINTS;
      return resumes ? lease.setCheckpoint(entry.checkpoint) : lease;
    }

    private void renew(LeaseRef lease, RenewalAnswer.Builder answer) {
      if (holds(lease.getJobId(), lease.getEpoch())) {
        entry(lease.getJobId()).renewedMs = nowMs();
      } else {
        answer.addLost(lease);
      }
    }

    private boolean apply(Report report) {
      var save = report.getCheckpoint();
      var result = report.getComplete();
      var release = report.getRelease();
      if (release.getOutlived() || release.getFailedUnheard()) {
        return false; // Word of a lost lease ends no other, even with no fencing.
      }
      if (report.hasCheckpoint() && holds(save.getId(), save.getEpoch())) {
        entry(save.getId()).checkpoint =
            Checkpoint.newBuilder().setSequence(save.getSequence()).setData(save.getData()).build();
        if (entry(save.getId()).job.getEpoch() == 1) {
          requeue(entry(save.getId()));
        }
      } else if (report.hasRelease() && holds(release.getId(), release.getEpoch())) {
        requeue(entry(release.getId()));
      } else if (report.hasComplete() && holds(result.getId(), result.getEpoch())) {
        entry(result.getId())
            .job
            .setState(result.getExitCode() == 0 ? JOB_STATE_SUCCEEDED : JOB_STATE_FAILED)
            .setResult(
                Result.newBuilder()
                    .setEpoch(result.getEpoch())
                    .setExitCode(result.getExitCode())
                    .setOutput(result.getOutput()));
      } else {
        return report.hasComplete()
            && entry(result.getId()).job.getResult().getEpoch() == result.getEpoch();
      }
      return true;
    }

    @Override
    public void onError(Throwable cause) {
      hungry.remove(this);
    }

    @Override
    public void onCompleted() {
      hungry.remove(this);
    }
  }
}

package squall.worker;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import squall.api.Checkpoint;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.Credit;
import squall.api.Finding;
import squall.api.Inquiry;
import squall.api.JobSpecOrBuilder;
import squall.api.JobState;
import squall.api.LeaseRef;
import squall.api.Offer;
import squall.api.Outcome;
import squall.api.Rejection;
import squall.api.ReleaseRequest;
import squall.api.Renewal;
import squall.api.RenewalAnswer;
import squall.api.Report;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.api.WorkerStatus;
import squall.worker.connection.ServerTransport;

/** Three servers that keep the Work stream's rules, on simulated time, and can misbehave. */
public final class FakeServers {
  static final int SERVERS = 3;
  static final long LATENCY_MS = 2;

  enum Health {
    WELL,
    FROZEN,
    DOWN,
    /** Nothing accepts a connection, so the try ends by its time limit. */
    UNREACHABLE,
    CUT_FROM_PEERS,
    BUSY,
    REFUSING
  }

  public final FakeTime time;
  Health[] health = {Health.WELL, Health.WELL, Health.WELL};
  final List<Session> sessions = new ArrayList<>();
  int leaseMs = 30_000;
  int gatherMs;
  int renewWithinMs;
  long reportDelayMs;

  /** No checkpoint that is in the store gets an answer. */
  boolean storeHangs;

  int reportsToBounce;
  int renewalsInLease = 6;
  boolean countsLosses;

  /** The queues that get no credit, with "" for light saves. */
  final Set<String> paced = new HashSet<>();

  private final Map<String, FakeJob> jobs = new LinkedHashMap<>();

  public FakeServers(long seed) {
    time = new FakeTime(seed);
    tick();
  }

  public FakeJob submit(long runMs) {
    return add(new FakeJob("job" + jobs.size(), runMs));
  }

  public List<FakeJob> sweep(int count, long runMs) {
    String sweep = "sweep" + jobs.size();
    return IntStream.range(0, count)
        .mapToObj(i -> add(new FakeJob(sweep + ":" + i, runMs)))
        .toList();
  }

  FakeJob job(String id) {
    return Objects.requireNonNull(jobs.get(id));
  }

  void kill(int server) {
    health[server] = Health.DOWN;
    sessions.stream().filter(it -> it.server == server).forEach(it -> it.sever(Status.UNAVAILABLE));
  }

  ServerTransport linkFor(Scheduler scheduler, Consumer<Session> onOpen) {
    return new ServerTransport() {
      @Override
      public List<String> given() {
        return IntStream.range(0, health.length).mapToObj(server -> "http://s" + server).toList();
      }

      @Override
      public List<String> listed() {
        return given();
      }

      @Override
      public Stream open(String url, Listener listener) {
        int server = given().indexOf(url);
        Session session = new Session(server, scheduler, listener);
        sessions.add(session);
        onOpen.accept(session);
        if (health[server] == Health.DOWN) {
          session.sever(Status.UNAVAILABLE);
        } else if (health[server] == Health.UNREACHABLE) {
          session.open = false;
          time.after(3_500, () -> scheduler.execute(() -> listener.onBreak(Status.UNAVAILABLE)));
        } else if (health[server] == Health.REFUSING) {
          session.sever(Status.UNAUTHENTICATED.withDescription("bad token"));
        }
        return session;
      }
    };
  }

  private FakeJob add(FakeJob job) {
    jobs.put(job.id, job);
    time.after(0, this::dispatch);
    return job;
  }

  private void tick() {
    for (FakeJob job : jobs.values()) {
      if (job.state == JobState.JOB_STATE_RUNNING && job.expiresAtMs <= time.nowMs()) {
        job.losses += countsLosses ? 1 : 0;
        job.endAttempt(Outcome.OUTCOME_LOST, JobState.JOB_STATE_QUEUED);
      }
    }
    dispatch();
    time.after(100, this::tick);
  }

  /** Deals the oldest jobs out, one to each machine in turn. */
  private void dispatch() {
    List<Session> takers = new ArrayList<>(sessions.stream().filter(Session::wantsWork).toList());

    for (FakeJob job : jobs.values()) {
      takers.removeIf(session -> !session.wantsWork());
      if (takers.isEmpty()) {
        return;
      }
      if (job.state == JobState.JOB_STATE_QUEUED && takers.getFirst().accepts(job)) {
        takers.getFirst().grant(job);
        takers.add(takers.removeFirst());
      }
    }
  }

  /** One stream, as its server sees it. */
  public final class Session implements ServerTransport.Stream {
    final int server;
    final long openedAtMs = time.nowMs();
    final List<WorkerMessage> received = new ArrayList<>();
    final List<Long> renewedAtMs = new ArrayList<>();
    WorkerStatus status = WorkerStatus.getDefaultInstance();
    long replyDelayMs = LATENCY_MS;
    boolean open = true;

    /** It is overdue with a renewal, so it gets no work and is left out of counts. */
    boolean late;

    private final Scheduler worker;
    private final ServerTransport.Listener listener;
    private Offer offer = Offer.getDefaultInstance();
    private long slotsGranted;
    private long suspectsGranted;

    private Session(int server, Scheduler worker, ServerTransport.Listener listener) {
      this.server = server;
      this.worker = worker;
      this.listener = listener;
    }

    @Override
    public void send(WorkerMessage message) {
      time.after(LATENCY_MS, () -> receive(message));
    }

    @Override
    public void close() {
      time.after(LATENCY_MS, () -> open = false);
    }

    void reply(ServerMessage.Builder message) {
      if (open && health[server] != Health.FROZEN) {
        time.after(replyDelayMs, () -> worker.execute(() -> listener.onMessage(message.build())));
      }
    }

    void credit(String queue, int bytes) {
      reply(
          ServerMessage.newBuilder()
              .addCredits(Credit.newBuilder().setQueue(queue).setBytes(bytes)));
    }

    public void grant(FakeJob job) {
      slotsGranted += Math.max(1, job.spec.getSlots());
      suspectsGranted += job.losses >= 3 ? 1 : 0;
      job.expiresAtMs = time.nowMs() + leaseMs;
      String name = received.getFirst().getHello().getWorker();
      reply(ServerMessage.newBuilder().addLeases(job.grant(name, leaseMs)));
    }

    private void sever(Status why) {
      open = false;
      time.after(LATENCY_MS, () -> worker.execute(() -> listener.onBreak(why)));
    }

    private boolean isCounted() {
      return open && !late;
    }

    private boolean wantsWork() {
      return isCounted()
          && health[server] == Health.WELL
          && offer.getSlots() > slotsGranted
          && time.nowMs() - renewedAtMs.getLast() < leaseMs / 3;
    }

    private boolean suits(JobSpecOrBuilder spec) {
      Map<String, String> labels =
          received.isEmpty() ? Map.of() : received.getFirst().getHello().getLabelsMap();
      return labels.entrySet().containsAll(spec.getRequireMap().entrySet());
    }

    /** It knows of no other machine, so it gives no second runs. The simulation's tests do. */
    private Finding find(Inquiry inquiry) {
      FakeJob job = job(inquiry.getJobId());
      return Finding.newBuilder()
          .setJobId(job.id)
          .setEpoch(inquiry.getEpoch())
          .setFailedOn(1)
          .setStage(
              job.isHeldWith(inquiry.getEpoch())
                  ? Finding.Stage.STAGE_HELD
                  : Finding.Stage.STAGE_CLOSED)
          .setMayMissOthers(sessions.stream().filter(Session::isCounted).count() > 1)
          .build();
    }

    private boolean accepts(FakeJob job) {
      String setup = job.spec.getSetupScript();
      return suits(job.spec)
          && offer.getSlots() - slotsGranted >= job.spec.getSlots()
          && (job.losses < 3 || offer.getSuspects() > suspectsGranted)
          && status.getFailedSetupsList().stream()
              .noneMatch(
                  it ->
                      it.getSetupKey().equals(setup)
                          || (it.getSetupKey().equals("*") && !setup.isEmpty()));
    }

    private void receive(WorkerMessage message) {
      if (!open || health[server] == Health.FROZEN) {
        return;
      }
      received.add(message);
      ServerMessage.Builder answer = ServerMessage.newBuilder();
      if (message.hasHello()) {
        answer.setRenewEveryMs(leaseMs / renewalsInLease).setGatherMs(gatherMs);
        answer.setRenewWithinMs(renewWithinMs);
      }
      message.getInquiriesList().forEach(inquiry -> answer.addFindings(find(inquiry)));
      status = message.hasStatus() ? message.getStatus() : status;
      offer = message.hasOffer() ? message.getOffer() : offer;
      answer.setQuiet(message.getOffer().getClosed());
      if (message.hasRenewal()) {
        answer.addRenewals(renew(message.getRenewal()));
      }
      for (Credit wanted : message.getWantedList()) {
        if (!paced.contains(wanted.getQueue())) {
          answer.addCredits(
              wanted.getQueue().isEmpty() ? wanted.toBuilder().setBytes(1 << 20).build() : wanted);
        }
      }
      if (answer.build().getSerializedSize() > 0) {
        reply(answer);
      }
      for (Report report : message.getReportsList()) {
        time.after(reportDelayMs, () -> reply(record(report)));
      }
      time.after(0, FakeServers.this::dispatch);
    }

    private RenewalAnswer renew(Renewal renewal) {
      renewedAtMs.add(time.nowMs());
      RenewalAnswer.Builder answer = RenewalAnswer.newBuilder().setId(renewal.getId());
      if (health[server] == Health.CUT_FROM_PEERS || health[server] == Health.BUSY) {
        return answer.setUnconfirmed(true).setBusy(health[server] == Health.BUSY).build();
      }
      for (LeaseRef lease : renewal.getLeasesList()) {
        FakeJob job = job(lease.getJobId());
        if (job.isHeldWith(lease.getEpoch())) {
          job.expiresAtMs = time.nowMs() + leaseMs;
        } else {
          answer.addLost(
              lease.toBuilder()
                  .setCancelled(job.state == JobState.JOB_STATE_CANCELLED)
                  .setSuperseded(job.epoch > lease.getEpoch()));
        }
      }
      return answer.build();
    }

    private ServerMessage.Builder record(Report report) {
      if (storeHangs && report.getCheckpoint().hasObject()) {
        return ServerMessage.newBuilder();
      }
      Rejection.Builder rejection = Rejection.newBuilder().setId(report.getId());
      if (health[server] != Health.WELL || reportsToBounce-- > 0) {
        rejection.setKind(Rejection.Kind.KIND_TRY_AGAIN).setRetryAfterMs(1_000);
      } else if (apply(report)) {
        return ServerMessage.newBuilder().addAccepted(report.getId());
      } else {
        rejection.setKind(Rejection.Kind.KIND_STALE);
      }
      return ServerMessage.newBuilder().addRejected(rejection);
    }

    private boolean apply(Report report) {
      return switch (report.getKindCase()) {
        case CHECKPOINT -> save(report.getCheckpoint());
        case COMPLETE -> complete(report.getComplete());
        case OWE -> {
          FakeJob job = job(report.getOwe().getId());
          boolean held = job.isHeldWith(report.getOwe().getEpoch());
          if (held || job.state == JobState.JOB_STATE_CANCELLED) {
            report.getOwe().getOwed().getCasesList().forEach(it -> job.owed.add(it.getFailed()));
            yield true;
          }
          yield false;
        }
        case PROVISIONAL -> {
          FakeJob job = job(report.getProvisional().getId());
          boolean held = job.isHeldWith(report.getProvisional().getEpoch());
          job.provisional = held ? report.getProvisional() : job.provisional;
          yield held;
        }
        default -> {
          FakeJob job = job(report.getRelease().getId());
          boolean held = job.isHeldWith(report.getRelease().getEpoch());
          if (held) {
            if (report.getRelease().getOutcome() == Outcome.OUTCOME_MACHINE_IN_DOUBT) {
              job.provisional = null;
              job.failedInDoubt |= !isHarmless(report.getRelease(), job.spec);
            }
            job.endedAtMs = time.nowMs();
            job.endAttempt(
                report.getRelease().getOutcome(),
                report.getRelease().getDetail(),
                JobState.JOB_STATE_QUEUED);
            job.setLastCause(report.getRelease().getCause());
          }
          yield held;
        }
      };
    }

    /** LeasesTest holds the real servers to this rule. */
    private static boolean isHarmless(ReleaseRequest release, JobSpecOrBuilder spec) {
      int code = release.getExitCode();
      return release.hasExitCode()
          && (code == 0
              || spec.getSkipOnList().contains(code)
              || spec.getRetryOnList().contains(code));
    }

    private boolean save(CheckpointRequest save) {
      FakeJob job = job(save.getId());
      if (job.isHeldWith(save.getEpoch()) && save.getSequence() > job.checkpoint.getSequence()) {
        job.checkpoint =
            Checkpoint.newBuilder().setSequence(save.getSequence()).setData(save.getData()).build();
      }
      return job.isHeldWith(save.getEpoch());
    }

    private boolean complete(CompleteRequest result) {
      FakeJob job = job(result.getId());
      if (!job.isHeldWith(result.getEpoch())) {
        return false;
      }
      job.endedAtMs = time.nowMs();
      job.lastExitCode = result.getExitCode();
      boolean skips = job.spec.getSkipOnList().contains(job.lastExitCode) && !job.failedInDoubt;
      if (result.getOutcome() != Outcome.OUTCOME_UNSPECIFIED) {
        job.endAttempt(result.getOutcome(), JobState.JOB_STATE_FAILED);
      } else if (result.getExitCode() != 0 && !skips) {
        job.endAttempt(Outcome.OUTCOME_FAILED, JobState.JOB_STATE_FAILED);
      } else {

        job.endAttempt(Outcome.OUTCOME_SUCCEEDED, JobState.JOB_STATE_SUCCEEDED);
      }
      return true;
    }
  }
}

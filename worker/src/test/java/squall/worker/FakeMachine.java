package squall.worker;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Ability;
import squall.api.Case;
import squall.api.Checkpoint;
import squall.api.Crashes;
import squall.api.Lease;
import squall.api.ObjectRef;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.OwedCases;
import squall.api.Report;
import squall.api.Stored;
import squall.api.WorkerMessage;

/** The real worker on a fake cluster, with jobs that only pretend to run. */
public final class FakeMachine implements Runner {

  final FakeTime.Cpu process;
  public final Worker worker;
  final List<FakeServers.Session> sessions = new ArrayList<>();
  public final List<Copy> copies = new ArrayList<>();
  public @Nullable Exit exit;
  boolean broken;
  boolean lacksStore;

  /** Its jobs stand for processes, which a shutdown can reach. */
  public boolean realProcesses;

  /** Between a job's end and its report, as for a finally script. */
  long tidyMs;

  /** It cannot start a job while this many run. */
  int roomForJobs = Integer.MAX_VALUE;

  /** Unless 0, a job that preempts takes this long to prepare. */
  public long setupMs;

  public boolean setupsFail;

  int disk = 100;
  long stopMs = 10;
  public long saveMs = 500;

  /** How long a job's outputs take to store. */
  long storeMs;

  /** What each job expects its last save's upload to take. */
  long uploadMs;

  boolean uploadsMove;

  private final FakeServers cluster;

  public FakeMachine(FakeServers cluster, int slots) {
    this(cluster, WorkerConfig.of("machine" + cluster.sessions.size(), slots));
  }

  FakeMachine(FakeServers cluster, WorkerConfig settings) {
    this.cluster = cluster;
    process = cluster.time.new Cpu();
    worker =
        new Worker(
            settings, process, cluster.linkFor(process, sessions::add), this, why -> exit = why);
    worker.start();
  }

  @Override
  public List<Ability> abilities() {
    return List.of(Ability.ABILITY_FILES);
  }

  @Override
  public boolean lacksStore() {
    return lacksStore;
  }

  public FakeServers.Session session() {
    return sessions.getLast();
  }

  List<WorkerMessage> messages() {
    return sessions.stream().flatMap(session -> session.received.stream()).toList();
  }

  public List<Report> reports() {
    return messages().stream().flatMap(message -> message.getReportsList().stream()).toList();
  }

  public long running() {
    return copies.stream().filter(copy -> !copy.ended).count();
  }

  @Override
  public boolean canPrepare() {
    return setupMs > 0;
  }

  @Override
  public Run prepare(Lease lease, Events events) {
    Copy copy = new Copy(lease, events);
    if (setupsFail) {
      copy.endIn(setupMs, AttemptResult.of(Outcome.OUTCOME_SETUP_FAILED, 1, "not found"));
    } else {
      process.schedule(setupMs, events::prepared);
    }
    return copy;
  }

  @Override
  public Run start(Lease lease, Events events) {
    return run(new Copy(lease, events));
  }

  private Run run(Copy copy) {
    Lease lease = copy.lease;
    Events events = copy.events;
    FakeJob job = cluster.job(lease.getJobId());
    job.executions++;
    copies.add(copy);
    if (running() > roomForJobs) {
      copy.ended = true;
      AttemptResult unstarted = AttemptResult.of(Outcome.OUTCOME_LAUNCH_FAILED, 127, "");
      process.execute(() -> events.ended(unstarted.with(new Trouble("no descriptors", false))));

    } else if (job.diskNeed > disk) {
      copy.endIn(
          job.runMs, AttemptResult.exited(1, "").with(new Trouble("the disk is full", true)));

    } else if (broken && !lease.getSetupKey().isEmpty()) {
      copy.endIn(10, AttemptResult.of(Outcome.OUTCOME_SETUP_FAILED, 1, "no image"));
    } else if (broken) {
      copy.endIn(10, AttemptResult.exited(1, "disk is read-only\n"));
    } else {
      copy.endIn(job.runMs, AttemptResult.exited(job.exitCode, "done"));
    }
    return copy;
  }

  /** One execution of a job. */
  public final class Copy implements Run {
    public Lease lease;
    final long startedAtMs = cluster.time.nowMs();
    Outcome stoppedFor = Outcome.OUTCOME_UNSPECIFIED;
    boolean ended;
    boolean tidying;
    boolean stoppedBeforeTidying;
    boolean hasGrace = true;
    public boolean toldWorkerToStop;
    private boolean interrupted;
    private final Events events;

    private Copy(Lease lease, Events events) {
      this.lease = lease;
      this.events = events;
    }

    @Override
    public void launch(Lease equipped) {
      lease = equipped;
      var _ = run(this);
    }

    @Override
    public void withholdGrace() {
      hasGrace = false;
    }

    void save(String text) {
      if (!ended) {
        events.saved(ByteString.copyFromUtf8(text));
      }
    }

    void owe(String name) {
      events.owes(
          OwedCases.newBuilder()
              .addCases(OwedCase.newBuilder().setFailed(Case.newBuilder().setName(name)))
              .build());
    }

    void oweCrash() {
      events.owes(OwedCases.newBuilder().addCases(Crashes.owed(Outcome.OUTCOME_FAILED)).build());
    }

    void saveInStore() {
      events.savedUnasked(
          Checkpoint.newBuilder().setObject(ObjectRef.getDefaultInstance()).build());
    }

    /** Its command has ended, and the runner tells what it knows so far. */
    void decide(AttemptResult soFar) {
      events.decided(soFar);
    }

    void stall() {
      events.stalled();
    }

    public void endIn(long ms, AttemptResult ending) {
      process.schedule(
          ms,
          () -> {
            if (!ended) {
              ended = true;
              if (interrupted || lease.getSpec().getOutputsCount() == 0) {
                conclude(ending);
              } else {
                events.decided(lackingFiles(ending));
                events.storing(lackingFiles(ending));
                process.schedule(storeMs, () -> conclude(ending));
              }
            }
          });
    }

    private void conclude(AttemptResult ending) {
      if (realProcesses && !interrupted) {
        events.decided(ending);
      }
      if (tidyMs == 0) {
        events.ended(ending);
      } else if (interrupted || lease.getSpec().getFinallyScript().isEmpty()) {
        tidy(ending);
      } else {
        events.beforeFinally(ending, () -> tidy(ending));
      }
    }

    private static AttemptResult lackingFiles(AttemptResult end) {
      Stored lacking = Stored.newBuilder().setLacksFiles(true).build();
      return new AttemptResult(
          end.outcome(),
          end.exitCode(),
          "",
          0,
          end.data(),
          0,
          0,
          false,
          List.of(),
          lacking,
          end.cause(),
          null);
    }

    @Override
    public long uploadMs() {
      return uploadMs;
    }

    @Override
    public boolean isUploading() {
      return uploadsMove;
    }

    private void tidy(AttemptResult ending) {
      if (!tidying) {
        tidying = true;
        stoppedBeforeTidying = interrupted;
        process.schedule(tidyMs, () -> events.ended(ending));
      }
    }

    @Override
    public boolean askToSave() {
      boolean can = !lease.getSpec().getCheckpointSignal().isEmpty();
      if (can) {
        interrupted = true;
        process.schedule(saveMs, () -> save("on request"));
      }
      return can;
    }

    @Override
    public void stop(Outcome reason) {
      stoppedFor = reason;
      interrupted = true;
      endIn(stopMs, AttemptResult.exited(143, ""));
    }

    @Override
    public void fail(Outcome how, String why) {
      endIn(stopMs, AttemptResult.of(how, 143, why));
    }

    @Override
    public boolean hasToldWorkerToStop() {
      return toldWorkerToStop;
    }

    @Override
    public String tail() {
      return "so far";
    }
  }
}

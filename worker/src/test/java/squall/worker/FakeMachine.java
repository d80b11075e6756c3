package squall.worker;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Report;
import squall.api.WorkerMessage;

/** The real worker on a fake cluster, with jobs that only pretend to run. */
final class FakeMachine implements Runner {
  private static final String ALL_FAILED = "all tests failed";

  final FakeTime.Cpu process;
  final Worker worker;
  final List<FakeServers.Session> sessions = new ArrayList<>();
  final List<Copy> copies = new ArrayList<>();
  @Nullable Exit exit;
  boolean broken;
  boolean lacksProgram;

  /** How long each next job takes to fail while it is broken. */
  LongSupplier failMs = () -> 10;

  /** How long they wait for a process before that. */
  long startMs;

  /** While it is broken its jobs save that their tests have failed. */
  boolean savesFailures;

  /** Its jobs stand for processes, which a shutdown can reach. */
  boolean realProcesses;

  /** Between a job's end and its report, as for a finally script. */
  long tidyMs;

  /** How long a setup script takes that passes, or 0 if a broken machine fails it. */
  long setupMs;

  /** It cannot start a job while this many run. */
  int roomForJobs = Integer.MAX_VALUE;

  int disk = 100;
  long stopMs = 10;
  long saveMs = 500;
  private long setUpAtMs = Long.MAX_VALUE;
  private final FakeServers cluster;

  FakeMachine(FakeServers cluster, int slots) {
    this(cluster, WorkerConfig.of("machine" + cluster.sessions.size(), slots));
  }

  FakeMachine(FakeServers cluster, WorkerConfig settings) {
    this.cluster = cluster;
    process = cluster.time.new Cpu();
    worker =
        new Worker(
            settings,
            process,
            cluster.linkFor(process, sessions::add),
            this,
            cluster,
            why -> exit = why);
    worker.start();
  }

  FakeServers.Session session() {
    return sessions.getLast();
  }

  List<WorkerMessage> messages() {
    return sessions.stream().flatMap(session -> session.received.stream()).toList();
  }

  List<Report> reports() {
    return messages().stream().flatMap(message -> message.getReportsList().stream()).toList();
  }

  long running() {
    return copies.stream().filter(copy -> !copy.ended).count();
  }

  @Override
  public Run start(Lease lease, Events events) {
    FakeJob job = cluster.job(lease.getJobId());
    job.executions++;
    Copy copy = new Copy(lease, events);
    copies.add(copy);
    if (running() > roomForJobs) {
      copy.ended = true;
      AttemptResult unstarted = AttemptResult.of(Outcome.OUTCOME_LAUNCH_FAILED, 127, "");
      process.execute(() -> events.ended(unstarted.with(new Trouble("no descriptors", false))));
    } else if (lacksProgram) {
      copy.endIn(1, AttemptResult.of(Outcome.OUTCOME_LAUNCH_FAILED, 127, "no such program"));
    } else if (job.diskNeed > disk) {
      copy.endIn(
          job.runMs, AttemptResult.exited(1, "").with(new Trouble("the disk is full", true)));
    } else if (setupMs > 0) {
      setUpAtMs = Math.min(setUpAtMs, cluster.time.nowMs() + setupMs);
      long waitMs = Math.max(0, setUpAtMs - cluster.time.nowMs());
      process.schedule(waitMs, events::setUp);
      copy.endIn(
          waitMs + (broken ? 10 : job.runMs), AttemptResult.exited(broken ? 1 : job.exitCode, ""));
    } else if (job.executions <= job.earlyFailures) {
      copy.endIn(10, AttemptResult.exited(1, "data miscompare"));
    } else if (broken && !lease.getSetupKey().isEmpty()) {
      copy.endIn(10, AttemptResult.of(Outcome.OUTCOME_SETUP_FAILED, 1, "no image"));
    } else if (lease.getCheckpoint().getData().toStringUtf8().equals(ALL_FAILED)) {
      copy.endIn(10, AttemptResult.exited(1, ALL_FAILED));
    } else if (broken && savesFailures) {
      long ms = failMs.getAsLong();
      process.schedule(ms - 1, () -> copy.save(ALL_FAILED));
      copy.endIn(ms, AttemptResult.exited(1, ALL_FAILED));
    } else if (broken) {
      if (startMs > 0) {
        events.starting();
        process.schedule(startMs, events::started);
      }
      copy.endIn(startMs + failMs.getAsLong(), AttemptResult.exited(1, "disk is read-only\n"));
    } else {
      copy.endIn(job.runMs, AttemptResult.exited(job.exitCode, "done"));
    }
    return copy;
  }

  /** One execution of a job. */
  final class Copy implements Run {
    final Lease lease;
    final long startedAtMs = cluster.time.nowMs();
    Outcome stoppedFor = Outcome.OUTCOME_UNSPECIFIED;
    boolean ended;
    boolean tidying;
    boolean toldWorkerToStop;
    private boolean interrupted;
    private final Events events;

    private Copy(Lease lease, Events events) {
      this.lease = lease;
      this.events = events;
    }

    void save(String text) {
      if (!ended) {
        events.saved(ByteString.copyFromUtf8(text));
      }
    }

    void endIn(long ms, AttemptResult ending) {
      process.schedule(
          ms,
          () -> {
            if (!ended) {
              ended = true;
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
          });
    }

    private void tidy(AttemptResult ending) {
      if (!tidying) {
        tidying = true;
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
    public boolean hasToldWorkerToStop() {
      return toldWorkerToStop;
    }

    @Override
    public String tail() {
      return "so far";
    }
  }
}

package squall.rig.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Checkpoint;
import squall.api.CheckpointRequest;
import squall.api.Counts;
import squall.api.GetJobsReply;
import squall.api.GetJobsRequest;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.JobsGrpc;
import squall.api.Lease;
import squall.api.LeasesGrpc;
import squall.api.Report;
import squall.api.Result;
import squall.api.Selector;
import squall.api.ServerMessage;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.api.WorkerMessage;
import squall.client.ConnectionSettings;
import squall.server.host.http.LoopbackServer;

/** A figure is verified only if the scheduler did all the work. */
class BenchTest {
  enum Shortcut {
    NONE,
    GARBLES_A_COMMAND,
    GRANTS_A_JOB_TWICE,
    KEEPS_NO_CHECKPOINT,
    KEEPS_NO_OUTPUT,
    COUNTS_AN_EXTRA_JOB
  }

  @Test
  void anHonestSchedulerIsVerified() throws Exception {
    Figures figures = run(Shortcut.NONE);
    assertThat(figures.firstErrors()).isEmpty();
    assertThat(figures.verified()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "GARBLES_A_COMMAND, never submitted",
    "GRANTS_A_JOB_TWICE, leased twice",
    "KEEPS_NO_CHECKPOINT, not the last one accepted",
    "KEEPS_NO_OUTPUT, does not have the result",
    "COUNTS_AN_EXTRA_JOB, the servers count"
  })
  void eachShortcutVoidsTheRun(Shortcut shortcut, String error) throws Exception {
    Figures figures = run(shortcut);
    assertThat(figures.firstErrors().getFirst()).contains(error);
    assertThat(figures.verified()).isFalse();
  }

  private static Figures run(Shortcut shortcut) throws Exception {
    Scheduler scheduler = new Scheduler(shortcut);
    LoopbackServer server =
        new LoopbackServer(
            null,
            GlobalEventExecutor.INSTANCE,
            List.of(JobsGrpc.bindService(scheduler), LeasesGrpc.bindService(scheduler)));
    try {
      var cluster = ConnectionSettings.of(server.url(), "token");
      Load load = new Load(1, 1, 5, 5, 1, Duration.ZERO, Duration.ofMillis(300));
      return new Bench(load, cluster, () -> 0, _ -> {}).run();
    } finally {
      server.close();
    }
  }

  /** Serves one worker, on one thread. */
  private static final class Scheduler implements JobsGrpc.AsyncService, LeasesGrpc.AsyncService {
    private final Shortcut shortcut;
    private final Queue<Lease> queue = new ArrayDeque<>();
    private final Map<String, Job> ended = new HashMap<>();
    private final Map<String, Checkpoint> checkpoints = new HashMap<>();
    private final Map<String, SubmitReply> byKey = new HashMap<>();
    private Runnable grant = () -> {};
    private int submitted;

    Scheduler(Shortcut shortcut) {
      this.shortcut = shortcut;
    }

    @Override
    public void submit(SubmitRequest request, StreamObserver<SubmitReply> client) {
      reply(client, byKey.computeIfAbsent(request.getKey(), _ -> enqueue(request)));
      grant.run();
    }

    private SubmitReply enqueue(SubmitRequest request) {
      SubmitReply.Builder reply = SubmitReply.newBuilder();
      for (JobSpec job : request.getJobsList()) {
        String id = "j" + submitted++;
        String command = job.getCommand(0);
        if (shortcut == Shortcut.GARBLES_A_COMMAND) {
          command = command.substring(0, 255) + "!";
        }
        Lease lease = Lease.newBuilder().setJobId(id).setEpoch(1).addCommand(command).build();
        queue.add(lease);
        if (shortcut == Shortcut.GRANTS_A_JOB_TWICE) {
          queue.add(lease);
        }
        reply.addIds(id);
      }
      return reply.build();
    }

    @Override
    public StreamObserver<WorkerMessage> work(StreamObserver<ServerMessage> worker) {
      grant =
          () -> {
            worker.onNext(ServerMessage.newBuilder().addAllLeases(queue).build());
            queue.clear();
          };
      grant.run();
      return new StreamObserver<>() {
        @Override
        public void onNext(WorkerMessage message) {
          ServerMessage.Builder answer = ServerMessage.newBuilder();
          message.getReportsList().forEach(report -> answer.addAccepted(save(report)));
          worker.onNext(answer.build());
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }

    private long save(Report report) {
      if (report.hasComplete()) {
        String id = report.getComplete().getId();
        String output =
            shortcut == Shortcut.KEEPS_NO_OUTPUT ? "" : report.getComplete().getOutput();
        Job.Builder job = Job.newBuilder().setId(id).setState(JobState.JOB_STATE_SUCCEEDED);
        job.setEpoch(1).setResult(Result.newBuilder().setEpoch(1).setOutput(output));
        ended.put(id, job.build());
      } else if (shortcut != Shortcut.KEEPS_NO_CHECKPOINT) {
        CheckpointRequest saved = report.getCheckpoint();
        checkpoints.put(
            saved.getId(),
            Checkpoint.newBuilder()
                .setSequence(saved.getSequence())
                .setData(saved.getData())
                .build());
      }
      return report.getId();
    }

    @Override
    public void getCheckpoint(JobRequest request, StreamObserver<Checkpoint> client) {
      reply(client, checkpoints.getOrDefault(request.getId(), Checkpoint.getDefaultInstance()));
    }

    @Override
    public void getJobs(GetJobsRequest request, StreamObserver<GetJobsReply> client) {
      GetJobsReply.Builder jobs = GetJobsReply.newBuilder();
      request
          .getIdsList()
          .forEach(id -> jobs.addJobs(ended.getOrDefault(id, Job.getDefaultInstance())));
      reply(client, jobs.build());
    }

    @Override
    public void count(Selector request, StreamObserver<Counts> client) {
      int total = shortcut == Shortcut.COUNTS_AN_EXTRA_JOB ? submitted + 1 : submitted;
      reply(client, Counts.newBuilder().setTotal(total).setSucceeded(ended.size()).build());
    }

    private static <T> void reply(StreamObserver<T> client, T reply) {
      client.onNext(reply);
      client.onCompleted();
    }
  }
}

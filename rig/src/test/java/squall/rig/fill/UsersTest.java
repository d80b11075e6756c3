package squall.rig.fill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.stub.StreamObserver;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.JobsGrpc;
import squall.api.Selector;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.client.ConnectionSettings;
import squall.server.host.http.LoopbackServer;

/** A fill counts only if the store kept all that it was given. */
class UsersTest {
  private static final Duration UNTIL_DONE = Duration.ofHours(1);

  enum Flaw {
    NONE,
    MIXES_UP_JOBS,
    FORGETS_KEYS,
    MISCOUNTS
  }

  @Test
  void aSoundStorePasses() throws Exception {
    assertThat(fillAndCheck(Flaw.NONE).records()).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({
    "MIXES_UP_JOBS, not as it was sent",
    "FORGETS_KEYS, gave other IDs",
    "MISCOUNTS, the servers count"
  })
  void eachFlawVoidsTheRun(Flaw flaw, String error) {
    assertThatThrownBy(() -> fillAndCheck(flaw))
        .isInstanceOf(WrongAnswer.class)
        .hasMessageContaining(error);
  }

  @Test
  void onlyAJobsExactCommandGivesItsSerialNumber() {
    List<String> command = new ArrayList<>(Texts.command(Fill.MAX_RECORDS));
    assertThat(Texts.serialOf(command)).hasValue(Fill.MAX_RECORDS);
    command.set(1, command.get(1) + " ");
    assertThat(Texts.serialOf(command)).isEmpty();
    assertThat(Texts.serialOf(List.of())).isEmpty();
  }

  private static Stock fillAndCheck(Flaw flaw) throws Exception {
    LoopbackServer server =
        new LoopbackServer(
            null, GlobalEventExecutor.INSTANCE, List.of(JobsGrpc.bindService(new Store(flaw))));
    Stock stock = new Stock();
    var cluster = ConnectionSettings.of(server.url(), "token");
    try (Users users = new Users(cluster, stock)) {
      var _ = users.submit(100, UNTIL_DONE);
      var _ = users.read(10, UNTIL_DONE);
      users.resubmit(5, UNTIL_DONE);
      users.checkCounts();
      return stock;
    } finally {
      server.close();
    }
  }

  /** Serves on one thread. */
  private static final class Store implements JobsGrpc.AsyncService {
    private final Flaw flaw;
    private final List<JobSpec> jobs = new ArrayList<>();
    private final Map<String, SubmitReply> byKey = new HashMap<>();

    Store(Flaw flaw) {
      this.flaw = flaw;
    }

    @Override
    public void submit(SubmitRequest request, StreamObserver<SubmitReply> client) {
      if (flaw == Flaw.FORGETS_KEYS) {
        byKey.clear();
      }
      reply(client, byKey.computeIfAbsent(request.getKey(), _ -> save(request)));
    }

    private SubmitReply save(SubmitRequest request) {
      SubmitReply.Builder reply = SubmitReply.newBuilder();
      for (JobSpec job : request.getJobsList()) {
        reply.addIds(Integer.toString(jobs.size()));
        jobs.add(job);
      }
      return reply.build();
    }

    @Override
    public void getJob(JobRequest request, StreamObserver<Job> client) {
      int place = Integer.parseInt(request.getId()) ^ (flaw == Flaw.MIXES_UP_JOBS ? 1 : 0);
      Job.Builder job = Job.newBuilder().setState(JobState.JOB_STATE_QUEUED);
      reply(client, job.setSpec(jobs.get(place)).build());
    }

    @Override
    public void count(Selector request, StreamObserver<Counts> client) {
      int queued = jobs.size() - (flaw == Flaw.MISCOUNTS ? 1 : 0);
      reply(client, Counts.newBuilder().setTotal(jobs.size()).setQueued(queued).build());
    }

    private static <T> void reply(StreamObserver<T> client, T reply) {
      client.onNext(reply);
      client.onCompleted();
    }
  }
}

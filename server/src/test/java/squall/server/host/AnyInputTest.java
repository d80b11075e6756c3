package squall.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import squall.api.Counts;
import squall.api.Done;
import squall.api.Lease;
import squall.api.LeaseReply;
import squall.api.LeaseRequest;
import squall.api.Limits;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;
import squall.api.ListSweepsReply;
import squall.api.ListSweepsRequest;
import squall.api.Selector;
import squall.api.SetFleetRequest;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.server.call.Refusal;
import squall.server.host.http.AsJson;

/**
 * Whatever a server accepts, it can apply, grant, read back and export. Every call of the API is
 * made with awkward values, over gRPC and as JSON; {@link WholeServer} judges each reply. To try
 * more: -Dinputs.first=100 -Dinputs.seeds=1000.
 */
final class AnyInputTest {
  private static final int FIRST_SEED = Integer.getInteger("inputs.first", 1);
  private static final int SEEDS = Integer.getInteger("inputs.seeds", 20);
  private static final int ROUNDS = 8;

  /** The calls that store what they are given are made several times in each round. */
  private static final List<String> WRITES =
      List.of("StageRows", "SubmitSweep", "Submit", "Complete", "Work", "Act");

  @Test
  void whateverIsAcceptedCanBeAppliedGrantedAndRead() {
    Set<String> accepted = new TreeSet<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      try {
        new Run(seed, accepted).run();
      } catch (IOException | RuntimeException | AssertionError e) {
        throw new AssertionError("Repeat it with -Dinputs.first=" + seed + " -Dinputs.seeds=1", e);
      }
    }
    assertThat(accepted)
        .containsAll(WRITES)
        .contains("Rerun", "SetQueue", "SetFleet", "CreateToken");
  }

  private static final class Run {
    private final WholeServer server;
    private final Random random;
    private final Mutator mutator;
    private final Set<String> accepted;
    private String sweep = "";
    private Lease lease = Lease.getDefaultInstance();

    Run(int seed, Set<String> accepted) throws IOException {
      this.accepted = accepted;
      server = new WholeServer(seed);
      random = new Random(seed);
      mutator = new Mutator(random);
    }

    void run() throws IOException {
      for (int round = 0; round < ROUNDS; round++) {
        SubmitSweepRequest.Builder request = SubmitSweepRequest.newBuilder();
        request.getJobBuilder().addCommand("{limit}").setTimeoutColumn("limit");
        request.addProductBuilder().setName("limit").addAllValues(List.of("1s", "2s", "3s", "4s"));
        sweep = server.call("SubmitSweep", request, SubmitSweepReply.class).getId();
        List<String> methods = new ArrayList<>(server.methods());
        List.of(1, 2, 3).forEach(_ -> methods.addAll(WRITES));
        for (String method : methods) {
          tryOut(method, round);
        }
      }
      grantAll();
      long jobs = readAll();
      server.killAndRestart();
      assertThat(readAll()).isEqualTo(jobs);
    }

    private void tryOut(String method, int round) {
      if (List.of("Complete", "Release", "SaveCheckpoint", "Work").contains(method)) {
        acquire(1).forEach(granted -> lease = granted);
      }
      Message prototype = server.prototype(method);
      Message request =
          Examples.fill(mutator.any(Examples.of(method)), prototype, round, sweep, lease);
      for (int changes = random.nextInt(1, 3); changes > 0; changes--) {
        request = mutator.mutate(request);
      }
      try {
        request = random.nextInt(4) == 0 ? throughJson(request) : request;
      } catch (Refusal refusal) {
        assertThat(refusal.kind()).isIn(Refusal.Kind.INVALID, Refusal.Kind.TOO_LARGE);
        return;
      }
      List<Message> requests =
          method.equals("Work") ? List.of(request, mutator.mutate(request)) : List.of(request);
      WholeServer.Call<?, ?> call = server.send(method, requests, 500);
      call.replies.forEach(mutator::hear);
      if (call.wasAnswered()) {
        accepted.add(method);
      }
    }

    private Message throughJson(Message request) {
      String json;
      try {
        json = JsonFormat.printer().omittingInsignificantWhitespace().print(request);
      } catch (InvalidProtocolBufferException | IllegalArgumentException noSuchJson) {
        return request;
      }
      return AsJson.request(request, random.nextBoolean() ? mutator.mutate(json) : json);
    }

    private List<Lease> acquire(int slots) {
      LeaseRequest.Builder request = LeaseRequest.newBuilder().setWorker("w").setSlots(slots);
      return server.call("Acquire", request, LeaseReply.class).getLeasesList();
    }

    private void grantAll() {
      server.call("SetFleet", SetFleetRequest.newBuilder().setBraked(false), Done.class);
      while (!acquire(Limits.SLOTS).isEmpty()) {}
    }

    /** Returns how many jobs there are. */
    private long readAll() {
      long listed = 0;
      ListJobsRequest.Builder list = ListJobsRequest.newBuilder().setPageSize(1_000);
      do {
        ListJobsReply page = server.call("ListJobs", list, ListJobsReply.class);
        listed += page.getJobsCount();
        list.setPageToken(page.getNextPageToken());
      } while (!list.getPageToken().isEmpty());
      assertThat(listed)
          .isEqualTo(server.call("Count", Selector.newBuilder(), Counts.class).getTotal());
      server.call(
          "ListSweeps", ListSweepsRequest.newBuilder().setDetail(true), ListSweepsReply.class);
      for (String read :
          List.of("Follow", "Failures", "ListActions", "ListQueues", "GetFleet", "ListTokens")) {
        server.call(read, server.prototype(read).toBuilder(), Message.class);
      }
      return listed;
    }
  }
}

package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;

import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.CompleteRequest;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.LeaseReply;
import squall.api.LeaseRequest;
import squall.api.Limits;
import squall.api.ListSweepsReply;
import squall.api.ListSweepsRequest;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;
import squall.server.TestCluster;

/** Input that is small, and would become too large or too deep on its way. */
final class LargeInputTest {
  private final Desk desk = new Desk();

  /** Their indexes take over 2 MiB, and all copies at once would fill a small heap. */
  @Test
  void theScatteredJobsOfAHugeRerunGoToOnePartitionAtATime() {
    Desk wide = new Desk(new TestCluster(1, 1, 16, TestCluster.DEFAULTS));
    String sweep = wide.submit(Desk.array("1-20000000:10"));
    wide.act(Verb.VERB_CANCEL, Desk.id(sweep));
    IntStream.range(0, 16).forEach(it -> wide.cluster.partition(it).setCommitMs(50));
    long beganMs = wide.cluster.world().nowMs();

    String rerun = wide.rerun(Desk.id(sweep).putWhere("state", "cancelled"));

    assertThat(wide.cluster.world().nowMs() - beganMs).isGreaterThan(15 * 50);
    assertThat(wide.call(JobsService::count, Desk.id(rerun).build()).getQueued())
        .isEqualTo(2_000_000);
  }

  @Test
  void aCommandIsBoundedByTheColumnThatItTakesMost() {
    SubmitSweepRequest.Builder sweep = SubmitSweepRequest.newBuilder().setJob(Desk.job("echo"));
    for (int column = 0; column < 200; column++) {
      sweep.addProductBuilder().setName("c" + column).addValues("v".repeat(60));
      sweep.getJobBuilder().addCommand("{c" + column + "}");
    }
    assertThat(desk.get(desk.submit(sweep) + ":1").getSpec().getCommandCount()).isEqualTo(201);

    sweep.getJobBuilder().addCommand("{c0}{C0}".repeat(100));
    assertRefused(413, () -> desk.submit(sweep)).contains("with columns filled in");
  }

  @Test
  void dataThatNoClientCouldReadIsRefusedAndTheLeaseKept() {
    String id = desk.submit(job("test"));
    Lease lease = desk.lease(1).getFirst();

    assertRefused(400, () -> complete(lease, nested(Limits.RESULT_DATA_DEPTH + 1, 1)))
        .contains("32 deep");
    assertRefused(400, () -> complete(lease, nested(1, Double.NaN))).contains("finite");
    complete(lease, nested(Limits.RESULT_DATA_DEPTH, 1));

    assertThat(desk.get(id).getResult().getData()).isEqualTo(nested(Limits.RESULT_DATA_DEPTH, 1));
  }

  @Test
  void dataIsMeasuredAsJsonAndNotAsProtobuf() {
    String id = desk.submit(job("test"));
    Lease lease = desk.lease(1).getFirst();
    int fitting = (Limits.RESULT_DATA_BYTES - "{\"n\":[]}".length()) / "0,".length();

    assertRefused(413, () -> complete(lease, zeros(fitting + 10))).contains("16384");
    complete(lease, zeros(fitting));

    assertThat(desk.get(id).getResult().getData()).isEqualTo(zeros(fitting));
  }

  private static Struct zeros(int count) {
    Value.Builder list = Value.newBuilder();
    list.getListValueBuilder()
        .addAllValues(Collections.nCopies(count, Value.newBuilder().setNumberValue(0).build()));
    return Struct.newBuilder().putFields("n", list.build()).build();
  }

  @Test
  void aTimeLimitThatWouldOverflowIsRefused() {
    SubmitSweepRequest.Builder sweep =
        SubmitSweepRequest.newBuilder().setJob(job("test").setTimeoutColumn("limit"));
    sweep.addProductBuilder().setName("limit").addValues("999999999d".repeat(110));

    assertRefused(400, () -> desk.submit(sweep)).contains("at most 36500d");
  }

  @Test
  void aCallGetsNoMoreLeasesThanItsReplyCanHold() {
    SubmitSweepRequest.Builder sweep = SubmitSweepRequest.newBuilder().setJob(job("test"));
    for (int column = 0; column < 900; column++) {
      sweep
          .addProductBuilder()
          .setName("c".repeat(250) + column)
          .addAllValues(column < 9 ? List.of("a", "b") : List.of("a"));
    }
    String id = desk.submit(sweep);

    LeaseRequest request = LeaseRequest.newBuilder().setWorker("w").setSlots(512).build();
    LeaseReply reply = desk.cluster.call(desk.cluster.front(0).leases()::acquire, request);

    assertThat(reply.getSerializedSize()).isBetween(1, Limits.REPLY_BYTES);
    assertThat(desk.sweep(id).getRunning()).isEqualTo(reply.getLeasesCount());
  }

  @Test
  void largeSweepsAreListedInPagesThatFit() {
    List<String> submitted =
        IntStream.range(0, 70)
            .mapToObj(_ -> desk.submit(array("1").setJob(job("x".repeat(250_000)))))
            .toList();

    List<String> listed = new ArrayList<>();
    ListSweepsRequest.Builder request = ListSweepsRequest.newBuilder().setPageSize(100);
    do {
      ListSweepsReply page = desk.call(JobsService::listSweeps, request.build());
      assertThat(page.getSerializedSize()).isLessThan(Limits.REPLY_BYTES / 2);
      page.getSweepsList().forEach(sweep -> listed.add(sweep.getId()));
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());

    assertThat(listed).containsExactlyInAnyOrderElementsOf(submitted);
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 25})
  void pagesOfTheLargestJobsFitAStockClient(int uses) {
    SubmitSweepRequest.Builder sweep = Desk.product(7, 1);
    sweep.addProductBuilder().setName("a").addValues("v".repeat(60_000));
    sweep.getJobBuilder().addAllCommand(Collections.nCopies(uses, "{a}"));
    String id = desk.submit(sweep);
    desk.act(Verb.VERB_CANCEL, Desk.id(id));

    for (var selector : List.of(Desk.id(id), Desk.queue("default"))) {
      assertThat(desk.pages(selector, 100))
          .allMatch(page -> page.getSerializedSize() < Limits.PAGE_BYTES);
      assertThat(desk.list(selector, 100)).map(Job::getIndex).containsExactly(1, 2, 3, 4, 5, 6, 7);
    }
    FollowRequest.Builder follow = FollowRequest.newBuilder().setSelector(Desk.id(id));
    List<Integer> followed = new ArrayList<>();
    for (int call = 0; call < 7; call++) {
      FollowReply page = desk.call(JobsService::follow, follow.build());
      assertThat(page.getSerializedSize()).isLessThan(Limits.PAGE_BYTES);
      page.getJobsList().forEach(job -> followed.add(job.getIndex()));
      follow.setCursor(page.getCursor());
    }
    assertThat(followed).containsExactly(1, 2, 3, 4, 5, 6, 7);
  }

  @Test
  void theLargestSweepCanBeFollowedOnceItIsCancelled() {
    SubmitSweepRequest.Builder sweep = array("1-" + Limits.JOBS_IN_SWEEP);
    sweep.getOptionsBuilder().setMaxRunning(1);
    String id = desk.submit(sweep);
    desk.act(Verb.VERB_CANCEL, id(id));

    FollowRequest.Builder request =
        FollowRequest.newBuilder().setSelector(id(id).setIndexes("262143-262146")).setPageSize(4);

    assertThat(desk.call(JobsService::follow, request.build()).getJobsList())
        .map(Job::getIndex)
        .containsExactly(262_143, 262_144, 262_145, 262_146);
  }

  @Test
  void aReplyThatCannotBeBuiltFailsOnlyItsCall() {
    String spoilt = desk.submit(job("spoilt"));
    IntStream.range(0, 4).forEach(partition -> desk.cluster.partition(partition).reopen());
    IntStream.range(0, 4).forEach(partition -> desk.cluster.partition(partition).spoilTable('C'));
    String sound = desk.submit(job("sound"));

    var refusal = desk.cluster.refusal(desk.cluster.front(0).jobs()::getJob, Desk.request(spoilt));

    assertThat(refusal.getStatus().getCode()).isEqualTo(Status.Code.INTERNAL);
    assertThat(desk.lease(2)).map(Lease::getJobId).containsExactly(sound);
    assertThat(desk.get(sound).getState()).isEqualTo(JobState.JOB_STATE_RUNNING);
  }

  private void complete(Lease lease, Struct data) {
    CompleteRequest.Builder request =
        CompleteRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    desk.cluster.call(desk.cluster.front(0).leases()::complete, request.setData(data).build());
  }

  private static Struct nested(int depth, double number) {
    Value.Builder value = Value.newBuilder().setNumberValue(number);
    if (depth > 1) {
      value.setStructValue(nested(depth - 1, number));
    }
    return Struct.newBuilder().putFields("a", value.build()).build();
  }
}

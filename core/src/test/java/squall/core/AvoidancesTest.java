package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Row;
import squall.api.Verb;
import squall.core.model.Codecs;
import squall.core.model.EncodedLeases;
import squall.core.model.EntryLayout;
import squall.core.model.JobId;
import squall.core.proto.Act;
import squall.core.proto.ActOnBatch;
import squall.core.proto.Commands;
import squall.core.proto.Grant;
import squall.core.proto.LaneHint;
import squall.core.proto.Order;
import squall.core.proto.StagePages;
import squall.core.proto.SweepDefinition;
import squall.core.proto.Verdict;

/** Jobs that avoid a machine are found by their lanes, also where format 11 left them. */
final class AvoidancesTest {
  private final TestPartition partition = new TestPartition();

  @ParameterizedTest
  @CsvSource({
    "12,12,true",
    "12,12,false",
    "11,11,true",
    "11,11,false",
    "11,12,true",
    "11,12,false"
  })
  void aRetryAndAJobThatWasSentElsewhereBothRun(byte before, byte after, boolean retryFirst) {
    partition.format = before;
    long sweep = submitWithRows();
    List<Lease> leases = partition.lease(2);
    if (retryFirst) {
      retry(leases.getLast());
    }
    sendElsewhere(leases.getFirst());
    if (!retryFirst) {
      retry(leases.getLast());
    }

    partition.format = after;
    runAll();

    assertThat(partition.counts(sweep).getSucceeded()).isEqualTo(2);
    assertThat(partition.hints().getLanesList()).isEmpty();
  }

  /** The lane of the job that was sent elsewhere gave the other, and a worker has heard of that. */
  @Test
  void aGrantOfFormat11TakesTheJobThatItTookThen() {
    partition.format = 11;
    long sweep = submitWithRows();
    List<Lease> leases = partition.lease(2);
    sendElsewhere(leases.getLast());
    retry(leases.getFirst());
    LaneHint firm = partition.hints().getLanes(0);
    assertThat(firm.getKey().getShape().getAvoids().getFirm()).isTrue();

    Grant.Builder grant = Grant.newBuilder().setLane(firm.getId()).setCount(1).setWorker("v");
    var granted = partition.apply(Commands.newBuilder().addGrants(grant)).getGrants(0);

    Lease lease = EncodedLeases.decode(granted.getLeasesList()).getFirst();
    assertThat(lease.getJobId()).isEqualTo(leases.getFirst().getJobId());
    partition.format = EntryLayout.FORMAT;
    partition.complete(lease, 0, "");
    runAll();
    assertThat(partition.counts(sweep).getSucceeded()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "12,12,true",
    "12,12,false",
    "11,11,true",
    "11,11,false",
    "11,12,true",
    "11,12,false"
  })
  void theJobOfAWorkerWithNoNameRunsAgain(byte before, byte after, boolean trouble) {
    partition.format = before;
    partition.worker = "";
    JobId job = partition.submitOne(spec());
    Lease lease = partition.lease();
    if (trouble) {
      var doubt = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT);
      partition.send(partition.finish(lease, doubt));
    } else {
      sendElsewhere(lease);
    }
    partition.restless.restart(0);

    partition.format = after;
    runAll();

    assertThat(partition.counts(job.batch()).getSucceeded()).isEqualTo(1);
  }

  private void retry(Lease lease) {
    partition.complete(lease, 3, "");
    partition.advance(2_000);
  }

  private void runAll() {
    partition.worker = "other";
    for (int round = 0; round < 2; round++) {
      partition.lease(9).forEach(lease -> partition.complete(lease, 0, ""));
    }
  }

  private void sendElsewhere(Lease lease) {
    JobId job = partition.id(lease);
    Act.Builder act = Act.newBuilder().setVerb(Verb.VERB_REQUEUE);
    act.getEndOrderBuilder().getRequeueBuilder().setElsewhere(true);
    ActOnBatch.Builder order = ActOnBatch.newBuilder().setBatch(job.batch()).setIndex(job.index());
    partition.order(Order.newBuilder().setActOnBatch(order.setAct(act)));
    partition.release(lease);
  }

  /** Two jobs, whose rows give their priority. */
  private long submitWithRows() {
    ByteString id = ByteString.copyFromUtf8("sixteen bytes id");
    StagePages.Builder rows = StagePages.newBuilder().setRowsId(id).addNumbers(0);
    Row row = Row.newBuilder().addValues("7").build();
    rows.addAllPages(TestPartition.pages(Collections.nCopies(2, row)));
    rows.getGroupsBuilder().putByCombination(",,7", Codecs.encode(RoaringBitmap.bitmapOf(1, 2)));
    partition.order(Order.newBuilder().setStage(rows));
    SweepDefinition.Builder sweep = SweepDefinition.newBuilder().setIndexes("1-2").setRowsId(id);
    sweep.addColumns("p").getOptionsBuilder().setPriorityColumn("p");
    return partition.submit(
        TestPartition.sweep(spec().addCommand("test").addRetryOn(3).setRetryOnLimit(3), sweep));
  }
}

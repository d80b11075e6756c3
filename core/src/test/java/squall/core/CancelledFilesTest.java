package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import squall.api.KeepLog;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Verb;
import squall.core.model.JobId;
import squall.core.model.ObjectName;
import squall.core.proto.Act;
import squall.core.proto.ActOnBatch;
import squall.core.proto.Commands;
import squall.core.proto.ExportedPart;
import squall.core.proto.ObjectsQuery;
import squall.core.proto.Order;
import squall.core.proto.Query;
import squall.core.proto.Verdict;

/** What the holder of a cancelled lease may store, and for how long that is needed. */
class CancelledFilesTest {
  private final TestPartition partition = new TestPartition();
  private final JobId job = partition.submitOne(spec().setKeepLog(KeepLog.KEEP_LOG_ALWAYS));
  private Lease lease = Lease.getDefaultInstance();
  private String log = "";

  @BeforeEach
  void cancel() {
    partition.secret = 7;
    lease = partition.lease();
    log = logOf(lease.getEpoch());
    partition.act(job, Verb.VERB_CANCEL);
  }

  @Test
  void theFirstFilesThatItsHolderNamesStayUntilTheJobIsDeleted() {
    assertThat(mayUpload()).isTrue();
    assertThat(isNeeded(log)).isTrue();
    assertThat(isNeeded(logOf(lease.getEpoch() + 1))).isFalse();

    name(log + "1", 8);
    assertThat(partition.job(job).hasLeftAtCancel()).isFalse();
    name(log, partition.secret);
    name(log + "2", partition.secret);
    passTwoHours();

    assertThat(partition.job(job).getLeftAtCancel().getLog().getName()).isEqualTo(log);
    assertThat(partition.job(job).hasResult()).isFalse();
    assertThat(mayUpload()).isFalse();
    assertThat(isNeeded(log)).isTrue();
    partition.act(job.batch(), Act.newBuilder().setVerb(Verb.VERB_DELETE));
    assertThat(isNeeded(log)).isFalse();
  }

  @Test
  void whatIsNotNamedInTimeIsGarbageForGood() {
    passTwoHours();
    assertThat(mayUpload()).isFalse();
    assertThat(isNeeded(log)).isFalse();

    name(log, partition.secret);

    assertThat(partition.job(job).hasLeftAtCancel()).isFalse();
    assertThat(isNeeded(log)).isFalse();
  }

  @Test
  void anExportFromBeforeTheyCameDeletesNothing() {
    ActOnBatch.Builder delete = ActOnBatch.newBuilder().setBatch(job.batch());
    delete
        .setExported(ExportedPart.newBuilder().setWithLateWords(0))
        .getActBuilder()
        .setVerb(Verb.VERB_DELETE);
    name(log, partition.secret);
    assertThat(isNeeded(log)).isTrue();

    var _ = partition.order(Order.newBuilder().setActOnBatch(delete));

    assertThat(isNeeded(log)).as("the log is kept").isTrue();
    delete.getExportedBuilder().setWithLateWords(1);
    var _ = partition.order(Order.newBuilder().setActOnBatch(delete));
    assertThat(isNeeded(log)).isFalse();
  }

  private String logOf(int epoch) {
    return new ObjectName.Output("0123456789ab", job, epoch, "log").toString();
  }

  private void passTwoHours() {
    partition.apply(Commands.newBuilder().setTickMs(7_200_000));
  }

  private void name(String object, int secret) {
    Verdict.Builder words = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_RELEASED);
    words.getStoredBuilder().getLogBuilder().setName(object);
    partition.send(partition.report(lease).setHolder(secret).setLastWords(words));
  }

  private boolean mayUpload() {
    ObjectsQuery.Builder query = ObjectsQuery.newBuilder();
    query
        .getLeasesBuilder()
        .addKeysBuilder()
        .setBatch(job.batch())
        .setIndex(job.index())
        .setEpoch(lease.getEpoch());
    return ask(query);
  }

  private boolean isNeeded(String object) {
    ObjectsQuery.Builder query = ObjectsQuery.newBuilder();
    query.getNeededBuilder().addNames(object);
    return ask(query);
  }

  private boolean ask(ObjectsQuery.Builder query) {
    return partition.query(Query.newBuilder().setObjects(query)).getObjects().getYes(0);
  }
}

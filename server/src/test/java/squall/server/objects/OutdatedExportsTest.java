package squall.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.Exported;
import squall.api.JobRecords;
import squall.api.JobSpec;
import squall.api.KeepLog;
import squall.api.Lease;
import squall.api.NewObject;
import squall.api.Release;
import squall.api.ReleaseRequest;
import squall.api.Stored;
import squall.api.SubmitRequest;
import squall.api.Verb;
import squall.server.jobs.Desk;

/** A delete that goes by an export takes nothing that workers have added to its jobs since. */
class OutdatedExportsTest {
  private final Depot depot = new Depot();
  private final Desk desk = depot.desk;
  private final JobSpec.Builder test = job("test").setKeepLog(KeepLog.KEEP_LOG_ALWAYS);
  private final ActRequest.Builder delete = ActRequest.newBuilder().setVerb(Verb.VERB_DELETE);

  @ParameterizedTest
  @ValueSource(ints = {12, 1_500})
  void notTheLogsOfASweep(int size) {
    String sweep = desk.submit(array("1-" + size).setJob(test));
    List<Lease> running = depot.leaseAll();
    for (int i = 0; i < size; i += size / 4) {
      depot.complete(running.get(i + 1), 1, Stored.newBuilder());
    }
    desk.act(Verb.VERB_CANCEL, id(sweep));

    tell(running.get(2), "", Stored.newBuilder());
    for (int i = 0; i < size; i += size / 4) {
      assertThatItsLogOutdatesTheExport(sweep, running.get(i));
    }

    assertThat(desk.act(delete)).isEqualTo(size);
  }

  @Test
  void norThatOfARerun() {
    String sweep = desk.submit(array("1").setJob(test));
    depot.complete(depot.lease(), 1, Stored.newBuilder());
    String rerun = desk.rerun(id(sweep));
    Lease running = depot.lease();
    desk.act(Verb.VERB_CANCEL, id(rerun));
    delete.getExportedBuilder().addReruns(rerun);

    assertThatItsLogOutdatesTheExport(sweep, running);

    assertThat(desk.act(delete)).isOne();
  }

  @Test
  void norThoseOfJobsThatWereSubmittedTogether() {
    List<String> ids = desk.submit(SubmitRequest.newBuilder().addJobs(test).addJobs(test));
    List<Lease> running = depot.leaseAll();
    ids.forEach(it -> desk.act(Verb.VERB_CANCEL, id(it)));
    delete.addAllAlongWith(ids);

    running.forEach(it -> assertThatItsLogOutdatesTheExport(ids.getFirst(), it));

    assertThat(desk.act(delete)).isEqualTo(2);
  }

  @Test
  void norThoseOfSingleJobsWhichGoByTheirOwn() {
    for (int i = 0; i < 12; i++) {
      desk.submit(test);
    }
    List<Lease> running = depot.leaseAll();
    running.forEach(it -> desk.act(Verb.VERB_CANCEL, id(it.getJobId())));

    for (Lease lease : running) {
      assertThatItsLogOutdatesTheExport(lease.getJobId(), lease);
      delete.clearExported();
    }

    delete.getExportedBuilder().setApiLevel(Release.API_LEVEL).setWithLateWords(1);
    running.forEach(it -> assertThat(desk.act(delete.setSelector(id(it.getJobId())))).isOne());
  }

  @Test
  void norTheEndOfACancelledJobsOutput() {
    String id = desk.submit(job("test"));
    Lease running = depot.lease();
    desk.act(Verb.VERB_CANCEL, id(id));

    tell(running, "Terminated", Stored.newBuilder());

    assertThatOnlyANewExportDeletes(id);
  }

  @Test
  void norWordOfAFailureThatAPassHasAnswered() {
    String id = desk.submit(job("test"));
    Lease lost = depot.lease();
    depot.cluster.advance(60_000);
    depot.complete(depot.lease(), 0, Stored.newBuilder());

    tellOfFailure(lost);

    assertThat(desk.get(id).getInDoubt()).isFalse();
    assertThatOnlyANewExportDeletes(id);
  }

  /** See journal/bugs/delete-from-takes-word-of-a-second-failure.md. */
  @Test
  @Tag("known-issue")
  void norWordOfASecondSuchFailure() {
    String id = desk.submit(job("test"));
    Lease first = depot.lease();
    depot.cluster.advance(60_000);
    Lease second = depot.lease();
    depot.cluster.advance(60_000);
    depot.complete(depot.lease(), 0, Stored.newBuilder());
    tellOfFailure(first);
    String exported = desk.get(id).getLateFailure();
    delete.setSelector(id(id));
    delete.getExportedBuilder().setApiLevel(Release.API_LEVEL).setWithLateWords(1);

    tellOfFailure(second);

    assertThat(desk.get(id).getLateFailure()).isNotEqualTo(exported);
    assertThatThrownBy(() -> assertRefused(409, () -> desk.act(delete)))
        .isInstanceOf(AssertionError.class);
  }

  private void tellOfFailure(Lease lost) {
    var word = ReleaseRequest.newBuilder().setId(lost.getJobId()).setEpoch(lost.getEpoch());
    word.setFailedUnheard(true).setExitCode(1);
    var _ = depot.cluster.refusal(depot.cluster.front(0).leases()::release, word.build());
  }

  private void assertThatOnlyANewExportDeletes(String id) {
    delete.setSelector(id(id)).getExportedBuilder().setApiLevel(Release.API_LEVEL);
    assertRefused(409, () -> desk.act(delete)).contains("was kept");

    assertThat(JobRecords.hasLateWords(desk.get(id))).isTrue();
    delete.getExportedBuilder().setWithLateWords(1);
    assertThat(desk.act(delete)).isOne();
  }

  /** It then brings the export up to date. */
  private void assertThatItsLogOutdatesTheExport(String id, Lease lease) {
    Exported.Builder export = delete.setSelector(id(id)).getExportedBuilder();
    export.setApiLevel(Release.API_LEVEL);
    var log = depot.upload(Depot.by(lease), NewObject.newBuilder().setLabel("log"), new byte[9]);
    tell(lease, lease.getIndex() % 2 == 0 ? "" : "Terminated", Stored.newBuilder().setLog(log));

    assertRefused(409, () -> desk.act(delete)).contains("output or files");
    assertThat(desk.get(lease.getJobId()).hasLeftAtCancel()).isTrue();
    export.setWithLateWords(export.getWithLateWords() + 1);
  }

  private void tell(Lease lease, String output, Stored.Builder stored) {
    var words = ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    words.setCancelled(true).setDetail(output).setStored(stored);
    var _ = depot.cluster.refusal(depot.cluster.front(0).leases()::release, words.build());
  }
}

package squall.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.Exported;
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

/** A delete that goes by an export takes no files that cancelled jobs have stored since. */
class LateFilesTest {
  private final Depot depot = new Depot();
  private final Desk desk = depot.desk;
  private final JobSpec.Builder test = job("test").setKeepLog(KeepLog.KEEP_LOG_ALWAYS);
  private final ActRequest.Builder delete = ActRequest.newBuilder().setVerb(Verb.VERB_DELETE);

  @ParameterizedTest
  @ValueSource(ints = {9, 1_500})
  void ofASweep(int size) {
    String sweep = desk.submit(array("1-" + size).setJob(test));
    List<Lease> running = depot.leaseAll();
    desk.act(Verb.VERB_CANCEL, id(sweep));

    tell(running.get(1), Stored.newBuilder());
    for (int i = 0; i < size; i += size / 8 + 1) {
      assertThatItsLogOutdatesTheExport(sweep, running.get(i));
    }

    assertThat(desk.act(delete)).isEqualTo(size);
  }

  @Test
  void ofARerun() {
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
  void ofJobsThatWereSubmittedTogether() {
    List<String> ids = desk.submit(SubmitRequest.newBuilder().addJobs(test).addJobs(test));
    List<Lease> running = depot.leaseAll();
    ids.forEach(it -> desk.act(Verb.VERB_CANCEL, id(it)));
    delete.addAllAlongWith(ids);

    running.forEach(it -> assertThatItsLogOutdatesTheExport(ids.getFirst(), it));

    assertThat(desk.act(delete)).isEqualTo(2);
  }

  @Test
  void ofSingleJobsWhichGoByTheirOwn() {
    for (int i = 0; i < 12; i++) {
      desk.submit(test);
    }
    List<Lease> running = depot.leaseAll();
    running.forEach(it -> desk.act(Verb.VERB_CANCEL, id(it.getJobId())));

    for (Lease lease : running) {
      assertThatItsLogOutdatesTheExport(lease.getJobId(), lease);
      delete.clearExported();
    }

    delete.getExportedBuilder().setApiLevel(Release.API_LEVEL).setLeftAtCancel(1);
    running.forEach(it -> assertThat(desk.act(delete.setSelector(id(it.getJobId())))).isOne());
  }

  /** It then brings the export up to date. */
  private void assertThatItsLogOutdatesTheExport(String id, Lease lease) {
    Exported.Builder export = delete.setSelector(id(id)).getExportedBuilder();
    export.setApiLevel(Release.API_LEVEL);
    var log = depot.upload(Depot.by(lease), NewObject.newBuilder().setLabel("log"), new byte[9]);
    tell(lease, Stored.newBuilder().setLog(log));

    assertRefused(409, () -> desk.act(delete)).contains("files that came later");
    assertThat(desk.get(lease.getJobId()).hasLeftAtCancel()).isTrue();
    export.setLeftAtCancel(export.getLeftAtCancel() + 1);
  }

  private void tell(Lease lease, Stored.Builder stored) {
    var words = ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    words.setCancelled(true).setDetail("Terminated").setStored(stored);
    var _ = depot.cluster.refusal(depot.cluster.front(0).leases()::release, words.build());
  }
}

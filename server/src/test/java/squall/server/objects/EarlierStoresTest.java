package squall.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.job;

import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Ability;
import squall.api.DownloadRequest;
import squall.api.Input;
import squall.api.Lease;
import squall.server.ToyMachine;

/** A machine that cannot reach an earlier store takes the jobs behind those that read there. */
class EarlierStoresTest {
  private static final String NEXT = "s3://next/squall";

  private final Depot depot = new Depot();

  @Test
  void oneJobsInputShowsItForAllThatHaveThatInput() {
    Input old = depot.input("old");
    depot.desk.submit(array("1-200").setJob(job("test", "1").addInputs(old).setPriority(1)));
    List<Lease> tried = depot.leaseAll();
    depot.moveTo(NEXT);
    String behind = depot.desk.submit(job("test", "1").addInputs(depot.input("new")));

    String store = failToRead(tried.getFirst(), Depot.object(old.getFiles()));
    tried.forEach(depot::release);

    assertThat(run(store)).extracting(Lease::getJobId).containsExactly(behind);
    assertThat(run("another")).hasSize(200);
  }

  @Test
  void oneJobsCheckpointShowsNothingOfThoseThatHaveNone() {
    depot.desk.submit(array("1-5").setJob(job("test", "1")));
    List<Lease> tried = depot.leaseAll();
    Lease saved = tried.getFirst();
    String checkpoint = depot.save(saved, 1).getName();
    depot.moveTo(NEXT);

    String store = failToRead(saved, checkpoint);
    tried.forEach(depot::release);

    assertThat(run(store)).hasSize(4).noneMatch(it -> it.getJobId().equals(saved.getJobId()));
    assertThat(run("another")).extracting(Lease::getJobId).containsExactly(saved.getJobId());
  }

  /** Does what a worker does then, and gives the store's name. */
  private String failToRead(Lease lease, String object) {
    DownloadRequest.Builder check = DownloadRequest.newBuilder().addNames(object).setCheck(true);
    check.setJobId(lease.getJobId()).setEpoch(lease.getEpoch());
    return depot.call(ObjectsService::download, check.build()).getEarlierStore();
  }

  /** What a new machine that lacks a store is given. */
  private List<Lease> run(String lacked) {
    var hello = ToyMachine.hello("lacks-" + lacked, 50).addAbilities(Ability.ABILITY_FILES);
    ToyMachine machine = new ToyMachine(depot.cluster, 0, hello.addLackedStores(lacked));
    depot.cluster.advance(10_000);
    return List.copyOf(machine.granted);
  }
}

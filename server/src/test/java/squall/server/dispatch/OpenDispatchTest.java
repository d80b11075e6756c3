package squall.server.dispatch;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static squall.server.ToyFleet.job;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.LeaseRequest;
import squall.api.SetPoolRequest;
import squall.api.SetTeamRequest;
import squall.api.SubmitRequest;
import squall.server.TestCluster;
import squall.server.ToyFleet;
import squall.server.ToyMachine;

/**
 * Jobs that are passed over when they should not be. See journal/bugs/jobs-that-are-passed-over.md.
 */
final class OpenDispatchTest {
  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;
  private final TestCluster onePartition = new TestCluster(1, 1, 1, TestCluster.DEFAULTS);

  @Test
  @Tag("known-issue")
  void anUrgentJobThatNeedsALicenceAndADeviceGetsBoth() {
    makePoolAndTeams(2, "a", "b");
    List.of("one", "two")
        .forEach(name -> fleet.add(ToyMachine.hello(name, 6).putResources("gpu", 1)));
    fleet.sweep(job("a-1", 6_000).setPool("sim"), 2_000);
    cluster.advance(3_000);
    fleet.sweep(job("a-2", 6_000).putUse("gpu", 1), 2_000);
    cluster.advance(10_000);

    JobSpec.Builder both = job("b-1", 1_000).setPriority(10).setPool("sim").putUse("gpu", 1);
    String urgent = fleet.submit(both, 1).getFirst();
    cluster.advance(30_000);

    int grants = fleet.job(urgent).getEpoch();
    assertThatThrownBy(() -> assertThat(grants).as("its grants").isPositive())
        .hasMessageContaining("its grants");
  }

  @Test
  @Tag("known-issue")
  void equalTeamsTakeTurnsAtALoneLicence() {
    makePoolAndTeams(1, "a", "b", "c");
    for (String queue : List.of("a-1", "b-1", "c-1")) {
      fleet.sweep(job(queue, 2_200).setPool("sim"), 500);
      cluster.advance(3_000);
    }

    ToyMachine machine = fleet.add(ToyMachine.hello("one", 8));
    cluster.advance(100_000);

    var starts =
        machine.granted.stream().collect(groupingBy(it -> it.getSpec().getQueue(), counting()));
    assertThat(machine.granted).hasSizeGreaterThan(24);
    assertThatThrownBy(
            () ->
                assertThat(starts.getOrDefault("c-1", 0L))
                    .as("its starts")
                    .isCloseTo(machine.granted.size() / 3, within(2L)))
        .hasMessageContaining("its starts");
  }

  @Test
  @Tag("known-issue")
  void aPullForSeveralSlotsTakesTheOldestJobsWhateverTheirShapes() {
    List<String> ids =
        IntStream.range(0, 9)
            .mapToObj(i -> i == 1 ? job("q", 1).putRequire("rig", "7") : job("q", 1))
            .map(this::submitLater)
            .toList();

    var pull = LeaseRequest.newBuilder().setWorker("w").setSlots(8).putLabels("rig", "7").build();
    List<Lease> leases =
        onePartition.call(onePartition.front(0).leases()::acquire, pull).getLeasesList();

    assertThat(leases).hasSize(8);
    assertThatThrownBy(
            () -> assertThat(leases).map(Lease::getJobId).as("the oldest").contains(ids.get(1)))
        .hasMessageContaining("the oldest");
  }

  private String submitLater(JobSpec.Builder spec) {
    var request = SubmitRequest.newBuilder().addJobs(spec).build();
    String id = onePartition.call(onePartition.front(0).jobs()::submit, request).getIds(0);
    onePartition.advance(100);
    return id;
  }

  private void makePoolAndTeams(int size, String... teams) {
    var pool = SetPoolRequest.newBuilder().setName("sim").setSize(size);
    cluster.call(cluster.front(1).fleets()::setPool, pool.build());
    for (String name : teams) {
      var team = SetTeamRequest.newBuilder().setName(name).setQueuePrefix(name + "-");
      cluster.call(cluster.front(1).fleets()::setTeam, team.build());
    }
  }
}

package squall.server.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;
import static squall.server.ToyFleet.job;

import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.ActRequest;
import squall.api.JobRequest;
import squall.api.RemoveTeamRequest;
import squall.api.RunTime;
import squall.api.Selector;
import squall.api.SetTeamRequest;
import squall.api.UsageBy;
import squall.api.UsageRequest;
import squall.api.UsageRow;
import squall.api.Verb;
import squall.server.TestCluster;
import squall.server.ToyFleet;

class UsageTest {
  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;

  private List<UsageRow> usage(UsageBy by) {
    return cluster
        .call(cluster.front(2).fleets()::getUsage, UsageRequest.newBuilder().setBy(by).build())
        .getRowsList();
  }

  private double slotSeconds() {
    return usage(UsageBy.USAGE_BY_TEAM).stream().mapToDouble(UsageRow::getSlotSeconds).sum();
  }

  @Test
  void itOutlivesTheJobsAndTheirTeam() {
    fleet.add(3, 16);
    cluster.call(
        cluster.front(1).fleets()::setTeam,
        SetTeamRequest.newBuilder().setName("a").setQueuePrefix("a-").build());
    String sweep = fleet.sweep(job("a-1", 30_000).setSlots(4), 5);
    fleet.submit(job("a-2", 20_000), 10);
    fleet.submit(job("a", 10_000), 10);
    cluster.advance(32_000);
    cluster.call(
        cluster.front(0).jobs()::act,
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_DELETE)
            .setSelector(Selector.newBuilder().setId(sweep))
            .build());
    cluster.call(
        cluster.front(1).fleets()::removeTeam, RemoveTeamRequest.newBuilder().setName("a").build());

    assertThat(usage(UsageBy.USAGE_BY_TEAM))
        .map(UsageRow::getName, UsageRow::getIsTeam, UsageRow::getJobs)
        .containsExactly(tuple("a", true, 15L), tuple("a", false, 10L));
    assertThat(usage(UsageBy.USAGE_BY_QUEUE))
        .map(UsageRow::getName)
        .containsExactly("a-1", "a-2", "a");
    assertThat(slotSeconds()).isCloseTo(900, within(9.0));
  }

  @Test
  void aRunningAttemptCountsAsItGoesAndALostOneOnlyUntilItsMachineWent() {
    fleet.add(1, 2);
    String id = fleet.submit(job("q", 100_000).setSlots(2), 1).getFirst();
    cluster.advance(60_000);
    assertThat(slotSeconds()).isBetween(56.0, 60.0);

    fleet.machines.getFirst().vanish();
    cluster.advance(45_000);
    assertThat(slotSeconds()).isCloseTo(120, within(6.0));
    assertThat(RunTime.of(fleet.job(id)).ms()).isBetween(50_000L, 60_000L);

    fleet.add(1, 2);
    cluster.advance(110_000);
    assertThat(slotSeconds()).isCloseTo(320, within(6.0));
    assertThat(usage(UsageBy.USAGE_BY_QUEUE)).map(UsageRow::getJobs).containsExactly(1L);
  }

  @Test
  void timeStaysWithTheTeamThatAQueueThenHad() {
    fleet.add(1, 4);
    cluster.call(
        cluster.front(1).fleets()::setTeam,
        SetTeamRequest.newBuilder().setName("old").setQueuePrefix("q").build());
    fleet.submit(job("q", 50_000), 4);
    cluster.advance(40_000);
    cluster.call(
        cluster.front(1).fleets()::removeTeam,
        RemoveTeamRequest.newBuilder().setName("old").build());
    cluster.advance(15_000);

    List<UsageRow> rows = usage(UsageBy.USAGE_BY_TEAM);
    assertThat(rows).map(UsageRow::getName).containsExactly("old", "q");
    assertThat(rows.getFirst().getSlotSeconds()).isCloseTo(160, within(4.0));
    assertThat(rows.getLast().getSlotSeconds()).isCloseTo(40, within(4.0));
  }

  @Test
  void aLongAttemptCountsThoughYoungOnesRunBesideIt() {
    fleet.add(1, 32);
    fleet.submit(job("q", 600_000), 1);
    cluster.advance(60_000);
    // One call's jobs could all miss the long one's partition.
    for (int i = 0; i < 31; i++) {
      fleet.submit(job("q", 600_000), 1);
    }
    cluster.advance(25_000);

    assertThat(slotSeconds()).isBetween(52.0, 56.0);
  }

  @Test
  void aCancelledAttemptCountsUntilItsCancel() {
    fleet.add(1, 2);
    String id = fleet.submit(job("q", 100_000), 1).getFirst();
    cluster.advance(14_000);
    cluster.call(cluster.front(0).jobs()::cancelJob, JobRequest.newBuilder().setId(id).build());

    assertThat(slotSeconds()).isCloseTo(14, within(0.5));
  }
}

package squall.server.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;
import static squall.server.ToyFleet.job;
import static squall.server.ToyMachine.hello;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import squall.api.ActRequest;
import squall.api.GetSweepRequest;
import squall.api.Selector;
import squall.api.Sweep;
import squall.api.Token;
import squall.api.UsageBy;
import squall.api.UsageReply;
import squall.api.UsageRequest;
import squall.api.UsageRow;
import squall.api.Verb;
import squall.server.TestCluster;
import squall.server.ToyFleet;
import squall.server.ToyMachine;

/** What jobs and idle slots cost. */
class CostTest {
  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;

  private ToyMachine machine(int slots, double slotSecond) {
    return fleet.add(
        hello("m" + fleet.machines.size(), slots).setPrice(3_600 * slots * slotSecond));
  }

  private UsageReply usage(UsageBy by) {
    return cluster.call(
        cluster.front(2).fleets()::getUsage, UsageRequest.newBuilder().setBy(by).build());
  }

  private Sweep status(String id) {
    var request = GetSweepRequest.newBuilder().setId(id).setDetail(true).build();
    return cluster.call(cluster.front(2).jobs()::getSweep, request);
  }

  @Test
  void everyWayToAddItUpAgreesAndOutlivesADelete() {
    machine(8, 1);
    cluster.useToken(Token.newBuilder().setName("ann").build());
    String sweep = fleet.sweep(job("a", 30_000).setSlots(2), 3);
    cluster.useToken(Token.newBuilder().setName("ci").build());
    fleet.submit(job("a", 20_000), 2);
    cluster.advance(32_000);
    assertThat(status(sweep).getCost()).isCloseTo(180, within(3.0));
    var delete = ActRequest.newBuilder().setVerb(Verb.VERB_DELETE);
    cluster.call(
        cluster.front(0).jobs()::act,
        delete.setSelector(Selector.newBuilder().setId(sweep)).build());

    assertThat(usage(UsageBy.USAGE_BY_SWEEP).getRowsList())
        .map(UsageRow::getName, UsageRow::getJobs, row -> Math.round(row.getCost() / 10))
        .containsExactly(tuple(sweep, 3L, 18L), tuple("", 2L, 4L));
    assertThat(usage(UsageBy.USAGE_BY_SUBMITTER).getRowsList())
        .map(UsageRow::getName, row -> Math.round(row.getCost() / 10))
        .containsExactly(tuple("ann", 18L), tuple("ci", 4L));
    assertThat(usage(UsageBy.USAGE_BY_TEAM).getRows(0).getCost()).isCloseTo(220, within(4.0));
  }

  @Test
  void aLostAttemptCostsWhatItsOwnMachineDid() {
    ToyMachine cheap = machine(2, 1);
    String sweep = fleet.sweep(job("q", 100_000).setSlots(2), 1);
    cluster.advance(60_000);
    assertThat(usage(UsageBy.USAGE_BY_SWEEP).getRows(0).getCost()).isBetween(56.0, 60.0);

    cheap.vanish();
    cluster.advance(45_000);
    machine(2, 3);
    cluster.advance(110_000);

    UsageRow row = usage(UsageBy.USAGE_BY_SWEEP).getRows(0);
    assertThat(row.getLostSlotSeconds()).isCloseTo(120, within(6.0));
    assertThat(row.getCost()).isCloseTo(120 + 600, within(8.0));
    assertThat(status(sweep).getCost()).isCloseTo(row.getCost(), within(1e-6));
  }

  @Test
  void idleSlotsCostTheRestThoughJobsAreStillRunning() {
    machine(4, 1);
    fleet.submit(job("q", 600_000), 3);
    cluster.advance(100_000);

    assertThat(usage(UsageBy.USAGE_BY_TEAM).getIdleCost()).isCloseTo(100, within(12.0));
  }

  @Test
  void theIdleCostIsOfThePeriodThatWasAskedFor() {
    ToyMachine machine = machine(1, 1);
    cluster.advance(100_000);
    machine.vanish();
    cluster.advance(Duration.ofMinutes(62).toMillis());
    machine(1, 1);
    cluster.advance(50_000);

    var recent = UsageRequest.newBuilder().setSinceMs(1).build();
    assertThat(cluster.call(cluster.front(1).fleets()::getUsage, recent).getIdleCost())
        .isCloseTo(50, within(5.0));
    assertThat(usage(UsageBy.USAGE_BY_TEAM).getIdleCost()).isCloseTo(150, within(10.0));
  }

  @Test
  void aSweepForecastsItsCostAndTheSlotsThatItsDeadlineNeeds() {
    machine(10, 2);
    String sweep = fleet.sweep(job("q", 10_000), 200);
    cluster.advance(55_000);
    var request =
        GetSweepRequest.newBuilder()
            .setId(sweep)
            .setDetail(true)
            .setDeadlineMs(status(sweep).getSubmittedMs() + 105_000);

    Sweep status = cluster.call(cluster.front(2).jobs()::getSweep, request.build());
    assertThat(status.getCost()).isCloseTo(1_100, within(20.0));
    assertThat(status.getForecast().getCost()).isCloseTo(4_000, within(150.0));
    assertThat(status.getOutlook().getSlotsHeld()).isEqualTo(10);
    assertThat(status.getOutlook().getSlotsNeeded()).isBetween(29, 38);
  }
}

package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_SUCCEEDED;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Order;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.worker.FakeServers.Health;

class FailoverTest {
  private static final long HOUR = 3_600_000;

  private final FakeServers cluster = new FakeServers(1);
  private final FakeTime time = cluster.time;

  @ParameterizedTest
  @CsvSource({
    "30000, DOWN, 1",
    "30000, FROZEN, 1",
    "30000, CUT_FROM_PEERS, 1",
    "30000, FROZEN, 2",
    "30000, BUSY, 1",
    "5000, BUSY, 1",
    "5000, DOWN, 1",
    "5000, FROZEN, 1",
    "5000, CUT_FROM_PEERS, 1",
    "5000, FROZEN, 2"
  })
  void healthyMachinesLoseNoLeaseWhenServersFail(int leaseMs, Health fault, int servers) {
    cluster.leaseMs = leaseMs;
    List<FakeMachine> machines = start(200);
    List<FakeJob> jobs = cluster.sweep(200, 2L * leaseMs + 1_000);
    time.advance(leaseMs);

    for (int server = 0; server < servers; server++) {
      cluster.health[server] = fault;
      if (fault == Health.DOWN) {
        cluster.kill(server);
      }
    }
    time.advance(2L * leaseMs);

    assertThat(jobs).allMatch(job -> job.outcomes().equals(List.of(OUTCOME_SUCCEEDED)));
    assertThat(machines).allMatch(machine -> machine.session().server >= servers);
  }

  @Test
  void aBusyServerIsNeitherAskedAgainAtOnceNorLeftAtOnce() {
    FakeMachine machine = new FakeMachine(cluster, 1);
    cluster.submit(3_600_000);
    time.advance(10_000);
    int before = machine.messages().size();
    cluster.health[machine.session().server] = Health.BUSY;
    time.advance(10_000);

    assertThat(machine.sessions).hasSize(1);
    assertThat(machine.messages()).hasSize(before + 2);
  }

  @Test
  void ifAllServersAreSlowAMachineKeepsItsStreamAndSeldomTriesAnother() {
    FakeMachine machine = new FakeMachine(cluster, 1);
    FakeJob job = cluster.submit(HOUR);
    time.advance(10_000);
    FakeServers.Session first = machine.session();
    first.replyDelayMs = 6_000;
    cluster.health[(first.server + 1) % FakeServers.SERVERS] = Health.FROZEN;
    cluster.health[(first.server + 2) % FakeServers.SERVERS] = Health.FROZEN;
    time.advance(300_000);

    assertThat(job.outcomes()).isEmpty();
    assertThat(machine.sessions).hasSizeLessThan(4).filteredOn(it -> it.open).containsOnly(first);
  }

  @Test
  void aSecondStreamOnlyRenewsUntilItHasDoneBetterThanTheFirst() {
    FakeMachine machine = new FakeMachine(cluster, 2);
    cluster.submit(20_000);
    time.advance(10_000);
    FakeServers.Session first = machine.session();
    Arrays.fill(cluster.health, Health.BUSY);
    time.advance(18_000);

    assertThat(first.open).isTrue();
    assertThat(machine.sessions.subList(1, machine.sessions.size()))
        .flatMap(it -> it.received)
        .isNotEmpty()
        .allMatch(it -> it.hasRenewal() && !it.hasOffer() && it.getReportsCount() == 0);
  }

  @Test
  void theMachinesOfACutOffServerGetPastDeadOnesInTime() {
    cluster.health = new Health[7];
    Arrays.fill(cluster.health, Health.WELL);
    start(200);
    List<FakeJob> jobs = cluster.sweep(200, HOUR);
    time.advance(10_000);
    cluster.health[0] = Health.CUT_FROM_PEERS;
    IntStream.rangeClosed(1, 3).forEach(cluster::kill);
    time.advance(60_000);

    assertThat(jobs).allMatch(job -> job.outcomes().isEmpty());
  }

  /** One of them may reach the partitions that are not out. */
  @ParameterizedTest
  @CsvSource({"CUT_FROM_PEERS", "FROZEN"})
  void whileNoServerCanConfirmAMachineTakesItsResultsToAnother(Health ofItsOwn) {
    FakeMachine machine = new FakeMachine(cluster, 1);
    cluster.submit(2_000);
    time.advance(1_000);
    int own = machine.session().server;
    Arrays.fill(cluster.health, Health.CUT_FROM_PEERS);
    cluster.health[own] = ofItsOwn;
    time.advance(15_000);

    assertThat(machine.sessions)
        .filteredOn(it -> it.server != own)
        .flatMap(it -> it.received)
        .anyMatch(it -> it.getReportsCount() > 0);
  }

  @Test
  void aResultThatWasNotAnsweredGoesToTheNextServerAfterARenewal() {
    FakeMachine machine = new FakeMachine(cluster, 1);
    FakeJob job = cluster.submit(1_000);
    time.advance(900);
    cluster.health[machine.session().server] = Health.FROZEN;
    time.advance(7_000);

    assertThat(job.outcomes()).containsExactly(OUTCOME_SUCCEEDED);
    WorkerMessage first = machine.session().received.getFirst();
    assertThat(first.getHello().getReconnect()).isTrue();
    assertThat(first.getRenewal().getLeasesCount()).isOne();
    assertThat(first.getReportsCount()).isZero();
    assertThat(machine.session().received.get(1).getReportsCount()).isOne();
  }

  @Test
  void everyNewMachineHasWorkWithinASecondThoughAServerIsSilent() {
    cluster.health[0] = Health.FROZEN;
    cluster.sweep(30, HOUR);
    List<FakeMachine> machines =
        IntStream.range(0, 30).mapToObj(_ -> new FakeMachine(cluster, 1)).toList();
    time.advance(1_000);

    assertThat(machines).allMatch(machine -> machine.running() == 1);
  }

  @Test
  void everyNewMachineHasWorkWithinASecondThoughTwoServersAreSilent() {
    cluster.health[0] = Health.FROZEN;
    cluster.health[1] = Health.FROZEN;
    cluster.sweep(30, HOUR);
    List<FakeMachine> machines =
        IntStream.range(0, 30).mapToObj(_ -> new FakeMachine(cluster, 1)).toList();
    time.advance(1_000);

    assertThat(machines).allMatch(machine -> machine.running() == 1);
    assertThat(cluster.sessions.stream().filter(it -> it.open))
        .hasSize(30)
        .allMatch(it -> it.server == 2);
  }

  @Test
  void aNewMachineKeepsItsFirstServerIfThatIsOnlyFarAway() {
    FakeJob job = cluster.submit(HOUR);
    FakeMachine machine = new FakeMachine(cluster, 1);
    time.advance(1);
    FakeServers.Session first = machine.session();
    first.replyDelayMs = 380;
    cluster.health[(first.server + 1) % FakeServers.SERVERS] = Health.FROZEN;
    cluster.health[(first.server + 2) % FakeServers.SERVERS] = Health.FROZEN;
    time.advance(1_000);

    assertThat(machine.running()).isOne();
    assertThat(job.outcomes()).isEmpty();
    assertThat(cluster.sessions.stream().filter(it -> it.open)).containsExactly(first);
  }

  @Test
  void jobsRunOnWhileNoServerAnswers() {
    FakeMachine machine = new FakeMachine(cluster, 1);
    cluster.submit(HOUR);
    time.advance(100);
    IntStream.range(0, FakeServers.SERVERS).forEach(cluster::kill);
    time.advance(600_000);

    assertThat(machine.running()).isOne();
    assertThat(machine.sessions).hasSizeBetween(300, 1_200);
  }

  @Test
  void aMachineThatWasPausedDoesNotBlameItsServer() {
    FakeMachine machine = new FakeMachine(cluster, 1);
    cluster.submit(HOUR);
    time.advance(100);
    machine.copies.getFirst().save("step 1");
    time.advance(1);
    machine.process.pauseFor(15_000);
    time.advance(60_000);

    assertThat(machine.sessions).hasSize(1);
    assertThat(machine.copies).singleElement().matches(copy -> !copy.ended);
  }

  @Test
  void anOrderToMoveLosesNoGrantThatIsOnItsWay() {
    FakeMachine machine = new FakeMachine(cluster, 1);
    time.advance(100);
    machine.session().reply(ServerMessage.newBuilder().setOrder(Order.ORDER_MOVE));
    FakeJob job = cluster.submit(5_000);
    time.advance(10_000);

    assertThat(machine.session().server).isNotEqualTo(machine.sessions.getFirst().server);
    assertThat(job.outcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  @Test
  void anEmptierServerIsTriedOnlyIfItIsKnownAndNotOverAndOver() {
    FakeMachine machine = new FakeMachine(cluster, 1);
    time.advance(100);
    int first = machine.session().server;
    int other = (first + 1) % FakeServers.SERVERS;

    for (String url : List.of("http://stranger", "http://s" + other, "http://s" + first)) {
      machine.session().reply(ServerMessage.newBuilder().setEmptierServer(url));
      time.advance(5_000);
    }

    assertThat(machine.sessions).extracting(it -> it.server).containsExactly(first, other);
  }

  @Test
  void machinesThatStartTogetherSpreadOverServersAndOverTheRenewalPeriod() {
    List<FakeMachine> machines = start(700);
    time.advance(50_000);

    int[] byServer = new int[FakeServers.SERVERS];
    int[] byHalfSecond = new int[10];
    for (FakeMachine machine : machines) {
      byServer[machine.session().server]++;
      byHalfSecond[(int) (machine.session().renewedAtMs.getLast() % 5_000 / 500)]++;
    }
    assertThat(IntStream.of(byServer)).allMatch(count -> count > 200);
    assertThat(IntStream.of(byHalfSecond)).allMatch(count -> count < 100);
  }

  @Test
  void aNewMachineGetsPastDeadServersAtOnce() {
    cluster.kill(0);
    cluster.kill(1);
    List<FakeMachine> machines = start(20);
    cluster.sweep(20, HOUR);
    time.advance(100);
    assertThat(machines).allMatch(machine -> machine.running() == 1);
  }

  @Test
  void aNewMachineThatLeavesASlowServerStrandsNoJobThere() {
    FakeJob job = cluster.submit(1_000);
    FakeMachine machine = new FakeMachine(cluster, 1);
    time.advance(1);
    machine.session().replyDelayMs = 2_000;
    time.advance(2_500);

    assertThat(job.outcomes()).containsExactly(OUTCOME_SUCCEEDED);
  }

  @Test
  void givesUpOnlyWhenEveryServerRefusesIt() {
    cluster.health[0] = Health.REFUSING;
    cluster.health[1] = Health.REFUSING;
    List<FakeMachine> lucky = start(20);
    time.advance(5_000);
    cluster.health[2] = Health.REFUSING;
    FakeMachine refused = new FakeMachine(cluster, 1);
    time.advance(5_000);

    assertThat(lucky).allMatch(machine -> machine.exit == null);
    assertThat(refused.exit).isEqualTo(new Exit.Refused("bad token"));
  }

  @Test
  void aRefusedWorkerLetsItsJobEndAndThenGivesUp() {
    FakeMachine machine = new FakeMachine(cluster, 1);
    cluster.submit(100_000);
    time.advance(1_000);
    cluster.kill(machine.session().server);
    Arrays.fill(cluster.health, Health.REFUSING);
    time.advance(90_000);
    assertThat(machine.exit).isNull();

    time.advance(15_000);
    assertThat(machine.exit).isEqualTo(new Exit.Refused("bad token"));
  }

  @Test
  void machinesThatWereToldToRenewSeldomStillLeaveABusyServerInTime() {
    cluster.renewalsInLease = 3;
    start(200);
    List<FakeJob> jobs = cluster.sweep(200, 120_000);
    time.advance(30_000);
    cluster.health[0] = Health.BUSY;
    time.advance(100_000);

    assertThat(jobs).allMatch(job -> job.outcomes().equals(List.of(OUTCOME_SUCCEEDED)));
  }

  /** As in a large fleet's cold start. A few meet all four in a row, at the worst moment. */
  @Test
  void andGetPastFourSilentServersOfNine() {
    cluster.health = new Health[9];
    Arrays.fill(cluster.health, Health.WELL);
    cluster.renewalsInLease = 3;
    start(300);
    List<FakeJob> jobs = cluster.sweep(300, HOUR);

    for (int spell = 0; spell < 20; spell++) {
      Arrays.fill(cluster.health, Health.WELL);
      time.advance(10_000);
      for (int i = 0; i < 4; i++) {
        cluster.health[(4 * spell + i) % 9] = Health.FROZEN;
      }
      time.advance(31_000);
      cluster.sessions.removeIf(session -> !session.open);
    }

    assertThat(jobs).filteredOn(job -> !job.outcomes().isEmpty()).isEmpty();
  }

  /** Those that meet all five in a row have no time for a backoff after each. */
  @Test
  void andPastFiveThatAcceptNoConnectionAfterTheirOwnHasHungUp() {
    cluster.health = new Health[7];
    Arrays.fill(cluster.health, Health.WELL);
    cluster.renewalsInLease = 3;
    start(1_200);
    List<FakeJob> jobs = cluster.sweep(1_200, HOUR);
    time.advance(30_000);

    IntStream.rangeClosed(0, 5).forEach(cluster::kill);
    Arrays.fill(cluster.health, 1, 6, Health.UNREACHABLE);
    time.advance(60_000);

    assertThat(jobs).filteredOn(job -> !job.outcomes().isEmpty()).isEmpty();
  }

  private List<FakeMachine> start(int count) {
    return IntStream.range(0, count).mapToObj(_ -> new FakeMachine(cluster, 1)).toList();
  }
}

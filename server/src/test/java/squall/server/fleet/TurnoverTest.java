package squall.server.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import squall.server.proto.Census;

class TurnoverTest {
  private final Turnover turnover = new Turnover(30_000, 0);
  private final Map<String, Census> servers = new TreeMap<>();
  private boolean serving = true;
  private long nowMs;
  private int joins;
  private int losses;

  @BeforeEach
  void threeServersHaveTenMachinesEach() {
    set("a", 10, 10);
    set("b", 10, 10);
    set("c", 10, 10);
    pass(60);
  }

  private void set(String server, int machines, int joined) {
    Census.Builder census = Census.newBuilder().setJoins(joined);
    census.getCountsBuilder().setMachines(machines);
    servers.put(server, census.build());
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds / 2; i++) {
      nowMs += 2_000;
      Turnover.Change change = turnover.count(nowMs, Map.copyOf(servers), serving, false);
      joins += change.joins();
      losses += change.losses();
    }
  }

  @Test
  void machinesThatDieWithTheirServerAreLostAndThoseThatMoveAreNot() {
    servers.remove("c");
    pass(12);
    set("a", 16, 10);
    pass(60);

    assertThat(losses).isEqualTo(4);
    assertThat(joins).isZero();
  }

  @Test
  void workersThatWanderDuringAnOutageAreNotLost() {
    servers.remove("b");
    servers.remove("c");
    serving = false;
    for (int round = 0; round < 50; round++) {
      set("a", 5 + round % 3 * 6, 10);
      pass(2);
    }
    assertThat(losses).isZero();

    serving = true;
    set("b", 0, 10);
    pass(10);
    set("a", 29, 10);
    pass(60);
    assertThat(losses).isEqualTo(1);
    assertThat(joins).isZero();
  }

  @Test
  void aMachineThatChangesServersIsNeitherLostNorNew() {
    set("a", 9, 10);
    pass(4);
    set("b", 11, 10);
    pass(10);
    set("c", 11, 10);
    pass(2);
    set("b", 10, 10);
    pass(60);

    assertThat(losses + joins).isZero();
  }

  @Test
  void lossesAreCountedThoughOthersTakeTheirPlaces() {
    for (int round = 1; round <= 20; round++) {
      set("a", 10, 10 + round);
      pass(2);
    }
    pass(10);

    assertThat(losses).isEqualTo(20);
    assertThat(joins).isEqualTo(20);
  }

  @Test
  void theMachinesOfAnOlderServerThatIsHeardLateAreNotNew() {
    set("d", 500, 900);
    pass(60);

    assertThat(losses + joins).isZero();
  }

  @Test
  void aMachineThatWasTakenForLostJoinsAgain() {
    set("a", 7, 10);
    pass(20);
    set("a", 10, 10);
    pass(20);

    assertThat(losses).isEqualTo(3);
    assertThat(joins).isEqualTo(3);
  }
}

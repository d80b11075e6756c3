package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HungStoreTest {
  private final FakeServers cluster = new FakeServers(1);
  private final FakeTime time = cluster.time;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailureOvertakesAStoredSave(boolean thenSavesLess) {
    cluster.storeHangs = true;
    cluster.submit(3_000).exitCode = 3;
    FakeMachine machine = new FakeMachine(cluster, 1);
    time.advance(1_000);
    machine.copies.getFirst().saveInStore();
    time.advance(1_000);
    if (thenSavesLess) {
      machine.copies.getFirst().save("small");
    }

    time.advance(4_000);

    assertThat(machine.reports()).anyMatch(it -> it.getProvisional().getExitCode() == 3);
  }
}

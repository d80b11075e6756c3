package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.Loop;
import squall.platform.Platform;
import squall.platform.sim.Host;
import squall.platform.sim.World;
import squall.simulation.check.SpinWatch;
import squall.simulation.check.Trace;

final class SpinWatchTest {
  private final World world = new World(1);
  private final Trace trace = new Trace(world, null);
  private final Host host = world.addHost("A");
  private final Platform process = host.start();

  @Test
  void theMessagesOfALongPauseAreNoSpin() {
    host.pause();

    assertThat(spinsInTheSecondAfter(60_000)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60_000})
  void norDoTheyHideOne(int messages) {
    host.pause();
    spin(process.newLoop("control"));

    assertThat(spinsInTheSecondAfter(messages)).isTrue();
  }

  private boolean spinsInTheSecondAfter(int messages) {
    Loop network = process.newLoop("network");
    Loop replicas = process.newLoop("replicas");
    for (int i = 0; i < messages; i++) {
      network.execute(() -> replicas.execute(() -> {}));
    }
    world.runFor(600_000);
    SpinWatch.start(world, trace);
    host.resume();
    world.runFor(1_001);
    assertThat(world.steps()).isGreaterThan(90_000);
    return trace.isBreached();
  }

  private static void spin(Loop loop) {
    loop.execute(() -> spin(loop));
  }
}

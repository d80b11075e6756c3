package squall.platform.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BooleanSupplier;
import squall.platform.Platform;
import squall.platform.PlatformContract;

class SimContractTest extends PlatformContract {
  private final World world = new World(1);
  private final List<Host> hosts = List.of(world.addHost("a:1"), world.addHost("b:1"));

  @Override
  protected Platform start(int server) {
    return hosts.get(server).start();
  }

  @Override
  protected void stop(int server) {
    hosts.get(server).crash(Host.Crash.KILL);
  }

  @Override
  protected String address(int server) {
    return hosts.get(server).address();
  }

  @Override
  protected void await(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 1_000)).isTrue();
  }
}

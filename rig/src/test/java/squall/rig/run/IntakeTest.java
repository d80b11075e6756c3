package squall.rig.run;

import static java.net.InetAddress.getLoopbackAddress;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.client.ConnectionSettings;
import squall.rig.check.Zones;
import squall.rig.history.Event;
import squall.rig.history.Hit;
import squall.rig.part.Actor;
import squall.rig.part.Part;
import squall.rig.part.PartId;
import squall.rig.part.RunClock;
import squall.rig.part.Script;
import squall.rig.scenario.ScenarioReader;
import squall.rig.servers.Statuses;
import squall.rig.servers.Targets;

/** Keepers agree on the targets of faults, whatever the servers answer. */
@Timeout(60)
class IntakeTest {
  private static final String SCENARIO =
      """
      seed = 1
      duration_s = 2
      fleet = { shapes = [[8, 1]], cap = 1, initial = 1 }
      source = [{ name = "a", count = 1, run = { dist = "uniform", min_s = 1, max_s = 2 } }]
      event = [
        { at_s = 0.1, kind = "server_kill", target = "any" },
        { at_s = 0.2, kind = "server_kill", target = "leader" },
      ]
      """;

  private record Listener(BlockingQueue<Hit> heard) implements Actor {
    @Override
    public void start(Consumer<Event> history) {}

    @Override
    public void hear(Hit hit) {
      heard.add(hit);
    }

    @Override
    public void stop() {}
  }

  @Test
  void everyKeeperHearsTheSameTargetsAlsoIfItComesLate() throws Exception {
    List<PartId> keepers = PartId.all(PartId.Role.SERVER, 2);
    List<List<Hit>> heard = new ArrayList<>();
    try (ToyServer one = new ToyServer(ToyServer.Bug.NONE, 1_000);
        ToyServer other = new ToyServer(ToyServer.Bug.NONE, 1_000)) {
      Script script =
          new Script(
              ScenarioReader.parse(SCENARIO, "test", null, null),
              new RunClock(System.currentTimeMillis()),
              ConnectionSettings.of(one.url() + "," + other.url(), "any"));
      var address = new InetSocketAddress(getLoopbackAddress(), 0);
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
          Statuses statuses = new Statuses(script.cluster());
          Intake intake =
              new Intake(address, script, keepers, new LinkedBlockingQueue<>(), _ -> {})) {
        intake.announce(new Targets(script, statuses, Zones.NONE), keepers);
        for (PartId keeper : keepers) {
          Listener listener = new Listener(new LinkedBlockingQueue<>());
          Future<?> _ =
              threads.submit(
                  () -> {
                    new Part(keeper, script).run(listener, intake.address());
                    return null;
                  });
          heard.add(List.of(listener.heard.take(), listener.heard.take()));
        }
        intake.stop(keepers);
      }
    }

    assertThat(heard.getLast()).isEqualTo(heard.getFirst());
    assertThat(heard.getFirst()).flatMap(Hit::getServersList).containsExactlyInAnyOrder(0, 1);
  }
}

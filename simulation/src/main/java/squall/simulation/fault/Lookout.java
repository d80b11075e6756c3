package squall.simulation.fault;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import squall.core.model.Codecs;
import squall.platform.sim.SimNetwork;
import squall.replication.wire.Envelope;
import squall.replication.wire.Frame;
import squall.simulation.cluster.Servers;
import squall.simulation.cluster.SimServer;
import squall.simulation.cluster.Stage;

/** Reads what servers send each other, to set a fault off at a {@link Moment}. */
final class Lookout {
  private final Stage stage;
  private final Servers servers;
  private final Map<Moment, BiConsumer<SimServer, SimServer>> awaited = new EnumMap<>(Moment.class);

  Lookout(Stage stage, Servers servers) {
    this.stage = stage;
    this.servers = servers;
    stage.world().network().setFilter(this::watch);
  }

  /** The fault is given the sender and the receiver, before the message has left. */
  void atNext(Moment moment, BiConsumer<SimServer, SimServer> fault) {
    awaited.put(moment, fault);
  }

  void standDown() {
    awaited.clear();
  }

  private boolean watch(SimNetwork.Envelope sent) {
    if (!awaited.isEmpty()) {
      for (Envelope message : Codecs.parse(Frame.parser(), sent.message()).getEnvelopesList()) {
        for (Moment moment : List.copyOf(awaited.keySet())) {
          var fault = moment.isMarkedBy(message) ? awaited.remove(moment) : null;
          if (fault != null) {
            stage.trace().note("MOMENT: %s from %s to %s", moment, sent.from(), sent.to());
            stage.trace().count("faults at a delicate moment", 1);
            fault.accept(servers.named(sent.from()), servers.named(sent.to()));
          }
        }
      }
    }
    return true;
  }
}

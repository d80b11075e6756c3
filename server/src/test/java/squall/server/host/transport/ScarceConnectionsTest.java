package squall.server.host.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Leaders;

/** Near its limit, a server spends its connections on workers and on busy callers. */
class ScarceConnectionsTest {
  private static final Leaders LEADERS = new Leaders(List.of("http://a", "http://b"));

  private final SimulatedPort port = new SimulatedPort(20_000);
  private final CallLoop loop = port.connect().loop;
  private final Channel listener = new EmbeddedChannel();

  @Test
  void onlyBusyCallersAreThenToldTheLeaders() {
    Connections connections = new Connections(3);
    loop.guard.advertise(LEADERS);
    ClientConnection quiet = caller(connections, 5);
    ClientConnection busy = caller(connections, 100);
    assertThat(Leaders.parse(quiet.leaders())).isEqualTo(LEADERS);

    var _ = caller(connections, 0);

    assertThat(quiet.leaders()).isEqualTo("0 http://a= http://b=");
    assertThat(Leaders.parse(quiet.leaders())).isEqualTo(LEADERS.withoutPartitions());
    assertThat(Leaders.parse(busy.leaders())).isEqualTo(LEADERS);
  }

  @Test
  void aWorkerTakesAQuietCallersPlaceBeforeThatOfAnOlderBusyOne() {
    Connections connections = new Connections(2);
    ClientConnection busy = caller(connections, 100);
    ClientConnection quiet = caller(connections, 5);

    assertThat(connections.admits(open(connections), true)).isTrue();
    assertThat(quiet.channel.isOpen()).isFalse();
    assertThat(busy.channel.isOpen()).isTrue();

    assertThat(connections.admits(open(connections), true)).isTrue();
    assertThat(busy.channel.isOpen()).isFalse();
  }

  private ClientConnection caller(Connections connections, int calls) {
    ClientConnection connection = new ClientConnection(open(connections), loop);
    connection.serverIsNearlyFull = connections::isNearlyFull;
    connection.whenKnown = () -> connections.showedToken(connection.channel);
    var _ = connection.recognise("Bearer any");
    for (int i = 0; i < calls; i++) {
      connection.carries(CallClass.READ);
    }
    return connection;
  }

  private Channel open(Connections connections) {
    Channel channel = new EmbeddedChannel(listener, DefaultChannelId.newInstance(), true, false);
    connections.opened(channel, listener.eventLoop());
    return channel;
  }
}

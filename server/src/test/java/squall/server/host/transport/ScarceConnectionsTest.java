package squall.server.host.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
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

  @Test
  void noRushOfWorkersTakesTheCallersLastEighth() {
    Connections connections = new Connections(80);
    List<ClientConnection> callers =
        Stream.generate(() -> caller(connections, 5)).limit(9).toList();

    long workers =
        Stream.generate(() -> open(connections))
            .limit(500)
            .filter(it -> connections.admits(it, true))
            .count();

    assertThat(workers).isEqualTo(70);
    assertThat(callers).allMatch(caller -> caller.channel.isOpen());
    assertThat(connections.admits(open(connections), false)).isTrue();
    assertThat(connections.open()).isEqualTo(80);
  }

  @Test
  void aFewWorkersThatHoldLeasesGetInThoughNewOnesHaveFilledTheShare() {
    Connections connections = new Connections(128);
    var _ = Stream.generate(() -> worker(connections)).limit(112).toList();
    assertThat(connections.admits(open(connections), true)).isFalse();

    assertThat(Stream.generate(() -> connections.admitsLeaseHolder(open(connections))).limit(3))
        .containsExactly(true, true, false);
    assertThat(connections.admits(open(connections), false)).isTrue();
  }

  @Test
  void aWorkerThatHasGoneLeavesItsPlaceInTheWorkersShareToAnother() {
    Connections connections = new Connections(16);
    List<ClientConnection> workers = Stream.generate(() -> worker(connections)).limit(14).toList();
    assertThat(connections.admits(open(connections), true)).isFalse();

    workers.get(3).noteOpenCalls(0);
    var _ = workers.get(5).channel.close();

    assertThat(connections.admits(open(connections), true)).isTrue();
    assertThat(connections.admits(open(connections), true)).isTrue();
    assertThat(connections.admits(open(connections), true)).isFalse();
    assertThat(workers).filteredOn(worker -> worker.channel.isOpen()).hasSize(12);
    assertThat(connections.open()).isEqualTo(14);
  }

  @Test
  void aCallerTakesAPlaceThatWorkersHeldOnlyUntilTheySaidWhoTheyAre() {
    Connections connections = new Connections(16);
    List<Channel> rush = Stream.generate(() -> open(connections)).limit(20).toList();
    Channel caller = open(connections);

    rush.forEach(worker -> connections.admits(worker, true));

    assertThat(connections.admits(caller, false)).isTrue();
  }

  @Test
  void aWorkersTimeToShowItsTokenBeginsWithItsHandshake() {
    long[] nowMs = {0};
    Connections connections = new Connections(16, () -> nowMs[0]);
    List<Channel> waiting = Stream.generate(() -> open(connections)).limit(14).toList();
    waiting.forEach(worker -> connections.admits(worker, true));
    waiting.forEach(connections::joinsLine);

    nowMs[0] += 10_000;
    connections.leavesLine(waiting.getFirst());
    assertThat(connections.admits(open(connections), true)).isFalse();
    assertThat(waiting).allMatch(Channel::isOpen);

    nowMs[0] += 10_000;
    assertThat(connections.admits(open(connections), true)).isTrue();
    assertThat(waiting).filteredOn(it -> !it.isOpen()).containsExactly(waiting.getFirst());
  }

  private ClientConnection worker(Connections connections) {
    ClientConnection connection = caller(connections, 0);
    assertThat(connections.admits(connection.channel, true)).isTrue();
    connection.carries(CallClass.WORKER);
    return connection;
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
    connections.opened(channel);
    return channel;
  }
}

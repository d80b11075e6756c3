package squall.worker.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KnownServersTest {
  private List<String> listed = List.of("a", "b", "c");

  @Test
  void newServersComeBeforeThoseThatLeftWhichAreStillTriedInTheEnd() {
    KnownServers servers = given("a", "b", "c");
    servers.servedWell("c");
    listed = List.of("d", "e", "f");
    List<String> tried = picks(servers, "c", 6);
    assertThat(tried.subList(0, 3)).containsExactlyInAnyOrder("d", "e", "f");
    assertThat(tried.subList(3, 6)).containsExactly("a", "b", "c");
    assertThat(tried.subList(0, 3)).noneMatch(servers::isDoubtful);
  }

  @Test
  void aListThatIsOutOfDateLosesItNoServer() {
    KnownServers servers = given("a");
    servers.servedWell("a");
    String last = servers.pick("a", null);
    listed = List.of("a");
    assertThat(picks(servers, last, 12).subList(6, 12)).contains("a", "b", "c");
  }

  @Test
  void aLoadBalancerHasEverySecondTry() {
    KnownServers servers = given("balancer");
    servers.servedWell("balancer");
    List<String> tried = picks(servers, "balancer", 6);
    assertThat(Stream.of(0, 2, 4).map(tried::get)).containsOnly("balancer");
    assertThat(tried).filteredOn(servers::isDoubtful).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void behindNatTheGivenUrlsComeFirst() {
    KnownServers servers = given("x", "y", "z");
    servers.servedWell("x");
    assertThat(picks(servers, "x", 2)).containsExactlyInAnyOrder("y", "z");
  }

  private static List<String> picks(KnownServers servers, String last, int count) {
    return Stream.iterate(last, url -> servers.pick(url, null)).skip(1).limit(count).toList();
  }

  private KnownServers given(String... urls) {
    ServerTransport transport =
        new ServerTransport() {
          @Override
          public List<String> given() {
            return List.of(urls);
          }

          @Override
          public List<String> listed() {
            return listed;
          }

          @Override
          public ServerTransport.Stream open(String url, Listener listener) {
            throw new UnsupportedOperationException();
          }
        };
    return new KnownServers(transport, new SplittableRandom(1));
  }
}

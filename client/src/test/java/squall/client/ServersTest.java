package squall.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import squall.api.Leaders;

class ServersTest {
  private static final List<String> URLS =
      IntStream.rangeClosed(1, 9).mapToObj(port -> "http://127.0.0.1:" + port).toList();

  /** Each client has an order of its own. None of these servers is dialled. */
  @RepeatedTest(5)
  void aClientTurnsFirstToServersThatLeadAndThenToAllTheRest() {
    try (Channels channels = new Channels(ConnectionSettings.of(String.join(",", URLS), "t"), 1)) {
      Servers servers = new Servers(channels, new DefaultEventLoop(), 0, new Servers.Lists());
      servers.router().hear(new Leaders(URLS.subList(4, 6)).withoutPartitions());

      List<String> tried = new ArrayList<>();
      for (int i = 0; i < 3 + URLS.size(); i++) {
        Server best = servers.best(_ -> false).orElseThrow();
        tried.add(best.url().toString());
        servers.demote(best);
      }

      assertThat(tried.subList(1, 3)).hasSameElementsAs(URLS.subList(4, 6));
      assertThat(tried).containsAll(URLS);
    }
  }
}

package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.api.Order;
import squall.api.ServerMessage;
import squall.worker.FakeServers.Health;

/** A worker that is sent away while it holds a lease leaves only for a server that takes it. */
class OrderedMoveTest {
  private final FakeServers cluster = new FakeServers(1);

  @Test
  void itLeavesForOneThatIsWell() {
    assertThat(keepsItsStreamIfOthersAre(Health.WELL)).isFalse();
  }

  /** See journal/bugs/ordered-move-hangs-up-first.md. */
  @Test
  @Tag("known-issue")
  void itKeepsItsStreamWhileNoOtherAnswers() {
    boolean keeps = keepsItsStreamIfOthersAre(Health.FROZEN);

    assertThatThrownBy(() -> assertThat(keeps).isTrue()).isInstanceOf(AssertionError.class);
  }

  private boolean keepsItsStreamIfOthersAre(Health health) {
    FakeMachine machine = new FakeMachine(cluster, 1);
    cluster.submit(120_000);
    cluster.time.advance(1_000);
    FakeServers.Session own = machine.session();
    Arrays.setAll(cluster.health, server -> server == own.server ? Health.WELL : health);

    own.reply(ServerMessage.newBuilder().setOrder(Order.ORDER_MOVE));
    cluster.time.advance(20_000);
    return own.open;
  }
}

package squall.server.host.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AcceptQueueTest {
  private final AcceptQueue queue = new AcceptQueue();

  @Test
  void itIsBackedUpOnlyWhileNoTurnEmptiesIt() {
    for (int ms = 0; ms <= 5_000; ms += 100) {
      turn(AcceptQueue.IN_TURN, ms);
    }
    assertThat(queue.backedUpForMs(5_000)).isEqualTo(2_000);
    assertThat(queue.backedUpForMs(8_000)).as("if that turn took the last").isZero();

    turn(3, 5_100);
    turn(AcceptQueue.IN_TURN, 5_200);
    assertThat(queue.backedUpForMs(5_200)).isZero();
  }

  private void turn(int connections, long atMs) {
    for (int i = 0; i < connections; i++) {
      queue.accepted();
    }
    queue.endTurn(atMs);
  }
}

package squall.server.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import squall.platform.sim.World;
import squall.server.call.Refusal;

class RelayRoomTest {
  private final World world = new World(1);
  private final RelayRoom room = new RelayRoom(world.newLoop("front"));
  private final List<CompletableFuture<String>> begun = new ArrayList<>();

  @Test
  void readsPastTheRoomWaitTheirTurnAndAreThenRefusedWithAHint() {
    List<CompletableFuture<String>> calls = List.of(read(), read(), read(), read());
    assertThat(begun).hasSize(2);

    begun.getFirst().completeExceptionally(new IllegalStateException("The store is away."));
    world.runFor(1_000);

    assertThat(begun).hasSize(3);
    assertThat(Refusal.Kind.OVERLOADED.explains(calls.getLast().exceptionNow())).isTrue();
    begun.getLast().complete("files");
    assertThat(calls.get(2)).isCompletedWithValue("files");
  }

  private CompletableFuture<String> read() {
    return room.read(
        3 << 20,
        () -> {
          begun.add(new CompletableFuture<>());
          return begun.getLast();
        });
  }
}

package squall.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Hello;
import squall.core.proto.Shape;

final class ParkingTest {
  private static final Pull.Taker NOBODY =
      new Pull.Taker() {
        @Override
        public void take(List<ByteString> leases) {}

        @Override
        public void settled() {}
      };

  private final Parking parking = new Parking();

  @Test
  void newWorkVisitsNoPullThatLacksALabelASecretSlotsOrMemory() {
    for (int i = 0; i < 1_000; i++) {
      park(machine().putLabels("host", "h" + i), 1 + i % 4, 100 + i);
    }
    Pull roomy = park(machine().addSecrets("KEY"), 8, 8_000);
    Pull named = park(machine().putLabels("host", "named"), 1, 0);

    assertThat(visited(shape().setSlots(5))).containsExactly(roomy);
    assertThat(visited(shape().setMemoryMib(1_100))).containsExactly(roomy);
    assertThat(visited(shape().addSecrets("KEY"))).containsExactly(roomy);
    assertThat(visited(shape().putRequire("os", "linux").putRequire("host", "named")))
        .containsExactly(named);
    assertThat(visited(shape().putRequire("gpu", "yes"))).isEmpty();
  }

  @Test
  void theFullestComeFirstAndThoseThatLeftAreForgotten() {
    Pull empty = park(machine(), 16, 0);
    Pull half = park(machine(), 8, 0);
    Pull gone = park(machine(), 2, 0);
    parking.remove(gone);

    assertThat(visited(shape())).containsExactly(half, empty);

    parking.remove(half);
    parking.remove(empty);
    assertThat(parking.isEmpty()).isTrue();
  }

  private List<Pull> visited(Shape.Builder shape) {
    List<Pull> visited = new ArrayList<>();
    parking.find(shape.build(), visited::add, Integer.MAX_VALUE);
    return visited;
  }

  private Pull park(Hello.Builder machine, int freeSlots, int freeMemoryMib) {
    Pull pull = Pull.standing(machine.build(), 0, NOBODY);
    pull.addRoom(freeSlots, freeMemoryMib, 0);
    parking.park(pull);
    return pull;
  }

  private static Hello.Builder machine() {
    return Hello.newBuilder().setSlots(16).setMemoryMib(16_000).putLabels("os", "linux");
  }

  private static Shape.Builder shape() {
    return Shape.newBuilder().setSlots(1);
  }
}

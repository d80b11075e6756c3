package squall.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.proto.Ruling.RULING_ACCEPTED;
import static squall.core.proto.Ruling.RULING_SETTINGS_BEHIND;

import com.google.protobuf.ByteString;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.SetQueueRequest;
import squall.core.TestPartition;
import squall.core.model.EntryLayout;
import squall.core.proto.Hints;
import squall.core.proto.HintsQuery;
import squall.core.proto.Order;
import squall.core.proto.Query;
import squall.core.proto.Ruling;
import squall.core.proto.SetPolicy;

/** Partition 0 takes only so many settings that another partition has yet to get. */
class SettingsUnderWayTest {
  private final TestPartition home = new TestPartition(0, 2);
  private final TestPartition other = new TestPartition(1, 2);

  @Test
  void eachThatArrivesMakesRoomForOneMore() {
    assertThat(IntStream.range(0, 32).mapToObj(this::cap)).containsOnly(RULING_ACCEPTED);
    assertThat(cap(32)).isEqualTo(RULING_SETTINGS_BEHIND);

    home.deliverParcel(other);

    assertThat(cap(32)).isEqualTo(RULING_ACCEPTED);
    assertThat(cap(33)).isEqualTo(RULING_SETTINGS_BEHIND);
  }

  @Test
  void aRepeatWithItsKeyAHoldAndTheBrakeAreAlwaysTaken() {
    IntStream.range(0, 32).forEach(this::cap);
    SetPolicy.Builder hold = SetPolicy.newBuilder().setSettings(queue(0)).setHeld(true);

    assertThat(cap(5)).isEqualTo(RULING_ACCEPTED);
    assertThat(ruling(Order.newBuilder().setSetPolicy(hold))).isEqualTo(RULING_ACCEPTED);
    assertThat(ruling(Order.newBuilder().setSetBraked(true))).isEqualTo(RULING_ACCEPTED);
  }

  @Test
  void holdsAndBrakesWithNoKeyNeitherKeepASettingOutNorTakeATripEach() {
    for (int copy = 0; copy < 500; copy++) {
      SetPolicy.Builder hold = SetPolicy.newBuilder().setSettings(queue(copy % 50)).setHeld(true);
      ruling(Order.newBuilder().setSetPolicy(hold));
      ruling(Order.newBuilder().setSetBraked(copy % 2 == 1));
    }

    assertThat(cap(0)).isEqualTo(RULING_ACCEPTED);

    IntStream.range(0, 4).forEach(_ -> home.deliverParcel(other));
    assertThat(home.deliverParcel(other)).isNull();
    Hints hints = other.query(Query.newBuilder().setHints(HintsQuery.newBuilder())).getHints();
    assertThat(hints.getTotals().getBraked()).isTrue();
    assertThat(hints.getQueuesList()).hasSize(50).allMatch(queue -> queue.getPolicy().getHeld());
    assertThat(IntStream.range(1, 33).mapToObj(this::cap)).containsOnly(RULING_ACCEPTED);
    assertThat(cap(33)).isEqualTo(RULING_SETTINGS_BEHIND);
  }

  @Test
  void theEntriesOfEarlierReleasesAreAllTakenAndLeaveTheBoundAsItIs() {
    home.format = 4;
    assertThat(IntStream.range(0, 40).mapToObj(this::cap)).containsOnly(RULING_ACCEPTED);
    home.format = EntryLayout.FORMAT;
    IntStream.range(0, 40).forEach(_ -> home.deliverParcel(other));

    assertThat(IntStream.range(40, 72).mapToObj(this::cap)).containsOnly(RULING_ACCEPTED);
    assertThat(cap(72)).isEqualTo(RULING_SETTINGS_BEHIND);
  }

  private Ruling cap(int number) {
    return ruling(
        Order.newBuilder()
            .setKey(ByteString.copyFromUtf8("cap " + number))
            .setSetPolicy(SetPolicy.newBuilder().setSettings(queue(number).setMaxRunning(1))));
  }

  private Ruling ruling(Order.Builder order) {
    return home.order(order).getRuling();
  }

  private static SetQueueRequest.Builder queue(int number) {
    return SetQueueRequest.newBuilder().setName("q" + number);
  }
}

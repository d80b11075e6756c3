package squall.core.state.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import squall.core.proto.Placement;

class BucketTest {
  /** A job in another kind's bucket would be counted in one lane, and taken from another. */
  @Test
  void theOrderTellsApartAllKindsThatOneSweepCanHave() {
    Bucket.Kind plain = new Bucket.Kind(0, false, false, 1, 0);
    List<Bucket.Kind> kinds =
        List.of(
            plain,
            new Bucket.Kind(1, false, false, 1, 0),
            new Bucket.Kind(0, true, false, 1, 0),
            new Bucket.Kind(0, false, true, 1, 0),
            new Bucket.Kind(0, false, false, 2, 0),
            new Bucket.Kind(0, false, false, 1, 1),
            plain.withAwaiting(true),
            plain.withStoredCheckpoint(true),
            plain.withPlacement(Placement.getDefaultInstance()),
            plain.withPlacement(Placement.newBuilder().addNotOn("w").build()));

    var sorted = new TreeSet<>(Bucket.Kind.ORDER);
    sorted.addAll(kinds);

    assertThat(sorted).hasSameSizeAs(kinds);
  }
}

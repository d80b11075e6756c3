package squall.replication.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each replica takes 100 bytes, but a store charges most of them to the one with most records. */
class MisjudgedSizesTest {
  private static final Map<Integer, Long> FULL = Map.of(0, 10L, 1, 10L, 2, 10L, 3, 370L);
  private static final Map<Integer, Long> ALL_BUT_ONE = Map.of(0, 100L, 1, 100L, 2, 100L);

  @Test
  void theLastReplicaNeedsOnlyWhatAFullServerHasMore() {
    assertThat(DiskRoom.mostToAdd(ALL_BUT_ONE, Set.of(3), List.of(FULL, ALL_BUT_ONE)))
        .isEqualTo(150);
  }

  @Test
  void aServerThatHasNotMeasuredItsReplicasYetLowersNothing() {
    Map<Integer, Long> unmeasured = Map.of(0, 0L, 1, 0L, 2, 0L, 3, 0L);

    assertThat(DiskRoom.mostToAdd(ALL_BUT_ONE, Set.of(3), List.of(unmeasured, FULL)))
        .isEqualTo(150);
    assertThat(DiskRoom.mostToAdd(ALL_BUT_ONE, Set.of(3), List.of(unmeasured)))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void norDoesOneThatHasMeasuredOnlySome() {
    Map<Integer, Long> partly = Map.of(0, 10L, 1, 10L, 2, 10L, 3, 0L);

    assertThat(DiskRoom.mostToAdd(ALL_BUT_ONE, Set.of(3), List.of(partly, Map.of(3, 100L))))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aReplicaThatIsEmptyEverywhereDoesNotCountAsUnmeasured() {
    Map<Integer, Long> full = Map.of(0, 10L, 1, 10L, 2, 10L, 3, 370L, 4, 0L);

    assertThat(DiskRoom.mostToAdd(ALL_BUT_ONE, Set.of(3), List.of(full))).isEqualTo(150);
  }
}

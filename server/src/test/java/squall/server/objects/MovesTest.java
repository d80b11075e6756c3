package squall.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.job;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.sim.SimBucket;

/** What a store that the cluster has left tells later moves, and restored clusters. */
class MovesTest {
  private static final String FIRST = Depot.URL;
  private static final String SECOND = "s3://second";
  private static final String THIRD = "s3://third";

  private final Depot depot = new Depot();

  @Test
  void aCopyOfAnUnfinishedCopyGivesUpNothingOfTheFirstStore() throws IOException {
    String build = buildBetweenCopyAndMove();
    takeTwoSteps(SECOND, THIRD);

    for (int time = 0; time < 2; time++) {
      assertThat(depot.setOnlyStore(THIRD).getEarlierUrlsList()).containsExactly(FIRST);
      assertThat(depot.read(build)).isNotEmpty();
    }

    copy(FIRST, THIRD);
    assertThat(depot.setOnlyStore(THIRD).getEarlierUrlsList()).isEmpty();
    assertThat(depot.read(build)).isNotEmpty();
  }

  @Test
  void aCopyOfAFinishedCopyStandsForBothStores() throws IOException {
    String build = buildBetweenCopyAndMove();
    copy(FIRST, SECOND);
    takeTwoSteps(SECOND, THIRD);

    assertThat(depot.setOnlyStore(THIRD).getEarlierUrlsList()).isEmpty();
    assertThat(depot.read(build)).isNotEmpty();
  }

  @Test
  void aCopyThatWasFinishedBeforeAStoreWasUsedAgainDoesNotStandForIt() throws IOException {
    takeTwoSteps(FIRST, SECOND);
    depot.moveTo(FIRST);
    String build = buildBetweenCopyAndMove();
    takeTwoSteps(SECOND, THIRD);

    assertThat(depot.setOnlyStore(THIRD).getEarlierUrlsList()).containsExactly(FIRST);
    assertThat(depot.read(build)).isNotEmpty();
  }

  @Test
  void aStoreWhoseCopyWasNeverFinishedIsGivenUpOnlyByNameWhileItIsAway() throws IOException {
    buildBetweenCopyAndMove();
    takeTwoSteps(SECOND, THIRD);
    depot.bucket.setDown(true);

    assertRefused(400, () -> depot.setOnlyStore(THIRD)).contains("--gone " + FIRST);

    assertThat(depot.setOnlyStore(THIRD, FIRST).getEarlierUrlsList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoredClustersBackupWarnsOnceTheOriginalHasMoved(boolean atOnce) throws IOException {
    build();
    Depot restored = depot.restored();
    copy(FIRST, SECOND);
    if (atOnce) {
      depot.setOnlyStore(SECOND);
    } else {
      depot.setStore(SECOND);
    }

    assertThat(restored.backUp()).contains("does not pin", "has moved", FIRST);
  }

  @Test
  void aRestoredClusterThatFollowsTheMovePinsThere() throws IOException {
    build();
    depot.cluster.bucket(SECOND);
    Depot restored = depot.restored();
    takeTwoSteps(FIRST, SECOND);
    restored.setStore(SECOND);

    assertThat(restored.backUp()).isEmpty();
    assertThat(depot.pins()).hasSize(1);
  }

  @Test
  void aRestoredClustersBackupPinsAgainOnceTheOriginalHasMovedBack() throws IOException {
    build();
    Depot restored = depot.restored();
    takeTwoSteps(FIRST, SECOND);
    takeTwoSteps(SECOND, FIRST);
    depot.setOnlyStore(FIRST);

    assertThat(restored.backUp()).isEmpty();
    assertThat(depot.pins()).hasSize(1);
  }

  @Test
  void aRestoredClusterThatMovesSaysNothingForTheOriginal() throws IOException {
    build();
    copy(FIRST, SECOND);
    Depot staying = depot.restored(3);

    depot.restored().setStore(SECOND);

    assertThat(staying.backUp()).isEmpty();
  }

  private String build() {
    depot.desk.submit(job("build").addOutputs("out"));
    return depot.finish(depot.lease(), 0);
  }

  private String buildBetweenCopyAndMove() throws IOException {
    copy(FIRST, SECOND);
    String build = build();
    depot.moveTo(SECOND);
    return build;
  }

  private void takeTwoSteps(String from, String to) throws IOException {
    copy(from, to);
    depot.moveTo(to);
    copy(from, to);
  }

  private void copy(String from, String to) throws IOException {
    SimBucket source = depot.cluster.bucket(from);
    for (String name : source.names()) {
      depot.cluster.bucket(to).write(name, source.read(name, 0, 1_000));
    }
  }
}

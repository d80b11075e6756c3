package squall.replication.recovery;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import squall.platform.Platform;
import squall.replication.store.Storage;
import squall.replication.wire.Identity;

/**
 * A server's boot memory: a random ID of this boot, a {@link SyncWatermark} for each group, then
 * what each has lost, and then its {@link AbandonedHistories}.
 */
public final class SyncWatermarks {
  private static final int FORMAT = 2;

  /** Stands for wherever a disk ran under a release that did not note it. */
  private static final String UNKNOWN_PLACE = "unknown";

  private final Storage storage;
  private final List<SyncWatermark> marks;
  private final String place;
  private final boolean firstRun;
  private final ByteBuffer detours;
  private volatile boolean moved;
  private volatile boolean foundOut;

  /**
   * Blocks. If the disk last ran under another boot, it may have made promises there that the marks
   * here know nothing of. They are dropped before the disk is told that it runs here.
   */
  public SyncWatermarks(Platform platform, Storage storage, int groups, RandomGenerator random)
      throws IOException {
    int lostAt = Long.BYTES + groups * SyncWatermark.BYTES;
    int detoursAt = lostAt + groups * SyncWatermark.LOST_BYTES;
    ByteBuffer memory =
        platform.bootMemory("marks-" + FORMAT, detoursAt + groups * AbandonedHistories.BYTES);
    detours = memory.slice(detoursAt, groups * AbandonedHistories.BYTES);
    marks =
        IntStream.range(0, groups)
            .mapToObj(
                group ->
                    new SyncWatermark(
                        memory.slice(Long.BYTES + group * SyncWatermark.BYTES, SyncWatermark.BYTES),
                        memory.slice(
                            lostAt + group * SyncWatermark.LOST_BYTES, SyncWatermark.LOST_BYTES)))
            .toList();
    if (memory.getLong(0) == 0) {
      memory.putLong(0, random.nextLong());
    }
    this.storage = storage;
    Identity found = storage.identity();
    boolean sameBoot = found.getBoot() == memory.getLong(0);
    firstRun = found.getBoot() == 0;
    place = platform.bootPlace();
    List<String> before =
        found.getPlacesCount() > 0 || sameBoot || firstRun
            ? found.getPlacesList()
            : List.of(UNKNOWN_PLACE);
    List<String> places = new ArrayList<>(before);
    places.removeIf(other -> !platform.bootMemoryMayRemainAt(other));
    moved = !places.isEmpty();
    places.add(place);
    if (!sameBoot) {
      marks.forEach(SyncWatermark::drop);
    }
    // A copy at the original's path has its boot memory, and must still begin a branch.
    if (!sameBoot || storage.hasNewHome()) {
      marks.forEach(SyncWatermark::endContinuity);
      storage.noteBoot(memory.getLong(0), places);
    } else if (!places.equals(before)) {
      notePlaces(places);
    }
  }

  /**
   * Whether a mark of this disk may still be valid in another place. A copy that started there
   * could not be told from a process restart by servers that have not heard from this one.
   */
  public boolean moved() {
    return moved;
  }

  /** Its replicas take part as new incarnations, which void the marks that it left elsewhere. */
  public void caughtUp() {
    if (moved) {
      moved = false;
      notePlaces(List.of(place));
    }
  }

  /** Says whether any server's replica is known to lack acknowledged work. */
  public void setFoundOut(boolean foundOut) {
    this.foundOut = foundOut;
  }

  boolean foundOut() {
    return foundOut;
  }

  ByteBuffer detourOf(int group) {
    return detours.slice(group * AbandonedHistories.BYTES, AbandonedHistories.BYTES);
  }

  /** Whether the disk has never run before. */
  boolean firstRun() {
    return firstRun;
  }

  SyncWatermark of(int group) {
    return marks.get(group);
  }

  private void notePlaces(List<String> places) {
    storage.amend(identity -> identity.clearPlaces().addAllPlaces(places));
  }
}

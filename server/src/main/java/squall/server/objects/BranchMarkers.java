package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import squall.core.model.ObjectName;
import squall.core.proto.ObjectsQuery;
import squall.platform.Bucket;
import squall.platform.Bucket.Item;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.proto.Place;

/**
 * Keeps the objects that a lost history may have named. A partition that begins a branch may be on
 * old disks, so for a week its "not needed" counts only for what was written since. A marker in the
 * store tells that by the store's own clock. See journal/object-store.md. The front's loop owns it.
 */
final class BranchMarkers {
  private static final Duration HOLD = Duration.ofDays(7);
  private static final int REMEMBERED_MS = 120_000;
  private static final long NOTHING_HELD = Long.MIN_VALUE;

  /** A partition has one name in each place, which holds the seed of its latest branch. */
  private record Marker(Place place, int partition, long seed) {}

  private final FrontParts parts;
  private final PartitionRecords records;
  private final Map<Marker, CompletableFuture<Long>> writtenMs = new HashMap<>();
  private long forgetAtMs = Long.MIN_VALUE;

  BranchMarkers(FrontParts parts) {
    this.parts = parts;
    records = new PartitionRecords(parts.partitions());
  }

  /** The later that a marker comes, the more it holds that it need not. */
  CompletableFuture<?> mark(int partition) {
    return parts.store().inOwnPlaces(place -> heldThroughMs(place, partition));
  }

  /**
   * Those of some objects that no lost history can have named. They must have been found unneeded
   * before this call, so that it sees the branch which said so, or a later one.
   */
  CompletableFuture<List<Item>> unheld(Place place, List<Item> unneeded) {
    long[] throughMs = new long[records.count()];
    return Calls.all(
            unneeded.stream()
                .flatMapToInt(this::judges)
                .distinct()
                .mapToObj(it -> heldThroughMs(place, it).thenApply(ms -> throughMs[it] = ms))
                .toList())
        .thenApply(
            _ ->
                unneeded.stream()
                    .filter(item -> judges(item).allMatch(it -> item.writtenMs() > throughMs[it]))
                    .toList());
  }

  /** The partitions that could name an object. */
  private IntStream judges(Item item) {
    return References.parse(item.name()) instanceof ObjectName.Leased leased
        ? IntStream.of(leased.job().partition(records.count()))
        : IntStream.range(0, records.count());
  }

  private CompletableFuture<Long> heldThroughMs(Place place, int partition) {
    return records
        .ask(partition, ObjectsQuery.newBuilder().setBranched(true))
        .thenCompose(
            reply ->
                reply.getYes(0)
                    ? writtenMs(new Marker(place, partition, reply.getBranch()))
                    : completedFuture(NOTHING_HELD))
        .thenApply(ms -> ms > parts.loop().wallMs() - HOLD.toMillis() ? ms : NOTHING_HELD);
  }

  private CompletableFuture<Long> writtenMs(Marker marker) {
    if (parts.loop().nowMs() >= forgetAtMs) {
      forgetAtMs = parts.loop().nowMs() + REMEMBERED_MS;
      writtenMs.clear();
    }
    CompletableFuture<Long> known = writtenMs.get(marker);
    if (known == null || known.isCompletedExceptionally()) {
      known = parts.store().link(marker.place).send(bucket -> writeOnce(bucket, marker));
      writtenMs.put(marker, known);
    }
    return known;
  }

  private static long writeOnce(Bucket bucket, Marker marker) throws IOException {
    String name = marker.place.getFolder() + "/branches/" + marker.partition;
    byte[] seed = Longs.toByteArray(marker.seed);
    if (!holds(bucket, name, seed)) {
      StoreHealth.checkMounted(bucket, marker.place);
      bucket.write(name, seed);
    }
    return bucket.stat(name).writtenMs();
  }

  private static boolean holds(Bucket bucket, String name, byte[] seed) throws IOException {
    try {
      return Arrays.equals(bucket.read(name, 0, seed.length), seed);
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}

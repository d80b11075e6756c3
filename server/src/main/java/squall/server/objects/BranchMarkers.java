package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import squall.core.model.ObjectName;
import squall.core.proto.ObjectsQuery;
import squall.platform.Bucket.Item;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.jobs.input.References;
import squall.server.proto.Place;
import squall.server.store.BucketLink;
import squall.server.store.PartitionRecords;
import squall.server.store.Presence;
import squall.server.store.TimeMark;

/**
 * Keeps the objects that a lost history may have named. A partition that begins a branch may be on
 * old disks, so for a week its "not needed" counts only for what was written since. A {@link
 * TimeMark} tells that by the store's own clock. See journal/object-store.md. The front's loop owns
 * it.
 */
final class BranchMarkers {
  private static final Duration HOLD = Duration.ofDays(7);
  private static final TimeMark NOTHING_HELD = new TimeMark(Long.MIN_VALUE, Long.MIN_VALUE);

  /** A partition has one name in each place, for the mark of its latest branch. */
  private record Marker(Place place, int partition) {}

  private record Seen(long seed, TimeMark mark) {}

  private final FrontParts parts;
  private final PartitionRecords records;
  private final Map<Marker, Seen> seen = new HashMap<>();
  private final Map<Marker, CompletableFuture<?>> turns = new HashMap<>();

  BranchMarkers(FrontParts parts) {
    this.parts = parts;
    records = new PartitionRecords(parts.partitions());
  }

  /**
   * A trace of another history holds nothing if it is this old. For a copy of the cluster none ever
   * is, since the real one may lie idle for any time.
   */
  static long expiredMs(FrontParts parts) {
    return parts.cluster().mayBeCopy()
        ? Long.MIN_VALUE
        : parts.loop().wallMs() - parts.cluster().timeDoubtMs() - HOLD.toMillis();
  }

  /** The later that a marker comes, the more it holds that it need not. */
  CompletableFuture<?> mark(int partition) {
    return parts.store().inOwnPlaces(place -> hold(new Marker(place, partition), _ -> true));
  }

  /**
   * Those of some objects that no lost history can have named. They must have been found unneeded
   * before this call, so that it sees the branch which said so, or a later one.
   */
  CompletableFuture<List<Item>> unheld(Place place, List<Item> unneeded) {
    TimeMark[] holds = new TimeMark[records.count()];
    return Calls.all(
            unneeded.stream()
                .flatMapToInt(this::judges)
                .distinct()
                .mapToObj(
                    it -> hold(new Marker(place, it), this::isOver).thenApply(by -> holds[it] = by))
                .toList())
        .thenApply(
            _ ->
                unneeded.stream()
                    .filter(item -> judges(item).noneMatch(it -> holds[it].covers(item)))
                    .toList());
  }

  /** The partitions that could name an object. */
  private IntStream judges(Item item) {
    return References.parse(item.name()) instanceof ObjectName.Leased leased
        ? IntStream.of(leased.job().partition(records.count()))
        : IntStream.range(0, records.count());
  }

  /** It asks the store, unless what it last saw there {@code willDo}. */
  private CompletableFuture<TimeMark> hold(Marker marker, Predicate<TimeMark> willDo) {
    return records
        .ask(marker.partition, ObjectsQuery.newBuilder().setBranched(true))
        .thenCompose(
            reply -> {
              if (!reply.getYes(0)) {
                return completedFuture(NOTHING_HELD);
              }
              Seen last = seen.get(marker);
              return last != null && last.seed == reply.getBranch() && willDo.test(last.mark)
                  ? completedFuture(last.mark)
                  : readOrWrite(marker, reply.getBranch());
            })
        .thenApply(mark -> isOver(mark) ? NOTHING_HELD : mark.in(marker.place, parts.store()));
  }

  private boolean isOver(TimeMark mark) {
    return mark.markedMs() <= expiredMs(parts);
  }

  /** One at a time, since two that write at once would look like a copy. */
  private CompletableFuture<TimeMark> readOrWrite(Marker marker, long seed) {
    String name = marker.place.getFolder() + "/branches/" + marker.partition;
    BucketLink.Request<TimeMark> request =
        bucket -> {
          Presence.require(bucket, marker.place);
          return TimeMark.readOrWrite(bucket, marker.place, name, seed);
        };
    CompletableFuture<TimeMark> read =
        turns
            .getOrDefault(marker, completedFuture(true))
            .handle((_, _) -> parts.store().link(marker.place))
            .thenCompose(link -> link.send(request))
            .thenApply(
                mark -> {
                  seen.put(marker, new Seen(seed, mark));
                  return mark;
                });
    turns.put(marker, read);
    return read;
  }
}

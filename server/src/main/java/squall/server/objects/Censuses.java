package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.api.StoreStatus;
import squall.core.model.ObjectName;
import squall.core.proto.Census;
import squall.core.proto.ObjectsQuery;
import squall.platform.Bucket;
import squall.server.FrontParts;
import squall.server.proto.Place;
import squall.server.store.ObjectStore;
import squall.server.store.PartitionRecords;
import squall.server.store.PeerTrials;

/**
 * How much the store holds. A small one is counted afresh, and a large one as the collector last
 * counted it. The front's loop owns it.
 */
final class Censuses {
  private static final int SMALL = 10_000;
  private static final int PATIENCE_MS = 2_500;

  private final FrontParts parts;

  Censuses(FrontParts parts) {
    this.parts = parts;
  }

  /** Only the counts and the problem. */
  CompletableFuture<StoreStatus> read() {
    return new PartitionRecords(parts.partitions())
        .ask(0, ObjectsQuery.newBuilder().setCensus(true))
        .thenCompose(
            reply -> {
              Census last = reply.getCensus();
              return last.getObjects() > SMALL
                  ? completedFuture(last)
                  : countAll()
                      .thenApply(fresh -> fresh.getObjects() > SMALL ? last : fresh)
                      .exceptionally(_ -> last);
            })
        .thenCombine(
            problem(),
            (census, problem) ->
                StoreStatus.newBuilder()
                    .setObjects(census.getObjects())
                    .setBytes(census.getBytes())
                    .setCountedMs(census.getTakenMs())
                    .setProblem(problem)
                    .build());
  }

  private CompletableFuture<String> problem() {
    ObjectStore store = parts.store();
    return store
        .health()
        .problem()
        .thenCompose(
            own ->
                own.isEmpty()
                    ? store
                        .peers()
                        .tryAtAll(store.last().orElseThrow(), PATIENCE_MS)
                        .thenApply(PeerTrials::firstProblem)
                    : completedFuture(own));
  }

  private CompletableFuture<Census> countAll() {
    ObjectStore store = parts.store();
    return store
        .inOwnPlaces(place -> store.link(place).send(PATIENCE_MS, bucket -> count(bucket, place)))
        .thenApply(each -> sum(each, parts.loop().wallMs()));
  }

  private static Census count(Bucket bucket, Place place) throws IOException {
    Census.Builder census = Census.newBuilder();
    try (Bucket.Listing listing = bucket.list(place.getFolder() + "/")) {
      for (var page = listing.next();
          !page.isEmpty() && census.getObjects() <= SMALL;
          page = listing.next()) {
        page.stream()
            .filter(item -> ObjectName.parse(item.name()).isPresent())
            .forEach(item -> add(census, item));
      }
    }
    return census.build();
  }

  static void add(Census.Builder census, Bucket.Item item) {
    census.setObjects(census.getObjects() + 1).setBytes(census.getBytes() + item.bytes());
  }

  static Census sum(List<Census> parts, long wallMs) {
    return Census.newBuilder()
        .setObjects(parts.stream().mapToLong(Census::getObjects).sum())
        .setBytes(parts.stream().mapToLong(Census::getBytes).sum())
        .setTakenMs(wallMs)
        .build();
  }
}

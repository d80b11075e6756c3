package squall.server.objects;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import squall.core.model.BatchIds;
import squall.core.model.ObjectName;
import squall.core.proto.Census;
import squall.core.proto.ObjectsQuery;
import squall.platform.Bucket;
import squall.platform.Bucket.Item;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.proto.Place;
import squall.server.route.LeaseChecks;
import squall.server.store.BucketLink;
import squall.server.store.PartitionRecords;

/**
 * Lists a part of a place, and deletes what its owners do not need. An owner is asked only after
 * its object was listed, and never needs again what it once did not, so any number may sweep at
 * once and any delete may come late. A name that Squall would not have written is left alone. It
 * runs on the front's loop.
 */
final class UnusedObjectScan {
  private final FrontParts parts;
  private final PartitionRecords records;
  private final LeaseChecks leases;
  private final Pins pins;
  private final BranchMarkers branches;
  private final ClaimHolds claims;
  private final StoredPositions positions;

  UnusedObjectScan(FrontParts parts, Pins pins, BranchMarkers branches, StoredPositions positions) {
    this.positions = positions;
    this.parts = parts;
    this.pins = pins;
    this.branches = branches;
    claims = new ClaimHolds(parts);
    records = new PartitionRecords(parts.partitions());
    leases = new LeaseChecks(parts.partitions());
  }

  /** Counts the objects that are left. */
  CompletableFuture<Census> sweep(Place place, String prefix) {
    return sweep(place, prefix, page -> garbage(place, page, false));
  }

  /** For what a user has deleted, and so wants no more, whatever a lost history says of it. */
  CompletableFuture<Census> sweepDeleted(Place place, String prefix) {
    return sweep(place, prefix, page -> garbage(place, page, true));
  }

  /** It may take hours, so it passes over a page that cannot be judged just now. */
  CompletableFuture<Census> sweepAll(Place place) {
    return sweep(
        place,
        "",
        page ->
            garbage(place, page, false)
                .exceptionallyCompose(
                    failure ->
                        Calls.cause(failure) instanceof Refusal
                            ? completedFuture(List.of())
                            : failedFuture(failure)));
  }

  private CompletableFuture<Census> sweep(
      Place place, String prefix, Function<List<Item>, CompletableFuture<List<Item>>> judge) {
    Census.Builder left = Census.newBuilder();
    return eachPage(
            place,
            bucket -> bucket.list(place.getFolder() + "/" + prefix),
            page ->
                judge
                    .apply(page)
                    .thenApply(
                        garbage -> {
                          Set<Item> going = Set.copyOf(garbage);
                          page.stream()
                              .filter(
                                  it ->
                                      !going.contains(it)
                                          && ObjectName.parse(it.name()).isPresent())
                              .forEach(item -> Censuses.add(left, item));
                          return garbage;
                        }))
        .thenApply(_ -> left.build());
  }

  /** Aborts the uploads in parts whose uploaders can no longer finish them. */
  CompletableFuture<Boolean> sweepUnfinished(Place place) {
    return eachPage(
        place,
        bucket -> bucket.listUnfinished(place.getFolder() + "/"),
        page ->
            Calls.all(page.stream().map(item -> mayBeFinished(item.name())).toList())
                .thenApply(
                    open ->
                        IntStream.range(0, page.size())
                            .filter(i -> !open.get(i))
                            .mapToObj(page::get)
                            .toList()));
  }

  private CompletableFuture<Boolean> mayBeFinished(String name) {
    return switch (parse(name).orElse(null)) {
      case null -> completedFuture(true);
      case ObjectName.Leased it -> leases.isCurrent(it.job(), it.epoch());
      case ObjectName.Uploaded it ->
          open(List.of(it.upload())).thenApply(found -> !found.isEmpty());
    };
  }

  private CompletableFuture<Boolean> eachPage(
      Place place,
      BucketLink.Request<Bucket.Listing> list,
      Function<List<Item>, CompletableFuture<List<Item>>> choose) {
    BucketLink link = parts.store().link(place);
    return link.atOnce(list)
        .thenCompose(
            listing ->
                Repeat.whileTrue(
                        parts.loop(),
                        () ->
                            link.send(_ -> listing.next())
                                .thenCompose(
                                    page ->
                                        page.isEmpty()
                                            ? completedFuture(false)
                                            : choose
                                                .apply(page)
                                                .thenCompose(it -> positions.unheld(place, it))
                                                .thenCompose(link::delete)))
                    .whenComplete((_, _) -> link.close(listing)));
  }

  private CompletableFuture<List<Item>> garbage(Place place, List<Item> page, boolean deleted) {
    Map<String, ObjectName> names = new TreeMap<>();
    page.forEach(item -> parse(item.name()).ifPresent(name -> names.put(item.name(), name)));
    return needed(names)
        .thenCompose(
            needed -> {
              List<Item> unneeded =
                  page.stream()
                      .filter(
                          item -> names.containsKey(item.name()) && !needed.contains(item.name()))
                      .toList();
              if (parts.cluster().mayBeCopy()) {
                return unheld(place, unneeded); // A user's delete may have been only a rehearsal.
              }
              return deleted ? completedFuture(unneeded) : ofNoLostHistory(place, unneeded);
            })
        .thenCompose(
            unheld -> unheld.isEmpty() ? completedFuture(unheld) : pins.unpinned(place, unheld))
        .thenApply(
            free ->
                Stream.concat(
                        free.stream(),
                        page.stream()
                            .filter(
                                it -> pins.isOldMarker(place, it) || claims.isOldClaim(place, it)))
                    .toList());
  }

  /** What a pin has held had passed these holds by then, as a deleted job's files do. */
  private CompletableFuture<List<Item>> ofNoLostHistory(Place place, List<Item> unneeded) {
    return pins.partitionByHeld(unneeded)
        .thenCompose(
            held ->
                unheld(place, requireNonNull(held.get(false)))
                    .thenApply(
                        free ->
                            Stream.concat(free.stream(), requireNonNull(held.get(true)).stream())
                                .toList()));
  }

  /**
   * In this order: a claim goes only once a position covers it, and partitions that lack a position
   * do not tell their branch.
   */
  private CompletableFuture<List<Item>> unheld(Place place, List<Item> unneeded) {
    return unneeded.isEmpty()
        ? completedFuture(unneeded)
        : claims
            .unheld(unneeded)
            .thenCompose(
                rest -> positions.showAfresh().thenCompose(_ -> branches.unheld(place, rest)));
  }

  private CompletableFuture<Set<String>> needed(Map<String, ObjectName> names) {
    Map<String, Integer> leased = new TreeMap<>();
    List<ObjectName.Uploaded> uploaded = new ArrayList<>();
    names.forEach(
        (text, name) -> {
          switch (name) {
            case ObjectName.Leased it -> leased.put(text, it.job().partition(records.count()));
            case ObjectName.Uploaded it -> uploaded.add(it);
          }
        });
    return records
        .select(
            List.copyOf(leased.keySet()),
            text -> requireNonNull(leased.get(text)),
            ObjectsQuery.Builder::setNeeded)
        .thenCombine(neededInputs(uploaded), (some, others) -> Sets.union(some, others));
  }

  /** In this order: a submission keeps an upload open before it uses it. */
  private CompletableFuture<Set<String>> neededInputs(List<ObjectName.Uploaded> objects) {
    return open(objects.stream().map(ObjectName.Uploaded::upload).toList())
        .thenCompose(
            open ->
                records
                    .used(
                        objects.stream()
                            .filter(it -> !open.contains(it.upload()))
                            .map(ObjectName::folder)
                            .toList())
                    .thenApply(
                        used ->
                            objects.stream()
                                .filter(
                                    it -> open.contains(it.upload()) || used.contains(it.folder()))
                                .map(Object::toString)
                                .collect(toSet())));
  }

  private CompletableFuture<Set<String>> open(List<String> uploads) {
    return records.select(uploads, records::homeOf, ObjectsQuery.Builder::setOpen);
  }

  private Optional<ObjectName> parse(String name) {
    return ObjectName.parse(name)
        .filter(
            it ->
                !(it instanceof ObjectName.Leased leased)
                    || BatchIds.couldExist(leased.job().batch(), records.count()));
  }
}

package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Iterators;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import squall.core.model.ObjectName;
import squall.core.proto.Census;
import squall.core.proto.Chores;
import squall.core.proto.ChoresQuery;
import squall.core.proto.DeletedSource;
import squall.core.proto.Litter;
import squall.core.proto.ObjectsOrder;
import squall.core.proto.ObjectsQuery;
import squall.core.proto.ObjectsReply;
import squall.platform.Bucket;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.proto.Place;

/**
 * Does what one partition has left to the collector. A chore's age is told by where the partition's
 * log stood at earlier times of this server's steady clock, so no step of a clock makes one early.
 * The front's loop owns it.
 */
final class PartitionChores {
  /** Twice the time within which an uploader is to keep its upload. */
  private static final int LAPSE_MS = 240_000;

  /** A submission that saw a source before its delete has long been saved or refused by then. */
  private static final int DELETED_MS = 120_000;

  /** An address outlasts its lease, and an upload that began in time may end a little later. */
  private static final long LATE_MS = Bucket.ADDRESS_LIFE.toMillis() + 60_000;

  /** What is past this, or is forgotten with a leader, is left to the sweep of everything. */
  private static final int MOST_SWEPT = 2_000;

  private static final int SWEEPS_AT_ONCE = 4;
  private static final int FEW_IN_FOLDER = 8;

  private interface Sweep {
    CompletableFuture<Census> run(Place place, String prefix);
  }

  private final FrontParts parts;
  private final Sweeper sweeper;
  private final PartitionRecords records;
  private final int partition;

  /** By a time: an entry that had been applied by then. */
  private final NavigableMap<Long, Long> entries = new TreeMap<>();

  private record Swept(long atMs, Litter litter) {}

  /** Litter that is to be swept once more, for late uploads. Oldest first. */
  private final Deque<Swept> swept = new ArrayDeque<>();

  private long branch;
  private long fromDeleted;

  PartitionChores(FrontParts parts, Sweeper sweeper, int partition) {
    this.parts = parts;
    this.sweeper = sweeper;
    this.partition = partition;
    records = new PartitionRecords(parts.partitions());
  }

  CompletableFuture<Boolean> run() {
    return Repeat.whileTrue(parts.loop(), this::runPage).thenCompose(_ -> sweepAgain());
  }

  private CompletableFuture<Boolean> sweepAgain() {
    List<Litter> due =
        swept.stream()
            .takeWhile(it -> it.atMs <= parts.loop().nowMs() - LATE_MS)
            .map(Swept::litter)
            .toList();
    return sweep(due)
        .thenApply(
            done -> {
              due.forEach(_ -> swept.removeFirst());
              return done;
            });
  }

  /** Gives whether there may be more. */
  private CompletableFuture<Boolean> runPage() {
    ChoresQuery.Builder query =
        ChoresQuery.newBuilder()
            .setLapsedThrough(entryAgo(LAPSE_MS))
            .setDeletedThrough(entryAgo(DELETED_MS))
            .setFromDeleted(fromDeleted);
    return records
        .ask(partition, ObjectsQuery.newBuilder().setChores(query))
        .thenCompose(
            reply -> {
              boolean wentBack = reply.getBranch() != branch;
              note(reply);
              fromDeleted = reply.getNextDeleted();
              return wentBack
                  ? completedFuture(true)
                  : finish(reply.getChores()).thenApply(any -> any || fromDeleted != 0);
            });
  }

  private long entryAgo(int ms) {
    Map.Entry<Long, Long> then = entries.floorEntry(parts.loop().nowMs() - ms);
    return then == null ? 0 : then.getValue();
  }

  /** The entries of another branch say nothing of this one's. */
  private void note(ObjectsReply reply) {
    long nowMs = parts.loop().nowMs();
    if (reply.getBranch() != branch) {
      branch = reply.getBranch();
      entries.clear();
      swept.clear();
    }
    if (entries.isEmpty() || nowMs - entries.lastKey() >= Collector.EVERY_MS / 2) {
      entries.put(nowMs, reply.getEntry());
    }
    Long oldestWanted = entries.floorKey(nowMs - LAPSE_MS);
    if (oldestWanted != null) {
      entries.headMap(oldestWanted).clear();
    }
  }

  /** Gives whether it did any. */
  private CompletableFuture<Boolean> finish(Chores chores) {
    List<String> sources =
        chores.getDeletedList().stream().flatMap(PartitionChores::sources).toList();
    List<Litter> litter = chores.getLitterList();
    return sweep(litter)
        .thenCompose(
            _ -> {
              litter.stream()
                  .limit(MOST_SWEPT - swept.size())
                  .forEach(it -> swept.add(new Swept(parts.loop().nowMs(), it)));
              return records.used(sources);
            })
        .thenCompose(
            used -> {
              Chores.Builder done = chores.toBuilder().clearDeleted();
              chores.getDeletedList().stream()
                  .filter(deleted -> sources(deleted).noneMatch(used::contains))
                  .forEach(done::addDeleted);
              return done.build().equals(Chores.getDefaultInstance())
                  ? completedFuture(false)
                  : records
                      .order(partition, ObjectsOrder.newBuilder().setDone(done), "")
                      .thenApply(_ -> true);
            });
  }

  private static Stream<String> sources(DeletedSource deleted) {
    return Stream.concat(Stream.of(deleted.getBatch()), deleted.getOriginalsList().stream())
        .map(ObjectName::outputsOf);
  }

  private CompletableFuture<Boolean> sweep(List<Litter> litter) {
    return sweep(litter.stream().filter(Litter::getDeleted), sweeper::sweepDeleted)
        .thenCompose(_ -> sweep(litter.stream().filter(it -> !it.getDeleted()), sweeper::sweep));
  }

  private CompletableFuture<Boolean> sweep(Stream<Litter> litter, Sweep how) {
    Iterator<List<String>> groups =
        Iterators.partition(prefixes(litter).iterator(), SWEEPS_AT_ONCE);
    return Repeat.whileTrue(
        parts.loop(),
        () ->
            groups.hasNext()
                ? Calls.all(groups.next().stream().map(it -> sweep(it, how)).toList())
                    .thenApply(_ -> true)
                : completedFuture(false));
  }

  private CompletableFuture<List<Census>> sweep(String prefix, Sweep how) {
    return parts.store().inOwnPlaces(place -> how.run(place, prefix));
  }

  /** A cancel leaves litter of many neighbours, whose folder one request can list. */
  private static Stream<String> prefixes(Stream<Litter> litter) {
    Map<String, List<String>> byFolder =
        litter
            .map(Litter::getPrefix)
            .distinct()
            .collect(
                groupingBy(it -> it.substring(0, it.lastIndexOf('/') + 1), TreeMap::new, toList()));
    return byFolder.entrySet().stream()
        .flatMap(
            it ->
                it.getValue().size() > FEW_IN_FOLDER
                    ? Stream.of(it.getKey())
                    : it.getValue().stream());
  }
}

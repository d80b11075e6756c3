package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import squall.core.model.ObjectName;
import squall.core.proto.Chores;
import squall.core.proto.ChoresQuery;
import squall.core.proto.DeletedSource;
import squall.core.proto.Litter;
import squall.core.proto.ObjectsOrder;
import squall.core.proto.ObjectsQuery;
import squall.core.proto.ObjectsReply;
import squall.platform.Bucket;
import squall.server.FrontParts;
import squall.server.store.PartitionRecords;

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

  private final FrontParts parts;
  private final UnusedObjectScan scan;
  private final PartitionRecords records;
  private final int partition;

  /** By a time: an entry that had been applied by then. */
  private final NavigableMap<Long, Long> entries = new TreeMap<>();

  /**
   * The last that was swept while fresh. It stays on record for a second sweep, for late uploads.
   */
  private Litter swept = Litter.getDefaultInstance();

  private long branch;
  private long fromDeleted;

  PartitionChores(FrontParts parts, UnusedObjectScan scan, int partition) {
    this.parts = parts;
    this.scan = scan;
    this.partition = partition;
    records = new PartitionRecords(parts.partitions());
  }

  CompletableFuture<Boolean> run() {
    return Repeat.whileTrue(parts.loop(), this::runPage);
  }

  /** Gives whether there may be more. */
  private CompletableFuture<Boolean> runPage() {
    ChoresQuery.Builder query =
        ChoresQuery.newBuilder()
            .setLapsedThrough(entryAgo(LAPSE_MS))
            .setDeletedThrough(entryAgo(DELETED_MS))
            .setLitterThrough(entryAgo(LATE_MS))
            .setBeganThroughMs(BranchMarkers.expiredMs(parts))
            .setAfterLitter(swept)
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
                  : sweepFresh(reply.getFreshLitterList())
                      .thenCompose(
                          fresh ->
                              finish(reply.getChores())
                                  .thenApply(any -> fresh || any || fromDeleted != 0));
            });
  }

  /** Gives whether there was any. */
  private CompletableFuture<Boolean> sweepFresh(List<Litter> fresh) {
    return sweep(fresh)
        .thenApply(
            _ -> {
              swept = fresh.isEmpty() ? swept : fresh.getLast();
              return !fresh.isEmpty();
            });
  }

  private long entryAgo(long ms) {
    Map.Entry<Long, Long> then = entries.floorEntry(parts.loop().nowMs() - ms);
    return then == null ? 0 : then.getValue();
  }

  /** The entries of another branch say nothing of this one's. */
  private void note(ObjectsReply reply) {
    long nowMs = parts.loop().nowMs();
    if (reply.getBranch() != branch) {
      branch = reply.getBranch();
      entries.clear();
      swept = Litter.getDefaultInstance();
    }
    if (entries.isEmpty() || nowMs - entries.lastKey() >= Collector.EVERY_MS / 2) {
      entries.put(nowMs, reply.getEntry());
    }
    Long oldestWanted = entries.floorKey(nowMs - LATE_MS);
    if (oldestWanted != null) {
      entries.headMap(oldestWanted).clear();
    }
  }

  /** Gives whether it did any. */
  private CompletableFuture<Boolean> finish(Chores chores) {
    List<String> sources =
        chores.getDeletedList().stream().flatMap(PartitionChores::sources).toList();
    return sweep(chores.getLitterList())
        .thenCompose(_ -> records.used(sources))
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
    return new PrefixSweep(parts, scan::sweepDeleted)
        .run(prefixes(litter, true))
        .thenCompose(_ -> new PrefixSweep(parts, scan::sweep).run(prefixes(litter, false)));
  }

  private static List<String> prefixes(List<Litter> litter, boolean deleted) {
    return litter.stream().filter(it -> it.getDeleted() == deleted).map(Litter::getPrefix).toList();
  }
}

package squall.replication.log;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import squall.platform.Loop;
import squall.replication.log.Segment.Place;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Membership;
import squall.replication.wire.Saved;
import squall.replication.wire.TermStart;

/**
 * One group's view of the shared log: its term, its entries after a base, and how far they are
 * synced and committed. It belongs to the replica's loop, and no call waits for a write.
 */
public final class GroupLog {
  /** Synced entries that wait to be applied stay on the heap up to these limits. */
  private static final long CACHE_BYTES = 16 << 20;

  private static final int CACHE_ENTRIES = 512;

  private final int group;
  private final SharedLog shared;
  private final Loop loop;
  private final Function<IOException, RuntimeException> readFailed;
  private final List<StoredEntry> entries = new ArrayList<>();
  private final List<Membership> memberships = new ArrayList<>();
  private final TermHistory terms = new TermHistory();
  private Runnable onSynced = () -> {};
  private Runnable onDurable = () -> {};
  private long lineage;
  private long baseIndex;
  private int baseTerm;
  private long baseBytes;
  private long commit;
  private long synced;
  private long evicted;
  private int term;
  private int syncedTerm;

  /** {@code readFailed} stops the server. */
  public GroupLog(
      Remains remains,
      SharedLog shared,
      Loop loop,
      Function<IOException, RuntimeException> readFailed) {
    this.group = remains.group();
    this.shared = shared;
    this.loop = loop;
    this.readFailed = readFailed;
    term = syncedTerm = remains.term;
    reset(remains.saved());
    for (StoredEntry entry : remains.entries) {
      if (entry == remains.entries.getFirst() && entry.index() <= baseIndex) {
        baseIndex = entry.index();
        baseTerm = entry.term();
      } else {
        add(entry);
      }
    }
    commit = remains.commit;
    synced = evicted = lastIndex();
    if (memberships.size() > 1) {
      // A change is made only once the one before it is committed.
      commit = Math.max(commit, memberships.get(memberships.size() - 2).getIndex());
    }
  }

  /** Starts afresh from a snapshot, or from nothing. */
  public void reset(Saved saved) {
    entries.clear();
    memberships.clear();
    memberships.add(saved.getIndex() > 0 ? saved.getMembership() : Membership.getDefaultInstance());
    terms.reset(saved.getTermsList());
    lineage = saved.getLineage();
    baseIndex = saved.getReleased();
    baseTerm = saved.getReleasedTerm();
    commit = synced = evicted = saved.getIndex();
  }

  /** Says what to run each time that the term or more entries have been synced. */
  public void onSynced(Runnable listener) {
    onSynced = listener;
  }

  /**
   * Says what to run as soon as {@link #syncedTerm} or {@link #syncedRank} has changed: before
   * anyone else hears of a sync, and before a write that replaces synced entries is begun.
   */
  public void onDurable(Runnable listener) {
    onDurable = listener;
  }

  public int term() {
    return term;
  }

  public int syncedTerm() {
    return syncedTerm;
  }

  public boolean termSynced() {
    return syncedTerm == term;
  }

  public void raiseTerm(int newTerm) {
    if (newTerm > term) {
      term = newTerm;
      shared.append(
          List.of(LogRecord.ofTerm(group, newTerm)),
          loop,
          _ -> {
            syncedTerm = newTerm;
            onDurable.run();
            onSynced.run();
          });
    }
  }

  /** A blank replica holds nothing, not even the group's first state. */
  public boolean blank() {
    return lastIndex() == 0;
  }

  /** The entry before the first that can be read. Its term is known. */
  public long baseIndex() {
    return baseIndex;
  }

  public long lastIndex() {
    return baseIndex + entries.size();
  }

  public int lastTerm() {
    return termAt(lastIndex());
  }

  public int era() {
    return membership().getEra();
  }

  public Rank rank() {
    return new Rank(era(), lastTerm(), lastIndex());
  }

  public long synced() {
    return synced;
  }

  public Rank syncedRank() {
    return new Rank(membershipAt(synced).getEra(), termAt(synced), synced);
  }

  public long commit() {
    return commit;
  }

  public TermHistory terms() {
    return terms;
  }

  /** Of the last committed entry. Empty if the start of its term is not known. */
  public Optional<CommitPosition> committed() {
    return positionAt(commit);
  }

  /** The same, of any entry from the base on. */
  public Optional<CommitPosition> positionAt(long index) {
    TermStart start = terms.at(index);
    if (start == null || start.getTerm() != termAt(index)) {
      return Optional.empty();
    }
    return Optional.of(
        CommitPosition.newBuilder()
            .setGroup(group)
            .setEra(membershipAt(index).getEra())
            .setTerm(start.getTerm())
            .setIndex(index)
            .setTermId(start.getId())
            .setOverruledMs(start.getOverruledMs())
            .setVotersIndex(votersIndexAt(index))
            .setCheck(checkAt(index))
            .build());
  }

  /** Whether a position is among the entries up to an index, or too old to tell. */
  public boolean includes(CommitPosition position, long through) {
    return position.getIndex() <= through
        && !terms.contradicts(position, through)
        && !hasAnotherAt(position);
  }

  /** Whether it is certain that the entry of that index and term is another command. */
  public boolean hasAnotherAt(CommitPosition position) {
    int own = holds(position.getIndex(), position.getTerm()) ? checkAt(position.getIndex()) : 0;
    return own != 0 && position.getCheck() != 0 && own != position.getCheck();
  }

  private int checkAt(long index) {
    return index > baseIndex ? entry(index).check() : 0;
  }

  /** Whether it is certain that a position is among the entries up to an index. */
  public boolean surelyIncludes(CommitPosition position, long through) {
    return terms.at(position.getIndex()) != null && includes(position, through);
  }

  public StoredEntry entry(long index) {
    return entries.get(Math.toIntExact(index - baseIndex - 1));
  }

  public int termAt(long index) {
    return index == baseIndex ? baseTerm : entry(index).term();
  }

  public boolean holds(long index, int entryTerm) {
    return index >= baseIndex && index <= lastIndex() && termAt(index) == entryTerm;
  }

  /** The size of the entries after one index, up to another. Trimmed ones count for nothing. */
  public long bytesBetween(long after, long through) {
    return bytesThrough(through) - bytesThrough(after);
  }

  /** The one in force, which may not be committed. */
  public Membership membership() {
    return memberships.getLast();
  }

  public Membership membershipAt(long index) {
    int at = memberships.size() - 1;
    while (at > 0 && memberships.get(at).getIndex() > index) {
      at--;
    }
    return memberships.get(at);
  }

  /** The entry that had last changed the voters. */
  public long votersIndexAt(long index) {
    Membership inForce = membershipAt(index);
    return inForce.hasVotersIndex() ? inForce.getVotersIndex() : inForce.getIndex();
  }

  /** The one in force at an index, and all later ones. */
  public List<Membership> membershipsFrom(long index) {
    long first = membershipAt(index).getIndex();
    return memberships.stream().filter(membership -> membership.getIndex() >= first).toList();
  }

  public ByteString body(StoredEntry entry) {
    try {
      return entry.body();
    } catch (IOException e) {
      throw unreadable(entry, e);
    }
  }

  /** Part of an entry, which any loop may read for as long as its segment is kept. */
  public Supplier<byte[]> excerpt(long index, int offset, int length, int crc32c) {
    StoredEntry entry = entry(index);
    ByteString body = entry.cachedBody();
    if (body != null) {
      return body.substring(offset, offset + length)::toByteArray;
    }
    Place place = requireNonNull(entry.place);
    return () -> {
      try {
        return place.readPart(offset, length, crc32c);
      } catch (IOException e) {
        boolean trimmed = place.segment().number() < shared.segments().getFirst().number();
        throw trimmed ? new TrimmedException(place) : unreadable(entry, e);
      }
    };
  }

  /** Appends entries, in place of any from the first one's index on. */
  public void append(List<StoredEntry> fresh) {
    long first = fresh.getFirst().index();
    checkState(first > commit, "entry %s of group %s is committed", first, group);
    if (first <= lastIndex()) {
      entries.subList((int) (first - baseIndex - 1), entries.size()).clear();
      memberships.removeIf(membership -> membership.getIndex() >= first);
      terms.dropFrom(first);
      synced = Math.min(synced, first - 1);
      evicted = Math.min(evicted, first - 1);
      onDurable.run();
    }
    fresh.forEach(this::add);
    write(fresh);
  }

  /** Writes the uncommitted entries again, so that they hold no old segment in place. */
  public void rewriteUncommitted() {
    write(List.copyOf(entries.subList((int) (commit - baseIndex), entries.size())));
  }

  public void commitThrough(long index) {
    if (index > commit) {
      boolean settles = membershipAt(index).getIndex() > commit;
      commit = index;
      if (settles) {
        // After a restart, a removed server must not be waited for.
        var record = new LogRecord(LogRecord.COMMIT, group, lineage, 0, 0, index, ByteString.EMPTY);
        shared.append(List.of(record), loop, _ -> {});
      }
    }
  }

  /** Runs a task once all that was appended before it is synced. */
  public void afterSync(Runnable task) {
    shared.append(List.of(), loop, _ -> task.run());
  }

  /** Lets go of the bodies that can be read from disk, except the newest of those not applied. */
  public void evictBodies(long applied) {
    long last = lastIndex();
    while (evicted < synced
        && (evicted < applied
            || last - evicted > CACHE_ENTRIES
            || bytesBetween(evicted, last) > CACHE_BYTES)) {
      entry(++evicted).evictBody();
    }
  }

  /** The number of the segment that holds an entry, or the largest number if none does. */
  public long segmentOf(long index) {
    Place place = index > baseIndex && index <= lastIndex() ? entry(index).place : null;
    return place == null ? Long.MAX_VALUE : place.segment().number();
  }

  /** The last entry in the segments up to a given one, or the base if they hold none. */
  public long lastIndexIn(long segment) {
    long index = baseIndex;
    while (segmentOf(index + 1) <= segment) {
      index++;
    }
    return index;
  }

  /** Forgets entries that have been applied and released. */
  public void trimThrough(long index) {
    if (index > baseIndex) {
      long inForce = membershipAt(index).getIndex();
      memberships.removeIf(membership -> membership.getIndex() < inForce);
      baseTerm = termAt(index);
      baseBytes = bytesThrough(index);
      entries.subList(0, (int) (index - baseIndex)).clear();
      baseIndex = index;
      evicted = Math.max(evicted, index);
    }
  }

  /** A running total of the entries' sizes. That of a trimmed entry is the base's. */
  public long bytesThrough(long index) {
    return index <= baseIndex ? baseBytes : entry(index).bytesThrough;
  }

  private void add(StoredEntry entry) {
    checkState(entry.index() == lastIndex() + 1, "a gap before entry %s", entry.index());
    entry.bytesThrough = bytesThrough(lastIndex()) + entry.bytes();
    entries.add(entry);
    Membership membership = entry.membership();
    if (membership != null && entry.index() > membership().getIndex()) {
      memberships.add(membership);
    }
    TermStart start = entry.termStart();
    if (start != null) {
      terms.add(start);
    }
  }

  private void write(List<StoredEntry> batch) {
    List<LogRecord> records = new ArrayList<>(batch.size());
    for (StoredEntry entry : batch) {
      int type = entry.kind().getNumber();
      records.add(
          new LogRecord(type, group, lineage, entry.index(), entry.term(), commit, body(entry)));
    }
    shared.append(records, loop, places -> written(batch, places));
  }

  private void written(List<StoredEntry> batch, List<Place> places) {
    for (int i = 0; i < batch.size(); i++) {
      StoredEntry entry = batch.get(i);
      entry.place = places.get(i);
      long index = entry.index();
      // It may have been replaced while it was being written.
      if (index > synced && index <= lastIndex() && entry(index) == entry) {
        synced = index;
      }
    }
    onDurable.run();
    onSynced.run();
  }

  private RuntimeException unreadable(StoredEntry entry, IOException cause) {
    if (cause instanceof DamageException || cause instanceof EOFException) {
      String what =
          "entry %d of group %d cannot be read: %s".formatted(entry.index(), group, cause);
      return readFailed.apply(new DamageException(what));
    }
    return readFailed.apply(cause);
  }
}

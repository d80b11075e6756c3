package squall.core.state.queue;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import squall.core.model.Store;
import squall.core.proto.LaneEntry;
import squall.core.proto.LaneHint;
import squall.core.proto.LaneKey;
import squall.core.proto.Shape;
import squall.core.proto.StoredLane;
import squall.core.proto.StoredLineByAge;
import squall.core.replay.OldAvoidances;
import squall.core.state.ApplyContext;
import squall.core.state.batch.Batch;

/**
 * The batches whose startable jobs are alike. Requeued jobs come first, and then the oldest. Nearly
 * all entries arrive in that order, and form its main line. Those that come late, as after a hold,
 * wait in lines beside it. An entry whose jobs have gone elsewhere stays until it comes first, and
 * is dropped then. Single jobs join with an entry each, so that those of several batches keep their
 * order.
 */
public final class Lane {
  /** Of each kind of side line, so many are compared for the oldest entry. The rest wait behind. */
  private static final int SIDE_LINES = 16;

  /** Where an entry joins. */
  public enum Place {
    HEAD,
    BY_AGE,
    BACK,
    /** At the back, and as if it had just been submitted. */
    AS_NEW
  }

  final long id;
  public final LaneKey key;
  public long waiting;

  /** How many more jobs its sweep's cap lets start. */
  public int room;

  /** The {@linkplain Lengths class} of its next job, if its sweep shows that. */
  public int length;

  /** How many jobs at its head a running job of its sweep may give way to. */
  public int sliceTakers;

  /** About how many jobs at its head have had a lease before. */
  private int requeued;

  /** The entry in which it was last noted as changed. */
  long notedAt;

  /** The entry that made it, or any later one. */
  private final long madeAt;

  private final Store store;
  private final ApplyContext now;
  private LineByArrival main;

  /** How many of the main line's entries have joined at its head. */
  private int atHead;

  /** No entry of the main line is younger. Null if that is not known. */
  private @Nullable LaneEntry youngest;

  // The side lines, of which none is empty. Those by arrival were the main lines of other lanes.
  private final List<LineByArrival> taken = new ArrayList<>(0);
  private final List<LineByAge> late = new ArrayList<>(0);

  Lane(Store store, ApplyContext now, StoredLane stored) {
    this.store = store;
    this.now = now;
    madeAt = now.index;
    id = stored.getId();
    key = stored.getKey();
    waiting = stored.getWaiting();
    room = stored.getRoom();
    length = stored.getLength();
    sliceTakers = stored.getSliceTakers();
    requeued = stored.getRequeued();
    main = new LineByArrival(store, stored);
    atHead = stored.getAtHead();
    youngest = stored.hasYoungest() ? stored.getYoungest() : null;
    stored.getTakenList().forEach(line -> taken.add(new LineByArrival(store, line)));
    stored.getLateList().forEach(line -> late.add(new LineByAge(store, line)));
  }

  StoredLane encode() {
    StoredLane.Builder stored =
        main.encode()
            .setKey(key)
            .setWaiting(waiting)
            .setRoom(room)
            .setLength(length)
            .setSliceTakers(sliceTakers)
            .setRequeued(requeued)
            .setAtHead(atHead);
    taken.forEach(line -> stored.addTaken(line.encode()));
    late.forEach(line -> stored.addLate(line.encode()));
    return (youngest == null ? stored : stored.setYoungest(youngest)).build();
  }

  public Bucket.Kind bucketKind(Batch batch) {
    Shape shape = key.getShape();
    Bucket.Kind kind =
        batch.hasRowSettings()
            ? new Bucket.Kind(
                key.getPriority(),
                false,
                shape.getSuspect(),
                shape.getSlots(),
                shape.getMemoryMib())
            : new Bucket.Kind(key.getPriority(), false, shape.getSuspect(), 0, 0);
    boolean ownSetup =
        batch.holdsSingles()
            || (batch.hasRowImages()
                && !shape.getSetupKey().equals(batch.settings().shape().getSetupKey()));
    return kind.withSetupKey(ownSetup ? shape.getSetupKey() : "")
        .withPlacement(shape.hasPlacement() ? shape.getPlacement() : null)
        .withAvoids(shape.getAvoids())
        .withNeeds(key.getNeeds())
        .withStoredCheckpoint(shape.getStoredCheckpoint());
  }

  public void add(LaneEntry entry, Place place) {
    boolean byAge = now.format >= 10;
    boolean isYoungest =
        main.first() == null || (youngest != null && LineByAge.ORDER.compare(entry, youngest) >= 0);
    if (place == Place.HEAD) {
      main.addFirst(entry);
      atHead += byAge ? 1 : 0;
    } else if (place == Place.BY_AGE && byAge && !isYoungest) {
      ownLateLine().add(entry);
    } else {
      main.addLast(entry);
    }
    youngest = byAge && isYoungest ? entry : youngest;
  }

  public void noteRequeued() {
    requeued++;
  }

  /** A job has been granted. A new one shows that any requeued jobs have gone in other ways. */
  public void noteGranted(boolean wasRequeued) {
    waiting--;
    requeued = wasRequeued ? Math.max(0, requeued - 1) : 0;
  }

  private LineByAge ownLateLine() {
    if (late.isEmpty() || late.getFirst().id != id) {
      late.addFirst(new LineByAge(store, StoredLineByAge.newBuilder().setLane(id).build()));
    }
    return late.getFirst();
  }

  /** Takes all of another lane's jobs, without reading them. That lane is then to be dropped. */
  void takeOver(Lane other) {
    takeHead(other);
    other.taken.addFirst(other.main);
    for (LineByArrival line : other.taken) {
      if (now.format < 10) {
        main.append(line);
      } else if (taken.size() == SIDE_LINES) {
        taken.getLast().append(line);
      } else if (line.first() != null) {
        taken.add(line);
      }
    }
    late.addAll(other.late);
    other.main = new LineByArrival(store, StoredLane.getDefaultInstance());
    other.taken.clear();
    other.late.clear();
    waiting += other.waiting;
    room = other.room;
    length = Math.max(length, other.length);
    requeued += other.requeued;
    other.waiting = 0;
  }

  /** Such entries are not in the order of their age, so they would hold up older ones. */
  private void takeHead(Lane other) {
    List<LaneEntry> head = new ArrayList<>();
    while (other.atHead > 0) {
      head.add(other.first());
      other.removeFirst();
    }
    head.reversed().forEach(entry -> add(entry, Place.HEAD));
  }

  /** A lane with jobs waiting has one, unless it has counted wrongly. */
  public boolean hasEntry() {
    return firstLine().first() != null;
  }

  public long firstBatch() {
    return first().getBatch();
  }

  /** The bucket of the first entry's batch, unless it has none of that entry's jobs left. */
  public @Nullable Bucket firstBucket(Batch batch) {
    Shape shape = key.getShape();
    // A batch's stores only grow, so their number tells whether they are still this lane's.
    int stores = batch.earlierStores.neededBy(shape.getStoredCheckpoint()).size();
    boolean hasLeft =
        (batch.keptApart && key.getSweep() == 0) || stores != shape.getEarlierStoresCount();
    Bucket bucket = hasLeft ? null : OldAvoidances.bucket(batch, bucketKind(batch), now.format);
    return bucket != null && firstStandsForAny(bucket) ? bucket : null;
  }

  public boolean firstStandsForAny(Bucket bucket) {
    int before = first().getBefore();
    return !bucket.jobs().isEmpty() && (before == 0 || bucket.jobs().first() < before);
  }

  public void removeFirst() {
    EntryLine line = firstLine();
    line.removeFirst();
    if (line.equals(main)) {
      atHead = Math.max(0, atHead - 1);
    } else if (line.first() == null) {
      taken.removeIf(line::equals);
      late.removeIf(line::equals);
    }
  }

  private LaneEntry first() {
    return Objects.requireNonNull(firstLine().first());
  }

  private EntryLine firstLine() {
    return atHead > 0 ? main : oldest(oldest(main, taken), late);
  }

  private static EntryLine oldest(EntryLine one, List<? extends EntryLine> others) {
    EntryLine oldest = one;
    for (int i = 0; i < Math.min(others.size(), SIDE_LINES); i++) {
      LaneEntry first = oldest.first();
      if (first == null
          || LineByAge.ORDER.compare(Objects.requireNonNull(others.get(i).first()), first) < 0) {
        oldest = others.get(i);
      }
    }
    return oldest;
  }

  /** Drops the entries that are left, once no jobs are. */
  void discard() {
    main.discard();
    taken.forEach(EntryLine::discard);
    late.forEach(EntryLine::discard);
    taken.clear();
    late.clear();
  }

  /** When the jobs of its first entry were submitted, though they may have left. */
  public long oldestMs() {
    LaneEntry first = firstLine().first();
    return first == null ? 0 : first.getSubmittedMs();
  }

  /** For a server that has the hints of that version, or with 0 none. */
  LaneHint hint(long since) {
    LaneHint.Builder hint = LaneHint.newBuilder();
    if (room != Integer.MAX_VALUE) {
      hint.setSweepRoom(room);
    }
    if (since == 0 || since < madeAt) {
      hint.setKey(key);
    }
    return hint.setId(id)
        .setWaiting(waiting)
        .setLength(length)
        .setSliceTakers(sliceTakers)
        .setRequeued((int) Math.min(waiting, requeued))
        .setStartable(Math.min(waiting, room))
        .setOldestMs(oldestMs())
        .build();
  }

  /** It stands for all of a batch's jobs. */
  public static LaneEntry entry(Batch batch) {
    return entry(batch.id, batch.header().getSubmittedMs(), 0);
  }

  public static LaneEntry entry(long batch, long submittedMs, int before) {
    return LaneEntry.newBuilder()
        .setBatch(batch)
        .setSubmittedMs(submittedMs)
        .setBefore(before)
        .build();
  }

  public long waiting() {
    return waiting;
  }

  public int room() {
    return room;
  }

  public int length() {
    return length;
  }
}

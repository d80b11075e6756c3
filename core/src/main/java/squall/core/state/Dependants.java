package squall.core.state;

import static squall.core.state.Prerequisites.ALL_END;
import static squall.core.state.Prerequisites.ALL_SUCCEED;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.roaringbitmap.RoaringBitmap;
import squall.api.JobSpec;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.model.Store;
import squall.core.proto.Act;
import squall.core.proto.DueEvents;
import squall.core.proto.Endings;
import squall.core.proto.LaneRoom;
import squall.core.proto.Notice;

/**
 * The batches at home here that wait for their {@code after}. Each is stored under the event that
 * it waits for, and costs nothing until the {@link Prerequisites} of that event's partition say
 * that it has happened. All that they say is final, so hearing it twice is harmless.
 *
 * <p>A batch that is freed or released while there is no room for its lanes waits in the same way,
 * for the event that there is.
 */
public final class Dependants {
  /** Ticks do the bulk, so that callers are not held up while a million dependants are freed. */
  private static final int SETTLED_IN_TICK = 200;

  private static final int SETTLED_IN_ENTRY = 16;

  /** In place of a dependant: the partitions in which a spread sweep's event has happened. */
  private static final long PARTS_HEARD = 0;

  /** In place of a prerequisite: its events are the numbers of {@link LaneRoom}. */
  private static final long ROOM = 0;

  private static final byte[] NOTHING = {};

  private final Store store;
  private final Now now;
  private final Batches batches;
  private final Queues queues;
  private final Outbox outbox;
  private final ArrayDeque<DueEvents> due;

  /** The events that this entry is to ask about, by partition and batch. */
  private final Map<Integer, Map<Long, RoaringBitmap>> questions = new TreeMap<>();

  Dependants(
      Store store, Now now, Batches batches, Queues queues, Outbox outbox, List<DueEvents> due) {
    this.store = store;
    this.now = now;
    this.batches = batches;
    this.queues = queues;
    this.outbox = outbox;
    this.due = new ArrayDeque<>(due);
  }

  public Collection<DueEvents> due() {
    return due;
  }

  /** Has a batch wait, if it is blocked. What it names has been seen in all its partitions. */
  public void add(Batch dependant) {
    if (!dependant.blocked) {
      return;
    }
    JobSpec spec = dependant.spec();
    JobId job = JobId.parse(spec.getAfter(), now.partitions);
    if (job != null) {
      store.put(Keys.dependant(job.batch(), job.index(), dependant.id), NOTHING);
      ask(job.partition(now.partitions), job.batch(), job.index());
    } else {
      BatchIds.parseSweep(spec.getAfter(), now.partitions)
          .ifPresent(sweep -> add(dependant, sweep, spec.getAfterAny() ? ALL_END : ALL_SUCCEED));
    }
  }

  private void add(Batch dependant, long sweep, int event) {
    store.put(Keys.dependant(sweep, event, dependant.id), NOTHING);
    byte[] partsHeard = Keys.dependant(sweep, event, PARTS_HEARD);
    if (!BatchIds.isSpread(sweep)) {
      ask(BatchIds.home(sweep), sweep, event);
    } else if (store.get(partsHeard) == null) {
      store.put(partsHeard, NOTHING);
      for (int partition = 0; partition < now.partitions; partition++) {
        ask(partition, sweep, event);
      }
    }
  }

  private void ask(int partition, long batch, int event) {
    questions
        .computeIfAbsent(partition, _ -> new TreeMap<>())
        .computeIfAbsent(batch, _ -> new RoaringBitmap())
        .add(event);
  }

  /** Posts this entry's questions. */
  public void ask() {
    questions.forEach(
        (partition, byBatch) ->
            byBatch.forEach(
                (batch, events) ->
                    outbox.post(
                        Notice.newBuilder()
                            .setTo(partition)
                            .setSweep(batch)
                            .setAwait(Codecs.encode(events)))));
    questions.clear();
  }

  public void hear(long batch, Endings endings, int from) {
    RoaringBitmap succeeded = Codecs.bitmap(endings.getSucceeded());
    RoaringBitmap unsuccessful = Codecs.bitmap(endings.getUnsuccessful());
    if (BatchIds.isSpread(batch)) {
      if (succeeded.contains(ALL_SUCCEED) && !isLastPart(batch, ALL_SUCCEED, from)) {
        succeeded.remove(ALL_SUCCEED);
      }
      if (unsuccessful.contains(ALL_SUCCEED)) {
        store.delete(Keys.dependant(batch, ALL_SUCCEED, PARTS_HEARD));
      }
      boolean partEnded = succeeded.checkedRemove(ALL_END) || unsuccessful.checkedRemove(ALL_END);
      if (partEnded && isLastPart(batch, ALL_END, from)) {
        succeeded.add(ALL_END);
      }
    }
    DueEvents.Builder events = DueEvents.newBuilder().setBatch(batch);
    makeDue(events, succeeded);
    makeDue(
        events.setProblem(endings.getForgotten() ? "was deleted" : "did not succeed"),
        unsuccessful);
  }

  private boolean isLastPart(long sweep, int event, int partition) {
    byte[] key = Keys.dependant(sweep, event, PARTS_HEARD);
    byte[] stored = store.get(key);
    if (stored == null) {
      return false;
    }
    RoaringBitmap heard = Codecs.bitmap(ByteString.copyFrom(stored));
    heard.add(partition);
    if (heard.getCardinality() < now.partitions) {
      store.put(key, Codecs.encode(heard).toByteArray());
      return false;
    }
    store.delete(key);
    return true;
  }

  private void makeDue(DueEvents.Builder batch, RoaringBitmap events) {
    if (!events.isEmpty()) {
      due.add(batch.setEvents(Codecs.encode(events)).build());
    }
  }

  /** Frees or cancels some of those whose wait is over. A batch with many more goes to the back. */
  public void settleSome(boolean inTick, BiConsumer<Batch, Act> act) {
    int room = inTick ? SETTLED_IN_TICK : SETTLED_IN_ENTRY;
    while (room > 0 && !due.isEmpty()) {
      DueEvents.Builder first = due.remove().toBuilder();
      RoaringBitmap events = Codecs.bitmap(first.getEvents());
      while (room > 0 && !events.isEmpty()) {
        int event = events.first();
        LongList found = waitingFor(first, event, room);
        boolean stillNoRoom = false;
        for (long id : found.toLongArray()) {
          store.delete(Keys.dependant(first.getBatch(), event, id));
          Batch dependant = batches.find(id);
          if (dependant != null && dependant.blocked) {
            Act verdict = verdict(dependant.spec(), first.getProblem());
            if (verdict.getVerb() == Verb.VERB_CANCEL || !waitForRoom(dependant)) {
              act.accept(dependant, verdict);
            } else if (first.getBatch() == ROOM) {
              stillNoRoom |= queues.roomNeeded(dependant).getNumber() == event;
            }
          }
          first.setLastDependant(id);
        }
        if (found.size() < room || stillNoRoom) {
          events.remove(event);
          first.clearLastDependant();
        }
        room -= Math.max(1, found.size());
      }
      makeDue(first, events);
    }
  }

  /** Those that wait for room try again, in order, until one still finds none. */
  public void setRoom(LaneRoom room) {
    queues.changeTotals().setLaneRoom(room);
    due.removeIf(events -> events.getBatch() == ROOM);
    makeDue(
        DueEvents.newBuilder().setBatch(ROOM),
        RoaringBitmap.bitmapOfRange(0, LaneRoom.LANE_ROOM_NONE_VALUE));
  }

  /** Blocks a batch whose queued jobs are all held, if there is no room for their lanes. */
  public void beforeRelease(Batch batch) {
    if (!batch.blocked
        && batch.pools.stream().allMatch(pool -> pool.kind().held())
        && waitForRoom(batch)) {
      batch.blocked = true;
      batches.changed(batch);
    }
  }

  /** Returns whether it has to. */
  private boolean waitForRoom(Batch batch) {
    int room = queues.laneRoom().getNumber();
    int needed =
        room == LaneRoom.LANE_ROOM_FOR_ALL_VALUE ? room : queues.roomNeeded(batch).getNumber();
    if (room > needed) {
      store.put(Keys.dependant(ROOM, needed, batch.id), NOTHING);
    }
    return room > needed;
  }

  private LongList waitingFor(DueEvents.Builder events, int event, int limit) {
    LongList found = new LongArrayList();
    store.scan(
        Keys.dependant(events.getBatch(), event, events.getLastDependant() + 1),
        Keys.dependant(events.getBatch(), event, Long.MAX_VALUE),
        (key, _) -> found.add(Keys.lastNumber(key)) && found.size() < limit);
    return found;
  }

  private static Act verdict(JobSpec dependant, String problem) {
    Act.Builder act = Act.newBuilder().setUnblock(true);
    if (!problem.isEmpty() && !dependant.getAfterAny()) {
      act.setVerb(Verb.VERB_CANCEL)
          .setReason("it was to run after " + dependant.getAfter() + ", which " + problem);
    }
    return act.build();
  }
}

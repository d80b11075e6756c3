package squall.core.state.dependencies;

import static squall.core.model.InputRuns.EACH;
import static squall.core.state.dependencies.Prerequisites.ALL;
import static squall.core.state.dependencies.Prerequisites.NEWEST_RUN;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.After;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.model.ObjectName;
import squall.core.model.Store;
import squall.core.proto.Act;
import squall.core.proto.DueEvents;
import squall.core.proto.Endings;
import squall.core.proto.LaneRoom;
import squall.core.proto.SourceRuns;
import squall.core.proto.Waiting;
import squall.core.proto.WebhookEvent;
import squall.core.state.ApplyContext;
import squall.core.state.JobTransitions;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.files.ObjectRecords;
import squall.core.state.queue.Queues;
import squall.core.state.results.WebhookEvents;
import squall.core.state.sweep.Families;

/**
 * The batches here that wait for other jobs. Each is stored under the events that it waits for, and
 * costs nothing until the answer to its {@link Questions} comes. A waiver or a rerun can change an
 * answer, so a batch goes only by one that was given after it came.
 *
 * <p>A batch that is freed or released while there is no room for its lanes waits in the same way,
 * for the event that there is. So does a webhook, under the ID of the batch that it is to hear of.
 */
public final class Dependants {
  /** Ticks do the bulk, so that callers are not held up while a million dependants are freed. */
  private static final int SETTLED_IN_TICK = 200;

  private static final int SETTLED_IN_ENTRY = 16;

  /** In place of a prerequisite: its events are the numbers of {@link LaneRoom}. */
  private static final long ROOM = 0;

  private static final byte[] NOTHING = {};

  private final Store store;
  private final ApplyContext now;
  private final Batches batches;
  private final Families families;
  private final Queues queues;
  private final JobTransitions transitions;
  private final Questions questions;
  private final WebhookEvents webhookEvents;
  private final MixedWaits mixedWaits;
  private final ArrayDeque<DueEvents> due;

  public Dependants(
      Store store,
      ApplyContext now,
      Batches batches,
      Families families,
      Queues queues,
      JobTransitions transitions,
      Questions questions,
      WebhookEvents webhookEvents,
      List<DueEvents> due) {
    this.store = store;
    this.now = now;
    this.batches = batches;
    this.families = families;
    this.queues = queues;
    this.transitions = transitions;
    this.questions = questions;
    this.webhookEvents = webhookEvents;
    mixedWaits = new MixedWaits(store, now, questions, transitions, this::freeEach);
    this.due = new ArrayDeque<>(due);
  }

  public Collection<DueEvents> due() {
    return due;
  }

  /**
   * Has a batch at home here wait, if it is blocked. What it names has been seen in all its
   * partitions.
   */
  public void add(Batch dependant) {
    if (dependant.blocked) {
      List<After> afters = After.of(dependant.spec());
      await(dependant, afters, Countdown.of(afters.size()));
    }
  }

  private void await(Batch dependant, List<After> afters, Countdown countdown) {
    if (afters.size() > 1) {
      store.put(TableKeys.unmet(dependant.id), countdown.encode());
    }
    for (After after : afters) {
      JobId job = JobId.parse(after.id(), now.partitions);
      if (job != null) {
        enlist(job.batch(), job.index(), dependant, after.anyEnd());
        questions.askAboutJobs(job.batch(), RoaringBitmap.bitmapOf(job.index()));
      }
      for (long sweep : BatchIds.parseSweep(after.id(), now.partitions).stream().toArray()) {
        enlist(sweep, ALL, dependant, after.anyEnd());
        questions.askAboutAll(sweep);
      }
    }
  }

  /** Has the webhook of a new batch at home here wait for the sweep, or else for each job. */
  public void addWebhook(Batch batch) {
    String webhook = batch.spec().getNotify();
    if (webhook.isEmpty()) {
      return;
    }
    byte[] waiting = Waiting.newBuilder().setAnyEnd(true).setWebhook(webhook).build().toByteArray();
    if (batch.header().hasSweep()) {
      store.put(TableKeys.dependant(batch.id, ALL, batch.id), waiting);
      questions.askAboutAll(batch.id);
    } else {
      batch.all().stream()
          .forEach(job -> store.put(TableKeys.dependant(batch.id, job, batch.id), waiting));
      questions.askAboutJobs(batch.id, batch.all());
    }
    watchDeadline(batch);
  }

  /** Has a sweep's webhook hear if it is late. Call it when the sweep first has a deadline. */
  public void watchDeadline(Batch batch) {
    String webhook = batch.spec().getNotify();
    if (batch.deadlineMs() != 0 && !webhook.isEmpty()) {
      webhookEvents.add(news(webhook, batch.id, ALL).setKind(WebhookEvent.Kind.KIND_MAY_BE_LATE));
    }
  }

  private static WebhookEvent.Builder news(String webhook, long batch, int event) {
    return WebhookEvent.newBuilder().setWebhook(webhook).setId(idOf(batch, event));
  }

  private static String idOf(long batch, int event) {
    return event == ALL ? BatchIds.sweepText(batch) : new JobId(batch, event).toString();
  }

  /** Has each job of a sweep's part wait, if the sweep has an {@code after_each}. */
  public void addEach(Batch part) {
    if (part.hasAwaiting()) {
      long sweep = BatchIds.parseSweep(part.spec().getAfterEach(), now.partitions).orElseThrow();
      enlist(sweep, EACH, part, false);
      questions.askAboutJobs(sweep, part.all());
    }
  }

  private void enlist(long prerequisite, int event, Batch dependant, boolean anyEnd) {
    Waiting waiting = Waiting.newBuilder().setAsked(questions.next()).setAnyEnd(anyEnd).build();
    store.put(TableKeys.dependant(prerequisite, event, dependant.id), waiting.toByteArray());
  }

  /** Posts this entry's questions. */
  public void ask() {
    questions.send();
  }

  public boolean anyWaits() {
    List<byte[]> keys = new ArrayList<>();
    store.scan(
        TableKeys.DEPENDANTS, TableKeys.after(TableKeys.DEPENDANTS), (key, _) -> !keys.add(key));
    return !keys.isEmpty();
  }

  /** Repeats the questions of some dependants, from a key on, and returns the key to go on from. */
  public Optional<ByteString> askAgain(ByteString from, int limit) {
    List<byte[]> keys = new ArrayList<>();
    store.scan(
        from.toByteArray(),
        TableKeys.after(TableKeys.DEPENDANTS),
        (key, _) -> keys.add(key.clone()) && keys.size() <= limit);
    Map<Long, RoaringBitmap> jobs = new TreeMap<>();
    Set<Long> sweeps = new TreeSet<>();
    for (byte[] key : Iterables.limit(keys, limit)) {
      long prerequisite = TableKeys.dependantsPrerequisite(key);
      int event = TableKeys.dependantsEvent(key);
      if (event == ALL) {
        sweeps.add(prerequisite);
      } else if (event == NEWEST_RUN) {
        questions.askForNewestRun(prerequisite);
      } else if (prerequisite != ROOM) {
        jobs.computeIfAbsent(prerequisite, _ -> new RoaringBitmap())
            .or(
                event == EACH
                    ? awaitingJobs(TableKeys.lastNumber(key))
                    : RoaringBitmap.bitmapOf(event));
      }
    }
    jobs.forEach(questions::askAboutJobs);
    sweeps.forEach(questions::askAgainAboutAll);
    return keys.size() > limit
        ? Optional.of(ByteString.copyFrom(keys.getLast()))
        : Optional.empty();
  }

  private RoaringBitmap awaitingJobs(long sweep) {
    Batch part = batches.find(sweep);
    return part == null ? new RoaringBitmap() : part.awaitingAmong(part.all());
  }

  public void hear(long batch, Endings endings, int from) {
    for (DueEvents events : questions.hear(batch, endings, from)) {
      if (events.getUnjudged()) {
        dropCoveredBy(events);
      }
      due.add(events);
      if (BatchIds.isSweep(batch)
          && !events.getUnjudged()
          && isIndex(Codecs.bitmap(events.getEvents()).first())) {
        makeDue(events.toBuilder().setJobs(events.getEvents()), RoaringBitmap.bitmapOf(EACH));
      }
    }
  }

  private static boolean isIndex(int event) {
    return event != ALL && event != NEWEST_RUN;
  }

  /**
   * Those that need a verdict stay, and each unjudged answer would go through them all again. A
   * later one frees all that earlier ones would. The oldest goes on, so that one reaches the end.
   */
  private void dropCoveredBy(DueEvents latest) {
    RoaringBitmap covered = Codecs.bitmap(latest.getEvents());
    List<DueEvents> earlier =
        due.stream()
            .filter(other -> other.getUnjudged() && other.getBatch() == latest.getBatch())
            .filter(other -> other.getHeard() <= latest.getHeard())
            .filter(other -> RoaringBitmap.intersects(Codecs.bitmap(other.getEvents()), covered))
            .sorted(Comparator.comparingLong(DueEvents::getHeard))
            .toList();
    for (DueEvents other : Iterables.skip(earlier, 1)) {
      due.remove(other);
      makeDue(
          other.toBuilder().clearLastDependant(),
          RoaringBitmap.andNot(Codecs.bitmap(other.getEvents()), covered));
    }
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
        Slice found = new Slice(first, events, room);
        boolean more = found.dependants.size() == room;
        for (var dependant : found.dependants.entrySet()) {
          first.setLastDependant(dependant.getKey());
          if (first.getBatch() == ROOM) {
            more &= tryForRoom(event, dependant.getKey(), act);
          } else if (isAnswered(dependant.getValue(), first)) {
            settle(first, event, dependant.getKey(), dependant.getValue(), act);
          }
        }
        if (!more) {
          events.remove(0L, found.nextEvent);
          first.clearLastDependant();
        }
        room -= Math.max(1, found.dependants.size());
      }
      makeDue(first, events);
    }
  }

  private static boolean isAnswered(Waiting how, DueEvents.Builder events) {
    return how.getAsked() <= events.getHeard() && (how.getAnyEnd() || !events.getUnjudged());
  }

  /** The next few dependants of the first of some events. */
  private final class Slice {
    final Map<Long, Waiting> dependants = new LinkedHashMap<>();

    /** No later event below this has a dependant, so millions of events may take one step. */
    long nextEvent = 1L << Integer.SIZE;

    Slice(DueEvents.Builder due, RoaringBitmap events, int limit) {
      int event = events.first();
      store.scan(
          TableKeys.dependant(due.getBatch(), event, due.getLastDependant() + 1),
          TableKeys.dependant(due.getBatch(), events.last(), Long.MAX_VALUE),
          (key, value) -> {
            if (TableKeys.dependantsEvent(key) != event) {
              nextEvent = Integer.toUnsignedLong(TableKeys.dependantsEvent(key));
              return false;
            }
            dependants.put(TableKeys.lastNumber(key), Codecs.parse(Waiting.parser(), value));
            return dependants.size() < limit;
          });
      if (dependants.size() == limit) {
        nextEvent = Integer.toUnsignedLong(event) + 1;
      }
    }
  }

  private void settle(
      DueEvents.Builder events, int event, long id, Waiting how, BiConsumer<Batch, Act> act) {
    if (!how.getWebhook().isEmpty()) {
      store.delete(TableKeys.dependant(id, event, id));
      boolean passed = events.getProblem().isEmpty() && !events.getUnjudged();
      webhookEvents.add(news(how.getWebhook(), id, event).setPassed(passed));
      return;
    }
    Batch dependant = batches.find(id);
    if (event == EACH && dependant != null) {
      settleEach(events, dependant);
      if (dependant.hasAwaiting()) {
        return;
      }
    }
    store.delete(TableKeys.dependant(events.getBatch(), event, id));
    if (event == EACH) {
      return;
    }
    boolean fails = !events.getProblem().isEmpty() && !how.getAnyEnd();
    if (how.getMixed()) {
      if (dependant != null) {
        String whyNot = fails ? reason(idOf(events.getBatch(), event), events) : "";
        mixedWaits.hear(dependant, events.getBatch(), event, events.getThrough(), whyNot);
      }
      return;
    }
    Countdown countdown = countDown(id, events.getThrough());
    if (dependant == null || !dependant.blocked) {
      return;
    }
    if (fails) {
      String why = reason(idOf(events.getBatch(), event), events);
      act.accept(
          dependant,
          Act.newBuilder().setUnblock(true).setVerb(Verb.VERB_CANCEL).setReason(why).build());
      return;
    }
    if (isSource(events.getBatch(), dependant)) {
      batches.changed(dependant);
      dependant.judgedSources =
          Stream.concat(dependant.judgedSources.stream(), Stream.of(judged(events, event).build()))
              .toList();
    }
    if (countdown.left() == 0
        && !asksAgain(dependant, countdown, idOf(events.getBatch(), event))
        && !waitForRoom(dependant)) {
      act.accept(dependant, unblock(dependant));
    }
  }

  /**
   * A sweep that answered before the last prerequisite may have been rerun since. So the sweeps are
   * all asked again, until two rounds find the same runs.
   */
  private boolean asksAgain(Batch dependant, Countdown round, String last) {
    List<After> sweeps = After.of(dependant.spec()).stream().filter(this::mayBeRerun).toList();
    if (now.format < 10
        || round.foundTheSameRuns()
        || sweeps.stream().allMatch(it -> it.id().equals(last))) {
      return false;
    }
    if (!dependant.judgedSources.isEmpty()) {
      batches.changed(dependant);
      dependant.judgedSources = List.of();
    }
    await(dependant, sweeps, round.again(sweeps.size()));
    return true;
  }

  private boolean mayBeRerun(After after) {
    JobId job = JobId.parse(after.id(), now.partitions);
    return job == null || BatchIds.isSweep(job.batch());
  }

  private boolean isSource(long prerequisite, Batch dependant) {
    return now.format >= 10
        && BatchIds.isSweep(prerequisite)
        && ObjectRecords.sources(dependant.spec()).contains(ObjectName.outputsOf(prerequisite));
  }

  private static SourceRuns.Builder judged(DueEvents.Builder events, int event) {
    return SourceRuns.newBuilder()
        .setSweep(events.getBatch())
        .setEvent(event)
        .setThrough(events.getThrough());
  }

  /** Jobs that are freed get the runs that were judged, unless the same tests have had others. */
  private void settleSource(Batch dependant, SourceRuns judged) {
    batches.changed(dependant);
    Sources own = dependant.changeSources();
    RoaringBitmap jobs = Codecs.bitmap(judged.getJobs());
    for (Batch relative : families.relatives(dependant)) {
      if (relative.id != dependant.id
          && relative.sources != null
          && Families.shareSources(dependant, relative)) {
        own.inherit(relative.sources, judged.getSweep(), judged.getEvent(), jobs);
      }
    }
    own.add(judged);
  }

  private Act unblock(Batch dependant) {
    dependant.judgedSources.forEach(judged -> settleSource(dependant, judged));
    dependant.judgedSources = List.of();
    Act.Builder act = Act.newBuilder().setUnblock(true);
    dependant.sources().stream().filter(it -> it.getEvent() != EACH).forEach(act::addSources);
    return act.build();
  }

  /** For each part of a batch. One that is cancelled instead has used no source. */
  public void beforeUnblock(Batch part, Act unblock) {
    if (judgesEachLater(part)) {
      mixedWaits.forget(part);
      addEach(part);
    }
    if (part.blocked && unblock.getVerb() == Verb.VERB_CANCEL) {
      part.sources = null;
    } else if (part.blocked) {
      unblock.getSourcesList().forEach(runs -> part.changeSources().add(runs));
    }
  }

  private void settleEach(DueEvents.Builder events, Batch part) {
    RoaringBitmap jobs = part.awaitingAmong(Codecs.bitmap(events.getJobs()));
    if (jobs.isEmpty()) {
      return;
    }
    if (!events.getProblem().isEmpty()) {
      String what = "the job with its index in " + BatchIds.sweepText(events.getBatch());
      transitions.cancel(part, jobs, reason(what, events));
    } else if (!judgesEachLater(part)) {
      SourceRuns partners = judged(events, EACH).setJobs(Codecs.encode(jobs)).build();
      if (mixedWaits.covers(part)) {
        mixedWaits.partnersPassed(part, partners);
      } else {
        freeEach(part, partners);
      }
    }
  }

  private void freeEach(Batch part, SourceRuns partners) {
    if (isSource(partners.getSweep(), part)) {
      settleSource(part, partners);
    }
    beforeRelease(part);
    transitions.reclassify(
        part, Codecs.bitmap(partners.getJobs()), kind -> kind.withAwaiting(false));
  }

  public void deleted(Batch batch) {
    mixedWaits.forget(batch);
  }

  /** A job that has passed may be rerun while the part's other prerequisites run. */
  private boolean judgesEachLater(Batch part) {
    return now.format >= 10 && part.blocked && !After.of(part.spec()).isEmpty();
  }

  private static String reason(String prerequisite, DueEvents.Builder events) {
    return "it was to run after " + prerequisite + ", which " + events.getProblem();
  }

  /** One of a batch's prerequisites has ended. */
  private Countdown countDown(long dependant, long newestRun) {
    byte[] stored = store.get(TableKeys.unmet(dependant));
    Countdown next = (stored == null ? Countdown.of(1) : Countdown.decode(stored)).after(newestRun);
    if (next.left() > 0 && !next.equals(Countdown.of(1))) {
      store.put(TableKeys.unmet(dependant), next.encode());
    } else if (stored != null) {
      store.delete(TableKeys.unmet(dependant));
    }
    return next;
  }

  /** Returns false if it waits again for the same room, as those behind it would. */
  private boolean tryForRoom(int event, long id, BiConsumer<Batch, Act> act) {
    store.delete(TableKeys.dependant(ROOM, event, id));
    Batch dependant = batches.find(id);
    if (dependant == null || !dependant.blocked) {
      return true;
    }
    if (waitForRoom(dependant)) {
      return queues.roomNeeded(dependant).getNumber() != event;
    }
    act.accept(dependant, unblock(dependant));
    return true;
  }

  /** Those that wait for room try again, in order, until one still finds none. */
  public void setRoom(LaneRoom room) {
    queues.changeTotals().setLaneRoom(room);
    due.removeIf(events -> events.getBatch() == ROOM);
    makeDue(
        DueEvents.newBuilder().setBatch(ROOM),
        RoaringBitmap.bitmapOfRange(0, LaneRoom.LANE_ROOM_NONE_VALUE));
  }

  /** Blocks a batch that has no job in a lane, if there is no room for its lanes. */
  public void beforeRelease(Batch batch) {
    if (!batch.blocked
        && batch.buckets.stream().noneMatch(bucket -> batch.isStartable(bucket.kind()))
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
      store.put(TableKeys.dependant(ROOM, needed, batch.id), NOTHING);
    }
    return room > needed;
  }
}

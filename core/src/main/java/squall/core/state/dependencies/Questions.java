package squall.core.state.dependencies;

import static squall.core.state.dependencies.Prerequisites.ALL;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.IndexRanges;
import squall.core.model.Store;
import squall.core.proto.DueEvents;
import squall.core.proto.Endings;
import squall.core.proto.Notice;
import squall.core.proto.Round;
import squall.core.proto.RoundOrBuilder;
import squall.core.state.ApplyContext;
import squall.core.state.NoticeOutbox;
import squall.core.state.TableKeys;

/**
 * Asks the {@link Prerequisites} of other partitions about events, and puts their answers together.
 *
 * <p>A waiver or a rerun can change how a spread sweep's part stands while other parts still run.
 * So all parts are asked in <i>rounds</i>, and only a round in which none had to wait decides. They
 * must also know of as many reruns, or one of those is still on its way, or was lost.
 *
 * <p>After a loss, an event may have happened and be <i>unjudged</i>. That frees only those who
 * need no verdict, and the question stays open.
 */
public final class Questions {
  /** After so many rounds with no notice on its way, nothing will bring a missing rerun back. */
  private static final int MOST_UNEVEN_ROUNDS = 1_000;

  private final Store store;
  private final ApplyContext now;
  private final NoticeOutbox outbox;

  /** The events that this entry is to ask about, by partition and batch. */
  private final Map<Integer, Map<Long, RoaringBitmap>> unsent = new TreeMap<>();

  public Questions(Store store, ApplyContext now, NoticeOutbox outbox) {
    this.store = store;
    this.now = now;
    this.outbox = outbox;
  }

  /** A partition that has heard a notice from this number on answers later than now. */
  long next() {
    return outbox.nextSequence();
  }

  void askAboutJobs(long batch, RoaringBitmap indexes) {
    int home = BatchIds.home(batch);
    if (!BatchIds.isSpread(batch)) {
      ask(home, batch, indexes);
      return;
    }
    for (int partition = 0; partition < now.partitions; partition++) {
      ask(partition, batch, IndexRanges.share(indexes, home, partition, now.partitions));
    }
  }

  /** Every rerun has its original's home. */
  void askForNewestRun(long sweep) {
    ask(BatchIds.home(sweep), sweep, RoaringBitmap.bitmapOf(Prerequisites.NEWEST_RUN));
  }

  void askAboutAll(long sweep) {
    if (!BatchIds.isSpread(sweep)) {
      ask(BatchIds.home(sweep), sweep, RoaringBitmap.bitmapOf(ALL));
      return;
    }
    byte[] stored = store.get(TableKeys.round(sweep));
    if (stored == null) {
      beginRound(sweep, 0);
      return;
    }
    Round round = Codecs.parse(Round.parser(), stored);
    if (hasAllAnswers(round)) {
      beginRound(sweep, 0);
    } else if (!round.getJoined() && next() > round.getAsked()) {
      store.put(TableKeys.round(sweep), round.toBuilder().setJoined(true).build().toByteArray());
    }
  }

  /** The same, but gives up the round that is under way, whose answers may never come. */
  void askAgainAboutAll(long sweep) {
    store.delete(TableKeys.round(sweep));
    askAboutAll(sweep);
  }

  /** Such a round is kept only while it lacks a verdict. */
  private boolean hasAllAnswers(RoundOrBuilder round) {
    return round.getAnswers() >= now.partitions;
  }

  private void beginRound(long sweep, int unevenBefore) {
    Round.Builder round = Round.newBuilder().setAsked(next()).setUnevenBefore(unevenBefore);
    if (now.format >= 4) {
      IntStream.range(0, now.partitions).forEach(round::addSilent);
    }
    store.put(TableKeys.round(sweep), round.build().toByteArray());
    for (int partition = 0; partition < now.partitions; partition++) {
      ask(partition, sweep, RoaringBitmap.bitmapOf(ALL));
    }
  }

  private void ask(int partition, long batch, RoaringBitmap events) {
    if (!events.isEmpty()) {
      unsent
          .computeIfAbsent(partition, _ -> new TreeMap<>())
          .computeIfAbsent(batch, _ -> new RoaringBitmap())
          .or(events);
    }
  }

  /** Posts this entry's questions. */
  void send() {
    unsent.forEach(
        (partition, byBatch) ->
            byBatch.forEach(
                (batch, events) ->
                    outbox.post(
                        Notice.newBuilder()
                            .setTo(partition)
                            .setSweep(batch)
                            .setAwait(Codecs.encode(events)))));
    unsent.clear();
  }

  /** Returns the events that an answer decides. */
  List<DueEvents> hear(long batch, Endings endings, int from) {
    RoaringBitmap good = Codecs.bitmap(endings.getSucceeded());
    RoaringBitmap bad = Codecs.bitmap(endings.getUnsuccessful());
    RoaringBitmap unjudged = Codecs.bitmap(endings.getUnjudged());
    String problem = endings.getForgotten() ? "was deleted" : "did not succeed";
    List<DueEvents> decided = new ArrayList<>();
    if (BatchIds.isSpread(batch)) {
      boolean partFailed = bad.checkedRemove(ALL);
      boolean judged = partFailed || good.checkedRemove(ALL);
      if (judged || unjudged.checkedRemove(ALL)) {
        hearPart(batch, judged, partFailed ? problem : "", endings, from, decided);
      }
    }
    decide(batch, good, true, "", endings.getHeard(), decided);
    decide(batch, bad, true, problem, endings.getHeard(), decided);
    decide(batch, unjudged, false, "", endings.getHeard(), decided);

    // In a round that decides, each part has the same reruns.
    decided.replaceAll(events -> events.toBuilder().setThrough(endings.getThrough()).build());
    return decided;
  }

  /** A round counts each partition once, and no answer that was given before its question came. */
  private void hearPart(
      long sweep,
      boolean judged,
      String problem,
      Endings endings,
      int from,
      List<DueEvents> decided) {
    byte[] stored = store.get(TableKeys.round(sweep));
    if (stored == null) {
      return;
    }
    Round.Builder round = Codecs.parse(Round.parser(), stored).toBuilder();
    if (judged && round.getUnjudgedList().contains(from)) {
      beginRound(sweep, 0);
      return;
    }
    if (round.getSilentCount() > 0) {
      List<Integer> silent = new ArrayList<>(round.getSilentList());
      if (endings.getHeard() < round.getAsked() || !silent.remove(Integer.valueOf(from))) {
        return;
      }
      round.clearSilent().addAllSilent(silent);
    } else if (!judged || hasAllAnswers(round)) {
      return;
    }
    if (!judged) {
      round.addUnjudged(from);
    }
    boolean waited = endings.getWaited();
    round.setAnswers(round.getAnswers() + 1).setWaited(round.getWaited() || waited);
    round.setSending(round.getSending() || endings.getSending());
    if (!problem.isEmpty()) {
      round.setProblem(problem);
    }
    if (endings.getMembers() > 0) {
      boolean differs = round.getMembers() > 0 && round.getMembers() != endings.getMembers();
      round.setUneven(round.getUneven() || differs).setMembers(endings.getMembers());
    }
    if (!hasAllAnswers(round)) {
      store.put(TableKeys.round(sweep), round.build().toByteArray());
      return;
    }
    store.delete(TableKeys.round(sweep));
    if (round.getUneven() && !round.getWaited()) {
      if (round.getUnevenBefore() < MOST_UNEVEN_ROUNDS) {
        beginRound(sweep, round.getUnevenBefore() + (round.getSending() ? 0 : 1));
        return;
      }
      round.setProblem("has a rerun that was partly lost with a server");
    }
    boolean allJudged = round.getUnjudgedCount() == 0;
    if (!round.getWaited()) {
      decide(
          sweep,
          RoaringBitmap.bitmapOf(ALL),
          allJudged,
          round.getProblem(),
          round.getAsked(),
          decided);
    }

    if (round.getWaited() || round.getJoined()) {
      beginRound(sweep, 0);
    } else if (!allJudged) {
      store.put(TableKeys.round(sweep), round.build().toByteArray());
    }
  }

  private static void decide(
      long batch,
      RoaringBitmap events,
      boolean judged,
      String problem,
      long heard,
      List<DueEvents> decided) {
    if (!events.isEmpty()) {
      DueEvents.Builder due = DueEvents.newBuilder().setBatch(batch).setProblem(problem);
      decided.add(
          due.setUnjudged(!judged).setHeard(heard).setEvents(Codecs.encode(events)).build());
    }
  }
}

package squall.core.state.dependencies;

import static squall.core.state.dependencies.Prerequisites.ALL;
import static squall.core.state.dependencies.Prerequisites.NEWEST_RUN;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.roaringbitmap.RoaringBitmap;
import squall.api.After;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.model.Store;
import squall.core.proto.MixedWait;
import squall.core.proto.SourceRuns;
import squall.core.proto.Waiting;
import squall.core.state.ApplyContext;
import squall.core.state.JobTransitions;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;

/**
 * Frees the jobs of sweeps that have both an {@code after} and an {@code after_each}. The first has
 * passed by the time that a job's <i>partner</i>, the job with its index, does. But it may have
 * been rerun meanwhile, and only a rerun can undo a pass.
 *
 * <p>So before a part frees some jobs, it asks the home of each sweep in its {@code after} for the
 * newest run. If those are the runs that it has judged, the jobs go. Otherwise it waits for a new
 * verdict, and then asks about their partners again, which may have been rerun in turn. One round
 * of questions is under way at a time, and frees only jobs that were ready before it began.
 */
public final class MixedWaits {
  private final Store store;
  private final ApplyContext now;
  private final Questions questions;
  private final JobTransitions transitions;
  private final BiConsumer<Batch, SourceRuns> free;

  /** {@code free} takes jobs that may start, with the newest run of their partners. */
  MixedWaits(
      Store store,
      ApplyContext now,
      Questions questions,
      JobTransitions transitions,
      BiConsumer<Batch, SourceRuns> free) {
    this.store = store;
    this.now = now;
    this.questions = questions;
    this.transitions = transitions;
    this.free = free;
  }

  private record Event(long sweep, int number) {
    boolean is(SourceRuns named) {
      return named.getSweep() == sweep && named.getEvent() == number;
    }

    SourceRuns.Builder encode() {
      return SourceRuns.newBuilder().setSweep(sweep).setEvent(number);
    }
  }

  boolean covers(Batch part) {
    return now.format >= 11 && !part.spec().getAfterEach().isEmpty() && !afters(part).isEmpty();
  }

  /** The partners of some jobs have passed. */
  void partnersPassed(Batch part, SourceRuns partners) {
    MixedWait.Builder wait = read(part);
    Sources ready = new Sources(wait.getReadyList());
    ready.add(partners);
    wait.clearReady().addAllReady(ready.encode());
    goOn(part, wait);
  }

  /**
   * Takes the answer to one of this class's questions.
   *
   * @param whyNot why the jobs cannot run, or empty
   */
  void hear(Batch part, long sweep, int number, long newestRun, String whyNot) {
    MixedWait.Builder wait = read(part);
    Event event = new Event(sweep, number);
    List<SourceRuns> others = wait.getOpenList().stream().filter(it -> !event.is(it)).toList();
    if (part.blocked || others.size() == wait.getOpenCount()) {
      return;
    }
    wait.clearOpen().addAllOpen(others);
    if (number == NEWEST_RUN) {
      hearNewestRun(part, wait, sweep, newestRun);
    } else if (!whyNot.isEmpty()) {
      // A waiver or another rerun may yet mend it for the jobs whose partners still run.
      transitions.cancel(part, part.awaitingAmong(jobsOf(wait.getAskedList())), whyNot);
      wait.clearAsked().clearOpen().clearJudged();
    } else {
      wait.addJudged(event.encode().setThrough(newestRun));
      if (others.isEmpty()) {
        askAboutPartnersAgain(part, wait);
      }
    }
    goOn(part, wait);
  }

  /** For a part that is deleted, or that asks about all its jobs anew. */
  void forget(Batch part) {
    if (covers(part)) {
      store.delete(TableKeys.mixedWait(part.id));
    }
  }

  private void hearNewestRun(Batch part, MixedWait.Builder wait, long sweep, long newestRun) {
    if (wait.getJudgedList().stream()
        .anyMatch(judged -> judged.getSweep() == sweep && judged.getThrough() != newestRun)) {
      askForVerdicts(part, wait);
    } else if (wait.getOpenCount() == 0) {
      for (SourceRuns partners : wait.getAskedList()) {
        RoaringBitmap jobs = part.awaitingAmong(Codecs.bitmap(partners.getJobs()));
        if (!jobs.isEmpty()) {
          free.accept(part, partners.toBuilder().setJobs(Codecs.encode(jobs)).build());
        }
      }
      wait.clearAsked();
    }
  }

  /** Begins the next round if none is under way and some jobs are ready, and stores the wait. */
  private void goOn(Batch part, MixedWait.Builder wait) {
    if (wait.getOpenCount() == 0 && wait.getReadyCount() > 0 && !part.blocked) {
      wait.addAllAsked(wait.getReadyList()).clearReady();
      if (wait.getJudgedCount() == 0) {
        askForVerdicts(part, wait);
      } else {
        afters(part).keySet().stream()
            .map(after -> new Event(after.sweep, NEWEST_RUN))
            .distinct()
            .forEach(event -> ask(part, wait, event, true));
      }
    }
    store.put(TableKeys.mixedWait(part.id), wait.build().toByteArray());
  }

  private void askForVerdicts(Batch part, MixedWait.Builder wait) {
    wait.clearOpen().clearJudged();
    afters(part).forEach((event, anyEnd) -> ask(part, wait, event, anyEnd));
  }

  private void ask(Batch part, MixedWait.Builder wait, Event event, boolean anyEnd) {
    Waiting.Builder how = Waiting.newBuilder().setAsked(questions.next()).setAnyEnd(anyEnd);
    store.put(
        TableKeys.dependant(event.sweep, event.number, part.id),
        how.setMixed(true).build().toByteArray());
    wait.addOpen(event.encode());
    switch (event.number) {
      case NEWEST_RUN -> questions.askForNewestRun(event.sweep);
      case ALL -> questions.askAboutAll(event.sweep);
      default -> questions.askAboutJobs(event.sweep, RoaringBitmap.bitmapOf(event.number));
    }
  }

  private void askAboutPartnersAgain(Batch part, MixedWait.Builder wait) {
    long partners = BatchIds.parseSweep(part.spec().getAfterEach(), now.partitions).orElseThrow();
    questions.askAboutJobs(
        partners, RoaringBitmap.or(jobsOf(wait.getAskedList()), jobsOf(wait.getReadyList())));
    wait.clearAsked().clearReady();
  }

  private static RoaringBitmap jobsOf(List<SourceRuns> partners) {
    return RoaringBitmap.or(partners.stream().map(it -> Codecs.bitmap(it.getJobs())).iterator());
  }

  /** What it is after that can be rerun, and whether each need only end. */
  private Map<Event, Boolean> afters(Batch part) {
    Map<Event, Boolean> events = new LinkedHashMap<>();
    for (After after : After.of(part.spec())) {
      JobId job = JobId.parse(after.id(), now.partitions);
      if (job != null && BatchIds.isSweep(job.batch())) {
        events.merge(new Event(job.batch(), job.index()), after.anyEnd(), Boolean::logicalAnd);
      }
      BatchIds.parseSweep(after.id(), now.partitions)
          .ifPresent(
              sweep -> events.merge(new Event(sweep, ALL), after.anyEnd(), Boolean::logicalAnd));
    }
    return events;
  }

  private MixedWait.Builder read(Batch part) {
    byte[] stored = store.get(TableKeys.mixedWait(part.id));
    return stored == null
        ? MixedWait.newBuilder()
        : Codecs.parse(MixedWait.parser(), stored).toBuilder();
  }
}

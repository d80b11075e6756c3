package squall.rig.run;

import java.io.IOException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import squall.api.Attempt;
import squall.api.Job;
import squall.rig.check.Checker;
import squall.rig.check.Zones;
import squall.rig.history.Event;
import squall.rig.history.ServerChange;
import squall.rig.part.Part;
import squall.rig.part.PartId;
import squall.rig.part.RunClock;
import squall.rig.part.Script;
import squall.rig.score.Scorekeeper;

/** Feeds all that is delivered to the checker and the scorekeeper. One thread owns all three. */
final class Referee {
  /** How long events wait for earlier ones from other parts. */
  private static final long SORTING_MS = 500;

  private static final long POLL_MS = 20;
  private static final int DELIVERIES_IN_STEP = 256;

  final Checker checker;
  final Scorekeeper score;
  private final Script script;
  private final RunClock clock;
  private final Cast cast;
  private final BlockingQueue<Delivery> deliveries;
  private final AcceptedIds accepted;
  private final Observer observer;
  private final Commits commits;
  private final Sorter sorter = new Sorter();
  private final Set<PartId> playing;
  private boolean mustHaveEnded;
  private long readBack;

  Referee(
      Script script,
      Cast cast,
      Zones zones,
      Commits commits,
      BlockingQueue<Delivery> deliveries,
      AcceptedIds accepted,
      Observer observer) {
    this.script = script;
    this.clock = script.clock();
    this.cast = cast;
    this.deliveries = deliveries;
    this.accepted = accepted;
    this.observer = observer;
    this.commits = commits;
    playing = new HashSet<>(cast.parts());
    score = new Scorekeeper(script.scenario(), script.cluster().servers(), observer::fault);
    // With three replicas of each partition, any two zones may hold the majority of one.
    int tolerated = script.cluster().servers().size() < 3 ? 0 : 1;
    checker = new Checker(cast.skewMs(), tolerated, zones, score);
  }

  /** Deals with what has arrived, or waits a moment. Returns whether nothing was left. */
  boolean step() throws InterruptedException {
    Delivery delivery = deliveries.poll(POLL_MS, TimeUnit.MILLISECONDS);
    long upToMs = clock.nowMs();
    for (int count = 1; delivery != null; count++) {
      take(delivery);
      if (delivery instanceof Delivery.Events events) {
        upToMs = events.arrivedMs();
        score.checkerLag(upToMs, clock.nowMs() - upToMs);
      }
      delivery = count < DELIVERIES_IN_STEP ? deliveries.poll() : null;
    }
    sorter.release(upToMs - SORTING_MS, this::judge);
    return deliveries.isEmpty();
  }

  void add(List<Event> events) {
    sorter.add(events);
  }

  /** Judges all that has arrived, without waiting for more. */
  void flush() {
    sorter.release(clock.nowMs() + SORTING_MS, this::judge);
  }

  long playing(Predicate<PartId> which) {
    return playing.stream().filter(which).count();
  }

  /** Reads every accepted job, and returns how many it read. */
  long readBack(boolean drained) throws IOException, InterruptedException {
    mustHaveEnded = drained;
    read(checker.orphansUnseen().iterator(), BulkReader.Purpose.ATTEMPTS);
    read(accepted.all(), BulkReader.Purpose.READ_BACK);
    return readBack;
  }

  private void read(Iterator<String> ids, BulkReader.Purpose purpose) throws InterruptedException {
    try (BulkReader reader = new BulkReader(script, purpose, deliveries)) {
      reader.start(ids);
      for (boolean done = false; !done; ) {
        boolean idle = reader.isIdle();
        done = step() && idle;
      }
    }
  }

  private void take(Delivery delivery) {
    switch (delivery) {
      case Delivery.Events(var events, _) -> sorter.add(events);
      case Delivery.Page(var reads, var last) when last -> {
        checker.readBack(reads, mustHaveEnded);
        readBack += reads.size();
      }
      case Delivery.Page(var reads, _) -> checker.accept(reads);
      case Delivery.Attempts(var jobs) -> jobs.forEach(this::noteAttempts);
      case Delivery.Unreadable(var jobs, var cause) -> checker.unreadable(jobs.getFirst(), cause);
      case Delivery.PollFailed(var atMs) -> checker.pollFailed(atMs);
      case Delivery.PartEnded(var part, var lost, var lastHeardMs) -> {
        playing.remove(part);
        if (lost) {
          lose(part, lastHeardMs);
        }
      }
    }
  }

  private void noteAttempts(Job job) {
    for (Attempt attempt : job.getAttemptsList()) {
      if (attempt.getEndedMs() > 0) {
        long endedMs = attempt.getEndedMs() - clock.startUnixMs();
        long committedMs = commits.doneByMs(job.getId(), endedMs + cast.skewMs());
        checker.attemptRecorded(job.getId(), attempt.getEpoch(), endedMs, committedMs);
      }
    }
  }

  private void judge(List<Event> events) {
    checker.accept(events);
    for (Event event : events) {
      score.accept(event);
      commits.accept(event);
      if (event.hasBatch()) {
        accepted.add(event.getBatch().getJobsList());
      }
    }
  }

  private void lose(PartId part, long lastHeardMs) {
    flush();
    score.partLost(part.toString());
    observer.note("Lost part " + part + ", last heard at " + lastHeardMs / 1000 + " s.");
    if (cast.local()) {
      score.trouble("Part " + part + " of the rig stopped. Its log says why.");
    }
    switch (part.role()) {
      case FLEET ->
          checker.machinesLost(part::owns, lastHeardMs, lastHeardMs + Part.STOPPED_AFTER_MS);
      case CLIENTS -> checker.clientsLost();
      case SERVER -> {
        ServerChange.Builder change =
            ServerChange.newBuilder()
                .setKind(ServerChange.Kind.KIND_DOWN)
                .setName(script.cluster().servers().get(part.number() - 1).toString())
                .setWhat("lost, with its part of the rig");
        judge(List.of(Event.newBuilder().setAtMs(lastHeardMs).setServer(change).build()));
      }
    }
  }
}

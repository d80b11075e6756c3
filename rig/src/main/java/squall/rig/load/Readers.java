package squall.rig.load;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import squall.api.Job;
import squall.client.SquallClient;
import squall.client.SquallException;
import squall.rig.check.Evidence;
import squall.rig.history.Event;
import squall.rig.history.Read;
import squall.rig.part.PartId;
import squall.rig.scenario.Scenario;
import squall.rig.scenario.Seeds;

/** One part's status reads. Each goes out when it is due, whatever became of those before it. */
final class Readers {
  private static final int KNOWN_JOBS = 100_000;
  private static final int MAX_UNANSWERED = 50_000;
  private static final long RETRY_MS = 200;

  /** A submitter's latest submission or cancel. */
  record Own(String job, boolean cancelled) {
    static final Own NONE = new Own("", false);
  }

  private final Desk desk;
  private final Scenario scenario;
  private final double perMs;
  private final List<Submitter> submitters;
  private final RandomGenerator random;
  private final List<SquallClient> clients;

  /** An even sample of all the jobs accepted so far. */
  private final List<String> known = new ArrayList<>();

  private long everKnown;
  private int unanswered;

  Readers(Desk desk, PartId part, List<Submitter> submitters) {
    this.desk = desk;
    this.submitters = submitters;
    scenario = desk.script.scenario();
    perMs = scenario.readers().perMs() / part.count();
    random = Seeds.random(scenario.seed(), "readers " + part);
    clients =
        IntStream.range(0, desk.script.cluster().servers().size())
            .mapToObj(server -> desk.connect(server, (_, _, _) -> {}))
            .toList();
  }

  void start() {
    if (perMs > 0) {
      planAfter(0);
    }
  }

  void know(String job) {
    long place = random.nextLong(++everKnown);
    if (known.size() < KNOWN_JOBS) {
      known.add(job);
    } else if (place < KNOWN_JOBS) {
      known.set((int) place, job);
    }
  }

  Event.Builder seen(Job job, long sentMs, Own own) {
    Event.Builder event = Evidence.read(job, sentMs, desk.nowMs());
    if (own.cancelled()) {
      event.getReadBuilder().setOwn(Read.Own.OWN_CANCEL);
    }
    return event;
  }

  /** Deals with the failure of a call about a job that was accepted. */
  void failed(String job, long sentMs, SquallException failure, Runnable again) {
    if (failure.code() == Status.Code.NOT_FOUND) {
      desk.record(seen(Job.newBuilder().setId(job).build(), sentMs, Own.NONE));
    } else if (failure.isTemporary()) {
      desk.at(desk.nowMs() + RETRY_MS, again);
    } else {
      desk.trouble("A call about a job failed: " + failure.getMessage());
    }
  }

  private void planAfter(double lastMs) {
    double dueMs = lastMs + Seeds.nextGapMs(random, perMs);
    if (dueMs < scenario.durationMs()) {
      desk.at(
          (long) dueMs,
          () -> {
            planAfter(dueMs);
            if (!known.isEmpty() && unanswered < MAX_UNANSWERED) {
              readOne((long) dueMs);
            }
          });
    }
  }

  private void readOne(long dueMs) {
    Submitter submitter = pick(submitters);
    if (random.nextDouble() < scenario.readers().own() && !submitter.latest().equals(Own.NONE)) {
      read(submitter.client(), submitter.latest(), dueMs);
    } else {
      read(pick(clients), new Own(pick(known), false), dueMs);
    }
  }

  /** A read that the client gives up on is timed up to then, and not repeated. */
  private void read(SquallClient client, Own own, long dueMs) {
    long sentMs = desk.nowMs();
    unanswered++;
    desk.when(
        client.jobAsync(own.job()),
        job -> {
          unanswered--;
          Event.Builder event = seen(job, sentMs, own);
          event.getReadBuilder().setDueMs(dueMs);
          desk.record(event);
        },
        failure -> {
          unanswered--;
          desk.record(Event.newBuilder().setAtMs(desk.nowMs()).setReadFailedDueMs(dueMs));
          failed(own.job(), sentMs, failure, () -> {});
        });
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

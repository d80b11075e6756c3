package squall.rig.load;

import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import squall.api.Job;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.client.ServerUrl;
import squall.client.SquallClient;
import squall.client.SquallException;
import squall.rig.check.Evidence;
import squall.rig.history.Batch;
import squall.rig.history.Event;
import squall.rig.history.Mark;
import squall.rig.scenario.Seeds;
import squall.rig.scenario.Source;
import squall.rig.scenario.Workload;
import squall.rig.trace.Trace;
import squall.rig.traffic.KnownJobs;

/**
 * One client of one source. A stream's batch goes out when it is due, whatever became of those
 * before it. A bulk, and batches that are being repeated, go out a few at a time.
 */
final class Submitter {
  private static final int REPEATS_AT_ONCE = 4;
  private static final int JOBS_IN_RECORD = 1000;
  private static final long LEAST_WAIT_MS = 100;

  private final Desk desk;
  private final Source source;
  private final int place;
  private final KnownJobs known;
  private final int numberInPart;
  private final Workload workload;
  private final RandomGenerator random;
  private final long runId;
  private final SquallClient client;
  private final Map<String, Submission> unsettled = new HashMap<>();
  private final ArrayDeque<Submission> waiting = new ArrayDeque<>();
  private int lanesInUse;

  /**
   * Makes a submitter that has not started.
   *
   * @param place its number among its source's submitters
   * @param number its number among all submitters
   */
  Submitter(Desk desk, Source source, int place, int number, int numberInPart, KnownJobs known) {
    this.desk = desk;
    this.source = source;
    this.place = place;
    this.numberInPart = numberInPart;
    this.known = known;
    workload = new Workload(source);
    random = Seeds.random(desk.script.scenario().seed(), source.name() + " " + place);
    runId = desk.runId;
    client = desk.connect(number, this::onFailedAttempt);
  }

  void start() {
    if (source.jobsPerMs() > 0) {
      planBatchAfter((double) source.startMs());
    } else if (source.startMs() <= source.endMs()) {
      desk.at(source.startMs(), this::offerBulk);
    }
    desk.at(source.endMs() + 1, this::giveUpWaiting);
  }

  boolean isDone() {
    return unsettled.isEmpty();
  }

  void giveUpAll() {
    List.copyOf(unsettled.values()).forEach(this::giveUp);
  }

  private void planBatchAfter(double lastMs) {
    double batchesPerMs = source.jobsPerMs() / source.batch() / source.submitters();
    double dueMs = lastMs + Seeds.nextGapMs(random, batchesPerMs);
    if (dueMs < source.endMs()) {
      desk.at(
          (long) dueMs,
          () -> {
            send(offer(source.queues().draw(random), source.batch(), (long) dueMs), false);
            planBatchAfter(dueMs);
          });
    }
  }

  private void offerBulk() {
    int pieces =
        source.sweep() ? source.queues().size() : Math.ceilDiv(source.count(), source.batch());
    for (int piece = place; piece < pieces; piece += source.submitters()) {
      int queue = source.sweep() ? piece : source.queues().draw(random);
      int count =
          source.sweep()
              ? source.queues().portion(piece, source.count())
              : Math.min(source.batch(), source.count() - piece * source.batch());
      if (count > 0) {
        waiting.add(offer(queue, count, source.startMs()));
      }
    }
    sendWaiting();
  }

  private Submission offer(int queue, int count, long dueMs) {
    Submission submission =
        new Submission(runId, random.nextLong(), queue, count, source.sweep(), dueMs);
    unsettled.put(submission.key, submission);
    record(step(submission, Batch.Step.STEP_OFFERED));
    return submission;
  }

  private void sendWaiting() {
    while (lanesInUse < REPEATS_AT_ONCE && !waiting.isEmpty()) {
      lanesInUse++;
      send(waiting.remove(), true);
    }
  }

  private void send(Submission submission, boolean inLane) {
    submission.inFlight = true;
    desk.when(
        submission.send(client, workload),
        ids -> {
          accepted(submission, ids);
          lanesInUse -= inLane ? 1 : 0;
          sendWaiting();
        },
        failure -> failed(submission, failure, inLane));
  }

  private void failed(Submission submission, SquallException failure, boolean inLane) {
    submission.inFlight = false;
    submission.inDoubt |= failure.code() != Status.Code.RESOURCE_EXHAUSTED;
    if (!failure.isTemporary()) {
      desk.trouble("A submission failed: " + failure.getMessage());
    }
    long hintMs = failure.retryAfter().orElse(Duration.ZERO).toMillis();
    long againMs = desk.nowMs() + Math.max(LEAST_WAIT_MS, hintMs);
    boolean again = failure.isTemporary() && againMs < source.endMs();
    if (!again) {
      giveUp(submission);
    }
    desk.at(
        againMs,
        () -> {
          lanesInUse -= inLane ? 1 : 0;
          if (again) {
            waiting.add(submission);
          }
          sendWaiting();
        });
  }

  /** Runs on a network thread. */
  private void onFailedAttempt(ServerUrl server, Object request, SquallException failure) {
    String key =
        switch (request) {
          case SubmitRequest submit -> submit.getKey();
          case SubmitSweepRequest sweep -> sweep.getKey();
          default -> "";
        };
    Trace.note(
        desk.nowMs(),
        "try-failed",
        numberInPart,
        server,
        key,
        failure.code(),
        failure.getMessage());
    if (failure.code() == Status.Code.RESOURCE_EXHAUSTED) {
      desk.execute(() -> refused(key, failure));
    }
  }

  private void refused(String key, SquallException refusal) {
    Submission submission = unsettled.get(key);
    if (submission != null && refusal.retryAfter().isEmpty()) {
      record(step(submission, Batch.Step.STEP_REFUSED_WITHOUT_HINT));
    }
    if (submission != null && !submission.refused) {
      submission.refused = true;
      record(step(submission, Batch.Step.STEP_REFUSED));
    }
  }

  private void giveUpWaiting() {
    waiting.forEach(this::giveUp);
    waiting.clear();
  }

  private void giveUp(Submission submission) {
    unsettled.remove(submission.key);
    boolean inDoubt = submission.inDoubt || submission.inFlight;
    Batch.Builder batch =
        step(submission, inDoubt ? Batch.Step.STEP_IN_DOUBT : Batch.Step.STEP_GIVEN_UP);
    for (int job = 0; inDoubt && job < submission.count; job++) {
      batch.addTokens(submission.token(job));
    }
    record(batch);
  }

  private void accepted(Submission submission, List<String> ids) {
    unsettled.remove(submission.key);
    if (ids.size() != submission.count) {
      desk.trouble("A submission of " + submission.count + " got " + ids.size() + " IDs.");
      return;
    }
    if (desk.nowMs() - submission.dueMs >= Trace.SLOW_MS) {
      Trace.note(
          desk.nowMs(), "submitted", numberInPart, ids.getLast(), submission.key, submission.dueMs);
    }
    known.setLatest(numberInPart, new KnownJobs.Known(ids.getLast(), false));
    for (int from = 0; from < ids.size(); from += JOBS_IN_RECORD) {
      int until = Math.min(ids.size(), from + JOBS_IN_RECORD);
      var step = from == 0 ? Batch.Step.STEP_ACCEPTED : Batch.Step.STEP_ACCEPTED_MORE;
      Batch.Builder batch = step(submission, step);
      for (int job = from; job < until; job++) {
        String id = ids.get(job);
        batch.addJobs(id).addTokens(submission.token(job));
        follow(id, submission.token(job));
      }
      record(batch);
    }
  }

  private void follow(String id, long token) {
    known.add(id);
    RandomGenerator draws = new SplittableRandom(~token);
    if (draws.nextDouble() < source.cancel()) {
      long atMs = desk.nowMs() + (long) (draws.nextDouble() * source.cancelWithinMs());
      if (atMs <= desk.script.scenario().durationMs()) {
        desk.at(atMs, () -> cancel(id));
      }
    }
  }

  private void cancel(String id) {
    long sentMs = desk.nowMs();
    desk.record(Event.newBuilder().setAtMs(sentMs).setJob(id).setMark(Mark.MARK_CANCEL_ASKED));
    desk.when(
        client.cancelAsync(id),
        job -> {
          desk.record(Evidence.read(job, sentMs, desk.nowMs(), true));
          known.setLatest(numberInPart, new KnownJobs.Known(id, true));
        },
        failure -> cancelFailed(id, sentMs, failure));
  }

  private void cancelFailed(String id, long sentMs, SquallException failure) {
    if (failure.code() == Status.Code.NOT_FOUND) {
      desk.record(Evidence.read(Job.newBuilder().setId(id).build(), sentMs, desk.nowMs()));
    } else if (failure.isTemporary()) {
      desk.at(desk.nowMs() + LEAST_WAIT_MS, () -> cancel(id));
    } else {
      desk.trouble("A cancel failed: " + failure.getMessage());
    }
  }

  private Batch.Builder step(Submission submission, Batch.Step step) {
    return Batch.newBuilder()
        .setStep(step)
        .setSource(source.index())
        .setCount(submission.count)
        .setDueMs(submission.dueMs);
  }

  private void record(Batch.Builder batch) {
    desk.record(Event.newBuilder().setAtMs(desk.nowMs()).setBatch(batch));
  }
}

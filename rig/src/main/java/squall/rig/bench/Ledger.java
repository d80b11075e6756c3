package squall.rig.bench;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** The driver's own record of a benchmark: what it sent, and what was answered. Thread-safe. */
final class Ledger {
  private static final int ERRORS_KEPT = 5;

  private final int batch;
  private final Map<Long, Submission> submissions = new ConcurrentHashMap<>();
  private final AtomicLong issued = new AtomicLong();
  private final LongAdder lifecycles = new LongAdder();
  private final LongAdder checkpoints = new LongAdder();
  private final LongAdder retries = new LongAdder();
  private final LongAdder errors = new LongAdder();
  private final BlockingQueue<String> firstErrors = new ArrayBlockingQueue<>(ERRORS_KEPT);
  private final Recorder submitMicros = new Recorder(3);

  Ledger(int batch) {
    this.batch = batch;
  }

  /** Numbers the jobs of a new submission, which hold their places in {@code window} for now. */
  Submission issue(Semaphore window) {
    Submission submission = new Submission(issued.getAndAdd(batch), window);
    submissions.put(submission.firstSerial() / batch, submission);
    return submission;
  }

  void onSubmitted(Submission submission, List<String> ids, long sentNanos) {
    if (ids.size() != batch) {
      onError("A submission of %d jobs got %d IDs.".formatted(batch, ids.size()));
      return;
    }
    submitMicros.recordValue((System.nanoTime() - sentNanos) / 1000);
    lifecycles.add(submission.acknowledge(ids));
  }

  /** Null, with an error on record, unless the job was submitted and this is its first lease. */
  @Nullable Submission onLeased(long serial, String jobId) {
    Submission submission = submissions.get(Math.floorDiv(serial, batch));
    if (submission != null && submission.lease(serial)) {
      return submission;
    }
    onError(jobId + (submission == null ? " was never submitted." : " was leased twice."));
    return null;
  }

  void onCheckpointed() {
    checkpoints.increment();
  }

  void onCompleted(Submission submission) {
    if (submission.complete()) {
      lifecycles.increment();
    }
  }

  /** The servers asked for a call or a report to be sent again, which is no error. */
  void onRetry() {
    retries.increment();
  }

  void onError(String what) {
    firstErrors.offer(what);
    errors.increment();
  }

  Collection<Submission> submissions() {
    return submissions.values();
  }

  long issued() {
    return issued.get();
  }

  long lifecycles() {
    return lifecycles.sum();
  }

  long checkpoints() {
    return checkpoints.sum();
  }

  long retries() {
    return retries.sum();
  }

  long errors() {
    return errors.sum();
  }

  List<String> firstErrors() {
    return List.copyOf(firstErrors);
  }

  /** How long submissions took since this was last called. */
  Histogram takeSubmitMicros() {
    return submitMicros.getIntervalHistogram();
  }
}

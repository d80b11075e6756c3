package squall.core.state.sweep;

import java.util.Collections;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.Act;
import squall.core.proto.FailureCounts;
import squall.core.proto.Notice;
import squall.core.state.ApplyContext;
import squall.core.state.JobTransitions;
import squall.core.state.NoticeOutbox;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;

/**
 * Cancels the rest of a sweep that has too many failures. Each partition stops its own part at the
 * failure that reaches the limit, as far as it knows. The parts of a spread sweep send their counts
 * to its home, which tells them all once the sum is reached.
 */
public final class FailureLimits {
  private final Store store;
  private final ApplyContext now;
  private final Batches batches;
  private final JobTransitions transitions;
  private final NoticeOutbox outbox;

  public FailureLimits(
      Store store,
      ApplyContext now,
      Batches batches,
      JobTransitions transitions,
      NoticeOutbox outbox) {
    this.store = store;
    this.now = now;
    this.batches = batches;
    this.transitions = transitions;
    this.outbox = outbox;
  }

  /** For a batch whose count of failures may have risen. */
  public void enforce(Batch batch) {
    int limit = limit(batch);
    if (limit == 0) {
      return;
    }
    long failures = batch.failed.getCardinality();
    // Entries of earlier formats left the adding up to a server.
    if (BatchIds.isSpread(batch.id) && now.format >= 3) {
      if (now.isHomeOf(batch.id)) {
        failures = addUp(batch);
      } else if (failures > 0) {
        Notice.Builder count = Notice.newBuilder().setSweep(batch.id).setFailures((int) failures);
        outbox.post(count.setTo(BatchIds.home(batch.id)));
      }
    }
    if (failures >= limit) {
      transitions.cancelAtFailureLimit(batch, reason(limit));
    }
  }

  /** The same for a sweep that may be gone. */
  public void enforce(long sweep) {
    Batch batch = batches.find(sweep);
    if (batch != null) {
      enforce(batch);
    }
  }

  /** At a sweep's home, takes another partition's count. */
  public void hear(long sweep, int failures, int from) {
    Batch batch = batches.find(sweep);
    if (batch != null) {
      FailureCounts.Builder counts = counts(sweep);
      // The counts that led to a cancel stay, to show which partition has lost some since.
      if (!counts.getAnnounced() || now.format < 5) {
        counts.setByPartition(from, failures);
        store.put(TableKeys.failureCounts(sweep), counts.build().toByteArray());
      }
      enforce(batch);
    }
  }

  /** After a loss: a sweep's home repeats its cancel to a partition, and a part its count. */
  public void repeat(Batch batch, int partition) {
    if (!now.isHomeOf(batch.id)) {
      enforce(batch);
    } else if (limit(batch) > 0 && counts(batch.id).getAnnounced()) {
      outbox.post(cancelNotice(batch).setTo(partition));
    }
  }

  public void deleted(Batch batch) {
    if (limit(batch) > 0) {
      store.delete(TableKeys.failureCounts(batch.id));
    }
  }

  private long addUp(Batch batch) {
    FailureCounts.Builder counts = counts(batch.id);
    long failures = batch.failed.getCardinality();
    failures += counts.getByPartitionList().stream().mapToLong(Integer::longValue).sum();
    if (failures >= limit(batch) && !counts.getAnnounced()) {
      outbox.post(cancelNotice(batch));
      store.put(TableKeys.failureCounts(batch.id), counts.setAnnounced(true).build().toByteArray());
    }
    return failures;
  }

  private Notice.Builder cancelNotice(Batch sweep) {
    Act.Builder cancel = Act.newBuilder().setVerb(Verb.VERB_CANCEL).setReason(reason(limit(sweep)));
    Notice.Builder notice =
        Notice.newBuilder().setSweep(sweep.id).setAct(cancel.setAtFailureLimit(now.format >= 12));
    return now.format < 5
        ? notice
        : notice.addAllCountedFailures(counts(sweep.id).getByPartitionList());
  }

  private FailureCounts.Builder counts(long sweep) {
    byte[] stored = store.get(TableKeys.failureCounts(sweep));
    return stored == null
        ? FailureCounts.newBuilder().addAllByPartition(Collections.nCopies(now.partitions, 0))
        : Codecs.parse(FailureCounts.parser(), stored).toBuilder();
  }

  private String reason(int limit) {
    boolean singular = limit == 1 && now.format >= 3;
    return "the sweep reached its limit of " + limit + (singular ? " failure" : " failures");
  }

  private static int limit(Batch batch) {
    return BatchIds.isSweep(batch.id) ? batch.header().getSweep().getOptions().getMaxFailures() : 0;
  }
}

package squall.core.replay;

import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;
import squall.api.FailureBeforeCancel;
import squall.api.Outcome;
import squall.api.Retries;
import squall.core.proto.Ended;
import squall.core.state.batch.Batch;
import squall.core.state.results.Records;

/**
 * Before format 10 a cancel marked no failure, so only a job's record shows its failed attempts.
 * This remembers what one sweep's records showed. It only saves reading, as they never change.
 */
public final class OldCancels {
  /** Its worker told of a failed case only after the record was written. */
  private static final FailureBeforeCancel HEARD_LATE =
      FailureBeforeCancel.newBuilder().setOutcome(Outcome.OUTCOME_FAILED).build();

  private final RoaringBitmap read = new RoaringBitmap();
  private final RoaringBitmap failed = new RoaringBitmap();

  public OldCancels() {}

  /** For the record of a job that was cancelled in any format. */
  public static Optional<FailureBeforeCancel> failure(Batch batch, Ended record) {
    return record.hasFailureBeforeCancel()
        ? Optional.of(record.getFailureBeforeCancel())
        : Retries.lastFailure(record.getEarlierList(), batch.spec())
            .or(
                () ->
                    Optional.of(HEARD_LATE)
                        .filter(_ -> batch.cancelledAfterFailure().contains(record.getIndex())));
  }

  public RoaringBitmap afterFailure(Batch sweep, RoaringBitmap among, Records records) {
    RoaringBitmap unread = RoaringBitmap.andNot(sweep.cancelledAmong(among), read);
    for (int index : unread) {
      Ended record = records.find(sweep.id, index);
      if (record != null && failure(sweep, record).isPresent()) {
        failed.add(index);
      }
    }
    read.or(unread);
    return RoaringBitmap.and(RoaringBitmap.or(failed, sweep.cancelledAfterFailure()), among);
  }
}

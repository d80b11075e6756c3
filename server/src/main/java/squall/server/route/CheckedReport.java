package squall.server.route;

import com.google.protobuf.ByteString;
import squall.core.model.JobId;

/** A worker's report on its way from the thread that checked it to its partition's line. */
public sealed interface CheckedReport {
  JobId job();

  Traffic traffic();

  /** Whether it names objects in the store. */
  boolean byReference();

  /** A checkpoint, as in FlatCheckpoints. Its data may be part of the worker's message. */
  record Checkpoint(
      JobId job,
      int epoch,
      long sequence,
      ByteString data,
      int crc32c,
      boolean byReference,
      boolean wrapped,
      int secret)
      implements CheckedReport {
    private static final int LARGE_BYTES = 16 << 10;

    @Override
    public Traffic traffic() {
      return data.size() > LARGE_BYTES ? Traffic.LARGE_CHECKPOINTS : Traffic.CHECKPOINTS;
    }
  }

  /** The end of an attempt, as a serialized Commands that holds only its Finish. */
  record Finish(JobId job, ByteString commands, boolean byReference) implements CheckedReport {
    @Override
    public Traffic traffic() {
      return Traffic.RESULTS;
    }
  }
}

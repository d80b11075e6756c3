package squall.core.query;

import java.util.Iterator;
import squall.core.proto.PlacedRun;
import squall.core.proto.TailQuery;
import squall.core.state.Branches;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;

/** One read of what the journal has gained, by which a server knows which followers to wake. */
final class CompletionLogTail extends Read {
  private static final int REPLY_BYTES = 256 << 10;

  /** A longer run is sent without its indexes. */
  private static final int RUN_BYTES = 1 << 10;

  private final PartitionView state;
  private final Iterator<PlacedRun> runs;
  private final long end;
  private long position;
  private long bytes;

  CompletionLogTail(PartitionView state, TailQuery query) {
    this.state = state;
    int branchTag = Branches.tag(state.now().branch());
    end = state.journalEnd();
    position = query.getBranchTag() == branchTag ? Math.min(end, query.getPosition()) : end;
    runs = state.journalRuns(position);
    reply.setOrigin(Branches.origin(state.now().branch()));
    reply.setBranchTag(branchTag).addAllUnlistedQueues(state.cancelledQueues());
  }

  @Override
  boolean advance() {
    if (!runs.hasNext() || bytes >= REPLY_BYTES) {
      return !stop();
    }
    PlacedRun run = runs.next();
    position = run.getPosition() + run.getJobs();
    Batch batch = state.batch(run.getRun().getBatch());
    if (batch != null) {
      PlacedRun.Builder sent = run.toBuilder().setQueue(batch.queue());
      if (run.getSerializedSize() > RUN_BYTES) {
        sent.getRunBuilder().clearIndexes().clearBitmap();
      }
      PlacedRun built = sent.build();
      reply.addRuns(built);
      bytes += built.getSerializedSize();
    }
    return true;
  }

  @Override
  boolean stop() {
    reply.setPosition(position).setCaughtUp(position == end);
    return true;
  }
}

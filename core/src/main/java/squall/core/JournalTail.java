package squall.core;

import java.util.Iterator;
import squall.core.proto.PlacedRun;
import squall.core.proto.TailQuery;

/** One read of what the journal has gained, by which a server knows which followers to wake. */
final class JournalTail extends Read {
  private static final int REPLY_BYTES = 256 << 10;

  /** A longer run is sent without its indexes. */
  private static final int RUN_BYTES = 1 << 10;

  private final State state;
  private final Iterator<PlacedRun> runs;
  private final long end;
  private long position;
  private long bytes;

  JournalTail(State state, TailQuery query) {
    this.state = state;
    int branchTag = Branches.tag(state.now.branch);
    end = state.journal.end();
    position = query.getBranchTag() == branchTag ? Math.min(end, query.getPosition()) : end;
    runs = state.journal.runs(position);
    reply.setBranchTag(branchTag).addAllUnlistedQueues(state.decrees.cancelledQueues());
  }

  @Override
  boolean advance() {
    if (!runs.hasNext() || bytes >= REPLY_BYTES) {
      return !stop();
    }
    PlacedRun run = runs.next();
    position = run.getPosition() + run.getJobs();
    Batch batch = state.batches.find(run.getRun().getBatch());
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

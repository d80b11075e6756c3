package squall.core.state.results;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.JournalBlock;
import squall.core.proto.JournalPruning;
import squall.core.proto.JournalRun;
import squall.core.state.TableKeys;

/**
 * Frees what deleted jobs take in the {@link CompletionLog}. Once they are a quarter of it, ticks
 * pass over its blocks and put one run of batch 0, which never exists, in place of each stretch of
 * them. Positions do not change, so how far a replica has come decides nothing.
 */
public final class CompletionLogPruner {
  private static final int LOOKUPS_IN_TICK = 512;

  /** What it costs to read a block, counted in look-ups. */
  private static final int BLOCK_LOOKUPS = 32;

  private final Store store;
  private final CompletionLog completions;
  private final JournalPruning.Builder progress;

  public CompletionLogPruner(Store store, CompletionLog completions, JournalPruning stored) {
    this.store = store;
    this.completions = completions;
    progress = stored.toBuilder();
  }

  public JournalPruning encode() {
    return progress.build();
  }

  public void deleted(int jobs) {
    progress.setDeleted(progress.getDeleted() + jobs);
  }

  /** Whether ticks have work to do here. */
  public boolean isBehind() {
    long waiting = progress.getDeleted() - progress.getPruned();
    return isPassing()
        || (waiting > 0 && waiting >= (completions.end() - progress.getPruned()) / 4);
  }

  public void pruneSome() {
    if (!isPassing() && isBehind()) {
      completions.save();
      progress.setPruned(progress.getDeleted()).setPosition(0).setEnd(completions.end());
    }
    for (int left = LOOKUPS_IN_TICK; left > 0 && isPassing(); ) {
      List<JournalBlock> next = new ArrayList<>();
      completions.read(progress.getPosition(), block -> !next.add(block));
      left -= BLOCK_LOOKUPS + prune(next.getFirst(), left);
    }
  }

  private boolean isPassing() {
    return progress.getPosition() < progress.getEnd();
  }

  /** Goes on through a stored block until it has made so many look-ups, and returns how many. */
  private int prune(JournalBlock block, int lookups) {
    Map<Long, Boolean> isDeleted = new HashMap<>();
    JournalBlock.Builder kept = block.toBuilder().clearRuns();
    long position = block.getFirstPosition();
    long stretch = 0;
    for (JournalRun run : block.getRunsList()) {
      long jobs = run.getIndexesCount() + Codecs.bitmap(run.getBitmap()).getLongCardinality();
      position += jobs;
      if (position > progress.getPosition() && isDeleted.size() < lookups) {
        isDeleted.computeIfAbsent(run.getBatch(), id -> store.get(TableKeys.progress(id)) == null);
        progress.setPosition(position);
      }
      if (run.getBatch() == 0 || isDeleted.getOrDefault(run.getBatch(), false)) {
        stretch += jobs;
      } else {
        addDeleted(kept, stretch).addRuns(run);
        stretch = 0;
      }
    }
    byte[] pruned = addDeleted(kept, stretch).build().toByteArray();
    if (pruned.length < block.getSerializedSize()) {
      store.put(TableKeys.journal(position), pruned);
    }
    return isDeleted.size();
  }

  /** A few take less room as a list of zeros. */
  private static JournalBlock.Builder addDeleted(JournalBlock.Builder block, long jobs) {
    if (jobs > CompletionLog.JOBS_IN_LIST) {
      block.addRunsBuilder().setBitmap(Codecs.encode(RoaringBitmap.bitmapOfRange(0, jobs)));
    } else if (jobs > 0) {
      block.addRunsBuilder().addAllIndexes(Collections.nCopies((int) jobs, 0));
    }
    return block;
  }
}

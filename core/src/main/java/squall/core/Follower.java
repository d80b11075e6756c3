package squall.core;

import org.roaringbitmap.RoaringBitmap;
import squall.core.proto.FollowQuery;
import squall.core.proto.JournalBlock;
import squall.core.proto.JournalRun;
import squall.core.proto.QueryReply;
import squall.core.proto.Scope;

/** One read of the journal: the jobs in a scope that ended from some position on. */
final class Follower {
  /** Runs of the journal that one read may look at. */
  private static final int MAX_RUNS = 20_000;

  private final State state;
  private final Scope scope;
  private final Selection selection;
  private final JobPage page;

  /** Jobs that had ended by this entry of the log are passed over, though listed since. */
  private final long endedAfter;

  private long position;
  private int runsLeft = MAX_RUNS;

  private Follower(State state, FollowQuery query, QueryReply.Builder reply) {
    this.state = state;
    scope = query.getScope();
    selection = state.selection(scope.getFilter());
    page =
        new JobPage(reply, state.views, query.getLimit(), query.getLimitBytes(), query.getBrief());
    long end = state.journal.end();
    boolean fromNow = Long.compareUnsigned(query.getPosition(), end) > 0;
    position = fromNow ? end : query.getPosition();
    endedAfter = fromNow ? state.now.index : query.getEndedAfter();
  }

  static void answer(State state, FollowQuery query, QueryReply.Builder reply) {
    Follower follower = new Follower(state, query, reply);
    String queue = follower.scope.getQueue();
    long endedAfter = follower.endedAfter;
    boolean unlisted = state.decrees.cancels(queue).anyMatch(entry -> entry > endedAfter);
    if (follower.scope.getBatch() != 0) {
      Batch batch = state.batches.find(follower.scope.getBatch());
      reply.setMissing(batch == null);
      unlisted = batch != null && batch.unlisted != null && follower.wants(batch.unlistedSince);
      long start = batch == null ? state.journal.end() : batch.journalStart;
      follower.position = Math.max(follower.position, start);
    }
    if (follower.position < state.journal.end()) {
      state.journal.read(follower.position, follower::read);
    }
    reply.setPosition(follower.position);
    boolean atEnd = follower.position == state.journal.end();
    reply.setCaughtUp(atEnd && !unlisted);
    if (!atEnd || state.decrees.cancels(queue).anyMatch(entry -> entry <= endedAfter)) {
      reply.setEndedAfter(endedAfter);
    }
  }

  private boolean wants(long endedAt) {
    return endedAfter == 0 || endedAt > endedAfter;
  }

  /** Returns whether to read on. */
  private boolean read(JournalBlock block) {
    long runStart = block.getFirstPosition();
    for (JournalRun run : block.getRunsList()) {
      int[] indexes =
          run.getBitmap().isEmpty()
              ? run.getIndexesList().stream().mapToInt(Integer::intValue).toArray()
              : Codecs.bitmap(run.getBitmap()).toArray();
      if (position < runStart + indexes.length && !read(run, indexes, runStart)) {
        return false;
      }
      runStart += indexes.length;
    }
    return true;
  }

  private boolean read(JournalRun run, int[] indexes, long runStart) {
    boolean wanted =
        (scope.getBatch() == 0 || scope.getBatch() == run.getBatch())
            && (run.getEndedAt() == 0 || wants(run.getEndedAt()));
    Batch batch = wanted ? state.batches.find(run.getBatch()) : null;
    if (batch != null && Scans.covers(scope, batch)) {
      RoaringBitmap picked = selection.pick(batch, RoaringBitmap.bitmapOf(indexes));
      for (; position < runStart + indexes.length; position++) {
        int index = indexes[(int) (position - runStart)];
        if (page.isFull()) {
          return false;
        }
        if (picked.contains(index)) {
          page.add(batch, index);
        }
      }
    }
    position = runStart + indexes.length;
    return --runsLeft > 0;
  }
}

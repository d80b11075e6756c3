package squall.core;

import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.core.proto.Branch;
import squall.core.proto.FollowQuery;
import squall.core.proto.JournalBlock;
import squall.core.proto.JournalRun;
import squall.core.proto.QueryReply;
import squall.core.proto.Scope;

/** One read of the journal: the jobs in a scope that ended from some position on. */
final class Follower {
  /** Runs of the journal that one read may look at. */
  private static final int MAX_RUNS = 20_000;

  private static final int MAX_JOBS_OF_RUN = 1 << 18;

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

  /** What a cursor of another branch has passed since this one began was in a lost history. */
  private static FollowQuery onBranch(FollowQuery query, Branch branch) {
    if (query.getBranchTag() == Branches.tag(branch) || query.getPosition() == Long.MAX_VALUE) {
      return query;
    }
    return query.toBuilder()
        .setPosition(Math.min(query.getPosition(), branch.getJournalStart()))
        .setEndedAfter(Math.min(query.getEndedAfter(), branch.getIndex()))
        .build();
  }

  static void answer(State state, FollowQuery query, QueryReply.Builder reply) {
    Follower follower = new Follower(state, onBranch(query, state.now.branch), reply);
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
    reply.setPosition(follower.position).setBranchTag(Branches.tag(state.now.branch));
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
      RoaringBitmap many = run.getBitmap().isEmpty() ? null : Codecs.bitmap(run.getBitmap());
      long runEnd = runStart + (many == null ? run.getIndexesCount() : many.getCardinality());
      if (position < runEnd && !read(run, many, runStart, runEnd)) {
        return false;
      }
      runStart = runEnd;
    }
    return true;
  }

  /** A run may hold a whole sweep, so its bitmap is never spread out in memory. */
  private boolean read(JournalRun run, @Nullable RoaringBitmap many, long runStart, long runEnd) {
    boolean wanted =
        (scope.getBatch() == 0 || scope.getBatch() == run.getBatch())
            && (run.getEndedAt() == 0 || wants(run.getEndedAt()));
    Batch batch = wanted ? state.batches.find(run.getBatch()) : null;
    if (batch != null && Scans.covers(scope, batch)) {
      int[] indexes = indexes(run, many, (int) (position - runStart));
      RoaringBitmap picked = selection.pick(batch, RoaringBitmap.bitmapOf(indexes));
      for (int index : indexes) {
        if (page.isFull()) {
          return false;
        }
        if (picked.contains(index)) {
          page.add(batch, index);
        }
        position++;
      }
      return position == runEnd && --runsLeft > 0;
    }
    position = runEnd;
    return --runsLeft > 0;
  }

  /** A run's indexes after the first few, or as many of them as one read may look at. */
  private static int[] indexes(JournalRun run, @Nullable RoaringBitmap many, int passed) {
    if (many == null) {
      return run.getIndexesList().stream().skip(passed).mapToInt(Integer::intValue).toArray();
    }
    return many.selectRange(many.select(passed), many.last() + 1L).limit(MAX_JOBS_OF_RUN).toArray();
  }
}

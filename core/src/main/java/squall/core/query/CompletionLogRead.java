package squall.core.query;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.BatchIds;
import squall.core.proto.Branch;
import squall.core.proto.FollowQuery;
import squall.core.proto.JournalRun;
import squall.core.proto.PastBranch;
import squall.core.proto.PlacedRun;
import squall.core.proto.Scope;
import squall.core.state.Branches;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;

/** One read of the journal: the jobs in a scope that ended from some position on. */
final class CompletionLogRead extends Read {
  /** Of a long run, this many jobs are put to the filter in one step. */
  private static final int JOBS_AT_ONCE = 256;

  // A queue within these limits is searched for the first position that its jobs can have.
  private static final int FEW_BATCHES = 1_024;
  private static final int FEW_SPREAD_SWEEPS = 16;

  private final PartitionView state;
  private final Scope scope;
  private final Selection selection;
  private final JobPage page;
  private final boolean encoded;
  private final Iterator<PlacedRun> runs;
  private final long end;

  /** Jobs that had ended by this entry of the log are passed over, though listed since. */
  private final long endedAfter;

  /** Jobs that are wanted have ended, and are not yet in the journal. */
  private final boolean unlisted;

  /** Nothing after {@code end} had ended by {@code endedAfter}. */
  private final boolean passesAllEarlier;

  private long position;

  // The run in hand: its batch, its jobs that the filter has not seen, and the few that it has.
  private long batchId;
  private Iterator<Integer> unseen = Iterators.forArray();
  private Iterator<Integer> seen = Iterators.forArray();
  private RoaringBitmap picked = new RoaringBitmap();

  CompletionLogRead(PartitionView state, RowFilters rowFilters, FollowQuery asked) {
    FollowQuery query = onBranch(asked, state.now().branch());
    this.state = state;
    scope = query.getScope();
    selection = rowFilters.selection(scope.getFilter());
    JobViews views = JobViews.of(state, query);
    page = new JobPage(reply, views, query.getLimit(), query.getLimitBytes(), query.getBrief());
    encoded = query.getEncoded();
    boolean fromNow = Long.compareUnsigned(query.getPosition(), state.journalEnd()) > 0;
    boolean given = query.hasRunsEnd() && !fromNow;
    end = given ? query.getRunsEnd() : state.journalEnd();
    position = fromNow ? end : query.getPosition();
    endedAfter = fromNow ? state.now().index() : query.getEndedAfter();
    String queue = scope.getQueue();
    passesAllEarlier =
        end == state.journalEnd()
            && state.pendingCancels(queue).noneMatch(entry -> entry <= endedAfter);
    if (scope.getBatch() != 0) {
      Batch batch = state.batch(scope.getBatch());
      reply.setMissing(batch == null);
      unlisted =
          !given && batch != null && batch.unlisted() != null && wants(batch.unlistedSince());
      position = Math.clamp(batch == null ? end : firstPosition(batch), position, end);
    } else {
      unlisted = !given && state.pendingCancels(queue).anyMatch(entry -> entry > endedAfter);
      position = position == 0 && !given && !queue.isEmpty() ? firstPosition(queue) : position;
    }
    runs = given ? query.getRunsList().iterator() : state.journalRuns(position, scope);
    reply.setBranchTag(Branches.tag(state.now().branch()));
  }

  /** What a cursor of another branch has passed since the two parted was in a lost history. */
  private static FollowQuery onBranch(FollowQuery query, Branch branch) {
    if (query.getBranchTag() == Branches.tag(branch) || query.getPosition() == Long.MAX_VALUE) {
      return query;
    }
    PastBranch parting = Branches.parting(branch, query.getBranchTag());
    return query.toBuilder()
        .setPosition(Math.min(query.getPosition(), parting.getJournalEnd()))
        .setEndedAfter(Math.min(query.getEndedAfter(), parting.getEndIndex()))
        .clearRunsEnd()
        .build();
  }

  /** A scope names just one of a batch's single jobs, which may have come long after the first. */
  private long firstPosition(Batch batch) {
    int index = (int) selection.nextIndex(0);
    return batch.holdsSingles() && batch.all().contains(index)
        ? state.single(batch, index).journalStart()
        : batch.journalStart;
  }

  /** No job of a queue is in the journal before this. Only spread sweeps arrive out of order. */
  private long firstPosition(String queue) {
    Batches.Slice slice = state.slice(queue, 0, FEW_BATCHES, false);
    long[] spread = slice.ids().longStream().filter(BatchIds::isSpread).toArray();
    if (slice.next() != 0 || spread.length > FEW_SPREAD_SWEEPS) {
      return 0;
    }
    var first = slice.ids().longStream().filter(id -> !BatchIds.isSpread(id)).limit(1);
    return LongStream.concat(first, LongStream.of(spread))
        .map(id -> Objects.requireNonNull(state.batch(id)).journalStart)
        .min()
        .orElse(end);
  }

  @Override
  boolean advance() {
    if (!seen.hasNext() && !unseen.hasNext()) {
      if (!runs.hasNext()) {
        position = end;
        return !stop();
      }
      begin(runs.next());
    }
    return takeNext() || !stop();
  }

  @Override
  boolean stop() {
    reply.setPosition(position).setCaughtUp(position == end && !unlisted);
    if (position < end || !passesAllEarlier) {
      reply.setEndedAfter(endedAfter);
    }
    return true;
  }

  private boolean wants(long endedAt) {
    return endedAfter == 0 || endedAt > endedAfter;
  }

  private void begin(PlacedRun placed) {
    JournalRun run = placed.getRun();
    boolean wanted =
        (scope.getBatch() == 0 || scope.getBatch() == run.getBatch())
            && (run.getEndedAt() == 0 || wants(run.getEndedAt()));
    Batch batch = wanted ? state.batch(run.getBatch()) : null;
    position = Math.max(position, placed.getPosition());
    if (batch == null || !Scan.covers(scope, batch)) {
      position = Math.max(position, placed.getPosition() + placed.getJobs());
    } else {
      batchId = batch.id;
      unseen = state.journalIndexes(placed, position);
    }
  }

  /** Goes on to the next job that passes, and returns false if the page has no room for it. */
  private boolean takeNext() {
    if (!seen.hasNext() && !unseen.hasNext()) {
      return true;
    }
    Batch batch = state.batch(batchId);
    if (!seen.hasNext()) {
      List<Integer> some = Lists.newArrayList(Iterators.limit(unseen, JOBS_AT_ONCE));
      RoaringBitmap among = RoaringBitmap.bitmapOf(Ints.toArray(some));
      picked = batch == null ? new RoaringBitmap() : selection.pick(batch, among);
      seen = some.iterator();
    }
    while (seen.hasNext()) {
      int index = seen.next();
      if (batch != null && picked.contains(index)) {
        if (page.isFull()) {
          return false;
        }
        if (encoded) {
          page.addEncoded(batch, index);
        } else {
          page.add(batch, index);
        }
        position++;
        return true;
      }
      position++;
    }
    return true;
  }
}

package squall.core;

import com.google.common.collect.Comparators;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Comparator;
import java.util.List;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Counts;
import squall.core.proto.JobRef;
import squall.core.proto.QueryReply;
import squall.core.proto.ScanQuery;
import squall.core.proto.Scope;

/** Reads that walk over many jobs, a bounded slice at a time. */
public final class Scans {
  private static final int BATCHES_IN_SLICE = 1_000;

  /** Rows that one page may read to find its jobs. */
  private static final int ROWS_IN_SLICE = 50_000;

  private final State state;

  Scans(State state) {
    this.state = state;
  }

  /** Adds one set of counts to another. */
  public static Counts.Builder add(Counts.Builder sum, Counts more) {
    return sum.setTotal(sum.getTotal() + more.getTotal())
        .setQueued(sum.getQueued() + more.getQueued())
        .setRunning(sum.getRunning() + more.getRunning())
        .setSucceeded(sum.getSucceeded() + more.getSucceeded())
        .setFailed(sum.getFailed() + more.getFailed())
        .setCancelled(sum.getCancelled() + more.getCancelled())
        .setHeld(sum.getHeld() + more.getHeld())
        .setFlaky(sum.getFlaky() + more.getFlaky());
  }

  void list(ScanQuery query, QueryReply.Builder reply) {
    JobPage page = page(query, reply);
    Selection selection = state.selection(query.getScope().getFilter());
    Batches.Slice slice = slice(query, reply);
    for (long id : slice.ids().toLongArray()) {
      Batch batch = state.batches.find(id);
      long from =
          id == query.getFrom().getBatch() || query.getScope().getBatch() != 0
              ? query.getFrom().getIndex()
              : 0;
      long before =
          query.getBeforeIndex() == 0 ? 1L << 31 : Math.min(1L << 31, query.getBeforeIndex());
      long next = batch == null ? -1 : list(batch, from, before, selection, page);
      if (next >= 0) {
        reply.setNext(JobRef.newBuilder().setBatch(id).setIndex((int) next));
        return;
      }
    }
  }

  /** Returns the index to go on from, or -1 if the range is done. */
  private static long list(Batch batch, long from, long before, Selection selection, JobPage page) {
    // A selection takes time by the width of its range, however few jobs are in it.
    long end = batch.all().isEmpty() ? 0 : Math.min(before, batch.all().last() + 1L);
    if (from >= end) {
      return -1;
    }
    RoaringBitmap range = batch.all().selectRange(from, end);
    boolean cut = selection.readsRows(batch) && range.cardinalityExceeds(ROWS_IN_SLICE);
    RoaringBitmap picked = selection.pick(batch, cut ? range.limit(ROWS_IN_SLICE) : range);
    for (IntIterator indexes = picked.getIntIterator(); indexes.hasNext(); ) {
      int index = indexes.next();
      if (page.isFull()) {
        return index;
      }
      page.add(batch, index);
    }
    return cut ? range.select(ROWS_IN_SLICE) : -1;
  }

  void count(ScanQuery query, QueryReply.Builder reply) {
    Selection selection = state.selection(query.getScope().getFilter());
    Counts.Builder counts = Counts.newBuilder();
    for (long id : slice(query, reply).ids().toLongArray()) {
      Batch batch = state.batches.find(id);
      if (batch != null) {
        add(counts, selection.count(batch));
      }
    }
    reply.setCounts(counts);
  }

  void select(ScanQuery query, QueryReply.Builder reply) {
    Batch batch = state.batches.find(query.getScope().getBatch());
    if (batch == null) {
      reply.setMissing(true);
    } else {
      reply.setBitmap(Codecs.encode(state.selection(query.getScope().getFilter()).pick(batch)));
    }
  }

  void oldest(ScanQuery query, QueryReply.Builder reply) {
    Scope scope = query.getScope();
    JobPage page = page(query, reply);
    Selection selection = state.selection(scope.getFilter());
    reply.setMissing(scope.getBatch() != 0 && state.batches.find(scope.getBatch()) == null);
    Comparator<Started> firstStarted =
        Comparator.comparingLong((Started job) -> job.startedWallMs).thenComparing(Started.BY_ID);
    List<Started> oldest =
        state.batches.active().stream()
            .filter(batch -> batch.running > 0 && covers(scope, batch))
            .flatMap(batch -> batch.startedAmong(selection.pick(batch, running(batch))).stream())
            .collect(Comparators.least(page.room(), firstStarted));
    oldest.stream().takeWhile(_ -> !page.isFull()).forEach(job -> page.add(job.batch, job.index));
  }

  static boolean covers(Scope scope, Batch batch) {
    return (scope.getBatch() == 0 || scope.getBatch() == batch.id)
        && (scope.getQueue().isEmpty() || scope.getQueue().equals(batch.spec().getQueue()));
  }

  private static RoaringBitmap running(Batch batch) {
    return RoaringBitmap.bitmapOfUnordered(
        batch.started.values().stream()
            .filter(Started::isRunning)
            .mapToInt(j -> j.index)
            .toArray());
  }

  private JobPage page(ScanQuery query, QueryReply.Builder reply) {
    return new JobPage(
        reply, state.views, query.getLimit(), query.getLimitBytes(), query.getBrief());
  }

  /** The batches to look at. The reply is told where the next slice starts. */
  private Batches.Slice slice(ScanQuery query, QueryReply.Builder reply) {
    Scope scope = query.getScope();
    if (scope.getBatch() != 0) {
      reply.setMissing(state.batches.find(scope.getBatch()) == null);
      return new Batches.Slice(LongList.of(scope.getBatch()), 0);
    }
    Batches.Slice slice =
        state.batches.slice(scope.getQueue(), query.getFrom().getBatch(), BATCHES_IN_SLICE, false);
    if (slice.next() != 0) {
      reply.setNext(JobRef.newBuilder().setBatch(slice.next()));
    }
    return slice;
  }
}

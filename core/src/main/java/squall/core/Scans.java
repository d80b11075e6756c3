package squall.core;

import static squall.api.JobCounts.add;

import com.google.common.collect.Comparators;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Counts;
import squall.core.proto.JobRef;
import squall.core.proto.QueryReply;
import squall.core.proto.ScanQuery;
import squall.core.proto.Scope;

/** Reads that walk over many jobs, a bounded slice at a time. */
final class Scans {
  private static final int BATCHES_IN_SLICE = 1_000;

  /** Rows that one page may read to find its jobs. */
  private static final int ROWS_IN_SLICE = 50_000;

  private final State state;

  Scans(State state) {
    this.state = state;
  }

  void list(ScanQuery query, QueryReply.Builder reply) {
    JobPage page = page(query, reply);
    Selection selection = state.selection(query.getScope().getFilter());
    ObjIntConsumer<Family.Share> add = query.getEncoded() ? page::addEncoded : page::add;
    Batches.Slice slice = slice(query, reply);
    long before =
        query.getBeforeIndex() == 0 ? 1L << 31 : Math.min(1L << 31, query.getBeforeIndex());
    for (long id : slice.ids().toLongArray()) {
      Family family = family(id, query.getScope());
      JobRef from =
          id == query.getFrom().getBatch() || query.getScope().getBatch() != 0
              ? query.getFrom()
              : JobRef.getDefaultInstance();
      JobRef next = family == null ? null : list(family, from, before, selection, page, add);
      if (next != null) {
        reply.setNext(next);
        return;
      }
    }
  }

  /** Returns the job to go on from, or null if the range is done. */
  private static @Nullable JobRef list(
      Family family,
      JobRef from,
      long before,
      Selection selection,
      JobPage page,
      ObjIntConsumer<Family.Share> add) {
    Batch batch = family.original();
    // A selection takes time by the width of its range, however few jobs are in it.
    long end = batch.all().isEmpty() ? 0 : Math.min(before, batch.all().last() + 1L);
    if (from.getIndex() >= end) {
      return null;
    }
    RoaringBitmap range = selection.narrow(batch.all().selectRange(from.getIndex(), end));
    boolean readsRows = selection.readsRows(batch) || family.comparesParameters();
    boolean cut = readsRows && range.cardinalityExceeds(ROWS_IN_SLICE);
    List<Family.Share> picked = family.pick(cut ? range.limit(ROWS_IN_SLICE) : range, selection);
    for (IntIterator indexes = Family.indexes(picked).getIntIterator(); indexes.hasNext(); ) {
      int index = indexes.next();
      for (Family.Share share : picked) {
        boolean listed = index == from.getIndex() && share.batch().id < from.getBatch();
        if (listed || !share.jobs().contains(index)) {
          continue;
        }
        if (page.isFull()) {
          return new JobId(share.batch().id, index).toRef();
        }
        add.accept(share, index);
      }
    }
    return cut ? new JobId(batch.id, range.select(ROWS_IN_SLICE)).toRef() : null;
  }

  void count(ScanQuery query, QueryReply.Builder reply) {
    Selection selection = state.selection(query.getScope().getFilter());
    Counts.Builder counts = Counts.newBuilder();
    Batches.Slice slice = slice(query, reply);
    Scope scope = query.getScope();
    Family family = scope.getRerunsCount() == 0 ? null : family(scope.getBatch(), scope);
    if (family == null) {
      state.batches.sum(slice, batch -> add(counts, selection.count(batch)).getTotal());
    } else {
      for (Family.Share share : family.pick(family.original().all(), selection)) {
        add(counts, selection.count(share));
      }
    }
    reply.setCounts(counts);
  }

  void select(ScanQuery query, QueryReply.Builder reply) {
    Scope scope = query.getScope();
    Family family = family(scope.getBatch(), scope);
    reply.setMissing(family == null);
    if (family != null) {
      Selection selection = state.selection(scope.getFilter());
      reply.setBitmap(
          Codecs.encode(Family.indexes(family.pick(family.original().all(), selection))));
    }
  }

  void oldest(ScanQuery query, QueryReply.Builder reply) {
    Scope scope = query.getScope();
    JobPage page = page(query, reply);
    Selection selection = state.selection(scope.getFilter());
    reply.setMissing(scope.getBatch() != 0 && state.batches.find(scope.getBatch()) == null);
    Comparator<Started> firstStarted =
        Comparator.comparingLong((Started job) -> job.startedWallMs()).thenComparing(Started.BY_ID);
    List<Started> oldest =
        state.batches.active().stream()
            .filter(batch -> batch.running > 0 && covers(scope, batch))
            .flatMap(batch -> batch.startedAmong(selection.pick(batch, running(batch))).stream())
            .collect(Comparators.least(page.room(), firstStarted));
    oldest.stream().takeWhile(_ -> !page.isFull()).forEach(job -> page.add(job.batch, job.index));
  }

  static boolean covers(Scope scope, Batch batch) {
    return (scope.getBatch() == 0 || scope.getBatch() == batch.id)
        && (scope.getQueue().isEmpty() || scope.getQueue().equals(batch.queue()));
  }

  private static RoaringBitmap running(Batch batch) {
    return RoaringBitmap.bitmapOfUnordered(
        batch.started().stream().filter(Started::isRunning).mapToInt(j -> j.index).toArray());
  }

  private @Nullable Family family(long batch, Scope scope) {
    return Family.find(state.batches, batch, scope.getRerunsList());
  }

  private JobPage page(ScanQuery query, QueryReply.Builder reply) {
    return new JobPage(
        reply, state.views, query.getLimit(), query.getLimitBytes(), query.getBrief());
  }

  /** The batches to look at. The reply is told where the next slice starts. */
  private Batches.Slice slice(ScanQuery query, QueryReply.Builder reply) {
    Scope scope = query.getScope();
    if (scope.getBatch() != 0) {
      reply.setMissing(family(scope.getBatch(), scope) == null);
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

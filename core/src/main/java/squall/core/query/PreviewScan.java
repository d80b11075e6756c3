package squall.core.query;

import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;
import squall.api.EndOrder;
import squall.api.Verb;
import squall.core.model.Codecs;
import squall.core.proto.PreviewQuery;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;

/** Finds the selected jobs that an action would change. */
final class PreviewScan extends Scan {
  private final PreviewQuery query;
  private final Map<Long, RoaringBitmap> selected = new TreeMap<>();
  private final Map<Long, RoaringBitmap> otherRuns = new TreeMap<>();

  PreviewScan(PartitionView state, RowFilters rowFilters, PreviewQuery query) {
    super(state, rowFilters, query.getScan());
    this.query = query;
  }

  @Override
  boolean skipsEndedBatches() {
    return query.getVerb() != Verb.VERB_WAIVE && query.getVerb() != Verb.VERB_UNSPECIFIED;
  }

  @Override
  void visit(Family family, RoaringBitmap window) {
    for (Family.Share share : family.pick(window, selection)) {
      add(selected, share.batch(), changeable(share.batch(), share.jobs()));
    }
    if (query.getVerb() == Verb.VERB_WAIVE) {
      Family all = new Family(state.members(family.original()));
      var others = query.getWithReruns() ? Family.IfNotFailed.NONE : Family.IfNotFailed.SELECTED;
      var runs = all.failedRuns(window, selection, query.getWithReruns(), others);
      for (Batch member : all.members()) {
        RoaringBitmap failed = runs.getOrDefault(member.id, new RoaringBitmap());
        add(otherRuns, member, changeable(member, failed));
      }
    }
  }

  private RoaringBitmap changeable(Batch of, RoaringBitmap jobs) {
    return switch (query.getVerb()) {
      case VERB_CANCEL -> unfinished(of, jobs);
      case VERB_HOLD -> RoaringBitmap.andNot(unfinished(of, jobs), held(of, jobs));
      case VERB_RELEASE -> held(of, jobs);
      case VERB_REQUEUE -> endable(EndOrder.KindCase.REQUEUE, of, jobs);
      case VERB_FAIL -> endable(EndOrder.KindCase.FAIL, of, jobs);
      case VERB_WAIVE -> RoaringBitmap.andNot(RoaringBitmap.and(jobs, of.waivable()), of.waived());
      case VERB_UNSPECIFIED,
          VERB_PRIORITIZE,
          VERB_UPDATE,
          VERB_DELETE,
          VERB_WAIVE_LOSS,
          UNRECOGNIZED ->
          jobs;
    };
  }

  private static RoaringBitmap unfinished(Batch of, RoaringBitmap jobs) {
    return RoaringBitmap.andNot(jobs, of.endedAmong(jobs));
  }

  private RoaringBitmap endable(EndOrder.KindCase how, Batch of, RoaringBitmap jobs) {
    RoaringBitmap found = new RoaringBitmap();
    of.startedAmong(jobs).stream()
        .filter(job -> state.takesOrder(how, job))
        .forEach(job -> found.add(job.index));
    return found;
  }

  /** By a hold of their own, which a running job may have too. */
  private static RoaringBitmap held(Batch of, RoaringBitmap jobs) {
    RoaringBitmap found = new RoaringBitmap();
    of.startedAmong(jobs).stream().filter(job -> job.held()).forEach(job -> found.add(job.index));
    of.buckets().stream()
        .filter(bucket -> bucket.kind().held())
        .forEach(bucket -> found.or(RoaringBitmap.and(jobs, bucket.jobs())));
    return found;
  }

  private static void add(Map<Long, RoaringBitmap> found, Batch of, RoaringBitmap jobs) {
    if (!jobs.isEmpty()) {
      found.computeIfAbsent(of.id, _ -> new RoaringBitmap()).or(jobs);
    }
  }

  @Override
  boolean advance() {
    return super.advance() || !stop();
  }

  @Override
  boolean stop() {
    selected.forEach((id, jobs) -> reply.putPreviewed(id, Codecs.encode(jobs)));
    otherRuns.forEach((id, jobs) -> reply.putPreviewedRuns(id, Codecs.encode(jobs)));
    return super.stop();
  }
}

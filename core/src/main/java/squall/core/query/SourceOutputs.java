package squall.core.query;

import java.util.List;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Codecs;
import squall.core.proto.ObjectsReply;
import squall.core.proto.OutputsQuery;
import squall.core.proto.ResultFiles;
import squall.core.proto.Succession;
import squall.core.proto.Succession.Member;
import squall.core.replay.OldSuccessions;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.files.ObjectRecords;

/**
 * Gives a page of the outputs that a {@code job:} input means: those of the runs that freed the job
 * which asks. A partition that has gone back may lack those runs, or have them yet to run, and the
 * rest is never given as if it were the whole.
 *
 * <p>It judges only by the source's {@link Succession}, which a delete stores as it was. So a
 * delete changes no answer.
 */
final class SourceOutputs {
  private final PartitionView state;
  private final ObjectRecords.Reader records;
  private final SourceReads sources;

  SourceOutputs(PartitionView state, SourceReads sources) {
    this.state = state;
    this.sources = sources;
    records = state.objects();
  }

  void answer(OutputsQuery query, ObjectsReply.Builder reply) {
    Batch source = state.batch(query.getBatch());
    if (source == null && !records.isDeleted(query.getBatch())) {
      reply.setMissing(true);
      return;
    }
    reply.setMayBeEmpty(
        source == null
            ? records.keptOnlyDumps(query.getBatch())
            : ObjectRecords.keepsOnlyDumps(source.spec()));
    RoaringBitmap page = page(query, reply);
    Succession runs =
        source == null
            ? new OldSuccessions(state, sources).ofDeleted(query, page)
            : sources.succession(source, RoaringBitmap.or(page, notSucceeded(source, query)));
    List<Member> newestFirst =
        runs.getMembersList().reversed().stream()
            .filter(run -> counts(query, run.getSweep(), run.getAfterUnsettled()))
            .toList();
    boolean unfinished = newestFirst.stream().anyMatch(run -> isUnfinished(run, query));
    boolean anyFails = give(query, newestFirst, page, reply);
    reply.setUnfinished(unfinished && source != null);
    reply.setLostRuns(
        (unfinished && source == null)
            || isLost(query.getThrough())
            || (anyFails && query.getPassed()));
  }

  /** The next indexes at which some run has files. */
  private RoaringBitmap page(OutputsQuery query, ObjectsReply.Builder reply) {
    RoaringBitmap page = new RoaringBitmap();
    sources.members(query.getBatch()).forEach(run -> page.or(sources.withFiles(run, query)));
    if (!page.cardinalityExceeds(SourceReads.RESULTS_IN_PAGE)) {
      return page;
    }
    reply.setNext(page.select(SourceReads.RESULTS_IN_PAGE));
    return page.limit(SourceReads.RESULTS_IN_PAGE);
  }

  /** Only at these indexes can a run be unfinished, or fail a gate. */
  private RoaringBitmap notSucceeded(Batch source, OutputsQuery query) {
    RoaringBitmap found = new RoaringBitmap();
    for (Batch run : sources.family(source).members()) {
      if (counts(query, run.id, run.header().getSweep().getAfterUnsettled())) {
        found.or(asked(RoaringBitmap.andNot(run.all(), run.succeeded()), query));
      }
    }
    return found;
  }

  /** Whether a run was there when the job that asks was freed. */
  private static boolean counts(OutputsQuery query, long run, boolean afterUnsettled) {
    return query.getUnsettled()
        ? run == query.getBatch() || !afterUnsettled
        : query.getThrough() == 0 || run <= query.getThrough();
  }

  /** If it is unknown which reruns the job waited for, it is certain only of the source. */
  private static boolean isUnfinished(Member run, OutputsQuery query) {
    return (query.getThrough() != 0 || run.getSweep() == query.getBatch())
        && !asked(Codecs.bitmap(run.getUnfinished()), query).isEmpty();
  }

  private boolean isLost(long run) {
    return run != 0 && state.batch(run) == null && !state.wasDeleted(run);
  }

  /**
   * Adds the page's files, from the run that stands at each index. Returns whether such a run fails
   * a gate, on this page or a later one.
   */
  private boolean give(
      OutputsQuery query,
      List<Member> newestFirst,
      RoaringBitmap page,
      ObjectsReply.Builder reply) {
    RoaringBitmap taken = new RoaringBitmap();
    boolean anyFails = false;
    for (Function<Member, RoaringBitmap> eligible : preferences(query)) {
      for (Member run : newestFirst) {
        RoaringBitmap standing = RoaringBitmap.andNot(asked(eligible.apply(run), query), taken);
        taken.or(standing);
        anyFails |= RoaringBitmap.intersects(standing, Codecs.bitmap(run.getNotPassed()));
        RoaringBitmap.and(standing, page).stream()
            .forEach(index -> addFiles(run.getSweep(), index, reply));
      }
    }
    return anyFails;
  }

  /**
   * Which runs to take, best first. A job that 0.4.0 freed has no record of the reruns that it
   * waited for. It gets the newest pass, as that release would have given it.
   */
  private static List<Function<Member, RoaringBitmap>> preferences(OutputsQuery query) {
    Function<Member, RoaringBitmap> stood = run -> Codecs.bitmap(run.getJobs());
    return query.getUnsettled()
        ? List.of(
            run -> Codecs.bitmap(run.getSucceeded()),
            run -> RoaringBitmap.andNot(stood.apply(run), Codecs.bitmap(run.getNotPassed())),
            stood)
        : List.of(stood);
  }

  private static RoaringBitmap asked(RoaringBitmap indexes, OutputsQuery query) {
    return indexes.selectRange(query.getFrom(), query.getTo());
  }

  private void addFiles(long run, int index, ObjectsReply.Builder reply) {
    ResultFiles result = records.files(run, index);
    if (result != null && result.getStored().getFiles().getCount() > 0) {
      reply.putFiles(index, result.getStored().getFiles());
    }
  }
}

package squall.core.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import squall.core.filter.Fold;
import squall.core.model.Codecs;
import squall.core.model.InputRuns;
import squall.core.proto.BatchHeader;
import squall.core.proto.Filter;
import squall.core.proto.ObjectsReply;
import squall.core.proto.OutputsQuery;
import squall.core.proto.ResultFiles;
import squall.core.proto.SourceRuns;
import squall.core.proto.Succession;
import squall.core.proto.SuccessorQuery;
import squall.core.state.Batch;
import squall.core.state.ObjectRecords;
import squall.core.state.PartitionView;

/**
 * Finds the outputs that a {@code job:} input means: those of the runs that {@link Fold} counts.
 */
public final class SourceReads {
  /** Each takes at most some 4 KiB. */
  private static final int RESULTS_IN_PAGE = 512;

  private final PartitionView state;
  private final RowFilters rowFilters;
  private final ObjectRecords.Reader records;

  public SourceReads(PartitionView state, RowFilters rowFilters) {
    this.state = state;
    this.rowFilters = rowFilters;
    records = state.objects();
  }

  void outputs(OutputsQuery query, ObjectsReply.Builder reply) {
    Batch batch = state.batch(query.getBatch());
    reply.setMissing(batch == null && !records.isDeleted(query.getBatch()));
    if (batch != null) {
      checkJudged(batch, query, reply);
    }
    RoaringBitmap page = new RoaringBitmap();
    Succession.Builder withFiles = Succession.newBuilder();
    for (long member : members(query.getBatch())) {
      RoaringBitmap found = withFiles(member, query);
      page.or(found);
      withFiles.addMembersBuilder().setSweep(member).setJobs(Codecs.encode(found));
    }
    if (page.cardinalityExceeds(RESULTS_IN_PAGE)) {
      reply.setNext(page.select(RESULTS_IN_PAGE));
      page = page.limit(RESULTS_IN_PAGE);
    }
    Succession succession =
        batch == null
            ? Objects.requireNonNullElse(records.succession(query.getBatch()), withFiles.build())
            : succession(batch, page);
    for (Succession.Member member : succession.getMembersList().reversed()) {
      if (query.getThrough() == 0 || member.getSweep() <= query.getThrough()) {
        RoaringBitmap standing = RoaringBitmap.and(page, Codecs.bitmap(member.getJobs()));
        page.andNot(standing);
        standing.stream().forEach(index -> addFiles(member.getSweep(), index, reply));
      }
    }
  }

  /** Which runs have stood for some of a batch's jobs. */
  public Succession succession(Batch source, RoaringBitmap indexes) {
    return family(source).succession(indexes, everything());
  }

  /** What the runs of the same tests as a new rerun have settled, and it would go by. */
  List<SourceRuns> inherited(BatchHeader rerun) {
    Batch original = state.batch(rerun.getSweep().getRerunOf());
    return original == null
        ? List.of()
        : state.runningTheSameTests(original, rerun).stream()
            .flatMap(member -> member.sources().stream())
            .distinct()
            .toList();
  }

  long successor(SuccessorQuery query) {
    Batch source = state.batch(query.getSweep());
    if (source == null) {
      return 0;
    }
    RoaringBitmap named = Codecs.bitmap(query.getJobs());
    RoaringBitmap jobs = named.contains(InputRuns.ALL) ? source.all() : named;
    List<Batch> members = family(source).members();
    List<RoaringBitmap> stood =
        Fold.succession(members.stream().map(everything()::jobsOf).toList(), jobs);
    int place = members.size() - 1;
    while (place > 0 && stood.get(place).isEmpty()) {
      place--;
    }
    return members.get(place).id > query.getThrough() ? members.get(place).id : 0;
  }

  /** One more than a page. */
  private RoaringBitmap withFiles(long member, OutputsQuery query) {
    RoaringBitmap found = new RoaringBitmap();
    records.scanFiles(
        member,
        query.getFrom(),
        query.getTo(),
        (index, _) -> found.checkedAdd(index) && !found.cardinalityExceeds(RESULTS_IN_PAGE));
    return found;
  }

  private void addFiles(long member, int index, ObjectsReply.Builder reply) {
    ResultFiles run = records.files(member, index);
    if (run != null && run.getStored().getFiles().getCount() > 0) {
      reply.putFiles(index, run.getStored().getFiles());
    }
  }

  private List<Long> members(long source) {
    List<Long> members = new ArrayList<>(List.of(source));
    members.addAll(records.rerunsOf(source));
    return members;
  }

  private Family family(Batch source) {
    return new Family(
        members(source.id).stream().flatMap(id -> Stream.ofNullable(state.batch(id))).toList());
  }

  private Selection everything() {
    return rowFilters.selection(Filter.getDefaultInstance());
  }

  /**
   * A partition that has gone back may lack the runs that freed a job, or have them yet to run. The
   * rest must not be given as if it were the whole.
   */
  private void checkJudged(Batch source, OutputsQuery query, ObjectsReply.Builder reply) {
    long through = query.getThrough();
    RoaringBitmap asked = source.all().selectRange(query.getFrom(), query.getTo());
    List<Batch> all = family(source).members();
    List<Batch> judged = all.stream().filter(it -> through == 0 || it.id <= through).toList();
    reply.setUnfinished(
        (through == 0 ? List.of(source) : judged)
            .stream()
                .anyMatch(it -> !it.endedAmong(asked).equals(RoaringBitmap.and(asked, it.all()))));
    reply.setLostRuns(
        (through != 0 && state.batch(through) == null && !state.wasDeleted(through))
            || (query.getPassed() && !new Family(judged).notPassed(asked, everything()).isEmpty()));
  }
}

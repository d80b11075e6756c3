package squall.core.query;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Input;
import squall.core.filter.Fold;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.InputRuns;
import squall.core.model.JobId;
import squall.core.model.Materials;
import squall.core.proto.BatchHeader;
import squall.core.proto.Filter;
import squall.core.proto.ObjectsReply;
import squall.core.proto.OutputsQuery;
import squall.core.proto.SourceRuns;
import squall.core.proto.Succession;
import squall.core.proto.SuccessorQuery;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.files.ObjectRecords;

/** Finds the runs that a {@code job:} input means: those that {@link Fold} counts. */
public final class SourceReads {
  /** Each takes at most some 4 KiB. */
  public static final int RESULTS_IN_PAGE = 512;

  private final PartitionView state;
  private final RowFilters rowFilters;
  private final ObjectRecords.Reader records;

  public SourceReads(PartitionView state, RowFilters rowFilters) {
    this.state = state;
    this.rowFilters = rowFilters;
    records = state.objects();
  }

  /** Which runs have stood for some of a batch's jobs. */
  public Succession succession(Batch source, RoaringBitmap indexes) {
    return family(source).succession(indexes, everything());
  }

  /** What the runs of the same tests as a new rerun have settled, and it would go by. */
  void inherited(BatchHeader rerun, ObjectsReply.Builder reply) {
    Batch original = state.batch(rerun.getSweep().getRerunOf());
    if (original == null) {
      return;
    }
    RoaringBitmap indexes = Codecs.bitmap(rerun.getSweep().getIndexBitmap());
    Map<String, String> set = rerun.getSweep().getOverridesMap();
    Materials materials = Materials.of(rerun.getSpec());
    Set<SourceRuns> settled = new LinkedHashSet<>();
    for (Batch member : state.relatives(original)) {
      if (!Materials.of(member.spec()).equals(materials)) {
        continue;
      }
      StoredJobs jobs = everything().jobsOf(member);
      RoaringBitmap tests =
          Fold.sameParameters(
              everything().jobsOf(original), set, jobs, RoaringBitmap.and(indexes, member.all()));
      if (jobs.overrides().equals(set)) {
        settled.addAll(member.sources());
      } else if (!tests.isEmpty()) {
        settled.addAll(member.sources());
        reply.addSharesTestsWith(member.id);
      }
      noteUnrecorded(member, tests, reply);
    }
    reply.addAllSourceRuns(settled);
  }

  /** Members come oldest first. */
  private void noteUnrecorded(Batch member, RoaringBitmap tests, ObjectsReply.Builder reply) {
    RoaringBitmap ran =
        RoaringBitmap.or(
            member.succeeded(),
            member.failed(),
            state.cancelledAfterFailure(member, tests),
            member.startedIndexes());
    ran.and(tests);
    for (Input input : member.spec().getInputsList()) {
      JobId job = JobId.parse(input.getJob(), state.now().partitions);
      long source =
          job != null
              ? job.batch()
              : BatchIds.parseSweep(input.getJob(), state.now().partitions).orElse(0);
      RoaringBitmap unrecorded = ran.clone();
      member.sources().stream()
          .filter(runs -> runs.getSweep() == source && runs.getThrough() != 0)
          .forEach(
              runs ->
                  unrecorded.andNot(
                      runs.getEvent() == InputRuns.EACH ? Codecs.bitmap(runs.getJobs()) : ran));
      if (source != 0
          && BatchIds.isSweep(source)
          && !unrecorded.isEmpty()
          && !reply.containsUnrecordedSinceMs(source)) {
        reply.putUnrecordedSinceMs(source, member.header().getSubmittedMs());
      }
    }
  }

  long successor(SuccessorQuery query) {
    Batch source = state.batch(query.getSweep());
    RoaringBitmap named = Codecs.bitmap(query.getJobs());
    if (source == null) {
      return successorOfDeleted(query, named);
    }
    RoaringBitmap jobs = named.contains(InputRuns.ALL) ? source.all() : named;
    List<Batch> members = family(source).members();
    List<RoaringBitmap> stood =
        Fold.succession(members.stream().map(everything()::jobsOf).toList(), jobs);
    int place = members.size() - 1;
    while (place > 0 && stood.get(place).isEmpty()) {
      place--;
    }
    Batch newest = members.get(place);
    return newest.id > query.getThrough() && newest.header().getSubmittedMs() >= query.getSinceMs()
        ? newest.id
        : 0;
  }

  /** Its files outlast it, and so do those of its reruns. */
  private long successorOfDeleted(SuccessorQuery query, RoaringBitmap named) {
    Succession kept = records.succession(query.getSweep());
    if (kept == null) {
      return records.rerunsOf(query.getSweep()).reversed().stream()
          .filter(it -> it > query.getThrough() && mayReplaceFiles(query.getSweep(), it, named))
          .findFirst()
          .orElse(0L);
    }
    for (Succession.Member member : kept.getMembersList().reversed()) {
      RoaringBitmap stood = Codecs.bitmap(member.getJobs());
      if (member.getSweep() > query.getThrough()
          && member.getSubmittedMs() >= query.getSinceMs()
          && RoaringBitmap.intersects(stood, named.contains(InputRuns.ALL) ? stood : named)) {
        return member.getSweep();
      }
    }
    return 0;
  }

  /** Whether it has files where an earlier run has some too, or has too many to tell. */
  private boolean mayReplaceFiles(long source, long rerun, RoaringBitmap named) {
    boolean all = named.contains(InputRuns.ALL);
    OutputsQuery.Builder range =
        OutputsQuery.newBuilder()
            .setFrom(all ? 0 : named.first())
            .setTo((all ? Integer.MAX_VALUE : named.last()) + 1L);
    RoaringBitmap own = withFiles(rerun, range.build());
    return own.cardinalityExceeds(RESULTS_IN_PAGE)
        || members(source).stream()
            .filter(earlier -> earlier < rerun)
            .anyMatch(
                earlier ->
                    own.stream()
                        .filter(index -> all || named.contains(index))
                        .anyMatch(index -> records.files(earlier, index) != null));
  }

  /** One more than a page. */
  public RoaringBitmap withFiles(long member, OutputsQuery query) {
    RoaringBitmap found = new RoaringBitmap();
    records.scanFiles(
        member,
        query.getFrom(),
        query.getTo(),
        (index, _) -> found.checkedAdd(index) && !found.cardinalityExceeds(RESULTS_IN_PAGE));
    return found;
  }

  /** Formats up to 9 recorded no rerun with a new value, though rows may have had that already. */
  public Set<Long> members(long source) {
    Set<Long> members = new TreeSet<>(records.rerunsOf(source));
    members.add(source);
    Batch batch = state.batch(source);
    if (batch != null) {
      state.members(batch).forEach(member -> members.add(member.id));
    }
    return members;
  }

  Family family(Batch source) {
    return new Family(
        members(source.id).stream().flatMap(id -> Stream.ofNullable(state.batch(id))).toList());
  }

  private Selection everything() {
    return rowFilters.selection(Filter.getDefaultInstance());
  }
}

package squall.core.query;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
      reply.setMayBeEmpty(ObjectRecords.keepsOnlyDumps(batch.spec()));
    } else {
      reply.setMayBeEmpty(records.keptOnlyDumps(query.getBatch()));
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
      if (counts(query, member.getSweep(), member.getAfterUnsettled())) {
        RoaringBitmap standing = RoaringBitmap.and(page, Codecs.bitmap(member.getJobs()));
        standing.andNot(unjudgedCancels(query, member.getSweep(), standing));
        page.andNot(standing);
        standing.stream().forEach(index -> addFiles(member.getSweep(), index, reply));
      }
    }
  }

  /** Whether a run was there when the job that asks was freed. */
  private static boolean counts(OutputsQuery query, long run, boolean afterUnsettled) {
    return query.getUnsettled()
        ? run == query.getBatch() || !afterUnsettled
        : query.getThrough() == 0 || run <= query.getThrough();
  }

  /** An earlier release passed over a cancelled run when it freed the job, even one that failed. */
  private RoaringBitmap unjudgedCancels(OutputsQuery query, long run, RoaringBitmap among) {
    Batch member = query.getUnsettled() ? state.batch(run) : null;
    return member == null ? new RoaringBitmap() : state.cancelledAfterFailure(member, among);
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

  /** Formats up to 9 recorded no rerun with a new value, though rows may have had that already. */
  private Set<Long> members(long source) {
    Set<Long> members = new TreeSet<>(records.rerunsOf(source));
    members.add(source);
    Batch batch = state.batch(source);
    if (batch != null) {
      state.members(batch).forEach(member -> members.add(member.id));
    }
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
    List<Batch> judged =
        all.stream()
            .filter(it -> counts(query, it.id, it.header().getSweep().getAfterUnsettled()))
            .toList();
    reply.setUnfinished(
        (through == 0 ? List.of(source) : judged)
            .stream()
                .anyMatch(it -> !it.endedAmong(asked).equals(RoaringBitmap.and(asked, it.all()))));
    RoaringBitmap mustPass = asked.clone();
    judged.forEach(it -> mustPass.andNot(unjudgedCancels(query, it.id, asked)));
    reply.setLostRuns(
        (through != 0 && state.batch(through) == null && !state.wasDeleted(through))
            || (query.getPassed()
                && !new Family(judged).notPassed(mustPass, everything()).isEmpty()));
  }
}

package squall.core.replay;

import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Codecs;
import squall.core.proto.OutputsQuery;
import squall.core.proto.ResultFiles;
import squall.core.proto.Succession;
import squall.core.query.SourceReads;
import squall.core.state.PartitionView;

/**
 * A delete in format 10 kept a {@link Succession} only of a sweep with reruns, and with no
 * verdicts. Earlier formats kept none. This class replays such deletes, and reads what they left.
 */
public record OldSuccessions(PartitionView state, SourceReads sources) {
  /** What format 10 stored of it. */
  public static Succession inFormat10(Succession whole) {
    Succession.Builder old = whole.toBuilder().clearHasVerdicts();
    old.getMembersBuilderList()
        .forEach(run -> run.clearSucceeded().clearNotPassed().clearUnfinished());
    return old.build();
  }

  /** The stored one, if it has verdicts. Otherwise as much of one as a page's results show. */
  public Succession ofDeleted(OutputsQuery query, RoaringBitmap page) {
    Succession kept = state.objects().succession(query.getBatch());
    if (kept != null && kept.getHasVerdicts()) {
      return kept;
    }
    Succession.Builder runs = kept == null ? fromFiles(query) : kept.toBuilder();
    for (Succession.Member.Builder run : runs.getMembersBuilderList()) {
      RoaringBitmap succeeded = new RoaringBitmap();
      for (int index : RoaringBitmap.and(page, Codecs.bitmap(run.getJobs()))) {
        ResultFiles result = state.objects().files(run.getSweep(), index);
        if (result != null && result.getPassed()) {
          succeeded.add(index);
        }
      }
      run.setSucceeded(Codecs.encode(succeeded));
    }
    if (runs.getMembersCount() == 1) {
      // With no reruns, the record that is kept for late dependants is of this very run.
      Succession.Member.Builder only = runs.getMembersBuilder(0);
      RoaringBitmap failing = state.notPassedWhenDeleted(query.getBatch());
      only.setJobs(Codecs.encode(RoaringBitmap.or(failing, Codecs.bitmap(only.getJobs()))))
          .setNotPassed(Codecs.encode(failing));
    } else {
      markFailing(runs, query, page);
    }
    return runs.build();
  }

  /** That record is of all its runs together, so it counts only against one that has no pass. */
  private void markFailing(Succession.Builder runs, OutputsQuery query, RoaringBitmap page) {
    RoaringBitmap failing = state.notPassedWhenDeleted(query.getBatch());
    if (page.getCardinality() == SourceReads.RESULTS_IN_PAGE) {
      failing = failing.selectRange(0, page.last() + 1L);
    }
    for (Succession.Member.Builder run : runs.getMembersBuilderList()) {
      RoaringBitmap jobs = Codecs.bitmap(run.getJobs());
      if (run.getSweep() == query.getBatch()) {
        jobs.or(failing);
      }
      run.setJobs(Codecs.encode(jobs))
          .setNotPassed(
              Codecs.encode(RoaringBitmap.andNot(failing, Codecs.bitmap(run.getSucceeded()))));
    }
  }

  private Succession.Builder fromFiles(OutputsQuery query) {
    Succession.Builder runs = Succession.newBuilder();
    for (long run : sources.members(query.getBatch())) {
      runs.addMembersBuilder().setSweep(run).setJobs(Codecs.encode(sources.withFiles(run, query)));
    }
    return runs;
  }
}

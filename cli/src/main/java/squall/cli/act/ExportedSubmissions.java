package squall.cli.act;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.cli.exports.ExportFile;

/** What can be deleted with no loss, since an export holds its results. */
final class ExportedSubmissions implements ExportFile.Visitor {
  private final List<Sweep> sweeps = new ArrayList<>();
  private final Multiset<String> endedBySweep = HashMultiset.create();
  private final List<String> jobs = new ArrayList<>();
  private String cluster = "";
  private long unfinished;

  private ExportedSubmissions() {}

  /** Refuses an export that lacks a result of any of its sweeps or jobs. */
  static ExportedSubmissions read(Path file, String cluster) throws IOException {
    ExportedSubmissions exported = new ExportedSubmissions();
    ExportFile.read(file, exported);
    if (!exported.cluster.equals(cluster)) {
      throw CliException.usage("%s is an export of another cluster, so nothing was deleted.", file);
    }
    for (Sweep sweep : exported.sweeps) {
      if (exported.endedBySweep.count(sweep.getId()) < sweep.getTotal()) {
        throw CliException.usage(
            "%s lacks results of %s, so nothing was deleted. Export it with no filter, once it has"
                + " ended.",
            file, sweep.getId());
      }
    }
    if (exported.unfinished > 0) {
      throw CliException.usage(
          "%s has jobs that had not ended, so nothing was deleted. Export them again.", file);
    }
    return exported;
  }

  List<String> sweeps() {
    return sweeps.stream().map(Sweep::getId).toList();
  }

  /** Those outside sweeps. */
  List<String> jobs() {
    return jobs;
  }

  @Override
  public void cluster(String id) {
    cluster = id;
  }

  @Override
  public void sweep(Sweep sweep) {
    sweeps.add(sweep);
  }

  @Override
  public void job(Job job) {
    String sweep = Ids.sweepOf(job.getId());
    if (!JobCounts.hasEnded(job)) {
      unfinished++;
    } else if (sweep.isEmpty()) {
      jobs.add(job.getId());
    } else {
      endedBySweep.add(sweep);
    }
  }
}

package squall.cli.act;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import squall.api.ActRequest;
import squall.api.CaseReports;
import squall.api.ClusterStatus;
import squall.api.Exported;
import squall.api.FailedAttempts;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.JobRecords;
import squall.api.Result;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.cli.exports.ExportFile;

/** What can be deleted with no loss, since an export holds its results. */
final class ExportedSubmissions implements ExportFile.Visitor {
  private final Map<String, Sweep> sweeps = new LinkedHashMap<>();

  /** By sweep, or else by the jobs that go together. */
  private final Multiset<String> waivers = HashMultiset.create();

  /** Likewise. */
  private final Multiset<String> inDoubt = HashMultiset.create();

  /** Likewise. */
  private final Multiset<String> withLateWords = HashMultiset.create();

  private final Multiset<String> failuresBeforeCancel = HashMultiset.create();
  private final Multiset<String> endedBySweep = HashMultiset.create();
  private final SetMultimap<String, String> rerunsOf = LinkedHashMultimap.create();
  private final List<String> jobs = new ArrayList<>();
  private String cluster = "";
  private int apiLevel;
  private long unfinished;
  private String lacksList = "";

  private ExportedSubmissions() {}

  /** Refuses an export that lacks a result of any of its sweeps or jobs. */
  static ExportedSubmissions read(Path file, ClusterStatus cluster) throws IOException {
    ExportedSubmissions exported = new ExportedSubmissions();
    ExportFile.read(file, exported);
    if (!exported.cluster.equals(cluster.getClusterId())) {
      throw CliException.usage("%s is an export of another cluster, so nothing was deleted.", file);
    }
    if (exported.apiLevel < cluster.getApiLevel()) {
      throw CliException.usage(
          "%s was written by an older command than the servers, which left out the fields that it"
              + " did not know, so nothing was deleted. Export it again with their release.",
          file);
    }
    for (Sweep sweep : exported.sweeps.values()) {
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
    if (!exported.lacksList.isEmpty()) {
      throw CliException.usage(
          "%s lacks the list of the cases or files of %s, so nothing was deleted. Export it again."
              + " If the store has lost that list for good, delete by ID.",
          file, exported.lacksList);
    }
    return exported;
  }

  /** Has the servers refuse a delete if they know more than the export does. */
  ActRequest guard(ActRequest delete) {
    String id = delete.getSelector().getId();
    Exported.Builder exported = Exported.newBuilder().setApiLevel(apiLevel);
    if (!sweeps.containsKey(id)) {
      exported.setWaived(waivers.count(Ids.batchOf(id))).setInDoubt(inDoubt.count(Ids.batchOf(id)));
      exported.setWithLateWords(withLateWords.count(Ids.batchOf(id)));
    } else {
      for (String member : Traverser.forTree(this::reruns).breadthFirst(id)) {
        exported.setWaived(exported.getWaived() + waivers.count(member));
        exported.setInDoubt(exported.getInDoubt() + inDoubt.count(member));
        exported.setWithLateWords(exported.getWithLateWords() + withLateWords.count(member));
        exported.setFailuresBeforeCancel(
            exported.getFailuresBeforeCancel() + failuresBeforeCancel.count(member));
        exported.setMayLackRuns(
            exported.getMayLackRuns() || requireNonNull(sweeps.get(member)).getMayLackRuns());
        if (!member.equals(id)) {
          exported.addReruns(member);
        }
      }
    }
    return delete.toBuilder().setExported(exported).build();
  }

  private Set<String> reruns(String sweep) {
    return rerunsOf.get(sweep);
  }

  List<String> sweeps() {
    return List.copyOf(sweeps.keySet());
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
  public void apiLevel(int level) {
    apiLevel = level;
  }

  @Override
  public void sweep(Sweep sweep) {
    sweeps.put(sweep.getId(), sweep);
    rerunsOf.put(sweep.getRerunOf(), sweep.getId());
  }

  @Override
  public void job(Job job) {
    String sweep = Ids.sweepOf(job.getId());
    String submission = sweep.isEmpty() ? Ids.batchOf(job.getId()) : sweep;
    if (job.hasWaiver() || job.getInDoubt()) {
      (job.hasWaiver() ? waivers : inDoubt).add(submission);
    }
    if (JobRecords.hasLateWords(job)) {
      withLateWords.add(submission);
    }
    if (job.hasFailureBeforeCancel()) {
      failuresBeforeCancel.add(sweep);
    }
    if (lacksStoredList(JobRecords.files(job))
        || FailedAttempts.withReports(job).stream()
            .anyMatch(it -> lacksStoredList(it.getResult()))) {
      lacksList = job.getId();
    }
    if (!JobCounts.hasEnded(job) || job.getUnsettled()) {
      unfinished++;
    } else if (sweep.isEmpty()) {
      jobs.add(job.getId());
    } else {
      endedBySweep.add(sweep);
    }
  }

  private static boolean lacksStoredList(Result result) {
    return (result.getReport().hasList() && !CaseReports.isWhole(result.getReport()))
        || (result.hasFileList() && result.getFilesCount() < result.getFileCount());
  }
}

package squall.cli.results;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import squall.api.GetJobsRequest;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobState;
import squall.api.JobsGrpc;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.cli.exports.ExportFile;
import squall.client.SquallClient;

/** A file that an export is about to replace, which may be the only record of deleted jobs. */
final class EarlierExport implements ExportFile.Visitor {
  /** Even with their outputs, so many fit in a reply. */
  private static final int JOBS_AT_ONCE = 200;

  private final SquallClient client;
  private final Selector selector;
  private final Set<String> sweeps;
  private final List<String> unasked = new ArrayList<>();
  private boolean isOfSameJobs;
  private String lastBatch = "";
  private @Nullable String deleted;

  /** The selector and the sweeps are those of the new export. */
  EarlierExport(SquallClient client, Selector selector, Set<String> sweeps) {
    this.client = client;
    this.selector = selector;
    this.sweeps = sweeps;
  }

  /** A sweep or job that is gone, if the file is of the same ID, queue or whole cluster. */
  Optional<String> findDeleted(Path file) throws IOException {
    try {
      ExportFile.read(file, this);
    } catch (CliException _) {
      // Of a file that is damaged or no export, what could be read counts.
    }
    ask();
    return Optional.ofNullable(deleted);
  }

  @Override
  public boolean wants(FieldDescriptor field) {
    return !field.getContainingType().equals(Job.getDescriptor())
        || field.getJavaType() != FieldDescriptor.JavaType.MESSAGE;
  }

  @Override
  public void header(Selector exported, long madeMs) {
    isOfSameJobs =
        exported.getId().equals(selector.getId())
            && exported.getQueue().equals(selector.getQueue());
  }

  /** No filter keeps a sweep's own line out of an export. */
  @Override
  public void sweep(Sweep sweep) {
    if (isOfSameJobs && !sweeps.contains(sweep.getId())) {
      deleted = sweep.getId();
    }
  }

  /** A submission is deleted whole, so one job stands for its neighbours. */
  @Override
  public void job(Job job) {
    String batch = Ids.batchOf(job.getId());
    if (isOfSameJobs && !job.hasIndex() && deleted == null && !batch.equals(lastBatch)) {
      lastBatch = batch;
      unasked.add(job.getId());
      if (unasked.size() == JOBS_AT_ONCE) {
        ask();
      }
    }
  }

  private void ask() {
    if (!unasked.isEmpty()) {
      var request = GetJobsRequest.newBuilder().addAllIds(unasked).setBrief(true).build();
      client.call(JobsGrpc.getGetJobsMethod(), request).getJobsList().stream()
          .filter(job -> job.getState() == JobState.JOB_STATE_UNSPECIFIED)
          .findFirst()
          .ifPresent(job -> deleted = job.getId());
      unasked.clear();
    }
  }
}

package squall.worker.process.outputs;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.CaseReport;
import squall.api.JobSpec;
import squall.api.KeepLog;
import squall.api.Stored;
import squall.client.SquallException;
import squall.client.files.CutOffException;
import squall.client.files.LocalFile;
import squall.client.files.Transfer;
import squall.client.files.Uploads;
import squall.worker.Trouble;
import squall.worker.files.OutputFiles;
import squall.worker.files.Transfers;
import squall.worker.process.JobSite;
import squall.worker.process.StoreNotes;

/**
 * Stores one attempt's outputs, log and long list of cases, as its command left them. Lives on the
 * event loop, except where a method says otherwise.
 */
public final class JobOutputs {
  /**
   * What came of it.
   *
   * @param problems why a pass cannot stand, for the job's output
   */
  private record Outcome(
      Stored stored, List<String> problems, List<String> remarks, @Nullable Trouble trouble) {}

  private final JobSite site;
  private final JobSpec spec;
  private final JobReports reports;
  private volatile @Nullable Transfer transfer;
  private @Nullable Stored stored;
  private @Nullable Trouble trouble;
  private Runnable afterwards = () -> {};
  private boolean unmet;
  private boolean abandoned;

  public JobOutputs(JobSite site, JobReports reports) {
    this.reports = reports;
    this.site = site;
    spec = site.spec;
  }

  /** Whether an attempt that ends so has anything to store. */
  public boolean areDue(boolean passed) {
    return spec.getOutputsCount() > 0
        || reports.longList() != null
        || keepsLog(passed)
        || (!passed && spec.getOutputsOnFailureCount() > 0);
  }

  /** What a result is to say now. */
  public Stored soFar(boolean passed) {
    return stored != null ? stored : Stored.newBuilder().setLacksFiles(areDue(passed)).build();
  }

  /** The job has not left what a pass must have. */
  public boolean areUnmet() {
    return unmet;
  }

  /** Set if this machine may be to blame for that. */
  public @Nullable Trouble trouble() {
    return trouble;
  }

  /** For any thread. */
  public boolean isStoring() {
    return transfer != null;
  }

  /** A sentence on an upload that waits, or "". For any thread. */
  public String delay() {
    Transfer running = transfer;
    return running == null || running.waitsFor().isEmpty()
        ? ""
        : StoreNotes.progress("storing its files", running);
  }

  /**
   * Runs a task once they are stored or given up.
   *
   * @param skipped it passed without doing its work, so no output is required
   */
  public void store(boolean passed, boolean skipped, Runnable then) {
    afterwards = then;
    transfer =
        site.context
            .transfers()
            .upload(
                passed && spec.getAtMostOnce(),
                it -> upload(passed, passed && !skipped, it),
                this::onDone,
                this::onFailed);
  }

  /** Nobody waits for them any more. */
  public void abandon() {
    abandoned = true;
    if (transfer != null) {
      transfer.cancel();
      moveOn();
    }
  }

  private void moveOn() {
    transfer = null;
    Runnable task = afterwards;
    afterwards = () -> {};
    task.run();
  }

  private boolean keepsLog(boolean passed) {
    return spec.getKeepLog() == KeepLog.KEEP_LOG_ALWAYS
        || (!passed && spec.getKeepLog() == KeepLog.KEEP_LOG_FAILED);
  }

  /** On the transfer's thread. */
  private Outcome upload(boolean passed, boolean needsAll, Transfer running) throws IOException {
    OutputFiles found = OutputFiles.toStore(site.folder.work(), site.lease, site.inputs.mounted());
    List<String> problems = new ArrayList<>();
    Stored.Builder result = Stored.newBuilder();
    Uploads uploads = site.context.transfers().uploads(site.lease);
    try {
      for (String glob : spec.getOutputsList()) {
        if (!found.add(glob) && needsAll) {
          problems.add("--output '%s' matches no file in the job's folder.".formatted(glob));
        }
      }
      if (!passed || !problems.isEmpty() || !found.unfit().isEmpty()) {
        for (String glob : spec.getOutputsOnFailureList()) {
          found.add(glob);
        }
      }
      for (String why : Iterables.limit(found.unfit(), 3)) {
        problems.add("one of its outputs was not stored: " + why + ".");
        result.setLacksFiles(true);
      }
      List<LocalFile> tree = found.tree();
      if (!tree.isEmpty()) {
        result.setFiles(uploads.files(tree, found.folderTimes(tree), running));
      }
    } catch (OutputFiles.Unfit | LocalFile.Changed | AccessDeniedException e) {
      problems.add("its outputs were not stored: " + StoreNotes.reason(e) + ".");
      result.setLacksFiles(true);
    }
    String cutLog = null;
    if (keepsLog(passed && problems.isEmpty())) {
      LocalFile log = OutputFiles.inside(site.folder.root(), site.folder.output(), "its log");
      cutLog = site.output.copyFailure();
      result.setLacksFiles(result.getLacksFiles() || cutLog != null);
      if (log.bytes() > 0) {
        result.setLog(uploads.object(log, running));
      }
    }
    storeCases(uploads, running, result);
    uploads.generation().ifPresent(result::setGeneration);
    List<String> remarks = new ArrayList<>();
    for (String link : Iterables.limit(found.linksOut(), 3)) {
      remarks.add(link + " was not stored, as it is a link out of the job's folder.");
    }
    Trouble blamed = null;
    if (cutLog != null) {
      blamed = new Trouble("its log could not be kept whole: " + cutLog, true);
      problems.add(blamed.what() + ".");
    }
    return new Outcome(result.build(), problems, remarks, blamed);
  }

  /** The verdict does not need the list, so a cluster with no store does without. */
  private void storeCases(Uploads uploads, Transfer running, Stored.Builder result)
      throws IOException {
    ByteString cases = reports.longList();
    try {
      if (cases != null) {
        result.setReport(
            CaseReport.newBuilder().setList(uploads.store(cases.toByteArray(), running)));
      }
    } catch (SquallException e) {
      if (e.code() != Status.Code.INVALID_ARGUMENT) {
        throw e;
      }
    }
  }

  private void onDone(Outcome outcome) {
    if (!abandoned) {
      stored = outcome.stored();
      trouble = outcome.trouble();
      unmet = !outcome.problems().isEmpty();
      Iterables.concat(outcome.remarks(), outcome.problems()).forEach(site.output::note);
      moveOn();
    }
  }

  private void onFailed(IOException e) {
    if (abandoned) {
      return;
    }
    if (!(e instanceof Transfers.LeaseEnded || e instanceof InterruptedIOException)) {
      String why = "its files were not stored: " + StoreNotes.reason(e);
      site.output.note(why + ".");
      unmet = true;
      trouble =
          e instanceof Transfers.Refused ? null : new Trouble(why, !(e instanceof CutOffException));
    }
    moveOn();
  }
}

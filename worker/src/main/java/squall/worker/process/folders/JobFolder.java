package squall.worker.process.folders;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import squall.api.KeepLog;
import squall.api.Lease;
import squall.api.ReportSource;
import squall.worker.linux.Spawner;
import squall.worker.process.confinement.JobUser;
import squall.worker.process.inputs.JobInputs;
import squall.worker.process.inputs.ShippedFileCache;
import squall.worker.process.outputs.Output;

/** An attempt's folders. They share a mount, so that a job can rename from one to another. */
public record JobFolder(Path root) {
  /** Where it runs. Nothing of ours lies here, so a job may empty it, pack it or clone into it. */
  public Path work() {
    return root.resolve("work");
  }

  public Path tmp() {
    return root.resolve("tmp");
  }

  /**
   * Holds the files that it shares with us. A container makes up the folders above those that it
   * mounts, so files that lay directly beside {@link #work} could be written there, and be lost.
   */
  public Path exchange() {
    return root.resolve("squall");
  }

  public Path checkpoint() {
    return exchange().resolve("checkpoint");
  }

  public Path saver() {
    return exchange().resolve("saver");
  }

  public Path result() {
    return exchange().resolve("result");
  }

  public Path output() {
    return exchange().resolve("output");
  }

  /** What the job itself has printed, if that is its report. */
  public Path tap() {
    return exchange().resolve("tap");
  }

  /** When it was made, by its file system's clock. Ask before the job starts. */
  public long madeMs() throws IOException {
    return Files.getLastModifiedTime(tmp()).toMillis();
  }

  /** Fills it first, and only then gives it away, so that no job can steer the worker's writes. */
  public void create(
      Lease lease, squall.api.Files files, JobInputs inputs, Output output, JobUser user)
      throws IOException {
    Files.createDirectory(root);
    Files.createDirectory(exchange());
    user.give(Files.createDirectory(tmp()));
    var times = ShippedFileCache.layOut(files, work(), user, inputs.dating());
    inputs.layOut(this);
    ShippedFileCache.dateFolders(files, work(), times);
    if (lease.getCheckpoint().getSequence() > 0 && !lease.getCheckpoint().hasObject()) {
      Spawner.writeNew(checkpoint(), lease.getCheckpoint().getData());
      user.give(checkpoint());
    }
    // Nothing else could ever read the whole output.
    if (!lease.getSpec().getFinallyScript().isEmpty()
        || lease.getSpec().getKeepLog() != KeepLog.KEEP_LOG_UNSPECIFIED) {
      output.copyTo(Files.newOutputStream(output(), StandardOpenOption.CREATE_NEW));
      user.give(output());
    }
    if (lease.getSpec().getReportsList().contains(ReportSource.OUTPUT)) {
      output.copyOwnTo(Files.newOutputStream(tap(), StandardOpenOption.CREATE_NEW));
      user.give(tap());
    }
    user.give(exchange());
    user.giveAlone(root);
  }
}

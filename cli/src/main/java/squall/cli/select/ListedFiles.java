package squall.cli.select;

import java.io.IOException;
import java.util.function.Consumer;
import squall.api.Job;
import squall.api.JobRecords;
import squall.client.ListedJob;
import squall.client.SquallClient;
import squall.client.SquallException;
import squall.client.files.DamagedObjectException;

/**
 * Completes results whose outputs are so many that their list is in the store. Verdicts matter
 * more, so without the store they pass as they are, with a warning.
 */
public final class ListedFiles {
  private final SquallClient client;
  private final Consumer<String> warn;
  private boolean givenUp;

  public ListedFiles(SquallClient client, Consumer<String> warn) {
    this.client = client;
    this.warn = warn;
  }

  public ListedJob complete(ListedJob listed) {
    if (givenUp || !listed.hasFileList()) {
      return listed;
    }
    Job job = listed.parse();
    try {
      Job.Builder whole = job.toBuilder();
      JobRecords.files(whole).clearFiles().addAllFiles(client.files().outputs(job));
      return ListedJob.of(whole.build());
    } catch (IOException | SquallException e) {
      givenUp = !(e instanceof DamagedObjectException);
      warn.accept(
          "the files of %s%s are counted, but not listed: %s"
              .formatted(job.getId(), givenUp ? " and of later jobs" : "", e.getMessage()));
      return listed;
    }
  }
}

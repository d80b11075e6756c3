package squall.client.files;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import squall.api.Input;
import squall.api.JobSpec;
import squall.api.TextFiles;

/**
 * What the text files of one client's open uploads hold. Only a submitter can tell that, since the
 * servers do not read inputs.
 */
public final class OpenInputs {
  private static final String REMEDY = "give InputUpload.add a glob that matches it";

  /** Only those in which something was found. */
  final Map<Input, TextFiles> texts = new ConcurrentHashMap<>();

  /**
   * Throws IllegalArgumentException if a file could mislead the job.
   *
   * @param indexes an array's, and otherwise empty
   */
  public void check(JobSpec job, String indexes) {
    for (int i = 0; i < job.getInputsCount() && !texts.isEmpty(); i++) {
      TextFiles found = texts.get(job.getInputs(i));
      if (found != null) {
        found.check(job, indexes, REMEDY);
      }
    }
  }
}

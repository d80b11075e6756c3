package squall.client;

import squall.api.JobSpec;
import squall.api.SubmitSweepRequest;
import squall.client.files.OpenInputs;

/**
 * Checks the text files of uploaded inputs. Each method throws IllegalArgumentException for a
 * faulty one, unless the key is used, and so can make no more jobs.
 */
record InputChecks(SquallClient client, OpenInputs open) {
  void check(String key, JobSpec job) {
    check(key, job, "");
  }

  void check(SubmitSweepRequest sweep) {
    check(sweep.getKey(), sweep.getJob(), sweep.getIndexes());
  }

  private void check(String key, JobSpec job, String indexes) {
    try {
      open.check(job, indexes);
    } catch (IllegalArgumentException refusal) {
      if (key.isEmpty() || !Keys.isUsed(client, key)) {
        throw refusal;
      }
    }
  }
}

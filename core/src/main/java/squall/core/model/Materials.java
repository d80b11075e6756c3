package squall.core.model;

import java.util.List;
import squall.api.Input;
import squall.api.JobSpec;

/**
 * What a job is given to test, beside its parameters. Any of it may hold a build, so runs with
 * other materials are other tests, whatever their parameters say.
 */
public record Materials(
    String setupScript, String filesDigest, String folder, String image, List<Input> inputs) {
  public static Materials of(JobSpec job) {
    return new Materials(
        job.getSetupScript(),
        job.getFilesDigest(),
        job.getCwd(),
        job.getImage(),
        job.getInputsList());
  }
}

package squall.core.model;

import com.google.common.collect.Lists;
import java.util.List;
import squall.api.FileSet;
import squall.api.Input;
import squall.api.JobSpec;

/**
 * What a job is given to test, beside its parameters. Any of it may hold a build, so runs with
 * other materials are other tests, whatever their parameters say.
 */
public record Materials(
    String setupScript, String filesDigest, String folder, String image, List<Input> inputs) {
  /** An uploaded input goes by its digest, wherever it is stored. */
  public static Materials of(JobSpec job) {
    return of(job, EntryLayout.FORMAT);
  }

  /** As an entry of that format sees them. */
  public static Materials of(JobSpec job, int format) {
    return new Materials(
        job.getSetupScript(),
        job.getFilesDigest(),
        job.getCwd(),
        job.getImage(),
        format < 10
            ? job.getInputsList()
            : byContent(Lists.transform(job.getInputsList(), Materials::withoutFileName)));
  }

  /** A job sees a lone file under the input's name, whatever it was called at home. */
  private static Input withoutFileName(Input input) {
    FileSet set = input.getFiles();
    return set.getFilesCount() == 1 && set.getFiles(0).getPath().equals(input.getPath())
        ? input.toBuilder()
            .clearPath()
            .setFiles(FileSet.newBuilder().setSha256("file " + set.getFiles(0).getSha256()))
            .build()
        : input;
  }

  public static List<Input> byContent(List<Input> inputs) {
    return inputs.stream()
        .map(
            input ->
                input.toBuilder()
                    .setFiles(FileSet.newBuilder().setSha256(input.getFiles().getSha256()))
                    .build())
        .toList();
  }
}

package squall.core.model;

import com.google.common.hash.Hashing;
import java.util.List;
import squall.api.FileSet;
import squall.api.FileSetIdentity;
import squall.api.Input;
import squall.api.JobSpec;

/**
 * What a job is given to test, beside its parameters. Any of it may hold a build, so runs with
 * other materials are other tests, whatever their parameters say.
 */
public record Materials(
    String setupScript, String filesDigest, String folder, String image, List<String> inputs) {
  public static Materials of(JobSpec job) {
    return new Materials(
        job.getSetupScript(),
        job.getFilesDigest(),
        job.getCwd(),
        job.getImage(),
        job.getInputsList().stream().map(Materials::identity).toList());
  }

  private static String identity(Input input) {
    return input.getSameAs().isEmpty()
        ? Hashing.sha256().hashBytes(input.toByteArray()).toString()
        : input.getSameAs();
  }

  /**
   * Marks a new rerun's inputs as those of the first of these runs that has their content. That is
   * settled once, since a run is held only to the failures that it is known to answer.
   */
  public static JobSpec withSameInputs(JobSpec rerun, List<JobSpec> others) {
    JobSpec.Builder marked = rerun.toBuilder();
    for (Input.Builder input : marked.getInputsBuilderList()) {
      Input own = input.clearSameAs().build();
      others.stream()
          .flatMap(other -> other.getInputsList().stream())
          .filter(other -> haveSameContent(own, other))
          .findFirst()
          .filter(other -> !other.equals(own))
          .ifPresent(other -> input.setSameAs(identity(other)));
    }
    return marked.build();
  }

  private static boolean haveSameContent(Input one, Input other) {
    return byContent(List.of(withoutFileName(one)))
        .equals(byContent(List.of(withoutFileName(other))));
  }

  /** A job sees a lone file under the input's name, whatever it was called at home. */
  private static Input withoutFileName(Input input) {
    FileSet set = input.getFiles();
    return set.getFilesCount() == 1 && set.getFiles(0).getPath().equals(input.getPath())
        ? input.toBuilder()
            .clearPath()
            .setFiles(
                FileSet.newBuilder()
                    .setSha256(
                        (set.getFiles(0).getExecutable() ? "program " : "file ")
                            + set.getFiles(0).getSha256()))
            .build()
        : input;
  }

  public static List<Input> byContent(List<Input> inputs) {
    return inputs.stream()
        .map(
            input ->
                input.toBuilder()
                    .clearSameAs()
                    .setFiles(FileSet.newBuilder().setSha256(FileSetIdentity.of(input.getFiles())))
                    .build())
        .toList();
  }
}

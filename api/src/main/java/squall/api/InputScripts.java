package squall.api;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.GivenFiles.Candidate;

/**
 * Checks the inputs' scripts that a job names, or that those name in turn, as {@link JobScripts}
 * checks shipped ones. Each check throws IllegalArgumentException, with a message for the user.
 */
public final class InputScripts {
  private final Files shipped;
  private final GivenFiles given;
  private final boolean hasInputs;
  private final String remedy;

  /** {@code remedy} tells how to pass an input unchecked. */
  public InputScripts(Files shipped, List<Candidate> ofInputs, String remedy) {
    this.shipped = shipped;
    this.remedy = remedy;
    given = new GivenFiles(shipped, ofInputs);
    hasInputs = !ofInputs.isEmpty();
  }

  /**
   * Checks a job, or all jobs of a sweep.
   *
   * @param indexes an array's, and otherwise empty
   * @param columns null outside a sweep
   */
  public void check(
      JobSpec job,
      String indexes,
      @Nullable List<String> columns,
      Iterable<NamedScripts.Row> rows) {
    if (hasInputs) {
      check(job, indexes, rows, new NamedScripts(job, columns, given));
    }
  }

  /** The same with a search of the caller's. */
  public void check(
      JobSpec job, String indexes, Iterable<NamedScripts.Row> rows, NamedScripts named) {
    named.follow(new Script("The setup script", job.getSetupScript(), true));
    named.followCommand(job.getCommandList());
    named.follow(new Script("The finally script", job.getFinallyScript(), true));
    named.followRows(rows);
    List<ByteString> asIs =
        shipped.getFilesList().stream().filter(File::getAsIs).map(File::getData).toList();
    List<File> found =
        named.ofInputs().stream().filter(it -> !asIs.contains(it.getData())).toList();
    try {
      if (!found.isEmpty()) {
        JobScripts scripts =
            new JobScripts(shipped.toBuilder().addAllFiles(found).build(), indexes);
        // Those that do not look like scripts were found because a shell reads them.
        found.stream().filter(file -> Script.of(file).isEmpty()).forEach(scripts::addReadByShell);
        scripts.check(job);
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s To pass an input unchecked, %s.".formatted(e.getMessage(), remedy), e);
    }
  }
}

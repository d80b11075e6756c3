package squall.api;

import com.google.common.collect.MapMaker;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import squall.api.GivenFiles.Candidate;

/**
 * Checks the line ends of all shell scripts in a job's inputs. Those scripts that the job names, or
 * that they name in turn, get every check of {@link JobScripts}. Each check throws
 * IllegalArgumentException, with a message for the user.
 */
public final class InputScripts {
  /** Many jobs may share a large input, beside small ones of their own. */
  private static final Set<Candidate> WITH_SOUND_LINE_ENDS =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  private final Files shipped;
  private final GivenFiles given;
  private final List<Candidate> ofInputs;
  private final String remedy;
  private volatile boolean hasSoundLineEnds;

  /** {@code remedy} tells how to pass an input unchecked. */
  public InputScripts(Files shipped, List<Candidate> ofInputs, String remedy) {
    this.shipped = shipped;
    this.remedy = remedy;
    given = new GivenFiles(shipped, ofInputs);
    this.ofInputs = ofInputs;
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
    if (!ofInputs.isEmpty()) {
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
    List<File> found = named.ofInputs().stream().filter(this::isToBeChecked).toList();
    try {
      checkLineEnds();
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

  /** No reading of a command shows all that it runs, and such a script is never of use. */
  private void checkLineEnds() {
    if (hasSoundLineEnds) {
      return;
    }
    for (Candidate file : ofInputs) {
      if (!WITH_SOUND_LINE_ENDS.contains(file)) {
        file.readScript(false)
            .filter(this::isToBeChecked)
            .flatMap(Script::of)
            .ifPresent(script -> script.checkEncoding(false));
        WITH_SOUND_LINE_ENDS.add(file);
      }
    }
    hasSoundLineEnds = true;
  }

  private boolean isToBeChecked(File file) {
    return shipped.getFilesList().stream()
        .noneMatch(it -> it.getAsIs() && it.getData().equals(file.getData()));
  }
}

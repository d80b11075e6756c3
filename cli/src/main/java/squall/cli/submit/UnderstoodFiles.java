package squall.cli.submit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The files that the command itself has read, as a table, a list of values or a Slurm script. One
 * that also travels with the job goes as it is, so a table from a spreadsheet needs no option.
 */
record UnderstoodFiles(List<Path> files) implements Predicate<Path> {
  @Override
  public boolean test(Path other) {
    return files.stream().anyMatch(file -> isSame(file, other));
  }

  private static boolean isSame(Path one, Path other) {
    try {
      return Objects.equals(one.getFileName(), other.getFileName()) && Files.isSameFile(one, other);
    } catch (IOException _) {
      return false;
    }
  }
}

package squall.api;

import java.util.List;
import java.util.stream.Stream;

/** What a submission lays into each job's folder. */
public final class ShippedPaths {
  private ShippedPaths() {}

  /** Those of its files, and then of its empty folders. */
  public static List<String> of(Files files) {
    return Stream.concat(
            files.getFilesList().stream().map(File::getPath), files.getFoldersList().stream())
        .toList();
  }
}

package squall.client.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import squall.api.Columns;
import squall.api.Input;
import squall.api.StoredFile;

/**
 * What one job gets for one of its inputs.
 *
 * @param files a folder's, with paths from there; or else just one
 */
public record InputFiles(List<StoredFile> files, boolean isFolder) {
  /** The input names files that there are not, so no machine could run the job. */
  public static final class Unfit extends IOException {
    Unfit(String why) {
      super(why);
    }
  }

  /** The place in its set of what a job with this row wants. */
  public static String path(Input input, boolean inSweep, int index, Map<String, String> row) {
    return FileSets.placeOf(
        inSweep ? Columns.filler(index, row).apply(input.getPath()) : input.getPath());
  }

  /** The file or folder at a place in a set, or with "" all of it. */
  public static Optional<InputFiles> select(List<StoredFile> set, String path) {
    if (path.isEmpty()) {
      return Optional.of(new InputFiles(set, true));
    }
    return FileSets.file(set, path)
        .map(file -> new InputFiles(List.of(file), false))
        .or(() -> FileSets.folder(set, path).map(files -> new InputFiles(files, true)));
  }

  /** The same, for an input that must be there. */
  public static InputFiles require(Input input, List<StoredFile> set, String path) throws Unfit {
    String source = input.getJob().isEmpty() ? "the upload" : input.getJob();
    return select(set, path).orElseThrow(() -> new Unfit(source + " has no file " + path));
  }

  /** Refuses a source that left nothing, since a step that is given nothing could pass on it. */
  public static void requireSome(Input input, int files) throws Unfit {
    if (files == 0) {
      throw new Unfit(input.getJob() + " has no outputs, since no run that counts has stored any");
    }
  }

  /** Refuses a source that is too large to list. */
  public static void requireFew(Input input, int files, int most) throws Unfit {
    if (files > most) {
      throw new Unfit(
          "%s has over %,d outputs. Merge them in stages".formatted(input.getJob(), most));
    }
  }

  /** A file's SHA-256, or a folder's {@link FileSets#digest}. */
  public String digest() {
    return isFolder ? FileSets.digest(files) : files.get(0).getSha256();
  }

  public long bytes() {
    return files.stream().mapToLong(StoredFile::getBytes).sum();
  }

  /** Downloads it as the file or folder with this name. */
  public void download(Downloads downloads, Path folder, String name, Transfer transfer)
      throws IOException {
    if (isFolder) {
      downloads.into(folder.resolve(name), files, transfer);
    } else {
      downloads.into(folder, List.of(files.get(0).toBuilder().setPath(name).build()), transfer);
    }
  }
}

package squall.client.files;

import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import squall.api.Input;
import squall.api.StoredFile;

/**
 * The servers know an input by its set's digest. The same files have another if only some rows'
 * were uploaded, or if 0.4.0 worked it out. So an upload takes the digest of an earlier one that
 * gave its jobs the same files.
 */
record SameInputs(Downloads downloads, Transfer transfer) {
  /** {@code isWanted} tells which paths of the earlier set the new one's jobs would get. */
  Input asBefore(Input input, List<Input> earlier, Predicate<String> isWanted) throws IOException {
    for (Input old : earlier) {
      if (input.hasFiles()
          && old.hasFiles()
          && old.getName().equals(input.getName())
          && old.getPath().equals(input.getPath())
          && !old.getFiles().getSha256().equals(input.getFiles().getSha256())
          && identity(old, isWanted).equals(input.getFiles().getSha256())) {
        Input.Builder same = input.toBuilder();
        same.getFilesBuilder().setSha256(old.getFiles().getSha256());
        return same.build();
      }
    }
    return input;
  }

  private String identity(Input old, Predicate<String> isWanted) throws IOException {
    try {
      List<StoredFile> files = downloads.list(old.getFiles(), transfer);
      return FileSets.identity(files.stream().filter(it -> isWanted.test(it.getPath())).toList());
    } catch (DamagedObjectException | StoreUnavailableException e) {
      return "";
    }
  }
}

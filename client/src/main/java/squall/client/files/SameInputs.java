package squall.client.files;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import squall.api.FileSetIdentity;
import squall.api.Input;
import squall.api.StoredFile;

/**
 * The servers know an input by its set's digest. The same files have another if only some rows'
 * were uploaded, or if 0.4.0 worked it out. So an upload counts as an earlier one that gave its
 * jobs the same files.
 */
record SameInputs(Downloads downloads, Transfer transfer) {
  /** {@code isWanted} tells which paths of the earlier set the new one's jobs would get. */
  Input asBefore(Input input, List<Input> earlier, Predicate<String> isWanted) throws IOException {
    for (Input old : earlier) {
      if (input.hasFiles()
          && old.hasFiles()
          && old.getName().equals(input.getName())
          && old.getPath().equals(input.getPath())
          && !FileSetIdentity.of(old.getFiles()).equals(FileSetIdentity.of(input.getFiles()))
          && digest(old, isWanted).equals(Optional.of(input.getFiles().getSha256WithModes()))) {
        Input.Builder same = input.toBuilder();
        same.getFilesBuilder().setCountsAs(FileSetIdentity.of(old.getFiles()));
        return same.build();
      }
    }
    return input;
  }

  private Optional<String> digest(Input old, Predicate<String> isWanted) throws IOException {
    try {
      List<StoredFile> files = downloads.list(old.getFiles(), transfer);
      return Optional.of(
          FileSets.digestWithModes(
              files.stream().filter(it -> isWanted.test(it.getPath())).toList()));
    } catch (DamagedObjectException | StoreUnavailableException e) {
      return Optional.empty();
    }
  }
}

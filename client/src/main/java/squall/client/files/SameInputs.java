package squall.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import squall.api.FileSet;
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
      if (!input.getFiles().getSha256WithModes().isEmpty()
          && old.hasFiles()
          && old.getName().equals(input.getName())
          && old.getPath().equals(input.getPath())) {
        return input.toBuilder().setFiles(beside(old, input.getFiles(), isWanted)).build();
      }
    }
    return input;
  }

  private FileSet beside(Input old, FileSet set, Predicate<String> isWanted) throws IOException {
    String own = set.getSha256WithModes();
    String identity = FileSetIdentity.of(old.getFiles());
    if (old.getFiles().getSha256WithModes().equals(own)
        || digest(old, isWanted).equals(Optional.of(own))) {
      return set.toBuilder().setCountsAs(identity).build();
    }
    // A client of 0.4.0 told no modes, so its executables look like these files, which are none.
    return identity.equals(own)
        ? set.toBuilder().setCountsAs(Sha256.of(own.getBytes(UTF_8))).build()
        : set;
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

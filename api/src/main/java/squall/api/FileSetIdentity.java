package squall.api;

/** What tells one uploaded input from another, and so one test from another. */
public final class FileSetIdentity {
  private FileSetIdentity() {}

  public static String of(FileSet set) {
    if (!set.getCountsAs().isEmpty()) {
      return set.getCountsAs();
    }
    return set.getSha256WithModes().isEmpty() ? set.getSha256() : set.getSha256WithModes();
  }
}

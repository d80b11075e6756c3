package squall.replication;

/**
 * What the directory keeps of a change to settings or servers, so that a second copy of the change
 * does nothing, however much has changed since.
 *
 * @param key a hash of the caller's key, or 0 if it gave none
 * @param digest a hash of what was asked for
 */
public record Receipt(long key, long digest) {
  /** For a change that nobody sends twice. */
  public static final Receipt NONE = new Receipt(0, 0);

  /** The directory keeps those of its last changes, this many. */
  public static final int KEPT = 2_048;
}

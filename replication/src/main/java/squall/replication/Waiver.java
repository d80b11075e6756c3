package squall.replication;

/** What an operator takes on, beyond that a disk is no old copy, when vouching for it. */
public enum Waiver {
  /** The disk was moved, and no copy of it will start where it ran before. */
  MOVED,

  /** The disk is known to lack entries, or to differ from the others, and is taken as it is. */
  LOSS
}

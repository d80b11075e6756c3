package squall.core.state.running;

/**
 * Where one number lies in a started job's row of words. What a renewal reads comes first. Times
 * have 44 bits, which is over 500 years, and a job may fail a million times, which takes 20. An
 * entry's index has 43, which is over 25 years at 10,000 entries a second.
 *
 * <p>Words are stored as they are, so a column never moves. A new one takes free bits or a new last
 * word, and reads 0 in older rows.
 */
public record Column(int word, int shift, int bits) {
  static final Column BATCH = new Column(0, 0, 64);
  static final Column INDEX = new Column(1, 0, 32);
  public static final Column EPOCH = new Column(1, 32, 32);
  static final Column PHASE = new Column(2, 0, 2);
  public static final Column HELD = new Column(2, 2, 1);
  public static final Column CONFIRMED = new Column(2, 3, 1);
  public static final Column PROGRESSED = new Column(2, 4, 1);
  public static final Column CHECKPOINT_STORED = new Column(2, 5, 1);
  static final Column ATTEMPT_COUNT = new Column(2, 6, 5);
  public static final Column HAS_NEWS = new Column(2, 11, 1);
  public static final Column LOSSES = new Column(2, 12, 20);
  public static final Column SKIPPED_EPOCHS = new Column(2, 32, 32);
  public static final Column PRIORITY = new Column(3, 0, 32);
  public static final Column CHECKPOINT_CRC = new Column(3, 32, 32);
  public static final Column CHECKPOINT_SEQUENCE = new Column(4, 0, 64);
  public static final Column STARTED_CLOCK_MS = new Column(5, 0, 44);
  public static final Column FAILURES = new Column(5, 44, 20);
  public static final Column HELD_BEFORE_MS = new Column(6, 0, 44);
  public static final Column EXCUSES = new Column(6, 44, 20);
  public static final Column SHIPMENT = new Column(7, 0, 64);
  public static final Column STARTED_WALL_MS = new Column(8, 0, 44);
  public static final Column BRANCH = new Column(8, 44, 20);
  public static final Column CHECKPOINT_WALL_MS = new Column(9, 0, 44);
  static final Column SLOTS = new Column(9, 44, 19);
  public static final Column SLICED = new Column(9, 63, 1);
  public static final Column CHECKPOINT_ENTRY = new Column(10, 0, 43);
  public static final Column CHECKPOINT_SIZE = new Column(10, 43, 21);
  public static final Column CHECKPOINT_OFFSET = new Column(11, 0, 30);
  static final Column CHECKPOINT_WRAPPED = new Column(11, 30, 1);
  static final Column CHECKPOINT_BY_REFERENCE = new Column(11, 31, 1);
  public static final Column PROVISIONAL_RESULT = new Column(11, 63, 1);
  static final Column MEMORY_MIB = new Column(11, 32, 31);

  public static final Column RAN_MS = new Column(12, 0, 31);
  public static final Column AVOIDS_WORKER = new Column(12, 31, 1);
  static final Column HOLDER = new Column(12, 32, 32);
  static final Column END_ORDER = new Column(13, 0, 1);
  public static final Column AVOIDS_FIRMLY = new Column(13, 1, 1);
  static final Column TOUCHED = new Column(13, 2, 1);
  static final Column GROWN = new Column(13, 3, 1);
  static final Column KEEPS_RETRY = new Column(13, 10, 1);
  static final Column ONLY_LIMITS_NEWS = new Column(13, 11, 1);
  static final Column UPLOADS_WITH_SECRET = new Column(13, 23, 1);
  static final Column SLOT_PRICE = new Column(13, 24, 40);

  static final int WORDS_IN_ROW = 14;

  long read(long from) {
    return from >>> shift & mask();
  }

  /** The word with this column replaced. */
  long write(long into, long value) {
    return (into & ~(mask() << shift)) | ((value & mask()) << shift);
  }

  long mask() {
    return -1L >>> (Long.SIZE - bits);
  }
}

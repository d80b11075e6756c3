package squall.core.state;

import com.google.protobuf.ByteString;
import squall.core.model.BatchIds;
import squall.core.model.EntryLayout;
import squall.core.proto.Branch;
import squall.core.proto.Commands;

/** Which partition this is, and the moment that it has reached. All of it comes from the log. */
public final class ApplyContext {
  /** How often a leader advances the lease clock. */
  public static final int TICK_MS = 200;

  /** The wall clock is believed while it is this close to the lease clock. */
  public static final int CLOCKS_AGREE_MS = 2_000;

  public final int partition;
  public final int partitions;

  /** The entry that is being applied, or was last. */
  public long index;

  /** The bytes of the entry that is being applied; empty between entries. */
  public ByteString entry = ByteString.EMPTY;

  /**
   * The format of the entry that is being applied. A rule that came with a later format must not
   * change what an earlier entry did, since that was acknowledged.
   */
  public int format = EntryLayout.FORMAT;

  /** The lease clock, which moves only by ticks. */
  public long clockMs;

  /** What it showed at the last election or stall, when it may have stood still for any time. */
  long stoodClockMs;

  public Branch branch = Branch.getDefaultInstance();

  public long wallMs;
  public int leaseMs;
  public long shipment;

  public ApplyContext(int partition, int partitions) {
    this.partition = partition;
    this.partitions = partitions;
  }

  void beginEntry(long index, ByteString bytes, int format, Commands first) {
    this.index = index;
    this.format = format;
    entry = bytes;
    turnTo(first);
    if (format >= 4 && (first.getRollCall().hasSeed() || first.getStoodStill())) {
      // A stall is of the jobs that have only just started too.
      stoodClockMs = clockMs + (first.getStoodStill() ? 1 : 0);
    }
  }

  void turnTo(Commands commands) {
    wallMs = commands.getWallMs();
    leaseMs = commands.getLeaseMs();
    shipment = commands.getShipment();
  }

  /**
   * For entries of formats up to 7: the time since both clocks showed these. Wall clocks are exact,
   * but may be stepped, and differ between servers. The lease clock is coarse, and stops in an
   * outage, but never runs ahead.
   */
  public long elapsedSince(long thenWallMs, long thenClockMs) {
    long byWall = wallMs - thenWallMs;
    if (format < 4) {
      return byWall;
    }
    long byLeases = clockMs - thenClockMs;
    boolean tooShort = byWall < Math.max(0, byLeases - CLOCKS_AGREE_MS);
    boolean tooLong = byWall > byLeases + CLOCKS_AGREE_MS && stoodClockMs <= thenClockMs;
    return tooShort || tooLong ? byLeases : byWall;
  }

  void endEntry() {
    entry = ByteString.EMPTY;
  }

  void advance(int elapsedMs) {
    clockMs += elapsedMs;
  }

  public boolean isHomeOf(long batch) {
    return BatchIds.home(batch) == partition;
  }

  public long index() {
    return index;
  }

  public ByteString entry() {
    return entry;
  }

  public int format() {
    return format;
  }

  /** For rules that reads share. A read goes by today's, whatever the last entry's format was. */
  public boolean isApplyingFormatBelow(int first) {
    return format < first && !entry.isEmpty();
  }

  public long clockMs() {
    return clockMs;
  }

  public Branch branch() {
    return branch;
  }

  public long wallMs() {
    return wallMs;
  }

  public int leaseMs() {
    return leaseMs;
  }
}

package squall.replication.recovery;

import com.google.protobuf.InvalidProtocolBufferException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.random.RandomGenerator;
import squall.replication.log.GroupLog;
import squall.replication.log.Rank;
import squall.replication.wire.KnownIncarnations;

/**
 * What a replica keeps in memory that outlives its process but not the boot, so that its next start
 * can carry on as if it had only been paused. It belongs to the replica's loop.
 *
 * <p>The mark has the term and the log that are synced, and is written before any vote or
 * acknowledgement that rests on them. So a disk that reaches the mark holds all that was promised
 * <i>on this machine</i>. Its {@link Incarnations} show that nothing was promised on another.
 *
 * <p>The memory has two copies and a byte that names the valid one, so a kill leaves no half mark.
 */
final class SyncWatermark {
  private static final int COPY_BYTES = 4096;
  private static final int HEADER_BYTES = 1 + 6 * Integer.BYTES + 3 * Long.BYTES;
  private static final int MAX_KNOWN_BYTES = COPY_BYTES - HEADER_BYTES;
  static final int BYTES = 1 + 2 * COPY_BYTES;

  static final int LOST_BYTES = 2 * Integer.BYTES + Long.BYTES;

  private final ByteBuffer memory;
  private final ByteBuffer lost;
  private boolean valid;
  private int term;
  private Rank rank;
  private Rank floor;
  private long continuity;
  private KnownIncarnations known;
  private byte[] knownBytes;

  /** The memory is all zeroes after a boot. */
  SyncWatermark(ByteBuffer memory, ByteBuffer lost) {
    this.memory = memory;
    this.lost = lost;
    seek(memory.get(0) & 1);
    valid = memory.get() != 0;
    term = memory.getInt();
    rank = getRank(memory);
    floor = getRank(memory);
    continuity = memory.getLong();
    knownBytes = new byte[Math.clamp(memory.getInt(), 0, MAX_KNOWN_BYTES)];
    memory.get(knownBytes);
    try {
      known = KnownIncarnations.parseFrom(knownBytes);
    } catch (InvalidProtocolBufferException _) {
      known = KnownIncarnations.getDefaultInstance();
      valid = false;
    }
  }

  /** Whether a later start may resume from it, if the disk reaches it and a majority agrees. */
  boolean valid() {
    return valid;
  }

  /** Whether the disk lacks something that it once had, and so is certainly old or damaged. */
  boolean isAheadOf(GroupLog log) {
    return log.syncedTerm() < term || log.syncedRank().below(rank);
  }

  int term() {
    return term;
  }

  /** The last entry that the log is known to have synced, be it one that it has lost since. */
  Rank highest() {
    Rank had = getRank(lost.rewind());
    return rank.below(had) ? had : rank;
  }

  /** Remembers an entry that the disk has lost, while the mark goes on to follow the log. */
  void setLost(Rank had) {
    putRank(lost.rewind(), had);
  }

  /** {@link Rank#NONE} if the log had reached it. */
  Rank floor() {
    return floor;
  }

  Map<String, Long> incarnations() {
    return known.getByServerMap();
  }

  /** A mark with more incarnations than fit is stored as not valid. */
  boolean overflows() {
    return knownBytes.length > MAX_KNOWN_BYTES;
  }

  /** See {@link squall.replication.ReplicatedStateMachine.Leadership#watchContinuity}. */
  long continuity() {
    return continuity;
  }

  /** Draws a continuity ID, unless the last one still holds. */
  void beginContinuity(RandomGenerator random) {
    if (continuity == 0) {
      continuity = random.nextLong();
      write();
    }
  }

  void endContinuity() {
    continuity = 0;
    write();
  }

  void follow(int syncedTerm, Rank syncedRank, Rank floor) {
    this.term = syncedTerm;
    this.rank = syncedRank;
    this.floor = floor;
    write();
  }

  void setValid(boolean valid) {
    this.valid = valid;
    write();
  }

  void setIncarnations(Map<String, Long> next) {
    known = KnownIncarnations.newBuilder().putAllByServer(next).build();
    knownBytes = known.toByteArray();
    write();
  }

  /** Leaves only what shows a disk to be old. */
  void drop() {
    valid = false;
    setIncarnations(Map.of());
  }

  /** The replica is about to delete its copy. */
  void erase() {
    drop();
    continuity = 0;
    follow(0, Rank.NONE, Rank.NONE);
  }

  private void write() {
    int spare = ~memory.get(0) & 1;
    int length = overflows() ? 0 : knownBytes.length;
    seek(spare);
    memory.put((byte) (valid && !overflows() ? 1 : 0)).putInt(term);
    putRank(memory, rank);
    putRank(memory, floor);
    memory.putLong(continuity).putInt(length).put(knownBytes, 0, length);
    VarHandle.storeStoreFence();
    memory.put(0, (byte) spare);
    VarHandle.storeStoreFence();
  }

  private static Rank getRank(ByteBuffer memory) {
    return new Rank(memory.getInt(), memory.getInt(), memory.getLong());
  }

  private static void putRank(ByteBuffer memory, Rank value) {
    memory.putInt(value.era()).putInt(value.term()).putLong(value.index());
  }

  private void seek(int copy) {
    memory.position(1 + copy * COPY_BYTES);
  }
}

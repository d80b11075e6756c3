package squall.replication.recovery;

import com.google.protobuf.InvalidProtocolBufferException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import squall.replication.log.GroupLog;
import squall.replication.log.Rank;
import squall.replication.wire.Detour;

/**
 * Lets the latest disks come back after old ones were found out. The old disks' history has raised
 * the {@link SyncWatermark}, so the latest would seem to have lost entries. While the cluster is
 * known to have gone back, the boot's memory therefore also says what work was asked of that
 * history. To a disk that has all of it the mark means nothing, and it starts as after a reboot.
 */
final class Detours {
  /** One byte of length, and the longest {@link Detour}. */
  static final int BYTES = 192;

  private final RecoveryContext seat;
  private final GroupLog log;
  private final ByteBuffer memory;

  Detours(RecoveryContext seat) {
    this.seat = seat;
    this.log = seat.log;
    this.memory = seat.marks.detourOf(seat.group);
  }

  /** At the start, before the disk is compared with the mark. */
  void review() {
    Detour detour = read();
    if (!detour.hasWork()
        || !seat.mark.isAheadOf(log)
        || !Rank.of(detour.getThrough()).equals(seat.mark.highest())
        || !log.surelyIncludes(detour.getWork(), log.lastIndex())) {
      return;
    }
    if (detour.hasMissing() && !log.includes(detour.getMissing(), log.lastIndex())) {
      // It is one more old disk, and the mark no longer holds it back.
      seat.missing.note(detour.getMissing());
    }
    log.raiseTerm(seat.mark.term());
    seat.mark.erase();
  }

  /** Follows the mark. */
  void keep() {
    if (!seat.incarnations.joined()) {
      return;
    }
    memory.put(0, (byte) 0);
    if (seat.marks.foundOut()) {
      Detour.Builder detour = Detour.newBuilder().setThrough(log.syncedRank().position());
      seat.missing.proof().ifPresent(detour::setMissing);
      seat.owner.askedThrough(log.synced()).ifPresent(detour::setWork);
      byte[] bytes = detour.build().toByteArray();
      // A kill leaves all of it or nothing.
      VarHandle.storeStoreFence();
      memory.put(1, bytes);
      VarHandle.storeStoreFence();
      memory.put(0, (byte) bytes.length);
    }
  }

  /** Whether the loss is known here, and a kill would now leave the latest disk a way back. */
  boolean isKept() {
    return seat.marks.foundOut() && (!seat.incarnations.joined() || memory.get(0) != 0);
  }

  private Detour read() {
    try {
      return Detour.parseFrom(memory.slice(1, Math.min(BYTES - 1, memory.get(0) & 0xff)));
    } catch (InvalidProtocolBufferException _) {
      return Detour.getDefaultInstance();
    }
  }
}

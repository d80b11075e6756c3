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
final class AbandonedHistories {
  /** One byte of length, and the longest {@link Detour}. */
  static final int BYTES = 192;

  private final RecoveryContext context;
  private final GroupLog log;
  private final ByteBuffer memory;

  AbandonedHistories(RecoveryContext context) {
    this.context = context;
    this.log = context.log;
    this.memory = context.marks.detourOf(context.group);
  }

  /** At the start, before the disk is compared with the mark. */
  void review() {
    Detour detour = read();
    if (!detour.hasWork()
        || !context.mark.isAheadOf(log)
        || !Rank.of(detour.getThrough()).equals(context.mark.highest())
        || !log.surelyIncludes(detour.getWork(), log.lastIndex())) {
      return;
    }
    if (detour.hasMissing() && !log.includes(detour.getMissing(), log.lastIndex())) {
      // It is one more old disk, and the mark no longer holds it back.
      context.missing.note(detour.getMissing());
    }
    log.raiseTerm(context.mark.term());
    context.mark.erase();
  }

  /** Follows the mark. */
  void keep() {
    if (!context.incarnations.joined()) {
      return;
    }
    memory.put(0, (byte) 0);
    if (context.marks.foundOut()) {
      Detour.Builder detour = Detour.newBuilder().setThrough(log.syncedRank().position());
      context.missing.proof().ifPresent(detour::setMissing);
      context.owner.askedThrough(log.synced()).ifPresent(detour::setWork);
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
    return context.marks.foundOut() && (!context.incarnations.joined() || memory.get(0) != 0);
  }

  private Detour read() {
    try {
      return Detour.parseFrom(memory.slice(1, Math.min(BYTES - 1, memory.get(0) & 0xff)));
    } catch (InvalidProtocolBufferException _) {
      return Detour.getDefaultInstance();
    }
  }
}

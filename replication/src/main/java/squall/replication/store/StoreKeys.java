package squall.replication.store;

import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import squall.platform.KeyValueStore.Change;
import squall.platform.KeyValueStore.DeleteRange;
import squall.platform.KeyValueStore.Put;
import squall.platform.OrderedReads;
import squall.replication.log.DamageException;
import squall.replication.wire.Membership;
import squall.replication.wire.Saved;

/**
 * Where one copy of a group's state is in the shared store: behind two bytes of group and one of
 * slot. Slot 0 holds the {@link Saved} record, which names the slot in use. A snapshot is received
 * into the next.
 */
public record StoreKeys(int group, int slot) {
  public static final int FORMAT = 1;
  public static final int FIRST_SLOT = 1;

  private static final int PREFIX_BYTES = 3;
  private static final int LAST_SLOT = 254;

  /** The default instance if the group has never been here. */
  public static Saved readSaved(OrderedReads store, int group) throws IOException {
    byte[] bytes = store.get(new StoreKeys(group, 0).first());
    if (bytes == null) {
      return Saved.getDefaultInstance();
    }
    Saved saved;
    try {
      saved = Saved.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new DamageException("the saved state of group " + group + " cannot be parsed: " + e);
    }
    if (saved.getFormat() != FORMAT) {
      throw new IOException(
          "The store has format %d, but this version of Squall reads format %d."
              .formatted(saved.getFormat(), FORMAT));
    }
    return saved;
  }

  public static Change writeSaved(int group, Saved saved) {
    byte[] value = saved.toBuilder().setFormat(FORMAT).build().toByteArray();
    return new Put(new StoreKeys(group, 0).first(), value);
  }

  /** Has a founder's replica start from what the first slot holds, as of an entry of term 1. */
  public static Change writeFounded(int group, long index, List<String> voters) {
    Saved.Builder first = Saved.newBuilder().setLineage(1).setSlot(FIRST_SLOT);
    first.setIndex(index).setTerm(1).setReleased(index).setReleasedTerm(1);
    first.setMembership(Membership.newBuilder().setIndex(index).setTerm(1).addAllVoters(voters));
    return writeSaved(group, first.build());
  }

  /** The one key of the directory group's state. */
  public static byte[] directoryKey() {
    return new byte[] {0};
  }

  public StoreKeys next() {
    return new StoreKeys(group, slot % LAST_SLOT + 1);
  }

  public byte[] first() {
    return new byte[] {(byte) (group >> Byte.SIZE), (byte) group, (byte) slot};
  }

  /** The first key past this slot. */
  public byte[] end() {
    return new StoreKeys(group, slot + 1).first();
  }

  public byte[] wrap(byte[] key) {
    return Bytes.concat(first(), key);
  }

  public byte[] unwrap(byte[] stored) {
    return Arrays.copyOfRange(stored, PREFIX_BYTES, stored.length);
  }

  public Change deleteAll() {
    return new DeleteRange(first(), end());
  }

  /** Deletes what a snapshot that was cut short has left behind, if anything. */
  public List<Change> deleteUnfinished(OrderedReads store) {
    List<Change> changes = new ArrayList<>();
    StoreKeys staged = next();
    store.scan(staged.first(), staged.end(), (_, _) -> !changes.add(staged.deleteAll()));
    return changes;
  }
}

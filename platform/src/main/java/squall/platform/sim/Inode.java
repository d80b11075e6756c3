package squall.platform.sim;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;

/** The bytes of one simulated file: as they are now, as last synced, and the changes between. */
final class Inode {
  private static final int SECTOR_BYTES = 512;

  private final List<Change> unsynced = new ArrayList<>();
  private Bytes current = new Bytes();
  private Bytes synced = new Bytes();
  private boolean dropped;
  private boolean unreadable;

  void makeUnreadable() {
    unreadable = true;
  }

  boolean unreadable() {
    return unreadable;
  }

  long size() {
    return current.size;
  }

  byte[] toArray() {
    return Arrays.copyOf(current.data, current.size);
  }

  void read(long position, ByteBuffer into) {
    into.put(current.data, Math.toIntExact(position), into.remaining());
  }

  void write(long position, byte[] bytes) {
    change(new Write(Math.toIntExact(position), bytes));
  }

  void truncate(long size) {
    change(new Truncate(Math.toIntExact(size)));
  }

  void sync() {
    unsynced.forEach(change -> change.applyTo(synced));
    unsynced.clear();
  }

  /** As Linux does: the unsynced writes can still be read, but no later sync saves them. */
  void failSync() {
    dropped |= unsynced.removeIf(Write.class::isInstance);
  }

  /** Keeps none of the unsynced changes, all up to some byte, or a scatter of sectors. */
  void losePower(RandomGenerator random) {
    if (unsynced.isEmpty()) {
      current = dropped ? synced.copy() : current;
      return;
    }
    switch (random.nextInt(3)) {
      case 0 -> keepPrefix(random);
      case 1 -> keepScatter(random);
      default -> {}
    }
    unsynced.clear();
    current = synced.copy();
  }

  void damage(long position, int length, IntUnaryOperator harm) {
    for (Bytes bytes : List.of(current, synced)) {
      for (int at = (int) position; at < Math.min(position + length, bytes.size); at++) {
        bytes.data[at] = (byte) harm.applyAsInt(bytes.data[at]);
      }
    }
  }

  /** A copy in which everything is synced. */
  Inode copy() {
    Inode copy = new Inode();
    copy.current = current.copy();
    copy.synced = current.copy();
    return copy;
  }

  private void keepPrefix(RandomGenerator random) {
    int whole = random.nextInt(unsynced.size() + 1);
    unsynced.subList(0, whole).forEach(change -> change.applyTo(synced));
    if (whole < unsynced.size() && unsynced.get(whole) instanceof Write torn) {
      torn.applyPart(synced, 0, random.nextInt(torn.bytes().length));
    }
  }

  private void keepScatter(RandomGenerator random) {
    for (Change change : unsynced) {
      if (change instanceof Write write) {
        write.applySomeSectors(synced, random);
      } else if (random.nextBoolean()) {
        change.applyTo(synced);
      }
    }
    // The size may have reached the disk ahead of the bytes.
    if (current.size > synced.size && random.nextBoolean()) {
      synced.resize(current.size);
    }
  }

  private void change(Change change) {
    change.applyTo(current);
    unsynced.add(change);
  }

  private sealed interface Change {
    void applyTo(Bytes file);
  }

  private record Truncate(int size) implements Change {
    @Override
    public void applyTo(Bytes file) {
      file.resize(Math.min(size, file.size));
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Write(int position, byte[] bytes) implements Change {
    @Override
    public void applyTo(Bytes file) {
      applyPart(file, 0, bytes.length);
    }

    void applyPart(Bytes file, int from, int to) {
      file.resize(Math.max(file.size, position + to));
      System.arraycopy(bytes, from, file.data, position + from, to - from);
    }

    void applySomeSectors(Bytes file, RandomGenerator random) {
      for (int from = 0; from < bytes.length; ) {
        int to = Math.min(bytes.length, from + SECTOR_BYTES - (position + from) % SECTOR_BYTES);
        if (random.nextBoolean()) {
          applyPart(file, from, to);
        }
        from = to;
      }
    }
  }

  /** A growable array that is zero beyond its size. */
  private static final class Bytes {
    byte[] data = new byte[0];
    int size;

    void resize(int newSize) {
      if (newSize > data.length) {
        data = Arrays.copyOf(data, Math.max(newSize, 2 * data.length));
      } else if (newSize < size) {
        Arrays.fill(data, newSize, size, (byte) 0);
      }
      size = newSize;
    }

    Bytes copy() {
      Bytes copy = new Bytes();
      copy.data = Arrays.copyOf(data, size);
      copy.size = size;
      return copy;
    }
  }
}

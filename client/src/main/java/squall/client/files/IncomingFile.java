package squall.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import squall.api.FileTimes;
import squall.api.StoredFile;

/**
 * One file on its way from the store. It gets its name only once it has matched its digest.
 *
 * <p>A large one comes in parts, and is hashed as they join up. Its draft ends with a byte for each
 * part that has come, so a later process can carry on.
 */
final class IncomingFile {
  static final long PART_BYTES = 16 << 20;

  /** A draft may have been spoilt, and so may bytes on their way. */
  private static final int TRIES = 2;

  final StoredFile stored;
  private final Path target;
  private final Path draft;
  private final Transfer transfer;
  private final int parts;
  private final BitSet arrived = new BitSet(0);
  private final MessageDigest digest = Sha256.create();
  private int hashedParts;
  private boolean hashing;
  private int mismatches;
  private volatile boolean done;
  private volatile String damage = "";

  IncomingFile(StoredFile stored, Path target, Transfer transfer) {
    this.stored = stored;
    this.target = target;
    this.transfer = transfer;
    String identity = Sha256.of((target.getFileName() + stored.getSha256()).getBytes(UTF_8));
    draft = target.resolveSibling(".squall-" + identity.substring(0, 16) + ".part");
    parts = (int) ((stored.getBytes() + PART_BYTES - 1) / PART_BYTES);
    transfer.expect(stored.getBytes());
  }

  boolean isLarge() {
    return parts > 1;
  }

  boolean isPending() {
    return !done && damage.isEmpty();
  }

  /** What is wrong with its object, or "". */
  String damage() {
    return damage;
  }

  void markDamaged(String how) {
    damage = how;
  }

  synchronized void forgetDamage() throws IOException {
    if (mismatches == TRIES) {
      beginAgain();
    }
    mismatches = 0;
    damage = "";
  }

  void removeDraft() throws IOException {
    Files.deleteIfExists(draft);
  }

  /** Whether an earlier download may have left something. */
  boolean mayBeHere() {
    return target.toFile().length() == stored.getBytes() || (isLarge() && draft.toFile().exists());
  }

  /** Keeps what an earlier download left, as far as it is good. */
  void resume(Streams.Stream stream) throws IOException {
    if (Files.isRegularFile(target, NOFOLLOW_LINKS) && Files.size(target) == stored.getBytes()) {
      MessageDigest present = Sha256.create();
      hash(target, 0, stored.getBytes(), present, stream);
      done = Sha256.hex(present).equals(stored.getSha256());
    }
    if (done) {
      setModeAndTime(target);
      transfer.advance(stored.getBytes());
    } else if (isLarge() && Files.isRegularFile(draft, NOFOLLOW_LINKS)) {
      ByteBuffer marks = ByteBuffer.allocate(parts);
      try (FileChannel channel = FileChannel.open(draft, READ, NOFOLLOW_LINKS)) {
        channel.read(marks, stored.getBytes());
      }
      for (int part = 0; part < parts; part++) {
        if (marks.get(part) != 0) {
          transfer.advance(bytesOf(part));
          onArrived(part, stream);
        }
      }
    }
  }

  /** Takes all of a small file from a stream. */
  void receive(InputStream in, Streams.Stream stream) throws IOException {
    try (FileChannel out =
        FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING, NOFOLLOW_LINKS)) {
      digest.reset();
      copy(in, stored.getBytes(), out, stream, true);
    }
    conclude();
  }

  synchronized List<Integer> missingParts() {
    List<Integer> missing = new ArrayList<>();
    for (int part = arrived.nextClearBit(0); part < parts; part = arrived.nextClearBit(part + 1)) {
      missing.add(part);
    }
    return missing;
  }

  void receivePart(int part, Address address, Streams.Stream stream) throws IOException {
    try (InputStream in = address.get(stored.getOffset() + part * PART_BYTES, bytesOf(part));
        FileChannel out = FileChannel.open(draft, CREATE, WRITE, NOFOLLOW_LINKS)) {
      copy(in, bytesOf(part), out.position(part * PART_BYTES), stream, false);
      out.write(ByteBuffer.wrap(new byte[] {1}), stored.getBytes() + part);
    }
    onArrived(part, stream);
  }

  private void copy(
      InputStream in, long bytes, FileChannel out, Streams.Stream stream, boolean hashes)
      throws IOException {
    byte[] buffer = stream.buffer();
    for (long left = bytes; left > 0; ) {
      int count = in.read(buffer, 0, (int) Math.min(left, buffer.length));
      for (ByteBuffer chunk = ByteBuffer.wrap(buffer, 0, count); chunk.hasRemaining(); ) {
        out.write(chunk);
      }
      if (hashes) {
        digest.update(buffer, 0, count);
      }
      left -= count;
      stream.onMoved(count);
    }
  }

  /** One thread at a time hashes, for as long as the next part is there. */
  private void onArrived(int part, Streams.Stream stream) throws IOException {
    synchronized (this) {
      arrived.set(part);
      if (hashing) {
        return;
      }
      hashing = true;
    }
    while (hasNextToHash()) {
      hash(draft, hashedParts * PART_BYTES, bytesOf(hashedParts), digest, stream);
      if (++hashedParts == parts) {
        try (FileChannel out = FileChannel.open(draft, WRITE, NOFOLLOW_LINKS)) {
          out.truncate(stored.getBytes());
        }
        conclude();
      }
    }
  }

  private synchronized boolean hasNextToHash() {
    hashing = arrived.get(hashedParts);
    return hashing;
  }

  private static void hash(
      Path file, long offset, long bytes, MessageDigest into, Streams.Stream stream)
      throws IOException {
    try (InputStream in = Content.of(List.of(LocalFile.of("", file))).open(offset, bytes)) {
      for (int count; (count = in.read(stream.buffer())) > 0; stream.onMoved(0)) {
        into.update(stream.buffer(), 0, count);
      }
    }
  }

  private synchronized void conclude() throws IOException {
    if (Sha256.hex(digest).equals(stored.getSha256())) {
      setModeAndTime(draft);
      Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
      done = true;
    } else if (++mismatches == TRIES) {
      markDamaged("does not match its digest");
    } else {
      beginAgain();
    }
  }

  private synchronized void beginAgain() throws IOException {
    Files.delete(draft);
    transfer.advance(-stored.getBytes());
    arrived.clear();
    hashedParts = 0;
  }

  private void setModeAndTime(Path file) throws IOException {
    if (stored.getExecutable()) {
      file.toFile().setExecutable(true, false);
    }
    try {
      FileTimes.restore(file, stored.getWrittenNs());
    } catch (FileSystemException e) {
      // On a share that belongs to another user, a user may write but set neither.
    }
  }

  private long bytesOf(int part) {
    return Math.min(PART_BYTES, stored.getBytes() - part * PART_BYTES);
  }
}

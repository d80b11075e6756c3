package squall.platform.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The number of the last write that a store is known to have flushed. RocksDB takes a MANIFEST that
 * has lost its end for a torn write: it opens an older state, and deletes the files of the newer.
 * The mark is only a lower bound, so one that cannot be read or written stops nothing.
 */
final class FlushMark {
  private static final Logger LOG = LoggerFactory.getLogger(FlushMark.class);
  private static final int BYTES = 2 * Long.BYTES;

  private final Path folder;
  private final Path file;
  private long sequence;

  FlushMark(Path folder) {
    this.folder = folder;
    this.file = folder.resolve("FLUSHED");
    this.sequence = read(file);
  }

  /** Looks at the closed store, and changes none of its files. */
  synchronized void check(Options options) throws RocksDBException {
    try (RocksDB db = RocksDB.openReadOnly(options, folder.toString())) {
      long found = db.getLatestSequenceNumber();
      if (found < sequence) {
        throw new RocksDBException(
            "its MANIFEST ends at write %d, but write %d was flushed".formatted(found, sequence),
            new Status(Status.Code.Corruption, Status.SubCode.None, ""));
      }
    }
  }

  /** A file is live only once the MANIFEST that names it is synced. */
  synchronized void advance(RocksDB db) {
    long flushed =
        db.getLiveFilesMetaData().stream()
            .mapToLong(LiveFileMetaData::largestSeqno)
            .max()
            .orElse(0);
    if (flushed <= sequence) {
      return;
    }
    try (FileChannel out = FileChannel.open(file, CREATE, WRITE)) {
      out.write(ByteBuffer.wrap(encode(flushed)));
      out.force(false);
      sequence = flushed;
    } catch (IOException e) {
      LOG.warn("The store cannot note how far it is flushed: {}", e.toString());
    }
  }

  private static long read(Path file) {
    try {
      byte[] bytes = Arrays.copyOf(Files.readAllBytes(file), BYTES);
      long noted = ByteBuffer.wrap(bytes).getLong();
      return Arrays.equals(bytes, encode(noted)) ? noted : 0;
    } catch (NoSuchFileException _) {
      return 0;
    } catch (IOException e) {
      LOG.warn("The store cannot read how far it was flushed: {}", e.toString());
      return 0;
    }
  }

  /** The number and its complement, so that a torn or spoilt mark is told from a true one. */
  private static byte[] encode(long sequence) {
    return ByteBuffer.allocate(BYTES).putLong(sequence).putLong(~sequence).array();
  }
}

package squall.platform;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One flat folder of files. Calls block, and any thread may make them. After a power loss, any part
 * of what was not synced may be missing.
 */
public interface Disk {
  /** File names, sorted. It throws rather than leave out one that cannot be examined. */
  List<String> list() throws IOException;

  /** Opens a file, creating it if need be. The new name lasts only after {@link #syncNames}. */
  File open(String name) throws IOException;

  /** Atomically gives a file another name, replacing any file of that name. */
  void rename(String from, String to) throws IOException;

  /** Does nothing if there is no such file. */
  void delete(String name) throws IOException;

  /** Makes earlier creations, renames and deletions last. */
  void syncNames() throws IOException;

  long freeBytes();

  long totalBytes();

  /** An open file. One thread may write while others read. */
  interface File extends Closeable {
    long size() throws IOException;

    /** Fills the buffer, or throws EOFException or {@link UnreadableException}. */
    void read(long position, ByteBuffer into) throws IOException;

    /** Writes the whole buffer. A full disk throws, perhaps after writing a part. */
    void write(long position, ByteBuffer from) throws IOException;

    /** Shortens the file. A greater size changes nothing. */
    void truncate(long size) throws IOException;

    /** Makes earlier writes and the size last. */
    void sync() throws IOException;
  }
}

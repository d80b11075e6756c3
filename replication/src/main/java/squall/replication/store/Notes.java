package squall.replication.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Disk;

/** Short texts that a process leaves in the data folder for the next. */
record Notes(Disk disk) {
  private static final Logger LOG = LoggerFactory.getLogger(Notes.class);

  boolean has(String name) throws IOException {
    return disk.list().contains(name);
  }

  Optional<String> read(String name) throws IOException {
    if (!has(name)) {
      return Optional.empty();
    }
    try (Disk.File file = disk.open(name)) {
      ByteBuffer text = ByteBuffer.allocate(Math.toIntExact(file.size()));
      file.read(0, text);
      return Optional.of(new String(text.array(), UTF_8));
    }
  }

  /** Says whether the disk has it. */
  boolean leave(String name, String text) {
    try (Disk.File file = disk.open(name)) {
      byte[] bytes = text.getBytes(UTF_8);
      file.write(0, ByteBuffer.wrap(bytes));
      file.truncate(bytes.length);
      file.sync();
      disk.syncNames();
      return true;
    } catch (IOException e) {
      LOG.warn("The note '{}' could not be left: {}", name, e.toString());
      return false;
    }
  }

  void remove(String name) throws IOException {
    if (has(name)) {
      disk.delete(name);
      disk.syncNames();
    }
  }
}

package squall.replication.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Disk;
import squall.platform.Platform;
import squall.replication.log.DamageException;
import squall.replication.log.Segment;
import squall.replication.log.SharedLog;

/**
 * Deals with damaged data: it is put out of the way whole, and the server carries on as one with an
 * empty disk. Damage found while running leaves a note, and restarts the server to act on it.
 */
final class Quarantine {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);
  private static final String NOTE = "damage";
  private static final String SET_ASIDE = "damaged-";

  private final Platform platform;
  private final Disk disk;
  private volatile boolean onlyCopy;

  Quarantine(Platform platform) {
    this.platform = platform;
    this.disk = platform.disk();
  }

  /** The only copy of anything is never set aside. */
  void setOnlyCopy(boolean onlyCopy) {
    this.onlyCopy = onlyCopy;
  }

  RuntimeException stop(String what) {
    RuntimeException failure = new IllegalStateException(what);
    String reason = "This server's data is damaged: " + what;
    if (onlyCopy) {
      platform.halt(reason + ". No other server has a copy", failure);
    } else if (leaveNote(what)) {
      platform.restart(reason + ". It will be rebuilt from the others", failure);
    } else {
      platform.halt(reason + ". Start it again to rebuild it", failure);
    }
    return failure;
  }

  void checkNote() throws IOException {
    if (disk.list().contains(NOTE)) {
      try (Disk.File file = disk.open(NOTE)) {
        ByteBuffer text = ByteBuffer.allocate(Math.toIntExact(file.size()));
        file.read(0, text);
        throw new DamageException(new String(text.array(), UTF_8));
      }
    }
  }

  /** The store must be closed. */
  void setAside(String what) throws IOException {
    if (onlyCopy) {
      throw new IOException(
          "This server's data is damaged: %s. No other server has a copy, so restore its data folder from a backup."
              .formatted(what));
    }
    LOG.error("This server's data is damaged: {}. It will be rebuilt from the others.", what);
    leaveNote(what);
    platform.discardStore();
    for (String name : SharedLog.segmentNames(disk)) {
      disk.rename(name, SET_ASIDE + name);
    }
    disk.syncNames();
    if (disk.list().contains(NOTE)) {
      disk.delete(NOTE);
      disk.syncNames();
    }
  }

  void deleteSetAside() throws IOException {
    for (String name : disk.list()) {
      if (name.startsWith(SET_ASIDE + Segment.PREFIX)) {
        disk.delete(name);
      }
    }
  }

  private boolean leaveNote(String what) {
    try (Disk.File file = disk.open(NOTE)) {
      file.write(0, ByteBuffer.wrap(what.getBytes(UTF_8)));
      file.sync();
      disk.syncNames();
      return true;
    } catch (IOException e) {
      LOG.warn("No note of the damage could be left ({}). It will be found again.", e.toString());
      return false;
    }
  }
}

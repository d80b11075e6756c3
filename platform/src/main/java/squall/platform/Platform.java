package squall.platform;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** All that one run of a server touches outside its own memory. A simulation replaces it whole. */
public interface Platform {
  /** The name of the store that is in use. The names of those put aside end with it. */
  String STORE = "store";

  /** A new loop whose tasks do not wait for the disk, except to read. */
  Loop newLoop(String name);

  /**
   * The same for thousands of short tasks a second. It may wake other such loops a moment late, so
   * as to do that less often. It must have timers, and must never wait for another thread.
   */
  default Loop newBusyLoop(String name) {
    return newLoop(name);
  }

  /** A new loop for tasks that write and sync, which a slow disk may hold up for any time. */
  Loop newDiskLoop(String name);

  /** A disk loop whose work can wait while the others need the processor. */
  default Loop newBackgroundLoop(String name) {
    return newDiskLoop(name);
  }

  /** How many busy loops can run at once. */
  int cores();

  Disk disk();

  Network network();

  /**
   * Memory that outlives the process but not the machine's boot, and is no part of any copy of the
   * disk. It is all zeroes at first, and may be so at any start. A run may ask once.
   *
   * @param name says what it holds, and in which format
   */
  ByteBuffer bootMemory(String name, int bytes);

  /** Says where {@link #bootMemory}, once asked for, lies: on which machine, and in which boot. */
  String bootPlace();

  /** Whether another boot memory than this run's may still lie at a place. */
  boolean bootMemoryMayRemainAt(String place);

  /** Tells this data folder, on this machine, from its copies. A reboot keeps it. */
  String home() throws IOException;

  /**
   * Whether a {@link #bootPlace} of any boot was this machine's, for this folder and not one that
   * it was copied from. Ask before anything is written.
   */
  boolean isOwnBootPlace(String place) throws IOException;

  /** Opens the store, creating it if there is none. Throws {@link StoreException} if damaged. */
  KeyValueStore openStore();

  /** The names of the stores on the disk, sorted. */
  List<String> stores() throws IOException;

  /** Gives a closed or unopenable store another name for good, so that the next one opens empty. */
  void putStoreAside(String name) throws IOException;

  /** Deletes a store that was put aside. */
  void deleteStore(String name) throws IOException;

  /** Stops the process at once, as a crash would, after saying why. */
  void halt(String reason, Throwable cause);

  /** Like a halt, but with the exit code for settings that disagree. */
  void refuseSettings(String reason);

  /** Like a halt, but the process then starts again by itself. */
  void restart(String reason, Throwable cause);
}

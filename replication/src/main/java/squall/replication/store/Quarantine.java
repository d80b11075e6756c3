package squall.replication.store;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Disk;
import squall.platform.Platform;
import squall.replication.log.DamageException;
import squall.replication.log.SharedLog;

/**
 * Deals with damaged data: it is put out of the way whole, and the server carries on as one with an
 * empty disk. Damage found while running leaves a note, and restarts the server to act on it.
 */
final class Quarantine {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);
  private static final String NOTE = "damage";
  private static final String KEEP = "keep-damaged";
  private static final String SET_ASIDE = "damaged-";

  private final Platform platform;
  private final Disk disk;
  private final Notes notes;
  private volatile boolean onlyCopy;

  Quarantine(Platform platform, Notes notes) {
    this.platform = platform;
    this.disk = platform.disk();
    this.notes = notes;
  }

  /** The only copy of anything is never set aside. */
  void setOnlyCopy(boolean onlyCopy) {
    this.onlyCopy = onlyCopy;
  }

  void stop(DamageException damage) {
    String what = String.valueOf(damage.getMessage());
    String reason = "This server's data is damaged: " + what;
    if (onlyCopy) {
      platform.halt(reason + ". No other server has a copy", damage);
    } else if (notes.leave(NOTE, what)) {
      platform.restart(reason + ". It will be rebuilt from the others", damage);
    } else {
      platform.halt(reason + ". Start it again to rebuild it", damage);
    }
  }

  void checkNote() throws IOException {
    Optional<String> note = notes.read(NOTE);
    if (note.isPresent()) {
      throw new DamageException(note.get());
    }
  }

  /** The store must be closed. */
  void setAside(String what) throws IOException {
    if (onlyCopy) {
      throw new IOException(
          ("This server's data is damaged: %s. No other server has a copy, so restore its data"
               + " folder from a backup. If others do hold all its partitions, move the folder away"
               + " and start it on an empty one.")
              .formatted(what));
    }
    List<String> segments = SharedLog.segmentNames(disk);
    boolean hasStore = platform.stores().contains(Platform.STORE);
    List<String> moved = new ArrayList<>(segments);
    if (hasStore) {
      moved.add(Platform.STORE);
    }
    String prefix = prefixFor(moved);
    LOG.error(
        "This server's data is damaged: {}. It will be rebuilt from the others, and is kept as {}*"
            + " until they are seen to hold it.",
        what,
        prefix);
    notes.leave(NOTE, what);
    if (hasStore) {
      platform.putStoreAside(prefix + Platform.STORE);
    }
    for (String name : segments) {
      disk.rename(name, prefix + name);
    }
    disk.syncNames();
    notes.remove(NOTE);
  }

  /** For one file that is about to be replaced. */
  void setFileAside(String name) throws IOException {
    disk.rename(name, prefixFor(List.of(name)) + name);
    disk.syncNames();
  }

  boolean holdsAnyToDelete() throws IOException {
    if (kept().isEmpty()) {
      notes.remove(KEEP);
      return false;
    }
    return !notes.has(KEEP);
  }

  void keep() {
    String why =
        "The files damaged-* may hold acknowledged work that the cluster has gone on without, so"
            + " they are kept until you delete them.";
    LOG.warn(why);
    notes.leave(KEEP, why + "\n");
  }

  void deleteSetAside() throws IOException {
    for (String name : kept()) {
      if (name.endsWith(Platform.STORE)) {
        platform.deleteStore(name);
      } else {
        disk.delete(name);
      }
    }
  }

  private List<String> kept() throws IOException {
    List<String> names = new ArrayList<>(disk.list());
    names.addAll(platform.stores());
    return names.stream().filter(name -> name.startsWith(SET_ASIDE)).toList();
  }

  /**
   * What was set aside earlier may be the better copy, so nothing replaces it. The latest prefix is
   * tried first, since a crash may have cut its set short.
   */
  private String prefixFor(List<String> names) throws IOException {
    List<String> taken = kept();
    int latest =
        taken.stream()
            .map(name -> Ints.tryParse(name.split("-", -1)[1]))
            .mapToInt(count -> count == null ? 1 : count)
            .max()
            .orElse(1);
    for (int count = latest; ; count++) {
      String prefix = count == 1 ? SET_ASIDE : SET_ASIDE + count + "-";
      if (Collections.disjoint(taken, names.stream().map(prefix::concat).toList())) {
        return prefix;
      }
    }
  }
}

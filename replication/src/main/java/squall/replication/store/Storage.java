package squall.replication.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Disk;
import squall.platform.KeyValueStore;
import squall.platform.KeyValueStore.Change;
import squall.platform.Loop;
import squall.platform.Platform;
import squall.platform.StoreException;
import squall.replication.NodeConfig;
import squall.replication.log.DamageException;
import squall.replication.log.Remains;
import squall.replication.log.SharedLog;
import squall.replication.wire.Directory;
import squall.replication.wire.Identity;

/** All that a server keeps on disk, opened and checked. */
public final class Storage {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);
  private static final long MAX_SEGMENT_BYTES = 32 << 20;
  private static final long RETRY_MS = 1000;

  /** How much of the store a start reads, since damage found then needs no second start. */
  private static final long CHECKED_BYTES = 64 << 20;

  private static final int BYTES_FOR_A_KEY = 100;

  private record Opened(KeyValueStore store, SharedLog log, List<Remains> groups) {}

  private final Platform platform;
  private final NodeConfig config;
  private final Disk disk;
  private final Loop logLoop;
  private final Loop upkeep;
  private final Quarantine quarantine;
  private final SharedLog log;
  private final SharedStore store;
  private final AtomicReference<@Nullable Identity> unwritten = new AtomicReference<>();
  private Identity identity;
  private List<Remains> groups;

  /**
   * Blocks while it reads the log.
   *
   * @param unheard the directory to assume if none is on disk
   * @param upkeep a disk loop for small chores
   */
  public Storage(Platform platform, NodeConfig config, Directory unheard, Loop upkeep)
      throws IOException {
    this.platform = platform;
    this.config = config;
    this.upkeep = upkeep;
    disk = platform.disk();
    logLoop = platform.newDiskLoop("log");
    quarantine = new Quarantine(platform);
    Identity found = identify(unheard);
    identity = found.toBuilder().setFounding(false).build();
    noteCopies(identity.getDirectory());
    Opened opened;
    try {
      quarantine.checkNote();
      opened = open(found);
    } catch (DamageException e) {
      quarantine.setAside(String.valueOf(e.getMessage()));
      opened = open(identity);
    }
    if (found.getFounding()) {
      IdentityFile.write(disk, identity);
    }
    log = opened.log();
    groups = opened.groups();
    store = new SharedStore(opened.store(), platform.newBackgroundLoop("store"), quarantine::stop);
  }

  /** As it was at the start. */
  public Identity identity() {
    return identity;
  }

  /** Only during the start. It blocks until the disk has it. */
  public void noteBoot(long boot) throws IOException {
    identity = identity.toBuilder().setBoot(boot).build();
    IdentityFile.write(disk, identity);
  }

  public SharedLog log() {
    return log;
  }

  public SharedStore store() {
    return store;
  }

  /** What was found of each group. It is given once, so that old entries can leave the heap. */
  public List<Remains> takeGroups() {
    List<Remains> taken = groups;
    groups = List.of();
    for (Remains group : taken) {
      List<Change> leftovers =
          new StoreKeys(group.group(), group.saved().getSlot()).deleteUnfinished(store);
      if (!leftovers.isEmpty()) {
        store.write(() -> leftovers);
      }
    }
    return taken;
  }

  /** Restarts the server, which then rebuilds its data. */
  public RuntimeException damaged(String what) {
    return quarantine.stop(what);
  }

  /** Caches a newer directory, in the background. */
  public void remember(Identity newer) {
    noteCopies(newer.getDirectory());
    if (unwritten.getAndSet(newer) == null) {
      upkeep.execute(this::writeIdentity);
    }
  }

  /** The server has caught up, so a log that was set aside is of no more use. */
  public void rebuilt() {
    upkeep.execute(
        () -> {
          try {
            quarantine.deleteSetAside();
          } catch (IOException e) {
            LOG.warn("A damaged log that was set aside cannot be deleted: {}", e.toString());
          }
        });
  }

  private void noteCopies(Directory directory) {
    quarantine.setOnlyCopy(directory.getReplicas() == 1 || directory.getServersCount() == 1);
  }

  private void writeIdentity() {
    Identity newest = unwritten.getAndSet(null);
    try {
      if (newest != null) {
        IdentityFile.write(disk, newest);
      }
    } catch (IOException e) {
      LOG.debug("The directory cannot be cached yet.", e);
      if (unwritten.compareAndSet(null, newest)) {
        upkeep.schedule(RETRY_MS, this::writeIdentity);
      }
    }
  }

  private Identity identify(Directory unheard) throws IOException {
    Identity found = IdentityFile.read(disk).orElse(null);
    if (found == null) {
      Identity.Builder fresh = Identity.newBuilder().setDirectory(unheard);
      found = fresh.setClusterId(config.clusterId()).setSelf(config.self()).build();
      IdentityFile.write(disk, found);
    }
    String onDisk =
        describe(found.getSelf(), found.getClusterId(), found.getDirectory().getPartitions());
    String configured = describe(config.self(), config.clusterId(), config.partitions());
    if (!onDisk.equals(configured)) {
      throw new IOException(
          "The data folder belongs to %s, but this is %s. Use the right folder, or an empty one."
              .formatted(onDisk, configured));
    }
    return found;
  }

  private static String describe(String server, String cluster, int partitions) {
    return "server %s of cluster %s with %d partitions".formatted(server, cluster, partitions);
  }

  private Opened open(Identity as) throws IOException {
    KeyValueStore opened = null;
    try {
      opened = platform.openStore();
      if (as.getFounding()) {
        found(opened, as.getDirectory());
      }
      return read(opened);
    } catch (IOException | StoreException e) {
      if (opened != null) {
        opened.close();
      }
      if (e instanceof StoreException failure) {
        throw failure.kind() == StoreException.Kind.DAMAGED
            ? new DamageException("the store reports: " + e.getMessage())
            : new IOException("The store cannot be opened: " + e.getMessage(), e);
      }
      throw (IOException) e;
    }
  }

  /** Every founder's replica starts from the same state, which is empty unless it was restored. */
  private void found(KeyValueStore opened, Directory directory) throws IOException {
    List<Change> changes = new ArrayList<>();
    for (int group = 0; group < directory.getPlacementsCount(); group++) {
      List<String> voters = directory.getPlacements(group).getServersList();
      if (voters.contains(config.self()) && StoreKeys.readSaved(opened, group).getSlot() == 0) {
        changes.add(StoreKeys.writeFounded(group, 1, voters));
      }
    }
    opened.write(changes);
    opened.flush();
  }

  private Opened read(KeyValueStore opened) throws IOException {
    AtomicLong unread = new AtomicLong(CHECKED_BYTES);
    opened.scan(
        new byte[0],
        new byte[] {-1},
        (_, value) -> unread.addAndGet(-BYTES_FOR_A_KEY - value.length) > 0);
    List<Remains> remains = new ArrayList<>();
    for (int group = 0; group <= config.partitions(); group++) {
      remains.add(new Remains(group, StoreKeys.readSaved(opened, group)));
    }
    long segmentBytes = Math.min(MAX_SEGMENT_BYTES, config.tuning().logFloorBytes() / 2);
    SharedLog shared = new SharedLog(disk, logLoop, segmentBytes);
    shared.recover((record, place) -> remains.get(record.group()).replay(record, place));
    for (Remains group : remains) {
      group.verify();
    }
    return new Opened(opened, shared, remains);
  }
}

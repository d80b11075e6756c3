package squall.replication.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Disk;
import squall.platform.KeyValueStore;
import squall.platform.KeyValueStore.Change;
import squall.platform.Loop;
import squall.platform.Platform;
import squall.platform.StoreException;
import squall.platform.UnreadableException;
import squall.replication.NodeConfig;
import squall.replication.log.DamageException;
import squall.replication.log.Remains;
import squall.replication.log.SharedLog;
import squall.replication.wire.Directory;
import squall.replication.wire.Identity;
import squall.replication.wire.Saved;

/** All that a server keeps on disk, opened and checked. */
public final class Storage {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);
  private static final long MAX_SEGMENT_BYTES = 32 << 20;
  private static final long RETRY_MS = 1000;

  /**
   * How much of the store and of the log a start reads, since damage found then needs no second
   * start.
   */
  private static final long CHECKED_BYTES = 64 << 20;

  private static final int BYTES_FOR_A_KEY = 100;

  private record Opened(KeyValueStore store, SharedLog log, List<Remains> groups) {}

  private final Platform platform;
  private final NodeConfig config;
  private final Disk disk;
  private final Loop logLoop;
  private final Loop upkeep;
  private final Quarantine quarantine;
  private final FailedReads failedReads;
  private final SharedLog log;
  private final SharedStore store;
  private final AtomicReference<@Nullable Identity> unwritten = new AtomicReference<>();
  private final AtomicBoolean holdsSetAside = new AtomicBoolean();
  private final boolean hasNewHome;
  private volatile Identity identity;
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
    Notes notes = new Notes(disk);
    quarantine = new Quarantine(platform, notes);
    failedReads = new FailedReads(notes, logLoop::wallMs);
    Optional<Identity> onDisk = identify(unheard);
    Identity.Builder fresh = Identity.newBuilder().setDirectory(unheard).setMayBeCopy(true);
    Identity found =
        onDisk.orElse(fresh.setClusterId(config.clusterId()).setSelf(config.self()).build());
    hasNewHome = Provenance.hasNewHome(found, platform);
    identity =
        found.toBuilder()
            .setHome(platform.home())
            .setMayBeCopy(found.getMayBeCopy() || hasNewHome)
            .setFounding(false)
            .setOnlyCopy(onlyCopy(found))
            .build();
    quarantine.setOnlyCopy(identity.getOnlyCopy());
    Opened opened = openOrSetAside(found);
    if (onDisk.isEmpty()) {
      replaceIdentity(opened);
    } else if (found.getFounding()) {
      IdentityFile.write(disk, identity);
    }
    failedReads.forget();
    holdsSetAside.set(quarantine.holdsAnyToDelete());
    log = opened.log();
    groups = opened.groups();
    store = new SharedStore(opened.store(), platform.newBackgroundLoop("store"), this::damaged);
  }

  /** The disk may not have the latest changes yet. */
  public Identity identity() {
    return identity;
  }

  /** Whether this start found it in another folder than the last did. See {@link Provenance}. */
  public boolean hasNewHome() {
    return hasNewHome;
  }

  /** Only during the start. It blocks until the disk has it. */
  public void noteBoot(long boot, List<String> places) throws IOException {
    identity = identity.toBuilder().setBoot(boot).clearPlaces().addAllPlaces(places).build();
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

  /** Stops the server after a read has failed. Only data that is known to be bad is rebuilt. */
  public RuntimeException damaged(IOException failure) {
    switch (failure) {
      case DamageException damage -> quarantine.stop(damage);
      case UnreadableException unreadable -> {
        failedReads.note(unreadable);
        platform.restart("A read of this server's data failed: " + failure.getMessage(), failure);
      }
      default -> platform.halt("A read of this server's data failed: " + failure, failure);
    }
    return new UncheckedIOException(failure);
  }

  /** Changes the identity, and writes it in the background. Any thread may call. */
  public synchronized void amend(UnaryOperator<Identity.Builder> change) {
    Identity newer = change.apply(identity.toBuilder()).build();
    identity = newer;
    quarantine.setOnlyCopy(onlyCopy(newer));
    if (unwritten.getAndSet(newer) == null) {
      upkeep.execute(this::writeIdentity);
    }
  }

  /** Whether the data folder holds damaged data that is to be deleted in time. */
  public boolean holdsSetAside() {
    return holdsSetAside.get();
  }

  /** Leaves it to an operator to delete. */
  public void keepSetAside() {
    holdsSetAside.set(false);
    upkeep.execute(quarantine::keep);
  }

  /** Only once the cluster is seen to hold all that it has committed. */
  public void deleteSetAside() {
    holdsSetAside.set(false);
    upkeep.execute(
        () -> {
          try {
            quarantine.deleteSetAside();
          } catch (IOException e) {
            LOG.warn("Damaged data that was set aside cannot be deleted: {}", e.toString());
          }
        });
  }

  private static boolean onlyCopy(Identity of) {
    Directory directory = of.getDirectory();
    return of.getOnlyCopy() || directory.getReplicas() == 1 || directory.getServersCount() == 1;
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

  /** Empty if the file is missing or damaged. */
  private Optional<Identity> identify(Directory unheard) throws IOException {
    Optional<Identity> found = Optional.empty();
    try {
      found = IdentityFile.read(disk);
    } catch (DamageException e) {
      LOG.warn("This server's identity is damaged: {}.", e.getMessage());
    } catch (UnreadableException e) {
      failedReads.requireLasting(e);
    }
    // Until a directory is heard, the count of partitions is only what an earlier start was told.
    found =
        found.map(
            it ->
                it.getDirectory().getVersion() > 0
                    ? it
                    : it.toBuilder().setDirectory(unheard).build());
    if (found.isPresent()) {
      checkOwn(found.get());
    }
    return found;
  }

  /**
   * What the file held comes back from a peer, or from this server's copy of the directory group.
   */
  private void replaceIdentity(Opened opened) throws IOException {
    boolean damaged = disk.list().contains(IdentityFile.NAME);
    Remains directory = opened.groups().getLast();
    boolean used = damaged || directory.saved().getIndex() > 0;
    if (used && config.seeds().size() == 1 && !knowsDirectory(opened.store(), directory)) {
      throw new IOException(
          ("This server's data is damaged: the file '%s', which holds the tokens, is %s. No other"
               + " server has a copy, so put back any copy of that file, or restore a backup. If"
               + " other servers have joined since, move the folder away and start it on an empty"
               + " one.")
              .formatted(IdentityFile.NAME, damaged ? "bad" : "missing"));
    }
    if (damaged) {
      quarantine.setFileAside(IdentityFile.NAME);
    }
    IdentityFile.write(disk, identity);
  }

  /** Each command carries its sender's directory. A group that has moved away is on a peer. */
  private static boolean knowsDirectory(KeyValueStore store, Remains group) {
    Saved saved = group.saved();
    byte[] stored =
        store.get(new StoreKeys(group.group(), saved.getSlot()).wrap(StoreKeys.directoryKey()));
    boolean movedAway = saved.getIndex() == 0 && saved.hasMembership();
    return (stored != null && stored.length > 0) || group.hasCommands() || movedAway;
  }

  private void checkOwn(Identity found) throws IOException {
    String onDisk =
        describe(found.getSelf(), found.getClusterId(), found.getDirectory().getPartitions());
    String configured = describe(config.self(), config.clusterId(), config.partitions());
    int partitions = found.getDirectory().getPartitions();
    if (!onDisk.equals(configured)
        && onDisk.equals(describe(config.self(), config.clusterId(), partitions))) {
      throw new IOException(NodeConfig.wrongPartitions(partitions, config.partitions()));
    } else if (!onDisk.equals(configured)) {
      throw new IOException(
          "The data folder belongs to %s, but this is %s. Use the right folder, or an empty one."
              .formatted(onDisk, configured));
    }
  }

  private static String describe(String server, String cluster, int partitions) {
    return "server %s of cluster %s with %d partitions".formatted(server, cluster, partitions);
  }

  private Opened openOrSetAside(Identity found) throws IOException {
    try {
      quarantine.checkNote();
      return open(found);
    } catch (DamageException e) {
      quarantine.setAside(String.valueOf(e.getMessage()));
    } catch (UnreadableException e) {
      failedReads.requireLasting(e);
      quarantine.setAside(String.valueOf(e.getMessage()));
    }
    try {
      return open(identity);
    } catch (UnreadableException e) {
      throw new IOException(
          "A read of this server's data failed in its new store. Check the disk, and start it"
              + " again.",
          e);
    }
  }

  /** A founder's identity is changed before anything is appended. */
  private void checkLogIsUnused() throws IOException {
    if (SharedLog.hasRecords(disk)) {
      throw new IOException(
          ("The data folder has the file '%s' of a server that never ran, beside the log of one"
               + " that has. If a new cluster's folder was copied over an old one, move the result"
               + " away and copy it again. If it is the same cluster, delete that file.")
              .formatted(IdentityFile.NAME));
    }
  }

  private Opened open(Identity as) throws IOException {
    if (as.getFounding()) {
      checkLogIsUnused();
    }
    if (!platform.stores().contains(Platform.STORE)) {
      if (as.getFounding() && as.getRestored()) {
        throw Founding.lacks("the folder 'store'");
      } else if (!SharedLog.segmentNames(disk).isEmpty()) {
        throw new DamageException("it has a log, but the folder 'store' is missing");
      }
    }
    KeyValueStore opened = null;
    try {
      opened = platform.openStore();
      if (as.getFounding()) {
        Founding.write(opened, as);
      }
      return read(opened);
    } catch (IOException | StoreException e) {
      if (opened != null) {
        opened.close();
      }
      if (e instanceof StoreException failure) {
        throw SharedStore.failedRead(failure)
            .orElse(new IOException("The store cannot be opened: " + e.getMessage(), e));
      }
      throw (IOException) e;
    }
  }

  private Opened read(KeyValueStore opened) throws IOException {
    // A bad sector beyond the usual check would stop every run, and never a start.
    long checkedBytes = failedReads.noted() ? Long.MAX_VALUE : CHECKED_BYTES;
    AtomicLong unread = new AtomicLong(checkedBytes);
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
    shared.recover(
        checkedBytes, (record, place) -> remains.get(record.group()).replay(record, place));
    for (Remains group : remains) {
      group.verify();
    }
    return new Opened(opened, shared, remains);
  }
}

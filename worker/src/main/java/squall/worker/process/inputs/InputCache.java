package squall.worker.process.inputs;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.FileTrees;
import squall.client.files.Downloads;
import squall.client.files.InputFiles;
import squall.client.files.Transfer;
import squall.worker.files.Turns;
import squall.worker.linux.Disk;
import squall.worker.linux.Spawner;
import squall.worker.process.confinement.JobUser;
import squall.worker.process.folders.Manifest;
import squall.worker.process.folders.Workspace;
import squall.worker.process.outputs.CopiedReports;

/**
 * Fetches each input once, for each queue, and keeps it by its content. Those that no job uses are
 * removed, the least recently used first, to make room. For any thread but the event loop, since
 * all of it waits for the disk.
 */
public final class InputCache {
  /** As the system says it. */
  static final String DISK_FULL = "No space left on device";

  private static final String CONTENT = "input";

  static final Set<PosixFilePermission> OURS_ALONE = PosixFilePermissions.fromString("rwx------");

  /** What a file is counted as at least, and so a bound on their number. */
  private static final long LEAST_BYTES = 16 << 10;

  /**
   * A digest is only its submitter's claim, and proves no right to the files. Whoever may submit to
   * a queue may read all that its jobs were given.
   */
  private record Content(String queue, String digest, boolean isFolder, HashCode modesAndTimes) {}

  /** Jobs share copy 0. Each of the others serves one job at a time, which dates it anew. */
  private record Key(Content content, long copy) {}

  private final Workspace workspace;
  private final CacheSpace space;
  private final JobUser user;
  private final Turns<Content> turns = new Turns<>();
  private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long copies;

  public InputCache(Workspace workspace, CacheSpace space, JobUser user) {
    this.workspace = workspace;
    this.space = space;
    this.user = user;
  }

  /**
   * Returns the input, whole, and keeps it until it is released.
   *
   * @param alone no other job gets this copy meanwhile, and its files may have any times
   */
  Entry acquire(
      String queue, InputFiles input, boolean alone, Downloads downloads, Transfer transfer)
      throws IOException {
    Hasher facts = Hashing.sha256().newHasher();
    input.files().forEach(it -> facts.putBoolean(it.getExecutable()).putLong(it.getWrittenNs()));
    Content content = new Content(queue, input.digest(), input.isFolder(), facts.hash());
    Entry entry = use(content, alone, input);
    try (Turns.Turn _ = turns.take(content, transfer)) {
      while (!isListed(entry) || (entry.manifest != null && !entry.isWhole())) {
        // Mending it would hide the loss from the jobs that use it now.
        unlist(entry);
        release(entry);
        entry = use(content, alone, input);
      }
      if (entry.manifest == null) {
        fill(entry, input, downloads, transfer);
      }
      return entry;
    } catch (IOException | RuntimeException e) {
      release(entry);
      throw e;
    }
  }

  private void fill(Entry entry, InputFiles input, Downloads downloads, Transfer transfer)
      throws IOException {
    Entry twin = useFilledCopy(entry.key.content());
    try {
      evict(space.forInputs());
      requireRoom(entry, /* isFurtherCopy= */ twin != null);
      Files.createDirectory(entry.folder, PosixFilePermissions.asFileAttribute(OURS_ALONE));
      if (twin != null && twin.isWhole()) {
        twin.copyTo(entry.path(), user);
        twin.finishCopy(entry.path(), user);
      } else {
        input.download(downloads, entry.folder, CONTENT, transfer);
        entry.protectFiles(user);
      }
      entry.seal();
    } finally {
      if (twin != null) {
        release(twin);
      }
    }
  }

  /**
   * A fetch that cannot end would only fill the disk under the other jobs. So would a copy for
   * every slot, so further copies leave the jobs as much room as inputs take, up to half the disk.
   */
  private void requireRoom(Entry entry, boolean isFurtherCopy) throws IOException {
    Path place = entry.folder.resolveSibling("");
    Disk disk = Disk.of(place, true);
    long forJobs = isFurtherCopy ? Math.min(bytesInUse() + entry.size, disk.bytes() / 2) : 0;
    if (disk.freeBytes() < entry.size + forJobs) {
      dropUnused();
      if (Disk.of(place, true).freeBytes() < entry.size + forJobs) {
        throw new IOException(DISK_FULL);
      }
    }
  }

  private synchronized long bytesInUse() {
    return entries.values().stream()
        .filter(it -> it.users > 0 && it.manifest != null)
        .mapToLong(it -> it.size)
        .sum();
  }

  void release(Entry entry) {
    if (leave(entry)) {
      entry.remove();
    }
    evict(space.forInputs());
  }

  static long roomFor(InputFiles input) {
    return input.files().stream().mapToLong(it -> Math.max(LEAST_BYTES, it.getBytes())).sum();
  }

  /** This alone waits for no disk. */
  synchronized long unusedBytes() {
    return entries.values().stream().filter(it -> it.users == 0).mapToLong(it -> it.size).sum();
  }

  /** Removes all that no job uses. */
  public void dropUnused() {
    evict(-1);
  }

  private void evict(long mostBytes) {
    for (Entry victim; (victim = nextVictim(mostBytes)) != null; ) {
      victim.remove();
    }
  }

  /** The newest stays even if it alone is too large, or every job would fetch it again. */
  private synchronized @Nullable Entry nextVictim(long mostBytes) {
    int candidates =
        space.inputBytes.get() <= mostBytes ? 0 : entries.size() - (mostBytes < 0 ? 0 : 1);
    Entry victim =
        entries.values().stream()
            .limit(Math.max(0, candidates))
            .filter(it -> it.users == 0)
            .findFirst()
            .orElse(null);
    if (victim != null) {
      unlist(victim);
    }
    return victim;
  }

  private synchronized @Nullable Entry useFilledCopy(Content content) {
    for (Entry entry : entries.values()) {
      if (entry.key.content().equals(content) && entry.manifest != null) {
        entry.users++;
        return entry;
      }
    }
    return null;
  }

  private synchronized Entry use(Content content, boolean alone, InputFiles input) {
    Key key = alone ? freeCopyOf(content) : new Key(content, 0);
    Entry entry = entries.get(key);
    if (entry == null) {
      entry = new Entry(key, workspace.newPath("in"), Math.max(LEAST_BYTES, roomFor(input)), input);
      entries.put(key, entry);
      space.inputBytes.addAndGet(entry.size);
    }
    entry.users++;
    return entry;
  }

  private synchronized Key freeCopyOf(Content content) {
    return entries.values().stream()
        .filter(it -> it.users == 0 && it.key.copy() > 0 && it.key.content().equals(content))
        .map(it -> it.key)
        .findAny()
        .orElseGet(() -> new Key(content, ++copies));
  }

  /** Returns whether its folder is now to be removed. */
  private synchronized boolean leave(Entry entry) {
    if (--entry.users == 0 && entry.manifest == null) {
      unlist(entry);
    }
    return entry.users == 0 && !isListed(entry);
  }

  private synchronized boolean isListed(Entry entry) {
    return entry.equals(entries.get(entry.key));
  }

  private synchronized void unlist(Entry entry) {
    if (entries.remove(entry.key, entry)) {
      space.inputBytes.addAndGet(-entry.size);
    }
  }

  /** One input on this machine's disk. */
  static final class Entry {
    private final Key key;
    private final Path folder;
    private final long size;
    private final List<CopiedReports.Given> files;
    private int users;
    private volatile @Nullable Manifest manifest;

    private Entry(Key key, Path folder, long size, InputFiles input) {
      this.key = key;
      this.folder = folder;
      this.size = size;
      files =
          input.files().stream()
              .map(it -> CopiedReports.Given.of(it.getSha256(), it.getBytes(), it.getWrittenNs()))
              .toList();
    }

    List<CopiedReports.Given> files() {
      return files;
    }

    /** Its file or folder. */
    Path path() {
      return folder.resolve(CONTENT);
    }

    String digest() {
      return key.content().digest();
    }

    boolean isFolder() {
      return key.content().isFolder();
    }

    boolean isWhole() {
      Manifest made = manifest;
      return made != null && made.isWhole();
    }

    /**
     * Tools such as git distrust another user's files. Jobs reach these only by read-only mounts.
     */
    private void protectFiles(JobUser user) throws IOException {
      try (Stream<Path> tree = Files.walk(path())) {
        for (Path path : (Iterable<Path>) tree::iterator) {
          String mode = Files.isExecutable(path) ? "r-xr-xr-x" : "r--r--r--";
          Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
          user.give(path);
        }
      }
    }

    private void seal() throws IOException {
      Spawner.awaitStarts();
      manifest = Manifest.of(folder);
    }

    /**
     * Also for a job that cannot be given a read-only mount, and could spoil it for all. A folder
     * must be writable to be moved, so the top one is left to {@link #finishCopy}.
     */
    void copyTo(Path target, JobUser user) throws IOException {
      List<Path> paths;
      try (Stream<Path> tree = Files.walk(path())) {
        paths = tree.toList();
      }
      for (Path path : paths) {
        Path copy = target.resolve(path().relativize(path));
        if (Files.isDirectory(path)) {
          Files.createDirectory(copy);
        } else {
          Files.copy(path, copy);
        }
      }
      for (Path path : paths.subList(1, paths.size())) {
        protect(path, target.resolve(path().relativize(path)), user);
      }
      Spawner.awaitStarts();
    }

    void finishCopy(Path target, JobUser user) throws IOException {
      protect(path(), target, user);
    }

    private static void protect(Path original, Path copy, JobUser user) throws IOException {
      Files.setPosixFilePermissions(copy, Files.getPosixFilePermissions(original));
      user.give(copy);
    }

    private void remove() {
      try {
        FileTrees.delete(folder);
      } catch (IOException _) {
        // It goes with the worker's folder.
      }
    }
  }
}

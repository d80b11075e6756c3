package squall.worker.process.inputs;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.FileTimes;
import squall.api.FileTrees;
import squall.api.StoredFile;
import squall.client.files.Downloads;
import squall.client.files.InputFiles;
import squall.client.files.Transfer;
import squall.worker.files.Turns;
import squall.worker.linux.Disk;
import squall.worker.linux.Namespaces;
import squall.worker.linux.Overlay;
import squall.worker.linux.Spawner;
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

  /** What a file is counted as at least, and so a bound on their number. */
  private static final long LEAST_BYTES = 16 << 10;

  /** An inode, and at most a block for its attributes. */
  private static final long STUB_BYTES = 4 << 10;

  /**
   * A digest is only its submitter's claim, and proves no right to the files. Whoever may submit to
   * a queue may read all that its jobs were given.
   */
  private record Content(String queue, String digest, boolean isFolder, HashCode modesAndTimes) {}

  /**
   * Jobs share copy 0. Each of the others serves one job at a time, which dates it anew. Those hold
   * only stubs, if there is an overlay.
   */
  private record Key(Content content, int copy) {}

  /** What one job has of one input, until it is released. */
  record Held(Entry bytes, @Nullable Entry stubs) {
    /** The file or folder whose times the job sees. */
    Path dated() {
      return (stubs == null ? bytes : stubs).path();
    }

    boolean isWhole() {
      return bytes.isWhole() && (stubs == null || stubs.isWhole());
    }
  }

  private interface FileCopier {
    void copy(Path file, Path copy) throws IOException;
  }

  private final Workspace workspace;
  private final CacheSpace space;
  private final @Nullable Overlay overlay;
  private final Turns<Content> turns = new Turns<>();
  private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  public InputCache(Workspace workspace, CacheSpace space, @Nullable Overlay overlay) {
    this.workspace = workspace;
    this.space = space;
    this.overlay = overlay;
  }

  /**
   * Returns the input, whole.
   *
   * @param ownTimes no other job sees the times of {@link Held#dated} meanwhile, which may be any
   */
  Held acquire(
      String queue, InputFiles input, boolean ownTimes, Downloads downloads, Transfer transfer)
      throws IOException {
    Hasher facts = Hashing.sha256().newHasher();
    input.files().forEach(it -> facts.putBoolean(it.getExecutable()).putLong(it.getWrittenNs()));
    Content content = new Content(queue, input.digest(), input.isFolder(), facts.hash());
    Entry bytes = acquireBytes(content, input, ownTimes && overlay == null, downloads, transfer);
    try {
      return new Held(
          bytes, ownTimes && overlay != null ? acquireStubs(overlay, bytes, input) : null);
    } catch (IOException | RuntimeException e) {
      release(bytes);
      throw e;
    }
  }

  private Entry acquireBytes(
      Content content, InputFiles input, boolean alone, Downloads downloads, Transfer transfer)
      throws IOException {
    Entry entry = use(content, alone, input);
    try (Turns.Turn _ = turns.take(content, transfer)) {
      entry = orAnother(entry, input);
      if (entry.manifest == null) {
        fill(entry, input, downloads, transfer);
      }
      return entry;
    } catch (IOException | RuntimeException e) {
      release(entry);
      throw e;
    }
  }

  private Entry acquireStubs(Overlay kind, Entry bytes, InputFiles input) throws IOException {
    Entry stubs = orAnother(use(bytes.key.content(), true, input), input);
    try {
      if (stubs.manifest == null) {
        makeRoom(stubs);
        Files.createDirectory(stubs.folder);
        bytes.copyTo(
            stubs.path(), (file, stub) -> kind.writeStub(stubs.folder, stub, Files.size(file)));
        stubs.seal();
      }
      return stubs;
    } catch (IOException | RuntimeException e) {
      release(stubs);
      throw e;
    }
  }

  /** Replaces one that has lost files. Mending it would hide the loss from the jobs that use it. */
  private Entry orAnother(Entry first, InputFiles input) {
    Entry entry = first;
    while (!isListed(entry) || (entry.manifest != null && !entry.isWhole())) {
      unlist(entry);
      release(entry);
      entry = use(first.key.content(), first.key.copy() > 0, input);
    }
    return entry;
  }

  Namespaces.ReadOnly mount(Held input, Path place) {
    var stubs =
        input.stubs() == null ? null : new Overlay.Stubs(requireNonNull(overlay), input.dated());
    return new Namespaces.ReadOnly(input.bytes().path(), stubs, place);
  }

  private void fill(Entry entry, InputFiles input, Downloads downloads, Transfer transfer)
      throws IOException {
    Entry twin = useFilledCopy(entry.key.content());
    try {
      makeRoom(entry);
      if (twin != null && twin.isWhole()) {
        twin.copyTo(Files.createDirectory(entry.folder).resolve(CONTENT));
      } else {
        input.download(downloads, entry.folder, CONTENT, transfer);
      }
      entry.seal();
    } finally {
      if (twin != null) {
        release(twin);
      }
    }
  }

  /** Gives each file of a copy the time that follows from its `written_ns`. */
  static void date(Path copy, InputFiles input, LongUnaryOperator times) throws IOException {
    for (StoredFile file : input.files()) {
      Path path = input.isFolder() ? copy.resolve(file.getPath()) : copy;
      FileTimes.restore(path, times.applyAsLong(file.getWrittenNs()));
    }
  }

  /** A fetch that cannot end would only fill the disk under the other jobs. */
  private void makeRoom(Entry entry) throws IOException {
    evict(space.forInputs());
    Path place = entry.folder.resolveSibling("");
    if (Disk.of(place, true).freeBytes() < entry.size) {
      dropUnused();
      if (Disk.of(place, true).freeBytes() < entry.size) {
        throw new IOException(DISK_FULL);
      }
    }
  }

  /** The bytes go last, so that they count as the newest. */
  void release(Held input) {
    if (input.stubs() != null) {
      release(input.stubs());
    }
    release(input.bytes());
  }

  private void release(Entry entry) {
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
      if (entry.key.content().equals(content) && entry.manifest != null && !isStubs(entry.key)) {
        entry.users++;
        return entry;
      }
    }
    return null;
  }

  private synchronized Entry use(Content content, boolean alone, InputFiles input) {
    Key key = new Key(content, alone ? 1 : 0);
    Entry entry = entries.get(key);
    while (alone && entry != null && entry.users > 0) {
      key = new Key(content, key.copy() + 1);
      entry = entries.get(key);
    }
    if (entry == null) {
      long size = isStubs(key) ? STUB_BYTES * input.files().size() : roomFor(input);
      List<StoredFile> files = isStubs(key) ? List.of() : input.files();
      entry = new Entry(key, workspace.newPath("in"), Math.max(LEAST_BYTES, size), files);
      entries.put(key, entry);
      space.inputBytes.addAndGet(entry.size);
    }
    entry.users++;
    return entry;
  }

  private boolean isStubs(Key key) {
    return overlay != null && key.copy() > 0;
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

    private Entry(Key key, Path folder, long size, List<StoredFile> files) {
      this.key = key;
      this.folder = folder;
      this.size = size;
      this.files =
          files.stream()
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

    private void seal() throws IOException {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
      try (Stream<Path> tree = Files.walk(path())) {
        for (Path path : (Iterable<Path>) tree::iterator) {
          String mode = Files.isExecutable(path) ? "r-xr-xr-x" : "r--r--r--";
          Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
        }
      }
      Spawner.awaitStarts();
      manifest = Manifest.of(folder);
    }

    /** Also for a job that cannot be given a read-only mount, and could spoil it for all. */
    void copyTo(Path target) throws IOException {
      copyTo(target, Files::copy);
    }

    private void copyTo(Path target, FileCopier copier) throws IOException {
      List<Path> paths;
      try (Stream<Path> tree = Files.walk(path())) {
        paths = tree.toList();
      }
      for (Path path : paths) {
        Path copy = target.resolve(path().relativize(path));
        if (Files.isDirectory(path)) {
          Files.createDirectory(copy);
        } else {
          copier.copy(path, copy);
        }
      }
      // A folder must be writable to be moved, so the top one's mode is left to its mover.
      for (Path path : paths.subList(isFolder() ? 1 : 0, paths.size())) {
        Files.setPosixFilePermissions(
            target.resolve(path().relativize(path)), Files.getPosixFilePermissions(path));
      }
      Spawner.awaitStarts();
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

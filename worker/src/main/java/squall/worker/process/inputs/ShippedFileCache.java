package squall.worker.process.inputs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.File;
import squall.api.FileTimes;
import squall.api.Files;
import squall.api.FolderTimes;
import squall.api.Lease;
import squall.api.ShippedPaths;
import squall.worker.linux.EventLoop;
import squall.worker.linux.Spawner;
import squall.worker.linux.Spawner.CannotRun;
import squall.worker.process.confinement.JobUser;

/** Fetches the files of a submission once, and keeps the latest few. Lives on the event loop. */
public final class ShippedFileCache {
  private static final long CACHE_BYTES = 8 << 20;
  private static final long RETRY_MS = 500;
  private static final int PATH_BYTES = 4_096;
  private static final Pattern LONG_NAME = Pattern.compile("/[^/]{256}");

  /** Where files come from. It answers on any thread, with nothing if it could not get them. */
  public interface Source {
    void fetch(String jobId, Consumer<Optional<Files>> answer);
  }

  private record Waiter(String jobId, Consumer<Files> onReady) {}

  private final EventLoop loop;
  private final Source source;

  /** By digest, the least recently used first. */
  private final Map<String, Files> cache = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<String, List<Waiter>> waiting = new HashMap<>();
  private long cachedBytes;

  public ShippedFileCache(EventLoop loop, Source source) {
    this.loop = loop;
    this.source = source;
  }

  /** Hands over a job's files, now or later. Running the result withdraws the request. */
  public Runnable get(Lease lease, Consumer<Files> onReady) {
    String digest = FileTimes.keyOf(lease.getSpec());
    Files known = digest.isEmpty() ? Files.getDefaultInstance() : cache.get(digest);
    if (known != null) {
      onReady.accept(known);
      return () -> {};
    }
    Waiter waiter = new Waiter(lease.getJobId(), onReady);
    boolean first = !waiting.containsKey(digest);
    List<Waiter> waiters = waiting.computeIfAbsent(digest, _ -> new ArrayList<>());
    waiters.add(waiter);
    if (first) {
      fetch(digest, waiters);
    }
    return () -> waiters.remove(waiter);
  }

  /** Makes a folder that holds the files. Returns what {@link #dateFolders} needs. */
  public static LongUnaryOperator layOut(
      Files files, Path folder, JobUser user, GivenTimes.Rule dating) throws IOException {
    java.nio.file.Files.createDirectory(folder);
    requireSoundPaths(files, folder);
    for (String empty : files.getFoldersList()) {
      java.nio.file.Files.createDirectories(folder.resolve(empty).normalize());
    }
    long startNs = FileTimes.toNs(java.nio.file.Files.getLastModifiedTime(folder));
    var times = dating.forFolderMadeAt(startNs);
    for (File file : files.getFilesList()) {
      write(file, folder);
      FileTimes.restore(
          folder.resolve(file.getPath()).normalize(), times.applyAsLong(file.getWrittenNs()));
    }
    if (user instanceof JobUser.Other) {
      try (Stream<Path> paths = java.nio.file.Files.walk(folder)) {
        for (Path path : paths.toList().reversed()) {
          user.give(path);
        }
      }
    }
    return times;
  }

  /** Comes once nothing more is put into them. */
  public static void dateFolders(Files files, Path folder, LongUnaryOperator times)
      throws IOException {
    for (var time : FolderTimes.of(files).entrySet()) {
      Path path = folder.resolve(time.getKey()).normalize();
      if (path.startsWith(folder)) {
        FileTimes.restore(path, times.applyAsLong(time.getValue()));
      }
    }
  }

  /** Refuses files that no machine could write, so that any later failure is this machine's. */
  private static void requireSoundPaths(Files files, Path folder) throws CannotRun {
    Set<Path> paths = new HashSet<>();
    for (String name : ShippedPaths.of(files)) {
      Path path = folder.resolve(name).normalize();
      if (!path.startsWith(folder) || path.equals(folder)) {
        throw new CannotRun("the shipped file " + name + " lies outside its folder");
      }
      // One character for each byte.
      String bytes = new String(path.toString().getBytes(UTF_8), ISO_8859_1);
      if (bytes.length() >= PATH_BYTES || LONG_NAME.matcher(bytes).find()) {
        throw new CannotRun("the shipped file " + name + " has too long a name");
      }
      if (!paths.add(path)) {
        throw new CannotRun("the file " + name + " is shipped twice");
      }
    }
    for (Path path : paths) {
      for (Path above = path.getParent(); above != null; above = above.getParent()) {
        if (paths.contains(above)) {
          throw new CannotRun(folder.relativize(above) + " is shipped as a file and as a folder");
        }
      }
    }
  }

  private static void write(File file, Path folder) throws IOException {
    Path path = folder.resolve(file.getPath()).normalize();
    java.nio.file.Files.createDirectories(path.getParent());
    Spawner.writeNew(path, file.getData());
    if (file.getExecutable()) {
      path.toFile().setExecutable(true, false);
    }
  }

  private void fetch(String digest, List<Waiter> waiters) {
    if (waiters.isEmpty()) {
      waiting.remove(digest);
      return;
    }
    source.fetch(
        waiters.getLast().jobId(), files -> loop.execute(() -> onFetched(digest, waiters, files)));
  }

  private void onFetched(String digest, List<Waiter> waiters, Optional<Files> files) {
    if (files.isEmpty()) {
      loop.schedule(RETRY_MS, () -> fetch(digest, waiters));
      return;
    }
    waiting.remove(digest);
    cache.put(digest, files.get());
    cachedBytes += weight(files.get());
    for (var oldest = cache.values().iterator(); cachedBytes > CACHE_BYTES; oldest.remove()) {
      cachedBytes -= weight(oldest.next());
    }
    List.copyOf(waiters).forEach(waiter -> waiter.onReady().accept(files.get()));
  }

  private static long weight(Files files) {
    return files.getSerializedSize() + 1_024L;
  }
}

package squall.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import squall.client.PositionKeeper;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.CommitPositions;
import squall.server.host.SignedPositions;

/**
 * The command's notes of how far each cluster has come. A file is named by who signed its notes, so
 * no change of address or token loses them, and holds the newest for each partition. A user who can
 * keep no file has only the notes of the present run.
 */
final class PositionFiles implements PositionKeeper {
  /** Nothing tells which cluster will answer, so it shows these, and the last for its token. */
  private static final int CLUSTERS_SHOWN = 4;

  private static final int FILES_KEPT = 400;

  /** A server drops a connection that sends more. */
  private static final int NOTE_CHARS = 1_000;

  /** A command that waits may be killed, and may hear hundreds a second. */
  private static final long SAVE_MS = 200;

  private static final String NOTES = ".notes";

  /** A file's lock keeps out only other processes. */
  private static final Object SAVING = new Object();

  private final Path folder;
  private final Path ofToken;
  private final List<String> earlier;
  private final List<String> unsaved = new ArrayList<>();

  private record Note(CommitPosition position, String text) {}

  PositionFiles(Path folder, String token) {
    this.folder = folder;
    ofToken = folder.resolve(Hashing.sha256().hashString("notes " + token, UTF_8) + ".token");
    earlier =
        Stream.concat(
                lines(ofToken).stream(),
                newestFirst().filter(name -> name.endsWith(NOTES)).limit(CLUSTERS_SHOWN))
            .distinct()
            .filter(name -> name.matches("\\w+\\" + NOTES))
            .flatMap(name -> lines(folder.resolve(name)).stream())
            .toList();
  }

  @Override
  public List<String> earlier() {
    return earlier;
  }

  @Override
  public void heard(String position) {
    synchronized (unsaved) {
      if (unsaved.isEmpty()) {
        CompletableFuture.delayedExecutor(SAVE_MS, TimeUnit.MILLISECONDS).execute(this::flush);
      }
      unsaved.add(position);
    }
  }

  @Override
  public void flush() {
    synchronized (SAVING) {
      Map<String, List<String>> byFile = new TreeMap<>();
      synchronized (unsaved) {
        for (String text : unsaved) {
          SignedPositions.unchecked(text)
              .map(said -> Long.toHexString(said.getSigner()) + NOTES)
              .ifPresent(name -> byFile.computeIfAbsent(name, _ -> new ArrayList<>()).add(text));
        }
        unsaved.clear();
      }
      byFile.forEach(this::add);
    }
  }

  private void add(String name, List<String> notes) {
    try {
      Files.createDirectories(folder);
      try (FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
          var _ = lock.lock()) {
        Path file = folder.resolve(name);
        boolean isNew = !Files.exists(file) || !Files.exists(ofToken);
        replace(file, newest(Stream.concat(lines(file).stream(), notes.stream()).toList()));
        replace(ofToken, List.of(name));
        if (isNew) {
          newestFirst().skip(FILES_KEPT).forEach(old -> folder.resolve(old).toFile().delete());
        }
      }
    } catch (IOException _) {
      // As in a read-only home. The command's work is done all the same.
    }
  }

  /** The fewest of these, in their order, that have the newest position of each partition. */
  private static Set<String> newest(List<String> notes) {
    Map<Integer, Note> byGroup = new TreeMap<>();
    for (String text : notes) {
      CommitPositions said =
          SignedPositions.unchecked(text).orElse(CommitPositions.getDefaultInstance());
      for (CommitPosition position : said.getPositionsList()) {
        byGroup.merge(position.getGroup(), new Note(position, text), PositionFiles::later);
      }
    }
    Set<String> needed = new LinkedHashSet<>(notes);
    needed.retainAll(byGroup.values().stream().map(Note::text).toList());
    return needed;
  }

  /**
   * One that was heard later may still be older, if it came from another server or to a slower
   * command. Only an operator's word takes a partition back.
   */
  private static Note later(Note kept, Note heard) {
    Comparator<CommitPosition> order =
        Comparator.comparingLong(CommitPosition::getOverruledMs)
            .thenComparingInt(CommitPosition::getTerm)
            .thenComparingLong(CommitPosition::getIndex);
    return order.compare(heard.position, kept.position) >= 0 ? heard : kept;
  }

  private void replace(Path file, Iterable<String> lines) throws IOException {
    Files.move(Files.write(folder.resolve("draft"), lines), file, StandardCopyOption.ATOMIC_MOVE);
  }

  private Stream<String> newestFirst() {
    File[] files = Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0]);
    return Arrays.stream(files)
        .filter(file -> file.getName().contains("."))
        .map(file -> Map.entry(file.getName(), -file.lastModified()))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  private static List<String> lines(Path file) {
    try {
      return Files.readAllLines(file, ISO_8859_1).stream()
          .filter(line -> line.length() <= NOTE_CHARS && line.matches("[!-~]+"))
          .toList();
    } catch (IOException _) {
      return List.of();
    }
  }
}

package squall.cli.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import squall.cli.CliException;
import squall.cli.Terminal;
import squall.worker.linux.Views;

/**
 * Links to where this user's clusters and servers keep their secrets, so that a worker can hide
 * those from its jobs even while the servers are stopped.
 */
public final class ClusterNotes {
  /** Ends the name of a note of a folder that has yet to show what it is for. */
  private static final String UNFILLED = ".new";

  /** For so long, whatever such a folder holds is taken for Squall's drafts. */
  private static final Duration FILLING = Duration.ofHours(1);

  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(50);

  /** Writes secrets. */
  public interface Filling<T> {
    T run() throws IOException, InterruptedException;
  }

  private record Note(Path link, Path target, boolean isFilling) {}

  private final Terminal terminal;
  private final Path folder;

  public ClusterNotes(Terminal terminal) {
    this.terminal = terminal;
    folder = terminal.localClusterDir().toAbsolutePath().resolveSibling("clusters");
  }

  /** Among other files a secret can be covered only once it is there, which is too late. */
  public void requireHideable(Path target) throws IOException {
    if (SecretFolders.holdsNothingElse(target) || !SecretFolders.secretsIn(target).isEmpty()) {
      return;
    }
    for (long pid : jobsThatSee(target.toRealPath())) {
      if (Views.isOfAJob((int) pid)) {
        throw CliException.usage(
            "%s holds other files, so a job that is running (process %d) could read the new tokens."
                + " Give an empty --dir, or let this machine's jobs end.",
            target, pid);
      }
    }
  }

  /** Notes a folder that exists, and fills it once workers have hidden it from running jobs. */
  public <T> T fill(Path target, Filling<T> filling) throws IOException, InterruptedException {
    Path real = target.toRealPath();
    boolean isNew = SecretFolders.secretsIn(real).isEmpty();
    boolean whole = isNew && SecretFolders.holdsNothingElse(real) && add(real, UNFILLED);
    try {
      add(real, "");
      if (isNew) {
        if (whole) {
          awaitHidden(real);
        }
        warnIfSeen(real);
      }
      return filling.run();
    } finally {
      var _ = linkTo(real, UNFILLED).toFile().delete();
    }
  }

  /** Notes a server's settings and key, and the folders of a server or a cluster around them. */
  public void addOfServer(Path config, List<Path> keys) throws IOException {
    if (!Files.isRegularFile(config)) {
      return; // A pipe has nothing left to give.
    }
    Path file = config.toRealPath();
    for (Path around :
        List.of(file.resolveSibling(""), file.resolveSibling("").resolveSibling(""))) {
      if (around.isAbsolute() && !SecretFolders.secretsIn(around).isEmpty()) {
        add(around, "");
      }
    }
    add(file, "");
    for (Path key : keys.stream().filter(Files::exists).toList()) {
      add(key.toRealPath(), "");
    }
  }

  /** Jobs find it covered, which is how {@link #fill} knows them. */
  Path createFolder() {
    var _ = folder.toFile().mkdirs();
    return folder;
  }

  List<Path> read() {
    return notes().stream().map(Note::target).toList();
  }

  /** Those that are to be hidden whatever they hold. */
  List<Path> whole() {
    return notes().stream()
        .filter(it -> it.isFilling || Files.isRegularFile(it.target))
        .map(Note::target)
        .toList();
  }

  /** Also drops the notes of what is gone. Returns whether the note is there. */
  private boolean add(Path target, String ending) {
    Path link = linkTo(target, ending);
    notes().stream()
        .filter(it -> Files.notExists(it.target))
        .forEach(it -> it.link.toFile().delete());
    try {
      Files.createDirectories(folder);
      Files.createSymbolicLink(link, target);
    } catch (IOException _) {
      // It is noted already, or this user has no home. Workers also look for running servers.
    }
    return Files.isSymbolicLink(link);
  }

  /** Does it in the place of a worker that has stalled. */
  private void awaitHidden(Path target) throws InterruptedException {
    Instant end = Instant.now().plus(PATIENCE);
    List<Long> jobs = jobsThatSee(target);
    while (!jobs.isEmpty() && Instant.now().isBefore(end)) {
      Thread.sleep(PAUSE);
      jobs = jobsThatSee(target);
    }
    jobs.forEach(pid -> Views.hideFromJob(pid.intValue(), target));
  }

  private void warnIfSeen(Path target) {
    List<Long> jobs = jobsThatSee(target);
    if (!jobs.isEmpty()) {
      terminal.warn(
          "a job that is running (process %d) can read %s until its worker has hidden that."
              .formatted(jobs.getFirst(), target));
    }
  }

  private List<Long> jobsThatSee(Path target) {
    try {
      Path notes = folder.toRealPath();
      return ProcessHandle.allProcesses()
          .map(ProcessHandle::pid)
          .filter(pid -> Views.covers(pid, notes) && Views.shows(pid, target))
          .toList();
    } catch (IOException _) {
      return List.of(); // This user has never run a worker.
    }
  }

  private List<Note> notes() {
    List<Note> notes = new ArrayList<>();
    try (Stream<Path> links = Files.list(folder)) {
      for (Path link : links.toList()) {
        try {
          notes.add(new Note(link, Files.readSymbolicLink(link), isFilling(link)));
        } catch (IOException _) {
          // It has just been dropped, or is no note.
        }
      }
    } catch (IOException | UncheckedIOException _) {
      // There are none, or they are another user's, as are those clusters.
    }
    return notes;
  }

  private static boolean isFilling(Path link) throws IOException {
    return link.toString().endsWith(UNFILLED)
        && (Files.getLastModifiedTime(link, NOFOLLOW_LINKS)
                .toInstant()
                .isAfter(Instant.now().minus(FILLING))
            || SecretFolders.holdsNothingElse(link));
  }

  private Path linkTo(Path target, String ending) {
    return folder.resolve(UUID.nameUUIDFromBytes(target.toString().getBytes(UTF_8)) + ending);
  }
}

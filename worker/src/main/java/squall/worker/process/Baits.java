package squall.worker.process;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import squall.api.Lease;
import squall.worker.linux.EventLoop;

/**
 * Finds out whether a cleaner has taken files from a folder in which a script is making and
 * removing its own. The kernel does not say who removed a file, so empty ones lie beside the
 * folder, where no script has reason to touch them.
 *
 * <p>One {@link Twin} stands for its plain files, and one for its symbolic links.
 *
 * <p>The ancient one is for files that come and go between two looks. Any cleaner takes it, which
 * raises a suspicion if a folder changed at about that time. The script may have made that change,
 * so a job that has been handed back for a cleaner gets no such bait, and is looked at more often
 * instead. Lives on the event loop.
 */
final class Baits {
  /** Begins what a job's history says of such a loss. */
  static final String REMOVED = "files in the worker's folder were removed";

  private static final FileTime LONG_AGO = FileTime.fromMillis(0);
  private static final FolderTimes ANCIENT = new FolderTimes(LONG_AGO, LONG_AGO, LONG_AGO);

  private static final long FIRST_LOOK_MS = 500;
  private static final long SLOWEST_LOOK_MS = 4_000;
  private static final long CLOSE_LOOK_MS = 20;

  /** Looks take one part in so many of a thread's time. */
  private static final long SHARE = 100;

  private static final long CLOSE_SHARE = 10;

  /** A cleaner may come to the folder so long before it comes to the bait. */
  private static final long SWEEP_MS = 5_000;

  /** As many as the loop itself may look at. A larger tree is taken to have changed. */
  private static final long FEW_NAMES = 2_000;

  private final Path folder;
  private final @Nullable Path result;
  private final Twin twin;
  private final Twin linkTwin;
  private final Path ancient;
  private final Supervisor supervisor;
  private final FileClock clock;
  private final boolean looksClosely;

  private FileTime unharmedAt = LONG_AGO;
  private EventLoop.@Nullable Timer nextLook;
  private boolean taken;
  private OptionalLong suspectedAtMs = OptionalLong.empty();
  private boolean removed;

  /** Lays them under names that begin with {@code name}, which no job may write to. */
  Baits(Path folder, Path name, boolean looksClosely, Supervisor supervisor) throws IOException {
    this(folder, null, name, looksClosely, supervisor);
  }

  /** A job's result lies outside the folder that it runs in. */
  Baits(JobFolder job, boolean looksClosely, Supervisor supervisor) throws IOException {
    this(job.work(), job.result(), job.root(), looksClosely, supervisor);
  }

  private Baits(
      Path folder, @Nullable Path result, Path name, boolean looksClosely, Supervisor supervisor)
      throws IOException {
    this.result = result;
    this.folder = folder;
    this.looksClosely = looksClosely;
    this.supervisor = supervisor;
    clock = new FileClock(name);
    twin = new Twin(Path.of(name + ".twin"), /* isLink= */ false);
    linkTwin = new Twin(Path.of(name + ".link"), /* isLink= */ true);
    ancient = Path.of(name + ".ancient");
    if (!looksClosely) {
      layAncient();
    }
    lookIn(looksClosely ? CLOSE_LOOK_MS : FIRST_LOOK_MS);
  }

  static boolean hasMetACleaner(Lease lease) {
    return lease.getAttemptsList().stream().anyMatch(it -> it.getDetail().contains(REMOVED));
  }

  /** Whether a cleaner has come that takes such files as the folder has had. */
  boolean showALoss() {
    check();
    return taken;
  }

  /** This may spoil a pass, but is too weak to excuse a failure, or to drop a save that has one. */
  boolean allowForALoss() {
    check();
    return taken || suspectedAtMs.isPresent();
  }

  /** When the ancient one first gave such a suspicion, on the loop's clock. */
  OptionalLong suspectedAtMs() {
    check();
    return suspectedAtMs;
  }

  private void check() {
    if (!taken && !removed) {
      taken = twin.isTaken() || linkTwin.isTaken();
      if (suspectedAtMs.isEmpty() && changedAsACleanerCame()) {
        suspectedAtMs = OptionalLong.of(supervisor.loop.nowMs());
      }
    }
  }

  /** The answers stay as they last were. */
  void remove() {
    removed = true;
    if (nextLook != null) {
      nextLook.cancel();
    }
    twin.remove();
    linkTwin.remove();
    ancient.toFile().delete();
  }

  private boolean changedAsACleanerCame() {
    if (looksClosely) {
      return false;
    }
    if (ancient.toFile().exists()) {
      FileTime lately = FileTime.fromMillis(clock.nowMs() - SWEEP_MS);
      unharmedAt = Comparators.max(unharmedAt, lately);
      return false;
    }
    if (FolderTimes.of(folder, FEW_NAMES).namesChanged().compareTo(unharmedAt) > 0) {
      return true;
    }
    try {
      layAncient();
    } catch (IOException _) {
      // Until there is room for it, any change counts.
    }
    return false;
  }

  private void layAncient() throws IOException {
    Files.createFile(ancient);
    ANCIENT.date(ancient);
    unharmedAt = (FileTime) Files.getAttribute(ancient, "unix:ctime");
  }

  private void lookIn(long delayMs) {
    nextLook = supervisor.loop.schedule(delayMs, () -> look(delayMs));
  }

  private record Look(FolderTimes files, FolderTimes links, long tookNanos) {}

  private void look(long lastDelayMs) {
    supervisor.survey(
        () -> {
          long beganNanos = System.nanoTime();
          FolderTimes.Kinds seen = FolderTimes.byKind(folder, Long.MAX_VALUE);
          FolderTimes files =
              result == null ? seen.files() : seen.files().with(FolderTimes.ofFile(result));
          return new Look(files, seen.links(), System.nanoTime() - beganNanos);
        },
        look -> {
          if (!showALoss() && !removed) {
            long nowMs = clock.nowMs();
            twin.age(look.files(), nowMs);
            linkTwin.age(look.links(), nowMs);
            long share = looksClosely ? CLOSE_SHARE : SHARE;
            long leastMs =
                looksClosely ? CLOSE_LOOK_MS : Math.min(2 * lastDelayMs, SLOWEST_LOOK_MS);
            lookIn(Math.max(leastMs, TimeUnit.NANOSECONDS.toMillis(share * look.tookNanos())));
          }
        });
  }
}

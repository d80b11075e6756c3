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
 * removing its own. The kernel does not say who removed a file, so two empty ones lie beside the
 * folder, where no script has reason to touch them.
 *
 * <p>The twin is kept at the greatest age that a file of the folder has been seen to reach. A
 * cleaner that takes it would have taken that file too. It grows no older while the script keeps
 * its files fresh, and never much younger, as a cleaner may be on its way from the folder to it.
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
  private static final Ages ANCIENT = new Ages(LONG_AGO, LONG_AGO, LONG_AGO);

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
  private final Path twin;
  private final Path ancient;
  private final Supervisor supervisor;
  private final FileClock clock;
  private final boolean looksClosely;

  private Ages twinsAge = Ages.NO_FILES;
  private Ages lastSeen = Ages.NO_FILES;

  /** The dates that gave the greatest ages at the last look. */
  private Ages greatest = Ages.NO_FILES;

  private long lookedAtMs;
  private FileTime unharmedAt = LONG_AGO;
  private EventLoop.@Nullable Timer nextLook;
  private boolean taken;
  private OptionalLong suspectedAtMs = OptionalLong.empty();
  private boolean removed;

  /** Lays them under names that begin with {@code name}, which no job may write to. */
  Baits(Path folder, Path name, boolean looksClosely, Supervisor supervisor) throws IOException {
    this.folder = folder;
    this.looksClosely = looksClosely;
    this.supervisor = supervisor;
    clock = new FileClock(name);
    twin = Path.of(name + ".twin");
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
      taken = twinsAge.hasFiles() && !twin.toFile().exists();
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
    twin.toFile().delete();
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
    if (Ages.of(folder, FEW_NAMES).namesChanged().compareTo(unharmedAt) > 0) {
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

  private record Look(Ages ages, long tookNanos) {}

  private void look(long lastDelayMs) {
    supervisor.survey(
        () -> {
          long beganNanos = System.nanoTime();
          return new Look(Ages.of(folder), System.nanoTime() - beganNanos);
        },
        look -> {
          if (!showALoss() && !removed) {
            ageTwin(look.ages());
            long share = looksClosely ? CLOSE_SHARE : SHARE;
            long leastMs =
                looksClosely ? CLOSE_LOOK_MS : Math.min(2 * lastDelayMs, SLOWEST_LOOK_MS);
            lookIn(Math.max(leastMs, TimeUnit.NANOSECONDS.toMillis(share * look.tookNanos())));
          }
        });
  }

  private void ageTwin(Ages seen) {
    long nowMs = clock.nowMs();
    // What the last look saw may have stayed until just now.
    greatest = greatest.later(nowMs - lookedAtMs).with(lastSeen).with(seen);
    lastSeen = seen;
    lookedAtMs = nowMs;
    if (!greatest.hasOlderFileThan(twinsAge) && !twinsAge.isMuchOlderThan(greatest, nowMs)) {
      return;
    }
    try {
      if (!twinsAge.hasFiles()) {
        twin.toFile().createNewFile();
      }
      greatest.date(twin);
      twinsAge = greatest;
    } catch (IOException _) {
      // The next look tries again, or finds it gone.
    }
  }
}

package squall.worker.process;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.api.Outcome;
import squall.worker.Texts;
import squall.worker.Trouble;
import squall.worker.linux.Disk;
import squall.worker.linux.EventLoop;
import squall.worker.linux.Processes;
import squall.worker.linux.Self;

/** Looks for what may have failed a job, other than the job itself. Lives on the event loop. */
final class MachineHealth {
  /** A disk with less than 1/32 free is full, unless that is this much. Ext4 keeps back 2%. */
  private static final long AMPLE_BYTES = 64 << 20;

  private static final long AMPLE_INODES = 64;

  /** The folder that filled a disk may be gone before the jobs that this failed have ended. */
  private static final long REMEMBER_MS = 5_000;

  /** A job has helped to fill a disk if it wrote one part in so many of the room that it found. */
  private static final int FILLERS = 4;

  private static final long RECOUNT_KILLS_MS = 1_000;
  private static final int KILLED = 128 + 9;

  /** As shells and runtimes put it, and not as a count of tests or of mutants does. */
  private static final Pattern SAYS_KILLED =
      Pattern.compile(
          "Killed(?![:=]? ?\\d)|SIGKILL|signal 9\\b|] Error 137\\b|(?i:\\b(exit|exited|exited"
              + " with|status|code|exit value|exit_?code|returncode|returned|rc)( was| is| of)?["
              + " :=(\"]{1,3}137\\b(?![.,]\\d| +(of|pass|fail|skip|test)))");

  /** No counter shows a fork that was refused, so the words of shells and runtimes must. */
  private static final Pattern SAYS_CANNOT_FORK =
      Pattern.compile(
          "Cannot fork|can't fork|fork: (retry|Resource temporarily|Cannot allocate)"
              + "|unable to create native thread|can't start new thread");

  private static final Pattern SAYS_NO_SPACE = Pattern.compile("(?i)no space left on device");

  /** The machine as an attempt found it. */
  record Before(
      String jobId, long atMs, boolean diskInTrouble, long freeBytes, long outOfMemoryKills) {}

  private final EventLoop loop;
  private final Path workDir;
  private final Path tmpDir;
  private final boolean jobsAreRoot;

  /** The jobs that wrote much while the disk filled, until it has room. Only running ones enter. */
  private final Set<String> fillers = new HashSet<>();

  private long freeBytes;
  private String lastDiskTrouble = "";
  private long lastDiskTroubleAtMs = Long.MIN_VALUE;
  private long outOfMemoryKills;
  private long killsCountedAtMs = Long.MIN_VALUE;

  MachineHealth(RunnerSettings settings, EventLoop loop) {
    this.loop = loop;
    workDir = settings.workDir();
    tmpDir = Path.of(settings.environment().getOrDefault("TMPDIR", "/tmp"));
    jobsAreRoot = Self.userId() == 0 && settings.user() instanceof JobUser.Same;
  }

  Before before(String jobId) {
    if (loop.nowMs() >= killsCountedAtMs + RECOUNT_KILLS_MS) {
      killsCountedAtMs = loop.nowMs();
      outOfMemoryKills = Processes.outOfMemoryKills();
    }
    boolean diskInTrouble = isDiskInTrouble();
    return new Before(jobId, loop.nowMs(), diskInTrouble, freeBytes, outOfMemoryKills);
  }

  /** Only the room that any user may take is sure to leave out what a file system keeps back. */
  boolean mayHaveCutASave() {
    Disk disk = Disk.of(workDir, false);
    return isDiskInTrouble()
        && (disk.readOnly() || disk.freeBytes() < 2L * Limits.CHECKPOINT_BYTES);
  }

  static boolean saysKilled(String lastWords) {
    return SAYS_KILLED.matcher(lastWords).find();
  }

  /** What may explain a failure. Ask before the job's folder is removed. */
  @Nullable Trouble explain(ProcessTree.Result failure, String output, Before before) {
    if (failure.outcome() != Outcome.OUTCOME_UNSPECIFIED
        && failure.outcome() != Outcome.OUTCOME_TIMEOUT) {
      return null;
    }
    String lastWords = Texts.detail(output);
    if (isDiskInTrouble()
        || lastDiskTroubleAtMs >= Math.max(before.atMs(), loop.nowMs() - REMEMBER_MS)) {
      if (!before.diskInTrouble() && failure.writtenBytes() >= before.freeBytes() / FILLERS) {
        fillers.add(before.jobId());
      }
      return new Trouble(
          lastDiskTrouble, !before.diskInTrouble() || fillers.contains(before.jobId()));
    }
    if (SAYS_NO_SPACE.matcher(lastWords).find() && (isLow(workDir) || isLow(tmpDir))) {
      return new Trouble("a disk ran out of space", true);
    }
    if (failure.outcome() == Outcome.OUTCOME_UNSPECIFIED
        && (failure.exitCode() == KILLED || saysKilled(lastWords))
        && Processes.outOfMemoryKills() > before.outOfMemoryKills()) {
      return new Trouble("the machine ran out of memory, and the kernel killed a process", true);
    }
    if (SAYS_CANNOT_FORK.matcher(lastWords).find()) {
      return new Trouble("the machine could start no more processes", true);
    }
    return null;
  }

  /** Whether the disk is still as full as an earlier attempt of this job left it. */
  boolean mayHaveFilledDisk(String jobId) {
    return isDiskInTrouble() && fillers.contains(jobId);
  }

  /** Whether a script that has just failed might not have, had so many more bytes been free. */
  boolean mayHaveLackedSpace(String output, long moreBytes) {
    return isDiskInTrouble()
        || SAYS_NO_SPACE.matcher(Texts.detail(output)).find()
        || Disk.of(workDir, jobsAreRoot).freeBytes() < moreBytes;
  }

  boolean isDiskInTrouble() {
    Disk disk = Disk.of(workDir, jobsAreRoot);
    freeBytes = disk.freeBytes();
    String trouble;
    if (disk.readOnly()) {
      trouble = "is read-only";
    } else if (disk.freeBytes() < Math.min(AMPLE_BYTES, disk.bytes() / 32)) {
      trouble = "is full";
    } else if (disk.freeInodes() < Math.min(AMPLE_INODES, Math.ceilDiv(disk.inodes(), 32))) {
      trouble = "is out of inodes";
    } else {
      fillers.clear();
      return false;
    }
    lastDiskTrouble = "the disk that holds " + workDir + " " + trouble;
    lastDiskTroubleAtMs = loop.nowMs();
    return true;
  }

  private boolean isLow(Path folder) {
    Disk disk = Disk.of(folder, jobsAreRoot);
    return disk.freeBytes() < disk.bytes() / 10 || disk.freeInodes() < disk.inodes() / 10;
  }
}

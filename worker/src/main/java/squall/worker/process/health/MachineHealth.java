package squall.worker.process.health;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import squall.api.Outcome;
import squall.worker.Trouble;
import squall.worker.linux.Disk;
import squall.worker.linux.Hardware;
import squall.worker.linux.ProcessLimit;
import squall.worker.linux.Processes;
import squall.worker.linux.Self;
import squall.worker.process.RunnerSettings;
import squall.worker.process.confinement.JobUser;
import squall.worker.process.folders.JobFolder;
import squall.worker.process.tree.ProcessTree;
import squall.worker.process.tree.Supervisor;

/** Measures what may fail a job, other than the job itself. Lives on the event loop. */
public final class MachineHealth {
  /** A disk with less than 1/32 free is full, unless that is this much. Ext4 keeps back 2%. */
  private static final long AMPLE_BYTES = 64 << 20;

  private static final long AMPLE_INODES = 64;

  /** A job has helped to fill a disk if it wrote one part in so many of the room that it found. */
  private static final int FILLERS = 4;

  private static final long SAMPLE_MS = 250;
  private static final int KILLED = 128 + 9;

  private static final String NO_MEMORY =
      "the machine ran out of memory, and the kernel killed a process";

  /** The machine as an attempt found it. */
  public record Before(
      String jobId, long sample, boolean diskInTrouble, long freeBytes, long killsAnywhere) {}

  private final Supervisor supervisor;
  private final Path workDir;
  private final boolean jobsAreRoot;
  private final List<Counter> counters;
  private final ProcessLimit processLimit;

  /** The jobs that wrote much while the disk filled, until it has room. Only running ones enter. */
  private final Set<String> fillers = new HashSet<>();

  /** Of the attempts that only wait for the store, while other jobs have their slots. */
  private final Set<JobFolder> waiting = new HashSet<>();

  private long lastCrowdedIn;
  private long samples;
  private boolean sampling;
  private long freeBytes;
  private String lastDiskTrouble = "";
  private long lastDiskTroubleIn;
  private long nearProcessLimitIn;
  private long lastRoomIn;

  /** The most bytes that were free in the disk's latest spell without trouble. */
  private long mostOfLastRoom;

  public MachineHealth(RunnerSettings settings, Supervisor supervisor) throws IOException {
    this.supervisor = supervisor;
    workDir = settings.workDir().path();
    jobsAreRoot = Self.userId() == 0 && settings.user() instanceof JobUser.Same;
    processLimit =
        new ProcessLimit(
            settings.user() instanceof JobUser.Other other ? other.uid() : Self.userId());
    counters =
        List.of(
            new Counter(NO_MEMORY, "oom_kill", "memory.events", "memory.oom_control"),
            new Counter("the machine could start no more processes", "max", "pids.events"));
  }

  public Before before(String jobId) {
    boolean diskInTrouble = sampleAll();
    if (!sampling) {
      keepSampling();
    }
    return new Before(jobId, samples, diskInTrouble, freeBytes, Processes.outOfMemoryKills());
  }

  /** What the machine may have lacked at any time since, by its measures. */
  @Nullable Trouble shortageSince(Before before) {
    Trouble certain = certainShortageSince(before);
    return certain == null && nearProcessLimitIn > before.sample()
        ? new Trouble("the jobs' user came near its limit on processes (ulimit -u)", true)
        : certain;
  }

  /** Leaves out {@code ulimit -u}, which is only bounded, and may have refused nothing. */
  @Nullable Trouble certainShortageSince(Before before) {
    sampleAll();
    if (lastDiskTroubleIn >= before.sample()) {
      boolean mayHaveFilledIt = !before.diskInTrouble() || fillers.contains(before.jobId());
      return new Trouble(lastDiskTrouble, mayHaveFilledIt && !wasCrowdedSince(before));
    }
    return counters.stream()
        .filter(counter -> counter.roseIn > before.sample())
        .map(counter -> new Trouble(counter.meaning, true))
        .findFirst()
        .orElse(null);
  }

  /** Until it is removed, this folder takes room that other jobs may need. */
  public void onWaiting(JobFolder folder) {
    waiting.add(folder);
  }

  public void onRemoved(JobFolder folder) {
    waiting.remove(folder);
  }

  /** Whether the disk was in trouble while it held such a folder. */
  private boolean wasCrowdedSince(Before before) {
    return lastCrowdedIn >= before.sample();
  }

  /** What may explain a failure. Ask before the job's folder is removed. */
  @Nullable Trouble explain(ProcessTree.Result failure, Before before) {
    if (failure.outcome() != Outcome.OUTCOME_UNSPECIFIED
        && failure.outcome() != Outcome.OUTCOME_TIMEOUT) {
      return null;
    }
    if (isDiskInTrouble() && tookMuchOfItsRoom(failure.writtenBytes(), before)) {
      fillers.add(before.jobId());
    }
    // A kill outside the worker's control group may be a stranger's, so it explains only a KILL.
    if (failure.outcome() == Outcome.OUTCOME_UNSPECIFIED
        && failure.exitCode() == KILLED
        && Processes.outOfMemoryKills() > before.killsAnywhere()) {
      return new Trouble(NO_MEMORY, true);
    }
    return shortageSince(before);
  }

  /** Room may come only after the start, as when a job removes what its last attempt wrote. */
  private boolean tookMuchOfItsRoom(long writtenBytes, Before before) {
    long room = before.diskInTrouble() ? mostOfLastRoom : before.freeBytes();
    return lastRoomIn >= before.sample() && writtenBytes >= room / FILLERS;
  }

  /** Returns whether the disk is in trouble. */
  private boolean sampleAll() {
    boolean diskInTrouble = isDiskInTrouble();
    counters.forEach(Counter::sample);
    sampleProcessLimit();
    return diskInTrouble;
  }

  private void sampleProcessLimit() {
    if (processLimit.mayHaveBeenReached()) {
      nearProcessLimitIn = samples;
    }
  }

  /** Unlike the counters, a disk forgets that it was full, and the bound on processes loosens. */
  private void keepSampling() {
    sampling = true;
    supervisor.loop.schedule(
        SAMPLE_MS,
        () -> {
          isDiskInTrouble();
          sampleProcessLimit();
          sampling = false;
          if (supervisor.isBusy()) {
            keepSampling();
          }
        });
  }

  /** Whether the disk is still as full as an earlier attempt of this job left it. */
  public boolean mayHaveFilledDisk(String jobId) {
    return isDiskInTrouble() && fillers.contains(jobId);
  }

  /** Whether a fetch that has failed was bound to, whatever its job. */
  public boolean othersLeftNoRoom(Before before) {
    return before.diskInTrouble() || !waiting.isEmpty();
  }

  /** Whether a script that has just failed might not have, had so many more bytes been free. */
  public boolean mayHaveLackedSpace(long moreBytes) {
    return isDiskInTrouble() || Disk.of(workDir, jobsAreRoot).freeBytes() < moreBytes;
  }

  public boolean isDiskInTrouble() {
    Disk disk = Disk.of(workDir, jobsAreRoot);
    samples++;
    freeBytes = disk.freeBytes();
    String trouble;
    if (disk.readOnly()) {
      trouble = "is read-only";
    } else if (disk.freeBytes() < Math.min(AMPLE_BYTES, disk.bytes() / 32)) {
      trouble = "is full";
    } else if (disk.freeInodes() < Math.min(AMPLE_INODES, Math.ceilDiv(disk.inodes(), 32))) {
      trouble = "is out of inodes";
    } else {
      mostOfLastRoom = Math.max(freeBytes, lastRoomIn > lastDiskTroubleIn ? mostOfLastRoom : 0);
      lastRoomIn = samples;
      fillers.clear();
      return false;
    }
    lastDiskTrouble = "the disk that holds " + workDir + " " + trouble;
    lastDiskTroubleIn = samples;
    if (!waiting.isEmpty()) {
      lastCrowdedIn = samples;
    }
    return true;
  }

  /** One that the kernel keeps for the worker's control group, which holds its jobs too. */
  private final class Counter {
    private final String meaning;
    private final String name;
    private final List<Path> files;
    private long value;
    private long roseIn;

    Counter(String meaning, String name, String... fileNames) throws IOException {
      this.meaning = meaning;
      this.name = name;
      files = Hardware.groupFiles(fileNames);
    }

    void sample() {
      long now = Hardware.count(files, name);
      if (now > value) {
        value = now;
        roseIn = samples;
      }
    }
  }
}

package squall.rig.fleet;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import squall.rig.history.Event;
import squall.rig.part.Processes;
import squall.rig.part.Records;
import squall.rig.part.Script;

/** Starts each machine as a `squall worker` process, and passes its history on. */
final class WorkerProcesses implements Machine.Maker {
  private static final long WORKER_BYTES = 50 << 20;

  /** A shell and its sleep, with what the kernel keeps for them. */
  private static final long JOB_BYTES = 600 << 10;

  /** Keeps a large host well short of the usual limit on processes. */
  private static final int MAX_REAL_JOBS = 5_000;

  private final Turns starts = new Turns(Runtime.getRuntime().availableProcessors());
  private final Script script;
  private final Path dir;
  private final int realJobs;
  private final Set<WorkerProcess> running = ConcurrentHashMap.newKeySet();

  WorkerProcesses(Script script, FleetOptions options, int peakMachines) {
    this.script = script;
    dir = options.dir();
    realJobs =
        options.realJobs() == FleetOptions.BY_MEMORY
            ? jobsThatFit(peakMachines)
            : options.realJobs();
  }

  private static int jobsThatFit(int workers) {
    long spareBytes = Processes.availableMemoryBytes() * 3 / 4 - workers * WORKER_BYTES;
    return Math.clamp(spareBytes / JOB_BYTES, 0, MAX_REAL_JOBS) / Math.max(1, workers);
  }

  /** Workers that start all at once on few cores would all be slow, and take that for silence. */
  @Override
  public void whenReady(Runnable task) {
    starts.take(task);
  }

  @Override
  public Machine start(Machine.Berth berth) {
    WorkerProcess worker = new WorkerProcess(berth, Processes.start(command(berth)));
    running.add(worker);
    worker.reader.start();
    worker.beat();
    return worker;
  }

  @Override
  public int connections() {
    return running.size();
  }

  @Override
  public void close() throws InterruptedException {
    List<WorkerProcess> workers = List.copyOf(running);
    workers.forEach(WorkerProcess::remove);
    for (WorkerProcess worker : workers) {
      worker.reader.join(Duration.ofSeconds(1));
    }
  }

  private ProcessBuilder command(Machine.Berth berth) {
    Spells spells = new Spells(berth.life().spells());
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "worker",
                "--name=" + berth.name(),
                "--slots=" + berth.life().slots(),
                "--label=zone=" + berth.zone(),
                "--no-cleaner",
                "--work-dir=" + dir.resolve("jobs").resolve(berth.name()),
                "--rehearse="
                    + Rehearsal.role(script.clock(), berth.life().number(), realJobs, spells)));
    if (script.scenario().fleet().idleExitMs() > 0) {
      arguments.add("--idle-exit=" + script.scenario().fleet().idleExitMs() + "ms");
    }
    return Processes.connected(Processes.squall(arguments, "", log()), script.cluster())
        .redirectOutput(ProcessBuilder.Redirect.PIPE);
  }

  private Path log() {
    return dir.resolve("workers.log");
  }

  private final class WorkerProcess implements Machine {
    private final Berth berth;
    private final Process process;
    private final Thread reader = Thread.ofPlatform().daemon().unstarted(this::passHistoryOn);
    private final AtomicBoolean starting = new AtomicBoolean(true);
    private volatile boolean toldToEnd;

    WorkerProcess(Berth berth, Process process) {
      this.berth = berth;
      this.process = process;
    }

    /** TERM names no time, so the worker leaves at once. */
    @Override
    public void warn(Duration warning) {
      toldToEnd = true;
      process.toHandle().destroy();
    }

    @Override
    public void pause() {
      endTurn();
      Processes.freeze(process);
    }

    @Override
    public void resume() {
      Processes.thaw(process);
    }

    @Override
    public void vanish() {
      pause();
      process.descendants().forEach(ProcessHandle::destroyForcibly);
    }

    @Override
    public void remove() {
      toldToEnd = true;
      Processes.kill(process);
    }

    private void endTurn() {
      if (starting.getAndSet(false)) {
        starts.end();
      }
    }

    private void beat() {
      try {
        process.getOutputStream().write(0);
        process.getOutputStream().flush();
        berth.loops().at(script.clock().nowMs() + Rehearsal.BEAT_MS, berth.loop(), this::beat);
      } catch (IOException _) {
        // It has ended, which its reader reports.
      }
    }

    private void passHistoryOn() {
      try (InputStream events = process.getInputStream()) {
        // One byte says that it has started.
        events.read();
        endTurn();
        for (Event event; (event = Event.parseDelimitedFrom(events)) != null; ) {
          berth.history().accept(event);
        }
      } catch (IOException e) {
        if (!toldToEnd) {
          trouble("wrote something that is not history: " + e.getMessage());
        }
      }
      int exitCode = process.onExit().join().exitValue();
      if (exitCode != 0 && !toldToEnd) {
        trouble("ended with exit code " + exitCode + ". See " + log() + ".");
      }
      endTurn();
      running.remove(this);
      berth.loops().at(0, berth.loop(), berth.onExit());
    }

    private void trouble(String what) {
      berth
          .history()
          .accept(Records.trouble(script.clock(), "Worker " + berth.name() + " " + what));
    }
  }
}

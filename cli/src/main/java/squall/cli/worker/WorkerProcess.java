package squall.cli.worker;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import squall.api.Durations;
import squall.cli.ExitCode;
import squall.cli.Libraries;
import squall.cli.Main;
import squall.cli.Terminal;
import squall.client.Channels;
import squall.client.ConnectionSettings;
import squall.client.ServerUrl;
import squall.rig.fleet.Rehearsal;
import squall.worker.Exit;
import squall.worker.Observer;
import squall.worker.Scheduler;
import squall.worker.StallWatch;
import squall.worker.ThreadScheduler;
import squall.worker.Worker;
import squall.worker.WorkerConfig;
import squall.worker.linux.Self;
import squall.worker.linux.StopSignals;
import squall.worker.network.NetworkLink;
import squall.worker.notice.Cloud;
import squall.worker.notice.NoticeWatcher;
import squall.worker.process.ProcessRunner;
import squall.worker.process.RunnerSettings;
import squall.worker.process.folders.WorkDir;
import squall.worker.process.folders.WorkFolders;

/** Joins a worker to real sockets, processes, signals and notices, and runs it to its end. */
final class WorkerProcess implements Observer {
  /** Whose reclaim notices to watch, and where. */
  record Notices(Cloud cloud, URI base) {}

  private final Terminal terminal;
  private final WorkerConfig settings;
  private final RunnerSettings running;
  private final Scheduler scheduler;
  private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();
  private volatile boolean stalled;
  private boolean signalled;
  private boolean warned;

  WorkerProcess(Terminal terminal, WorkerConfig settings, RunnerSettings running) {
    this.terminal = terminal;
    this.settings = settings;
    this.running = running;
    ScheduledExecutorService thread =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("squall-worker").daemon().factory());
    scheduler = new ThreadScheduler(thread, this::onCrash);
  }

  /** Returns the exit code. The process must then end, which is what stops its threads. */
  int run(
      ConnectionSettings cluster,
      Optional<Path> tokenFile,
      @Nullable Notices notices,
      @Nullable String rehearsal)
      throws IOException, InterruptedException {
    guardClassLoading();
    if (cluster.servers().stream().anyMatch(ServerUrl::tls)) {
      Libraries.prepareTls();
    }
    NetworkLink link = new NetworkLink(new Channels(cluster, 1), scheduler);
    ProcessRunner runner =
        new ProcessRunner(
            running, link::files, link::call, scheduler.secret(), scheduler, this::onCrash);
    try {
      if (tokenFile.isPresent()) {
        runner.requireHidden(tokenFile.get());
      }
      Self.blot(WorkerCommand.TOKEN_VARIABLE);
      Self.blot(Main.TOKEN_ARGUMENT);
      settings.secrets().forEach(Self::blot);
      Worker worker =
          rehearsal == null
              ? new Worker(settings, scheduler, link, runner, this)
              : rehearsing(rehearsal, link, runner);
      scheduler.execute(worker::start);
      StopSignals.listen((mark, isInterrupt) -> onSignal(worker, runner, mark, isInterrupt));
      runner.onJobsSignalled(worker::onJobsSignalled);
      new StallWatch(scheduler, runner::onJobsThread, () -> onStall(worker)).start();
      new HeapTrimmer(scheduler).start();
      greet(runner);
      if (notices != null) {
        NoticeWatcher.start(
            notices.cloud(), notices.base(), left -> onNotice(worker, left), this::onNote);
      }
      return exitCode.join();
    } finally {
      // That would wait for the same disk. The watchdog clears up once we have gone.
      if (!stalled) {
        runner.close();
      }
    }
  }

  /**
   * Java never tries a jar or a class again once that has failed, as for want of a descriptor. So
   * all jars are opened now, and such a failure in any thread ends the worker.
   */
  private void guardClassLoading() {
    var _ = ClassLoader.getSystemResource("in-no-jar");
    Thread.setDefaultUncaughtExceptionHandler(
        (_, thrown) -> {
          if (thrown instanceof LinkageError) {
            onCrash(thrown);
          } else {
            thrown.printStackTrace(terminal.err());
          }
        });
  }

  /** The only use of the rig's classes, which a worker's archive leaves out. */
  private Worker rehearsing(String role, NetworkLink link, ProcessRunner runner)
      throws IOException {
    Rehearsal rig = new Rehearsal(role, scheduler, terminal.in(), terminal.out());
    return new Worker(settings, scheduler, rig.wrap(link), rig.wrap(runner), this);
  }

  @Override
  public void onExit(Exit exit) {
    switch (exit) {
      case Exit.Left _ -> end(stalled ? ExitCode.FAILED : ExitCode.OK, "Stopped.");
      case Exit.Refused(String reason) ->
          end(ExitCode.UNAVAILABLE, "The servers refuse this worker: " + reason);
    }
  }

  @Override
  public void onNote(String note) {
    terminal.note(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + note);
  }

  private void greet(ProcessRunner runner) throws IOException {
    onNote(
        "Worker %s offers %s slots and %s MiB."
            .formatted(settings.name(), settings.slots(), settings.memoryMib()));
    onNote(runner.describeConfinement());
    switch (running.workDir()) {
      case WorkDir.Protected(Path path, Path standard) ->
          onNote(
              "Its folder in %s is read-only to cleaners. Jobs reach it through a mount in %s."
                  .formatted(path, standard));
      case WorkDir.Standard(Path path) ->
          new WorkFolders(terminal.environment()).objection(path).ifPresent(this::objectToFolder);
      case WorkDir.NotCleaned(Path path) ->
          WorkFolders.objectionToLength(path).ifPresent(this::objectToFolder);
    }
    if (running.user().isRoot()) {
      onNote(
          "Jobs will run as root, and can change any file here. Use --job-user to prevent that.");
    }
  }

  private void objectToFolder(String why) {
    onNote("Choose another --work-dir than %s: %s.".formatted(running.workDir().path(), why));
  }

  private void onNotice(Worker worker, Duration left) {
    if (!warned) {
      warned = true;
      onNote("Reclaim notice: this machine has " + Durations.format(left) + " left.");
    }
    scheduler.execute(() -> worker.leave(left));
  }

  private void onSignal(Worker worker, ProcessRunner runner, long senderMark, boolean isInterrupt) {
    runner.noteStopFrom(senderMark);
    if (!signalled) {
      signalled = true;
      onNote("Told to stop: handing jobs back.");
    }
    scheduler.execute(isInterrupt ? worker::interrupt : worker::shutDown);
  }

  private void onStall(Worker worker) {
    stalled = true;
    worker.leave(Duration.ZERO);
    onNote(
        "This worker has been unable to watch its jobs for two minutes: leaving. Check that the disk of %s answers."
            .formatted(running.workDir().path()));
  }

  private void onCrash(Throwable thrown) {
    thrown.printStackTrace(terminal.err());
    end(ExitCode.BUG, "This is a bug. Please report the lines above. The jobs will run elsewhere.");
  }

  private void end(int code, String note) {
    onNote(note);
    exitCode.complete(code);
  }
}

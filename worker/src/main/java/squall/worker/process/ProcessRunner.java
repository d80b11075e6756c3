package squall.worker.process;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import squall.api.Ability;
import squall.api.Checkpoint;
import squall.api.Lease;
import squall.api.OwedCases;
import squall.client.files.Calls;
import squall.worker.AttemptResult;
import squall.worker.Runner;
import squall.worker.files.InputListings;
import squall.worker.files.Transfers;
import squall.worker.linux.EventLoop;
import squall.worker.linux.FolderEvents;
import squall.worker.linux.Self;
import squall.worker.process.confinement.Confinement;
import squall.worker.process.confinement.JobUser;
import squall.worker.process.confinement.NewlyHiddenPaths;
import squall.worker.process.folders.Workspace;
import squall.worker.process.health.MachineHealth;
import squall.worker.process.images.ImageFetch;
import squall.worker.process.inputs.CacheSpace;
import squall.worker.process.inputs.InputCache;
import squall.worker.process.inputs.SetupCache;
import squall.worker.process.inputs.ShippedFileCache;
import squall.worker.process.saves.StraySaves;
import squall.worker.process.tree.ProcessTags;
import squall.worker.process.tree.Supervisor;

/**
 * Runs jobs as real processes. They have a thread to themselves, so that a slow disk or a slow
 * start never delays the renewal of a lease.
 */
public final class ProcessRunner implements Runner {
  private final Executor scheduler;
  private final RunnerContext context;

  /**
   * Prepares the machine, which includes killing what a dead worker left in the same work folder.
   *
   * @param secret that of the worker's streams
   * @param scheduler the worker's, on which events are reported
   * @param onCrash told if the runner's thread dies
   */
  public ProcessRunner(
      RunnerSettings settings,
      ShippedFileCache.Source files,
      Calls servers,
      int secret,
      Executor scheduler,
      Consumer<Throwable> onCrash)
      throws IOException, InterruptedException {
    this.scheduler = scheduler;
    Self.adoptOrphans();
    ProcessTags tags =
        new ProcessTags(
            new SplittableRandom(System.nanoTime() ^ (ProcessHandle.current().pid() << 32)));
    Workspace workspace =
        new Workspace(settings.workDir(), tags, settings.user() instanceof JobUser.Other);
    Confinement confinement = new Confinement(settings, workspace);
    EventLoop loop = new EventLoop("squall-jobs", onCrash);
    Supervisor supervisor = new Supervisor(loop, tags, settings.grace());
    MachineHealth health = new MachineHealth(settings, supervisor);
    FolderEvents events = new FolderEvents(loop);
    if (confinement.isInForce()) {
      NewlyHiddenPaths.keep(confinement::hiddenElsewhere, supervisor, events);
    }
    CacheSpace space = new CacheSpace(settings.cacheBytes());
    InputCache inputs = new InputCache(workspace, space, settings.user());
    Transfers transfers = new Transfers(loop, servers, secret);
    context =
        new RunnerContext(
            settings,
            workspace,
            confinement,
            supervisor,
            events,
            new StraySaves(loop, supervisor),
            health,
            new ShippedFileCache(loop, files),
            new SetupCache(space, supervisor, workspace, health, inputs),
            transfers,
            new InputListings(transfers),
            inputs);
    loop.start();
  }

  @Override
  public Run start(Lease lease, Events events) {
    return begin(new ProcessRun(context, lease, onScheduler(events), /* pauses= */ false));
  }

  @Override
  public boolean canPrepare() {
    return true;
  }

  @Override
  public Run prepare(Lease lease, Events events) {
    return begin(new ProcessRun(context, lease, onScheduler(events), /* pauses= */ true));
  }

  private Run begin(ProcessRun run) {
    context.loop().execute(run::begin);
    return run;
  }

  @Override
  public List<Ability> abilities() {
    List<Ability> abilities =
        new ArrayList<>(
            List.of(
                Ability.ABILITY_FILES,
                Ability.ABILITY_SIGNED_MD5,
                Ability.ABILITY_UPLOADS_WITH_SECRET,
                Ability.ABILITY_REPORTS,
                Ability.ABILITY_OWED_CASES,
                Ability.ABILITY_WATCH));
    if (imageObstacle().isEmpty()) {
      abilities.add(Ability.ABILITY_IMAGES);
    }
    return abilities;
  }

  @Override
  public boolean lacksStore() {
    return context.transfers().isCutOff();
  }

  @Override
  public List<String> lackedStores() {
    return context.transfers().lackedStores();
  }

  @Override
  public void onStoreAt(long whereabouts) {
    context.transfers().onStoreAt(whereabouts);
  }

  @Override
  public void hideStore(String folder) {
    context.confinement().store.add(Path.of(folder));
  }

  private Optional<String> imageObstacle() {
    return ImageFetch.obstacle(context.confinement(), context.workspace().sharedFolder());
  }

  /** Tells, on the scheduler, when something has sent TERM to all of the worker's descendants. */
  public void onJobsSignalled(Runnable listener) {
    Runnable onSwept =
        () -> {
          context.setups().onSwept();
          scheduler.execute(listener);
        };
    onJobsThread(() -> context.supervisor().sentinel.onDeath(onSwept));
  }

  /** Takes note that a process with this mark has told the worker to stop. */
  public void noteStopFrom(long mark) {
    context.supervisor().noteStopFrom(mark);
  }

  public void onJobsThread(Runnable task) {
    context.loop().execute(task);
  }

  /** Fails if the worker cannot hide this file and its successors, and jobs could read them. */
  public void requireHidden(Path tokenFile) throws IOException, InterruptedException {
    context.confinement().requireHidden(tokenFile);
  }

  /** Says how far jobs are confined, for the worker's log. */
  public String describeConfinement() {
    return context.confinement().describe()
        + imageObstacle().map(" It takes no jobs with an --image: %s."::formatted).orElse("");
  }

  /** Kills every process that is left, and removes the worker's folder. */
  public void close() throws InterruptedException {
    context.loop().stop();
    context.supervisor().close();
    context.workspace().close();
    context.events().close();
  }

  private Events onScheduler(Events events) {
    return new Events() {
      @Override
      public void setUp() {
        scheduler.execute(events::setUp);
      }

      @Override
      public void prepared() {
        scheduler.execute(events::prepared);
      }

      @Override
      public void starting() {
        scheduler.execute(events::starting);
      }

      @Override
      public void started() {
        scheduler.execute(events::started);
      }

      @Override
      public void sampledCpu(long spanMs, boolean wanted, double lostMs) {
        scheduler.execute(() -> events.sampledCpu(spanMs, wanted, lostMs));
      }

      @Override
      public void neverRan() {
        scheduler.execute(events::neverRan);
      }

      @Override
      public void saved(ByteString checkpoint) {
        scheduler.execute(() -> events.saved(checkpoint));
      }

      @Override
      public void savedUnasked(Checkpoint checkpoint) {
        scheduler.execute(() -> events.savedUnasked(checkpoint));
      }

      @Override
      public void timedOut(AttemptResult ifLost) {
        scheduler.execute(() -> events.timedOut(ifLost));
      }

      @Override
      public void storing(AttemptResult ifLost) {
        scheduler.execute(() -> events.storing(ifLost));
      }

      @Override
      public void owes(OwedCases added) {
        scheduler.execute(() -> events.owes(added));
      }

      @Override
      public void stalled() {
        scheduler.execute(events::stalled);
      }

      @Override
      public void decided(AttemptResult soFar) {
        scheduler.execute(() -> events.decided(soFar));
      }

      @Override
      public void beforeFinally(AttemptResult ifLost, Runnable begin) {
        scheduler.execute(() -> events.beforeFinally(ifLost, begin));
      }

      @Override
      public void ended(AttemptResult ending) {
        scheduler.execute(() -> events.ended(ending));
      }
    };
  }
}

package squall.worker.process;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import com.google.protobuf.Struct;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import squall.api.Files;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.Outcome;
import squall.api.Retries;
import squall.worker.AttemptResult;
import squall.worker.OutputEnd;
import squall.worker.Runner;
import squall.worker.Slices;
import squall.worker.Texts;
import squall.worker.Trouble;
import squall.worker.linux.Descriptor;
import squall.worker.linux.Signal;
import squall.worker.linux.SpawnRequest;
import squall.worker.linux.Spawner;
import squall.worker.linux.Spawner.CannotRun;

/**
 * One attempt, step by step: its files, its setup, its command, its finally script and the removal
 * of its folder. The steps run on the event loop; the methods of {@link Runner.Run} are called from
 * the worker's thread.
 */
final class ProcessRun implements Runner.Run, SetupCache.User {
  /** What shells return for a command that they cannot start. */
  private static final int NOT_STARTED = 127;

  private static final ProcessTree.Result UNSTARTED =
      new ProcessTree.Result(Outcome.OUTCOME_LAUNCH_FAILED, NOT_STARTED, 0, 0, 0);

  private static final String SETUP_LOST =
      "the job's setup folder, or part of it, was removed while it ran";

  private static final String CLEANED = Baits.REMOVED + " while the job ran";

  private static final int MOST_SHARED_LOSSES = 3;

  private static final OutputEnd NO_OUTPUT = new OutputEnd("", 0);

  private static final long RETRY_MS = 200;
  private static final long RESULT_PATIENCE_MS = 30_000;

  /** A signal to save that the job is free to ignore. */
  private record SaveRequest(Signal signal, long untilMs, long changesBefore) {}

  private final RunnerContext machine;
  private final RunnerSettings settings;
  private final Lease lease;
  private final JobSpec spec;
  private final Runner.Events events;
  private final Secrets secrets;
  private final Output output;
  private final SuspectSaves suspectSaves;

  private Files files = Files.getDefaultInstance();
  private Runnable withdrawFetch = () -> {};
  private volatile SetupCache.@Nullable Setup setup;
  private volatile @Nullable ProcessTree tree;

  // The command may be running before the loop hears of it, and must be asked to save even then.
  private volatile boolean spawning;
  private final CompletableFuture<ProcessTree> spawned = new CompletableFuture<>();

  private volatile Supervisor.@Nullable Start starting;
  private volatile Supervisor.@Nullable Start finallyStart;
  private @Nullable CheckpointFile checkpoint;
  private volatile @Nullable SaveRequest saveRequest;
  private volatile OptionalLong ranMsAtSave = OptionalLong.empty();
  private boolean launched;

  /**
   * A shell that is spared the checkpoint signal may save on TERM, so it keeps its grace period.
   */
  private volatile boolean hasExitTrap;

  /** The job came to its end before we interrupted it. */
  private boolean decided;

  /** Starts the finally script while that waits for the worker's leave. */
  private @Nullable Runnable endWait;

  /** The finally script is due, and has not succeeded. */
  private boolean finallyOwed;

  /** Why we cut the job short, if we did. */
  private Outcome interruption = Outcome.OUTCOME_UNSPECIFIED;

  ProcessRun(RunnerContext machine, Lease lease, Runner.Events events) {
    this.machine = machine;
    this.lease = lease;
    this.events = events;
    settings = machine.settings();
    spec = lease.getSpec();
    secrets = new Secrets(Environments.secrets(settings, spec).values());
    output = new Output(secrets);
    suspectSaves = new SuspectSaves(machine.loop());
  }

  void begin() {
    withdrawFetch = machine.files().get(lease, this::onFiles);
  }

  @Override
  public boolean askToSave() {
    return withSignal(
        (running, signal) -> {
          interrupt(Outcome.OUTCOME_RELEASED);
          hasExitTrap =
              running.members().stream()
                  .anyMatch(pid -> ExitTraps.catchesUnasked(pid, Signal.TERM));
          running.signalHandlers(
              signal,
              Limits.saveTimeMs(spec),
              // The worker stops it when its save time is over.
              Integer.MAX_VALUE,
              any -> {
                if (!any) {
                  // It may be waiting for the signal in another way.
                  running.signalCommand(signal);
                }
              });
        });
  }

  @Override
  public boolean askToSaveOrRunOn(long waitMs) {
    // A job that ignored one request would only risk its verdict again.
    return saveRequest == null
        && withSignal(
            (running, signal) -> {
              long changes = checkpointChanges();
              running.signalHandlers(
                  signal,
                  Limits.saveTimeMs(spec),
                  waitMs,
                  any -> {
                    if (any) {
                      saveRequest =
                          new SaveRequest(signal, machine.loop().nowMs() + waitMs, changes);
                    }
                  });
            });
  }

  @Override
  public boolean wasToldToSave() {
    return saveRequest != null;
  }

  @Override
  public void stop(Outcome reason) {
    machine.loop().execute(() -> stopNow(reason));
  }

  @Override
  public void kill() {
    ProcessTree running = tree;
    if (running != null && !hasExitTrap) {
      machine.loop().execute(running::kill);
    }
  }

  @Override
  public OutputEnd abandon() {
    if (!spec.getFinallyScript().isEmpty()) {
      output.note("the worker had to leave before the finally script had ended.");
    }
    return outputEnd();
  }

  @Override
  public boolean hasToldWorkerToStop() {
    return (starting != null && starting.hasToldWorkerToStop())
        || (finallyStart != null && finallyStart.hasToldWorkerToStop())
        || (setup != null && setup.hasToldWorkerToStop());
  }

  @Override
  public OptionalLong ranMsAtLastSave() {
    return ranMsAtSave;
  }

  @Override
  public String tail() {
    return outputEnd().text();
  }

  @Override
  public OutputEnd outputEnd() {
    SetupCache.Setup awaited = setup;
    return tree == null && awaited != null ? awaited.outputEnd() : output.end();
  }

  @Override
  public void onSetUp(Path folder) {
    launch(folder);
  }

  @Override
  public void onSetupFailed(String setupOutput) {
    launched = true;
    end(AttemptResult.of(Outcome.OUTCOME_SETUP_FAILED, NOT_STARTED, setupOutput));
  }

  @Override
  public void onSetupSpoilt() {
    requireNonNull(setup).leave(this);
    onFiles(files);
  }

  private boolean withSignal(BiConsumer<ProcessTree, Signal> action) {
    Optional<Signal> signal = Signal.named(spec.getCheckpointSignal());
    if (signal.isEmpty() || !spawning) {
      return false;
    }
    var _ =
        spawned.thenAcceptAsync(
            running -> {
              if (!decided) {
                action.accept(running, signal.get());
              }
            },
            machine.loop());
    return true;
  }

  private long checkpointChanges() {
    return checkpoint == null ? 0 : checkpoint.changes();
  }

  /**
   * However late, a job that saves and exits, seems to pass or dies of the signal may only have
   * stopped.
   */
  private boolean mayBeAnsweringRequest(ProcessTree.Result end) {
    return saveRequest != null
        && (isPass(end)
            || (end.outcome() == Outcome.OUTCOME_UNSPECIFIED
                && end.exitCode() == 128 + saveRequest.signal().number())
            || machine.loop().nowMs() < saveRequest.untilMs()
            || checkpointChanges() != saveRequest.changesBefore());
  }

  private boolean isPass(ProcessTree.Result end) {
    return end.succeeded()
        || (end.outcome() == Outcome.OUTCOME_UNSPECIFIED
            && spec.getSkipOnList().contains(end.exitCode()));
  }

  private void interrupt(Outcome reason) {
    suspectSaves.release();
    if (!decided || endWait != null) {
      interruption = reason;
    }
  }

  private void stopNow(Outcome reason) {
    interrupt(reason);
    if (endWait != null) {
      endWait.run();
    } else if (tree != null) {
      tree.stop();
    } else if (!launched) {
      launched = true;
      withdrawFetch.run();
      end(AttemptResult.of(reason, NOT_STARTED, ""));
    } else if (starting != null) {
      starting.hurry();
    }
  }

  private void onFiles(Files fetched) {
    files = fetched;
    if (spec.getSetupScript().isEmpty()) {
      launch(null);
      return;
    }
    setup = machine.setups().join(lease, files, this, needsOwnSetup());
  }

  /** Jobs that are handed back together start together, so a neighbour may spoil each attempt. */
  private boolean needsOwnSetup() {
    return lease.getAttemptsList().stream()
            .filter(it -> it.getDetail().endsWith(SETUP_LOST))
            .count()
        >= MOST_SHARED_LOSSES;
  }

  private void launch(@Nullable Path setupFolder) {
    launched = true;
    if (setupFolder != null) {
      events.setUp();
    }
    events.starting();
    new Launch(new JobFolder(machine.workspace().newPath("job")), setupFolder).start();
  }

  private void end(AttemptResult ending) {
    if (setup != null) {
      setup.leave(this);
    }
    events.ended(ending);
  }

  /** The part of an attempt that has a folder. */
  private final class Launch implements ProcessTree.Listener {
    private final JobFolder folder;
    private final List<Path> visible;
    private final Map<String, String> variables;
    private boolean checkpointTooLarge;
    private int savesInCheck;
    private boolean droppedASave;
    private final MachineHealth.Before before = machine.health().before(lease.getJobId());
    private final FreshSaves freshSaves = new FreshSaves(machine.supervisor(), output);
    private @Nullable Trouble trouble;
    private long cleaningsBefore;
    private @Nullable Baits baits;

    /** The start has come to the paths that the job chose. */
    private volatile boolean pastWorkersFiles;

    Launch(JobFolder folder, @Nullable Path setupFolder) {
      this.folder = folder;
      visible = setupFolder == null ? List.of(folder.root()) : List.of(folder.root(), setupFolder);
      variables = Environments.forJob(settings, lease, folder);
      if (setupFolder != null) {
        variables.put("SQUALL_SETUP_DIR", setupFolder.toString());
      }
    }

    void start() {
      var bounds =
          new ProcessTree.Bounds(
              Duration.ofMillis(spec.getTimeoutMs()), Slices.spentMs(lease), spec.getMemoryMib());
      try {
        Descriptor.requireSpare(Supervisor.SPARE_DESCRIPTORS);
        machine.workspace().restore();
        cleaningsBefore = machine.workspace().cleanings();
        folder.create(lease, files, output, settings.user());
        baits = new Baits(folder, Baits.hasMetACleaner(lease), machine.supervisor());
        checkpoint = new CheckpointFile(folder, machine, output, this::onSave);
        spawning = true;
        starting =
            machine
                .supervisor()
                .start(
                    () -> {
                      Descriptor.requireSpare(Supervisor.SPARE_DESCRIPTORS);
                      return command(lease.getCommandList());
                    },
                    bounds,
                    output,
                    this,
                    this::onStarted,
                    this::onNotStarted);
      } catch (IOException | IllegalArgumentException e) {
        onNotStarted(e);
      }
    }

    private void onStarted(ProcessTree started) {
      tree = started;
      events.started();
      if (interruption != Outcome.OUTCOME_UNSPECIFIED || checkpointTooLarge) {
        started.stop();
      } else {
        spawned.complete(started);
      }
    }

    private void onNotStarted(Exception e) {
      if (e instanceof CannotRun || e instanceof IllegalArgumentException) {
        output.note("cannot run " + lease.getCommand(0) + ": " + e.getMessage() + ".");
        onDecided(UNSTARTED);
        onGone(UNSTARTED);
      } else {
        String why = e instanceof AccessDeniedException ? ": Permission denied" : "";
        boolean mayBeJobsDoing =
            e instanceof Spawner.Unreadable
                || (e instanceof Supervisor.Stuck && pastWorkersFiles)
                || machine.health().mayHaveFilledDisk(lease.getJobId());
        trouble =
            new Trouble(
                "a job could not be started (" + e.getMessage() + why + ")", mayBeJobsDoing);
        output.note("cannot run " + lease.getCommand(0) + ": " + e.getMessage() + why + ".");
        closeFiles();
        makeRoomIfShort();
        tidy(UNSTARTED);
      }
    }

    private SpawnRequest command(List<String> arguments) throws IOException {
      Path cwd = folder.work().resolve(spec.getCwd());
      SpawnRequest command =
          machine.confinement().apply(new SpawnRequest(arguments, variables, cwd), visible);
      pastWorkersFiles = true;
      if (!spec.getCwd().isEmpty() && !cwd.toFile().isDirectory()) {
        throw new CannotRun("the machine " + settings.worker() + " has no folder " + spec.getCwd());
      }
      return command;
    }

    private void onSave(ByteString save, CheckpointFile.Timing timing) {
      if (save.size() <= Limits.CHECKPOINT_BYTES) {
        long ranMs = tree == null ? 0 : tree.ranMs();
        Runnable passOn =
            () -> {
              ranMsAtSave = OptionalLong.of(ranMs);
              if (timing == CheckpointFile.Timing.SINCE_ASKED) {
                events.saved(save);
              } else {
                events.savedUnasked(save);
              }
              if (timing == CheckpointFile.Timing.UNDER_WAY) {
                stopAfterSaveTime();
              }
            };
        Runnable offer = () -> suspectSaves.offer(passOn, requireNonNull(baits).suspectedAtMs());
        if (tree != null && tree.isEasilyMisled()) {
          freshSaves.hold(() -> ifFilesAreWhole(offer));
          if (timing == CheckpointFile.Timing.SINCE_ASKED) {
            // This one stops the job, which may next close its simulator and save that.
            freshSaves.settleNow();
          }
        } else {
          ifFilesAreWhole(offer);
        }
      } else if (!checkpointTooLarge) {
        checkpointTooLarge = true;
        onDecided(new ProcessTree.Result(Outcome.OUTCOME_CHECKPOINT_TOO_LARGE, 1, 0, 0, 0));
        if (tree != null) {
          tree.stop();
        }
      }
    }

    /** A save that was under way may have been the job's only answer. */
    private void stopAfterSaveTime() {
      SaveRequest request = saveRequest;
      if (request != null) {
        long leftMs = Math.max(0, request.untilMs() - machine.loop().nowMs());
        machine
            .loop()
            .schedule(
                leftMs,
                () -> {
                  if (interruption == Outcome.OUTCOME_UNSPECIFIED) {
                    handBack();
                  }
                });
      }
    }

    /**
     * Steps that found no tests must not be saved as done, and a job that cannot save is handed
     * back. Checks end in the order of asking.
     */
    private void ifFilesAreWhole(Runnable passOn) {
      if (lostFiles()) {
        dropSave();
        return;
      }
      SetupCache.Setup used = setup;
      if (used == null) {
        passOn.run();
        return;
      }
      savesInCheck++;
      used.check(
          whole -> {
            savesInCheck--;
            if (whole || used.isOneJobsOwn()) {
              passOn.run();
            } else {
              dropSave();
            }
          });
    }

    private void dropSave() {
      droppedASave = true;
      handBack();
    }

    private void handBack() {
      if (!decided) {
        stopNow(Outcome.OUTCOME_RELEASED);
      }
    }

    @Override
    public void onOutput() {
      if (checkpoint != null) {
        checkpoint.onOutput();
      }
    }

    @Override
    public void onDying() {
      if (checkpoint != null) {
        checkpoint.onDying();
      }
    }

    @Override
    public void onSavesEnd() {
      if (checkpoint != null) {
        checkpoint.takeNoMore();
      }
    }

    @Override
    public void onAsking() {
      suspectSaves.release();
      requireNonNull(checkpoint).onAsking();
    }

    @Override
    public void onSwept() {
      suspectSaves.release();
      if (checkpoint != null) {
        checkpoint.onSwept(settings.grace().toMillis());
      }
    }

    @Override
    public String objection(int pid) {
      return Setsid.didNotWait(pid, lease.getCommandList()) ? Setsid.ADVICE : "";
    }

    @Override
    public void onCommandGone() {
      if (checkpoint != null) {
        checkpoint.dropDoubtful();
      }
    }

    @Override
    public void onDecided(ProcessTree.Result soFar) {
      if (checkpoint != null && wasKilled(soFar)) {
        checkpoint.onKilled();
      }
      if (interruption == Outcome.OUTCOME_UNSPECIFIED && !decided && mayBeAnsweringRequest(soFar)) {
        interruption = Outcome.OUTCOME_RELEASED;
      }
      if (!decided && interruption == Outcome.OUTCOME_UNSPECIFIED) {
        decided = true;
        events.decided(ending(soFar, NO_OUTPUT, Struct.getDefaultInstance()));
      }
    }

    /** A job that was asked to save may exit with any code, but none asks for KILL. */
    private boolean wasKilled(ProcessTree.Result end) {
      boolean asked = saveRequest != null || interruption != Outcome.OUTCOME_UNSPECIFIED;
      int signal = end.exitCode() - 128;
      return end.outcome() == Outcome.OUTCOME_UNSPECIFIED
          && (asked ? signal == Signal.KILL.number() : signal > 0 && signal < 32);
    }

    @Override
    public void onGone(ProcessTree.Result result) {
      closeFiles();
      freshSaves.whenSettled(() -> checkSetup(result));
    }

    private void checkSetup(ProcessTree.Result result) {
      if (decided && setup != null) {
        setup.checkAfterJob(isPass(result), inDoubt -> conclude(result, inDoubt));
      } else if (savesInCheck > 0) {
        requireNonNull(setup).check(_ -> conclude(result, false));
      } else {
        conclude(result, false);
      }
    }

    private void conclude(ProcessTree.Result result, boolean lostSetup) {
      ProcessTree.Result verdict =
          checkpointTooLarge ? result.as(Outcome.OUTCOME_CHECKPOINT_TOO_LARGE) : result;
      trouble = decided ? troubleBehind(verdict, lostSetup) : null;
      if (trouble != null && trouble.voidsPass() && isPass(verdict)) {
        suspectSaves.drop();
      }
      suspectSaves.release();
      if (droppedASave && !decided) {
        trouble = new Trouble(lostFiles() ? CLEANED : SETUP_LOST, true, true);
      }
      if (decided && !verdict.succeeded()) {
        CheckpointFile.explainFailedRename(folder.checkpoint(), output);
      }
      if (trouble != null) {
        output.note(trouble.what() + ".");
        makeRoomIfShort();
      }
      if (spec.getFinallyScript().isEmpty()) {
        tidy(verdict);
        return;
      }
      finallyOwed = true;
      if (decided) {
        runFinallyWhenAllowed(verdict);
      } else {
        runFinally(verdict, settings.finallyTime().toMillis());
      }
    }

    private void closeFiles() {
      if (checkpoint != null) {
        checkpoint.finish();
      }
      if (checkpointTooLarge) {
        output.note(
            "its checkpoint is too large: the limit is %d MiB. Store the data elsewhere and save its address."
                .formatted(Limits.CHECKPOINT_BYTES >> 20));
      }
      output.finish();
    }

    /** A job that lost its files proves nothing by passing either: it may have found no tests. */
    private @Nullable Trouble troubleBehind(ProcessTree.Result verdict, boolean lostSetup) {
      if (checkpoint != null && !folder.root().toFile().isDirectory()) {
        return new Trouble("the job's folder was removed while it ran", true, wasCleaned());
      }
      if (lostSetup) {
        return new Trouble(SETUP_LOST, true, wasCleaned() || !requireNonNull(setup).isOneJobsOwn());
      }
      Trouble shortage =
          verdict.succeeded() ? null : machine.health().explain(verdict, output.tail(), before);
      boolean mayHaveLost =
          lostFiles() || (isPass(verdict) && baits != null && baits.allowForALoss());
      if (shortage == null && (wasCleaned() || mayHaveLost)) {
        return new Trouble(CLEANED, true, mayHaveLost);
      }
      return shortage;
    }

    /** A job may remove them itself, so a cleaner must have shown too. */
    private boolean lostFiles() {
      return (baits != null && baits.showALoss())
          || (wasCleaned() && !ShippedFileCache.areAllIn(files, folder.work()));
    }

    private boolean wasCleaned() {
      return machine.workspace().cleanings() != cleaningsBefore;
    }

    private void makeRoomIfShort() {
      if (machine.health().isDiskInTrouble()) {
        machine.setups().dropUnused(() -> {});
      }
    }

    private void runFinallyWhenAllowed(ProcessTree.Result verdict) {
      Struct data =
          requireNonNullElse(readResult(Output.withoutSecrets()), Struct.getDefaultInstance());
      events.decided(ending(verdict, NO_OUTPUT, data));
      Runnable begin =
          () -> {
            if (endWait != null) {
              endWait = null;
              runFinally(verdict, settings.finallyTime().toMillis());
            }
          };
      endWait = begin;
      OutputEnd said =
          output.endWithNote(
              "the machine %s was lost before the finally script had ended."
                  .formatted(settings.worker()));
      events.beforeFinally(ending(verdict, said, data), () -> machine.loop().execute(begin));
    }

    /** While the machine cannot start the script, it is tried again for as long as it may run. */
    private void runFinally(ProcessTree.Result verdict, long leftMs) {
      variables.put("SQUALL_OUTPUT", folder.output().toString());
      AttemptResult own = AttemptResult.of(verdict.outcome(), verdict.exitCode(), "");
      AttemptResult told = decided ? events.asRecorded(own) : own;
      variables.put("SQUALL_OUTCOME", outcomeWord(told));
      variables.put("SQUALL_EXIT_CODE", String.valueOf(told.exitCode()));
      Output said = new Output(secrets);
      finallyStart =
          machine
              .supervisor()
              .start(
                  () -> command(List.of("/bin/sh", "-c", spec.getFinallyScript())),
                  new ProcessTree.Bounds(settings.finallyTime(), 0),
                  said,
                  result -> onFinallyGone(result, said, verdict),
                  _ -> {},
                  e -> onFinallyNotStarted(e, verdict, leftMs));
    }

    private void onFinallyNotStarted(Exception e, ProcessTree.Result verdict, long leftMs) {
      boolean mayPass =
          e instanceof IOException && !(e instanceof CannotRun || e instanceof Supervisor.Stuck);
      if (mayPass && leftMs > 0) {
        machine.loop().schedule(RETRY_MS, () -> runFinally(verdict, leftMs - RETRY_MS));
      } else {
        output.note("the finally script could not be started: " + e.getMessage() + ".");
        tidy(verdict);
      }
    }

    private void onFinallyGone(ProcessTree.Result result, Output said, ProcessTree.Result verdict) {
      said.finish();
      finallyOwed = !result.succeeded();
      if (finallyOwed) {
        output.note(
            "the finally script exited with code %d: %s"
                .formatted(result.exitCode(), Texts.lastLine(said.tail())));
      }
      tidy(verdict);
    }

    private String outcomeWord(AttemptResult verdict) {
      Outcome outcome =
          interruption != Outcome.OUTCOME_UNSPECIFIED ? interruption : verdict.outcome();
      if (outcome == Outcome.OUTCOME_UNSPECIFIED) {
        if (spec.getSkipOnList().contains(verdict.exitCode())
            && lease.getAttemptsList().stream().noneMatch(it -> Retries.isFailure(it, spec))) {
          return "skipped";
        }
        outcome = verdict.exitCode() == 0 ? Outcome.OUTCOME_SUCCEEDED : Outcome.OUTCOME_FAILED;
      }
      return outcome.name().substring("OUTCOME_".length()).toLowerCase(Locale.ROOT);
    }

    /** Returns null if the machine cannot open the file just now. */
    private @Nullable Struct readResult(Output complaints) {
      try {
        return ResultFile.read(folder.result(), secrets, complaints, machine.supervisor().chunk);
      } catch (Descriptor.Unavailable _) {
        return null;
      }
    }

    private AttemptResult ending(ProcessTree.Result verdict, OutputEnd said, Struct data) {
      return new AttemptResult(
          verdict.outcome(),
          // A job that we stopped has not failed.
          droppedASave && !decided ? 0 : verdict.exitCode(),
          said.text(),
          said.offset(),
          data,
          verdict.cpuMs(),
          verdict.peakMemoryMib(),
          finallyOwed,
          trouble);
    }

    private void tidy(ProcessTree.Result verdict) {
      if (baits != null) {
        baits.remove();
      }
      tidy(verdict, RESULT_PATIENCE_MS);
    }

    private void tidy(ProcessTree.Result verdict, long leftMs) {
      Struct data = readResult(output);
      if (data == null && leftMs > 0) {
        machine.loop().schedule(RETRY_MS, () -> tidy(verdict, leftMs - RETRY_MS));
        return;
      }
      if (data == null) {
        output.note("SQUALL_RESULT was not stored: the machine could not open it.");
        data = Struct.getDefaultInstance();
      }
      AttemptResult ending = ending(verdict, output.end(), data);
      if (decided) {
        events.decided(ending);
      }
      machine.supervisor().remove(folder.root(), () -> end(ending));
    }
  }
}

package squall.worker.process;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.Cause;
import squall.api.Files;
import squall.api.MemoryGrowth;
import squall.api.Outcome;
import squall.api.Stored;
import squall.worker.AttemptResult;
import squall.worker.OutputEnd;
import squall.worker.Runner;
import squall.worker.TimeLimit;
import squall.worker.Trouble;
import squall.worker.lease.SpentTime;
import squall.worker.linux.CpuWaits;
import squall.worker.linux.Descriptor;
import squall.worker.linux.EventLoop;
import squall.worker.linux.Spawner;
import squall.worker.process.guests.Guests;
import squall.worker.process.health.Conditions;
import squall.worker.process.health.CpuMeter;
import squall.worker.process.health.SilentCpu;
import squall.worker.process.outputs.JobOutputs;
import squall.worker.process.outputs.JobReports;
import squall.worker.process.outputs.Output;
import squall.worker.process.outputs.ReportReadings;
import squall.worker.process.outputs.ResultFile;
import squall.worker.process.outputs.UploadWatch;
import squall.worker.process.saves.SaveChannel;
import squall.worker.process.tree.ProcessTree;
import squall.worker.process.tree.ScriptStreams;
import squall.worker.process.tree.Supervisor;

/**
 * The part of an attempt that has a folder, step by step: the command starts and ends, its last
 * saves settle, its reports are read, the facts go to {@link Decision}, its outputs are stored, the
 * finally script runs, and the folder is removed. Lives on the event loop, except where a method
 * says otherwise.
 */
final class Launch implements ProcessTree.Listener, SaveChannel.Owner {
  /** What shells return for a command that they cannot start. */
  static final int NOT_STARTED = 127;

  private static final ProcessTree.Result UNSTARTED =
      new ProcessTree.Result(Outcome.OUTCOME_LAUNCH_FAILED, NOT_STARTED, 0, 0, 0);

  private static final long STORE_PATIENCE_AFTER_CANCEL_MS = 10_000;

  private static final OutputEnd NO_OUTPUT = new OutputEnd("", 0);

  private final JobSite site;
  private final RunnerContext context;
  private final Output output;
  private final Files files;
  private final Conditions conditions;
  private final SaveChannel saves;
  private final ResultFile resultFile;
  private final JobReports reports;
  private final ReportReadings readings;
  private final JobOutputs outputs;
  private final UploadWatch uploadWatch;
  private final FinallyScript finallyScript;
  private CpuMeter cpu;
  private final Runner.Events events;
  private final Consumer<AttemptResult> onEnd;

  private volatile Supervisor.@Nullable Start starting;
  private @Nullable ProcessTree tree;
  private @Nullable Guests guests;
  private @Nullable SilentCpu silentCpu;

  /** Set if a user fails it while its command is being started. */
  private @Nullable Runnable failAtStart;

  private EventLoop.@Nullable Timer cpuSampler;
  private ProcessTree.Result end = UNSTARTED;
  private List<String> leftovers = List.of();
  private boolean finallyLostResult;

  /** It was killed for its memory, and is to run again with more. */
  private boolean outgrew;

  /** Nobody has told it to stop. */
  private boolean wanted = true;

  /** The job came to its end before we disturbed it. */
  private boolean decided;

  private long decidedAtMs;

  /** Why we cut the job short, or why its own end does not count. */
  private Outcome interruption = Outcome.OUTCOME_UNSPECIFIED;

  /** Starts the finally script while that waits for the worker's leave. */
  private @Nullable Runnable endWait;

  Launch(
      JobSite site,
      Files files,
      Conditions conditions,
      Runner.Events events,
      Consumer<AttemptResult> onEnd) {
    this.site = site;
    this.files = files;
    this.conditions = conditions;
    this.events = events;
    this.onEnd = onEnd;
    context = site.context;
    output = site.output;
    resultFile = new ResultFile(site, conditions);
    reports = new JobReports(site, events);
    saves = new SaveChannel(site, conditions, reports, events, this);
    readings = saves.readings();
    outputs = new JobOutputs(site, reports);
    uploadWatch = new UploadWatch(context, this::isStoring, this::onStalled);
    finallyScript = new FinallyScript(site);
    cpu = new CpuMeter(Math.max(1, site.spec.getSlots()));
  }

  void start(TimeLimit timeout) {
    var bounds =
        new ProcessTree.Bounds(timeout, SpentTime.beforeMs(site.lease), site.spec.getMemoryMib());
    Supervisor supervisor = context.supervisor();
    try {
      Descriptor.requireSpare(Supervisor.SPARE_DESCRIPTORS);
      context.workspace().restore();
      conditions.beforeFolder();
      site.folder.create(site.lease, files, site.inputs, output, context.settings().user());
      conditions.onFolder();
      reports.onFolder(files);
      saves.open();
      starting =
          supervisor.start(
              () -> {
                Descriptor.requireSpare(Supervisor.SPARE_DESCRIPTORS);
                return site.command(site.lease.getCommandList(), Map.of());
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

  /** For any thread, like the next seven. */
  boolean askToSave() {
    return saves.ask();
  }

  boolean askToSaveOrRunOn(long waitMs, boolean mayFailLater) {
    return saves.askOrRunOn(waitMs, mayFailLater);
  }

  boolean wasToldToSave() {
    return saves.wasAsked();
  }

  OptionalLong ranMsAtLastSave() {
    return saves.ranMsAtLastSave();
  }

  long expectedSaveBytes() {
    return saves.expectedBytes();
  }

  boolean isStoring() {
    return saves.isStoring() || outputs.isStoring();
  }

  /** A sentence on what its outputs wait for, or "". */
  String delay() {
    return outputs.delay();
  }

  boolean hasToldWorkerToStop() {
    return (starting != null && starting.hasToldWorkerToStop())
        || finallyScript.hasToldWorkerToStop();
  }

  void stop(Outcome reason) {
    boolean isRepeat = reason == interruption;
    wanted = false;
    interruption = reason;
    guests().ifPresent(Guests::close);
    if (reason != Outcome.OUTCOME_RELEASED) {
      saves.abandonUploads();
    }
    if (outputs.isStoring()) {
      if (isCancelled()) {
        watchUploadAfterCancel();
      } else {
        outputs.abandon();
      }
    } else if (endWait != null) {
      endWait.run();
    } else if (tree != null && !isRepeat) {
      saves.sealThen(reason == Outcome.OUTCOME_RELEASED, tree::stop);
    } else if (starting != null) {
      starting.hurry();
    }
  }

  /** See {@link Runner.Run#fail}. */
  void fail(Outcome how, String why) {
    if (tree == null) {
      failAtStart = () -> fail(how, why);
    } else if (how != Outcome.OUTCOME_TIMEOUT) {
      guests().ifPresent(Guests::close);
      tree.fail(how, why);
    } else if (tree.fail(how, why) && silentCpu != null) {
      cpu = silentCpu.stop();
    }
  }

  void withholdGrace() {
    if (tree != null) {
      tree.withholdGrace();
    }
  }

  long silentMs() {
    return tree == null ? 0 : tree.silentMs();
  }

  /** Empty until its command has started. */
  Optional<Guests> guests() {
    return Optional.ofNullable(guests);
  }

  @Override
  public void beforeFailuresStop(Runnable stop) {
    Runnable readAndStop = () -> readings.thenKill(tree, stop);
    if (tree == null || guests == null || !decided) {
      readAndStop.run();
      return;
    }
    readings.onFailed(tree);
    if (end.outcome() != Outcome.OUTCOME_TIMEOUT || site.spec.getOnTimeoutScript().isEmpty()) {
      guests.close();
      readAndStop.run();
      return;
    }
    Guests beside = guests;
    // Later, since whether a silent job was starved is known only once this has returned.
    context.loop().execute(this::announceTimeout);
    readings.whenReadOrSoon(() -> beside.runOnTimeout(readAndStop));
  }

  private void announceTimeout() {
    events.timedOut(result(decide(null), lostBefore("its on-timeout script had ended")));
  }

  void kill() {
    if (tree != null) {
      saves.seal();
      tree.kill();
    }
  }

  @Override
  public void handBack() {
    if (!decided && interruption == Outcome.OUTCOME_UNSPECIFIED) {
      stop(Outcome.OUTCOME_RELEASED);
    }
  }

  @Override
  public void onBreach() {
    onOwnEnd();
    if (tree != null) {
      readings.thenKill(tree, tree::stop);
    }
  }

  private void onStalled() {
    context.health().onWaiting(site.folder);
    events.stalled();
  }

  private void onStarted(ProcessTree started) {
    tree = started;
    if (ScriptStreams.areKeptBy(site.lease)) {
      started.watchScriptStreams();
    }
    guests = new Guests(site, started);
    events.started();
    saves.onStarted(started);
    sampleCpuLater(started);
    if (interruption != Outcome.OUTCOME_UNSPECIFIED || decided) {
      saves.sealThen(false, started::stop);
    } else if (failAtStart != null) {
      failAtStart.run();
    } else if (site.spec.getSilenceMs() > 0) {
      int slots = Math.max(1, site.spec.getSlots());
      silentCpu = new SilentCpu(context.loop(), started, slots, site.spec.getSilenceMs());
    }
  }

  private void sampleCpuLater(ProcessTree running) {
    cpuSampler =
        context
            .loop()
            .schedule(
                cpu.nextInMs(site.spec.getTimeoutMs()),
                () -> {
                  if (!decided && wanted) {
                    CpuMeter.Sample sample =
                        cpu.sample(
                            running.ranMs(),
                            running.members().stream()
                                .flatMap(pid -> CpuWaits.ofThreads(pid).stream())
                                .toList());
                    events.sampledCpu(sample.spanMs(), sample.wanted(), sample.lostMs());
                    sampleCpuLater(running);
                  }
                });
  }

  private void onNotStarted(Exception e) {
    String why = e.getMessage() + (e instanceof AccessDeniedException ? ": Permission denied" : "");
    output.note("cannot run " + site.lease.getCommand(0) + ": " + why + ".");
    if (e instanceof Spawner.CannotRun || e instanceof IllegalArgumentException) {
      onDecided(UNSTARTED);
      onGone(UNSTARTED);
      return;
    }
    if (!Supervisor.mayHaveBegun(e)) {
      events.neverRan();
    }
    boolean mayBeJobsDoing =
        e instanceof Spawner.Unreadable
            || (e instanceof Supervisor.Stuck && site.isPastWorkersFiles())
            || context.health().mayHaveFilledDisk(site.lease.getJobId());
    Trouble trouble = new Trouble("a job could not be started (" + why + ")", mayBeJobsDoing);
    saves.close(false);
    output.finish();
    context.makeRoom();
    tidy(new Decision(end.outcome(), end.exitCode(), trouble.cause(), trouble));
  }

  @Override
  public void onDecided(ProcessTree.Result soFar) {
    end = soFar;
    saves.seal();
    // The worker must hear of a TERM to all first, though the sentinel may still wait for a core.
    context.supervisor().sentinel.deaths();
    if (soFar.outcome() == Outcome.OUTCOME_OUT_OF_MEMORY
        && mayGetMoreMemory()
        && !decided
        && interruption == Outcome.OUTCOME_UNSPECIFIED) {
      outgrew = true;
      interruption = Outcome.OUTCOME_RELEASED;
    } else if (soFar.outcome() == Outcome.OUTCOME_ABORTED
        || !saves.mayHaveCaused(soFar, isPass())) {
      onOwnEnd();
    } else if (!decided && interruption == Outcome.OUTCOME_UNSPECIFIED) {
      interruption = Outcome.OUTCOME_RELEASED;
    }
  }

  @Override
  public boolean mayGetMoreMemory() {
    return MemoryGrowth.isPossible(site.spec);
  }

  private void onOwnEnd() {
    if (!decided && interruption == Outcome.OUTCOME_UNSPECIFIED) {
      decided = true;
      decidedAtMs = context.loop().nowMs();
      resultFile.look();
      Decision unchecked = decide(false, null, null);
      AttemptResult soFar = result(unchecked, NO_OUTPUT);
      // Until its files are checked, no pass can be recorded.
      events.decided(
          isPass(unchecked)
              ? soFar.withStored(soFar.stored().toBuilder().setLacksFiles(true).build())
              : soFar);
    }
  }

  private boolean isPass() {
    return end.succeeded()
        || (end.outcome() == Outcome.OUTCOME_UNSPECIFIED
            && site.spec.getSkipOnList().contains(end.exitCode()));
  }

  @Override
  public void onLeftovers(List<String> names) {
    leftovers = names;
  }

  @Override
  public void onGone(ProcessTree.Result result) {
    if (cpuSampler != null) {
      cpuSampler.cancel();
    }
    if (silentCpu != null) {
      var _ = silentCpu.stop();
    }
    end = result;
    context.supervisor().sentinel.deaths();
    saves.close(decided);
    guests().ifPresentOrElse(it -> it.afterJob(this::readResult), this::readResult);
  }

  private void readResult() {
    afterSaves(
        decided && isPass() && saves.breach() == Decision.Breach.NONE,
        () -> {
          output.finish();
          site.explainMissingMount();
          resultFile.read(this::readReports);
        });
  }

  /** Only another attempt could use the last saves, so one that may yet pass does not wait. */
  private void afterSaves(boolean mayPass, Runnable then) {
    if (mayPass) {
      readings.whenRead(then);
    } else {
      saves.whenPassedOn(then);
    }
  }

  private void readReports() {
    if (decided && reports.areUnread() && tree != null) {
      readings.readAtOwnEnd(end, decidedAtMs, isPass(), this::checkFiles);
    } else {
      checkFiles();
    }
  }

  private void checkFiles() {
    if (decided) {
      conditions.checkFilesForExit(
          isPass(), loss -> afterSaves(isPass() && !isIncomplete(), () -> storeOutputs(loss)));
    } else {
      readings.readLast(tree, this::afterLastReading);
    }
  }

  /** No pass follows our signal, but a failed case is no pass, whatever the exit code. */
  private void afterLastReading() {
    if (wanted && isPass() && saves.mayFailByItsExit() && reports.showFailedCase()) {
      interruption = Outcome.OUTCOME_UNSPECIFIED;
      onOwnEnd();
      readReports();
    } else {
      storeIfCancelled(decide(saves.loss()));
    }
  }

  private Decision decide(@Nullable Trouble loss) {
    return decide(isIncomplete(), loss, shortage());
  }

  private Decision decide(boolean incomplete, @Nullable Trouble loss, @Nullable Trouble shortage) {
    return Decision.of(
        new Decision.Facts(
            decided,
            end.outcome(),
            end.exitCode(),
            isPass(),
            saves.breach(),
            incomplete,
            outgrew ? Cause.CAUSE_OUTGREW_MEMORY : saves.whyUnsaved(),
            loss,
            shortage));
  }

  private @Nullable Trouble shortage() {
    if (resultFile.isUnavailable()) {
      return new Trouble("the machine could not open SQUALL_RESULT", true);
    }
    if (reports.trouble() != null) {
      return reports.trouble();
    }
    if (outputs.trouble() != null) {
      return outputs.trouble();
    }
    if (end.outcome() == Outcome.OUTCOME_TIMEOUT && cpu.wasStarved()) {
      String share = cpu.lostPercent() + "% of its time";
      return new Trouble("the machine was short of CPU, for which the job waited " + share, true);
    }
    return conditions.shortage(isIncomplete() ? end.asFailure() : end);
  }

  private boolean isIncomplete() {
    return resultFile.isLost()
        || (saves.isCutOffInContainer() && resultFile.data().getFieldsCount() == 0)
        || reports.failJob()
        || outputs.areUnmet();
  }

  private void storeOutputs(@Nullable Trouble loss) {
    Decision decision = decide(loss);
    boolean passed = hasFilesOfAPass(decision);
    if (!wanted || !outputs.areDue(passed)) {
      storeIfCancelled(decision);
      return;
    }
    announceStoring(decision);
    uploadWatch.start();
    outputs.store(
        passed,
        passed && (decision.exitCode() != 0 || reports.skipAll()),
        () -> conclude(passed && outputs.areUnmet() ? decide(loss) : decision));
  }

  /**
   * To cancel is how a hung job is ended, so it keeps what a failure would, for its post-mortem.
   */
  private void storeIfCancelled(Decision decision) {
    if (isCancelled() && tree != null && outputs.areDue(/* passed= */ false)) {
      uploadWatch.start();
      outputs.store(/* passed= */ false, /* skipped= */ false, () -> conclude(decision));
      watchUploadAfterCancel();
    } else {
      conclude(decision);
    }
  }

  /** Nothing else could end the wait for a store that does not answer. */
  private void watchUploadAfterCancel() {
    context
        .loop()
        .schedule(
            STORE_PATIENCE_AFTER_CANCEL_MS,
            () -> {
              if (outputs.isStoring() && !outputs.delay().isEmpty()) {
                outputs.abandon();
              } else if (outputs.isStoring()) {
                watchUploadAfterCancel();
              }
            });
  }

  private boolean isCancelled() {
    return interruption == Outcome.OUTCOME_CANCELLED;
  }

  private boolean isPass(Decision decision) {
    return decision.isPass(site.spec.getSkipOnList());
  }

  private boolean hasFilesOfAPass(Decision decision) {
    return isPass(decision) && (decision.exitCode() == 0 || site.isSkip(decision.exitCode()));
  }

  private void announceStoring(Decision decision) {
    events.decided(result(decision, NO_OUTPUT));
    events.storing(result(decision, lostBefore("the job's files were stored")));
  }

  private OutputEnd lostBefore(String what) {
    return output.endWithNote(
        "the machine %s was lost before %s.".formatted(context.settings().worker(), what));
  }

  private void conclude(Decision decision) {
    if (decided && wanted && isPass(decision) && decision.trouble() == null) {
      saves.discard();
    }
    Runnable windUp = () -> saves.whenPassedOn(() -> windUp(decision));
    // The servers raise the failures of an attempt that they record as failed, so that need not
    // wait.
    if (decided && (decision.trouble() != null || !wanted)) {
      readings.whenSettled(windUp);
    } else {
      windUp.run();
    }
  }

  private void windUp(Decision decision) {
    if (decision.trouble() != null) {
      output.note(decision.trouble().what() + ".");
      context.makeRoom();
    }
    if (!finallyScript.fallDue()) {
      tidy(decision);
    } else if (decided) {
      runFinallyWhenAllowed(decision);
    } else {
      runFinally(decision);
    }
  }

  private void runFinallyWhenAllowed(Decision decision) {
    events.decided(result(decision, NO_OUTPUT));
    Runnable begin =
        () -> {
          if (endWait != null) {
            endWait = null;
            runFinally(decision);
          }
        };
    endWait = begin;
    OutputEnd said = lostBefore("the finally script had ended");
    events.beforeFinally(result(decision, said), () -> context.loop().execute(begin));
  }

  private void runFinally(Decision decision) {

    finallyScript.run(
        told(decision), decision.exitCode(), reports.skipAll(), () -> afterFinally(decision));
  }

  private Outcome told(Decision decision) {
    if (interruption != Outcome.OUTCOME_UNSPECIFIED) {
      return interruption;
    }
    Trouble trouble = decision.trouble();
    return trouble != null && trouble.voidsPass() && isPass(decision)
        ? Outcome.OUTCOME_FAILED
        : decision.outcome();
  }

  private void afterFinally(Decision decision) {
    boolean wasLost = resultFile.isLost();
    resultFile.read(
        () -> {
          finallyLostResult = resultFile.isLost() && !wasLost;
          tidy(decision);
        });
  }

  private AttemptResult result(Decision decision, OutputEnd said) {
    return new AttemptResult(
        decision.outcome(),
        decision.exitCode(),
        said.text(),
        said.offset(),
        resultFile.data(),
        end.cpuMs(),
        end.peakMemoryMib(),
        finallyScript.isOwed() || finallyLostResult,
        leftovers,
        stored(decision),
        decision.cause(),
        decision.trouble());
  }

  private Stored stored(Decision decision) {
    Stored files = reports.addTo(outputs.soFar(hasFilesOfAPass(decision)), isPass(decision));
    Map<String, String> digests = site.inputs.digests();
    return digests.isEmpty() ? files : files.toBuilder().putAllInputDigests(digests).build();
  }

  private void tidy(Decision decision) {
    if (decided && saves.isStoring()) {
      announceStoring(decision);
    }
    if (saves.isStoring()) {
      uploadWatch.start();
    }
    saves.whenStored(
        () -> {
          uploadWatch.stop();
          AttemptResult result = result(decision, output.end());
          if (decided) {
            events.decided(result);
          }
          context.supervisor().remove(site.folder.root(), () -> onRemoved(result));
        });
  }

  private void onRemoved(AttemptResult result) {
    context.health().onRemoved(site.folder);
    onEnd.accept(result);
  }
}

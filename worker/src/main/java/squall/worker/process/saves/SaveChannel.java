package squall.worker.process.saves;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.Cause;
import squall.api.Limits;
import squall.api.Outcome;
import squall.worker.Callbacks;
import squall.worker.Runner;
import squall.worker.Trouble;
import squall.worker.lease.Signals;
import squall.worker.linux.EventLoop;
import squall.worker.linux.Signal;
import squall.worker.linux.Spawner;
import squall.worker.process.Decision;
import squall.worker.process.JobFile;
import squall.worker.process.JobSite;
import squall.worker.process.health.Conditions;
import squall.worker.process.outputs.JobReports;
import squall.worker.process.outputs.ReportReadings;
import squall.worker.process.tree.ProcessTree;
import squall.worker.process.tree.Supervisor;

/**
 * Carries one attempt's saves to the worker, and the worker's requests for one to the job. It is
 * sealed before anything of the job is killed, so no save can hold a death that we caused. Lives on
 * the event loop, except where a method says otherwise.
 */
public final class SaveChannel
    implements CheckpointFile.Listener, SaveRequest.Listener, SaveUploads.Listener {
  /** The attempt. */
  public interface Owner {
    /** It is to be stopped, with no verdict. */
    void handBack();

    /** It has broken a rule for checkpoints, and so has failed. */
    void onBreach();
  }

  /** A wrapper that has just started its program does not wait for it yet. */
  private static final int SEARCHES = 10;

  private static final long SEARCH_MS = 50;

  private final JobSite site;
  private final EventLoop loop;
  private final Conditions conditions;
  private final Owner owner;
  private final HeldSaves held;
  private final ReportReadings failures;
  private final SaveUploads uploads;

  // The command may be running before the loop hears of it, and must be asked to save even then.
  private final CompletableFuture<ProcessTree> spawned = new CompletableFuture<>();

  private volatile @Nullable CheckpointFile file;
  private volatile @Nullable SaveRequest request;
  private volatile OptionalLong ranMsAtSave = OptionalLong.empty();

  /** The size of its latest save if that was large, 0 if it was small, or -1 before its first. */
  private volatile long lastBytes;

  private volatile @Nullable ProcessTree tree;
  private Decision.Breach breach = Decision.Breach.NONE;
  private @Nullable Trouble loss;
  private EventLoop.@Nullable Timer search;
  private volatile long sentinelsBefore;

  private boolean mustGo;
  private boolean mayFailLater;
  private boolean answered;

  /** It has saved since its signal, whether or not that save counts. */
  private boolean reacted;

  private boolean sealed;
  private boolean savedAfterSeal;
  private boolean droppedForShortage;
  private boolean savedInContainer;

  public SaveChannel(
      JobSite site, Conditions conditions, JobReports reports, Runner.Events events, Owner owner) {
    this.site = site;
    this.conditions = conditions;
    uploads = new SaveUploads(site, events, this);
    lastBytes = site.lease.hasCheckpoint() ? site.lease.getCheckpoint().getObject().getBytes() : -1;
    this.owner = owner;
    loop = site.context.loop();
    failures =
        new ReportReadings(
            site, reports, () -> site.context.supervisor().sentinel.deaths() != sentinelsBefore);
    held = new HeldSaves(loop, this::onDue);
  }

  public ReportReadings readings() {
    return failures;
  }

  public void open() throws IOException {
    if (StraySaves.wouldNeverEnd(site.lease)) {
      throw new Spawner.CannotRun(SaveNotes.AFRESH_FOR_EVER);
    }
    sentinelsBefore = site.context.supervisor().sentinel.post();
    file = new CheckpointFile(site, this);
  }

  public void onStarted(ProcessTree started) {
    tree = started;
    failures.onStarted(started);
    if (lastBytes < 0) {
      site.context.straySaves().watch(site.folder, this::onSaveInContainer);
    }
    spawned.complete(started);
  }

  /** Asks for a last save. For any thread, like the next five. */
  public boolean ask() {
    return withSignal(
        signal -> {
          mustGo = true;
          if (request != null && mayHaveSeenSaverEnd(request)) {
            owner.handBack();
          } else if (request == null || request.isOverdue()) {
            // The worker stops the job when its save time is over.
            findAndSend(signal, Integer.MAX_VALUE, SEARCHES, owner::handBack);
          }
        });
  }

  public boolean askOrRunOn(long waitMs, boolean mayFailLater) {
    return request == null
        && withSignal(
            signal -> {
              if (conditions.shortage() == null) {
                this.mayFailLater = mayFailLater;
                findAndSend(signal, waitMs, SEARCHES, this::noteUnanswered);
              }
            });
  }

  public boolean wasAsked() {
    return request != null;
  }

  public OptionalLong ranMsAtLastSave() {
    return ranMsAtSave;
  }

  /** What its last save may send to the store. Before any, all of its memory may be in that. */
  public long expectedBytes() {
    if (lastBytes >= 0 || tree == null || site.spec.getCheckpointSignal().isEmpty()) {
      return Math.max(0, lastBytes);
    }
    return tree.peakMemoryBytes();
  }

  public boolean isStoring() {
    return uploads.isBusy();
  }

  /** Its lease is over. */
  public void abandonUploads() {
    uploads.abandon();
  }

  /** Runs a task once no save is on its way to the store. Call it after {@link #close}. */
  public void whenStored(Runnable task) {
    uploads.closeAllBut(held::holds);
    uploads.whenIdle(task);
  }

  public Decision.Breach breach() {
    return breach;
  }

  /** The loss of files for which a save was dropped. */
  public @Nullable Trouble loss() {
    return loss;
  }

  private void onSaveInContainer() {
    savedInContainer = true;
    site.output.note(SaveNotes.IN_CONTAINER);
  }

  /** A container kept an earlier attempt's saves, and this one has carried none out either. */
  public boolean isCutOffInContainer() {
    return lastBytes < 0 && StraySaves.losses(site.lease) > 0;
  }

  public Cause whyUnsaved() {
    if (savedInContainer && lastBytes < 0) {
      return Cause.CAUSE_SAVED_IN_CONTAINER;
    }
    if (answered) {
      return Cause.CAUSE_UNSPECIFIED;
    }
    if (site.spec.getCheckpointSignal().isEmpty()) {
      return savedAfterSeal && mustGo ? Cause.CAUSE_SIGNAL_UNDECLARED : Cause.CAUSE_UNSPECIFIED;
    }
    return mustGo || request != null ? Cause.CAUSE_SIGNAL_UNANSWERED : Cause.CAUSE_UNSPECIFIED;
  }

  /**
   * Whether the command's end may be only an effect of the checkpoint signal. No pass follows that
   * signal. A failure can, once the job has plainly ignored it.
   */
  public boolean mayHaveCaused(ProcessTree.Result end, boolean isPass) {
    if (request == null) {
      return mustGo;
    }
    return end.outcome() != Outcome.OUTCOME_UNSPECIFIED
        ? !isIgnored(request)
        : !mayFailByItsExit() || isPass || request.isSignalsCode(end.exitCode());
  }

  /** Whether it has plainly ignored the signal for the end of its slice. */
  public boolean mayFailByItsExit() {
    return request != null && isIgnored(request) && mayFailLater;
  }

  private boolean isIgnored(SaveRequest sent) {
    return sent.isOverdue() && !reacted && !mustGo;
  }

  /** Takes the last save. */
  public void seal() {
    failures.hurry();
    if (file != null) {
      file.catchUp();
      if (!sealed && file.isStillOpen()) {
        site.output.noteOnce(SaveNotes.STILL_OPEN);
      }
    }
    sealed = true;
    if (request != null) {
      request.withdraw();
    }
  }

  /**
   * Seals, and then runs a task that kills the job.
   *
   * <p>That TERM is no request to save, even to a process with no child: its handler may cut short
   * a test that runs inside it.
   */
  public void sealThen(boolean willResume, Runnable kill) {
    failures.beforeSignal(tree);
    mustGo |= willResume && site.spec.getCheckpointSignal().isEmpty();
    seal();
    if (request != null && answered && request.saver.mayOnlyTidyUp()) {
      request.awaitSaversEnd(
          () -> {
            settleAnswers();
            failures.thenKill(tree, kill);
          });
    } else {
      failures.thenKill(tree, kill);
    }
  }

  /** Call it when the job's processes are gone. */
  public void close(boolean byItself) {
    seal();
    if (file != null) {
      file.close();
    }
    site.context.straySaves().forget(site.folder);
    if (isCutOffInContainer() && !savedInContainer && tree != null) {
      site.output.note(SaveNotes.IN_CONTAINER);
    }
    settleAnswers();
    SaveNotes.about(breach, byItself ? Cause.CAUSE_UNSPECIFIED : whyUnsaved(), site.spec)
        .ifPresent(site.output::note);
    uploads.hurry();
  }

  /** Runs a task once no save is held. Call it after {@link #close}. */
  public void whenPassedOn(Runnable task) {
    held.whenEmpty(task);
  }

  /** The job has passed, so nothing will resume from them. */
  public void discard() {
    held.dropAll();
    uploads.abandon();
  }

  @Override
  public void onSave(SaveData data) {
    if (tree != null) {
      tree.noteSave();
    }
    site.context.straySaves().forget(site.folder);
    uploads.adopt(data);
    weigh(data);
    uploads.closeAllBut(held::holds);
  }

  @Override
  public void onPassedOn(HeldSaves.Save save) {
    ranMsAtSave = OptionalLong.of(save.ranMs());
  }

  @Override
  public void onRefused() {
    if (!sealed) {
      onBreach(Decision.Breach.TOO_LARGE);
    }
  }

  private void weigh(SaveData data) {
    boolean isLarge = data instanceof SaveData.Large;
    lastBytes = isLarge ? data.bytes() : 0;
    if (sealed) {
      savedAfterSeal = true;
    } else if (data.bytes()
        > (isLarge ? Limits.STORED_CHECKPOINT_BYTES : Limits.CHECKPOINT_BYTES)) {
      onBreach(Decision.Breach.TOO_LARGE);
    } else if (request != null && (mayHaveSeenSaverEnd(request) || isPastTheAnswer())) {
      reacted = true;
      sealed = true;
      site.output.noteOnce(SaveNotes.PAST_ANSWER);
      endRequest();
    } else {
      answered = request != null && request.isSent();
      reacted |= answered;
      long ranMs = tree == null ? 0 : tree.ranMs();
      hold(new HeldSaves.Save(data, loop.nowMs(), ranMs, answered, failures.forSave(tree)));
      // This save may have been under way already, so a save time that was asked for is kept.
      if (answered && (site.spec.getSaveTimeMs() == 0 || requireNonNull(request).isOverdue())) {
        sealed = true;
        endRequest();
      }
    }
  }

  /** The one save that was to count has been replaced, by one that may record a test cut short. */
  private boolean isPastTheAnswer() {
    return requireNonNull(file).renamesSinceAsked() > 1;
  }

  @Override
  public void onWrittenInPlace() {
    onBadSave(Decision.Breach.IN_PLACE);
  }

  private void onBadSave(Decision.Breach broken) {
    if (sealed) {
      savedAfterSeal = true;
    } else {
      onBreach(broken);
    }
  }

  @Override
  public void onSignalling() {
    requireNonNull(file).catchUp();
    failures.beforeSignal(tree);
    file.awaitAnswer(site.spec.getSaveTimeMs() == 0);
    if (site.spec.getSaveTimeMs() == 0) {
      requireNonNull(request).pauseAtSaves(site.folder.exchange());
    }
  }

  @Override
  public void onSaverPaused() {
    requireNonNull(file).catchUp();
  }

  /** Those above a saver that ignored its signal run on, since they pass on its failure. */
  @Override
  public void onSaverEnded() {
    requireNonNull(file).catchUp();
    if (!isIgnored(requireNonNull(request))) {
      seal();
      endRequest();
    }
  }

  @Override
  public void onSaveTimeOver() {
    requireNonNull(file).catchUp();
    if (mustGo || answered) {
      endRequest();
    } else {
      noteUnanswered();
      file.awaitAnswer(true);
      requireNonNull(request).letJobRunOn();
      if (isIgnored(request)) {
        failures.onSignalIgnored();
      }
    }
  }

  private static boolean mayHaveSeenSaverEnd(SaveRequest sent) {
    return sent.isOverdue() && !sent.wentToTheCommand() && sent.hasSaverEnded();
  }

  private void endRequest() {
    loop.execute(owner::handBack);
  }

  private void onBreach(Decision.Breach broken) {
    breach = broken;
    sealed = true;
    owner.onBreach();
  }

  private void hold(HeldSaves.Save save) {
    Trouble shortage = conditions.shortageForSave(save.answers() && !droppedForShortage);
    if (shortage == null) {
      held.add(save);
    } else {
      droppedForShortage = true;
      site.output.noteOnce(SaveNotes.dropped(shortage.what()));
    }
  }

  private void settleAnswers() {
    if (request != null && held.withholdsAnswers()) {
      answered &= request.hasSaverExited();
      held.settleAnswers(answered);
    }
  }

  private void onDue(HeldSaves.Save save, Runnable done) {
    Supervisor supervisor = site.context.supervisor();
    if (supervisor.sentinel.deaths() != sentinelsBefore && !Signals.sendsTermToAll(site.lease)) {
      site.output.noteOnce(SaveNotes.dropped("TERM went to all of the worker's processes"));
      done.run();
    } else if (supervisor.wasToldToStop() && !save.answers()) {
      site.output.noteOnce(SaveNotes.BESIDE_TERM);
      done.run();
    } else if (save.failures().join().isEmpty()) {
      site.output.noteOnce(SaveNotes.unreadReports(failures.obstacle()));
      done.run();
    } else {
      conditions.checkFilesForSave(
          lost -> {
            if (lost == null) {
              failures.onSaveDue(save.failures().join().orElseThrow());
              uploads.add(save);
            } else {
              loss = lost;
              owner.handBack();
            }
            done.run();
          });
    }
  }

  private boolean withSignal(Consumer<Signal> action) {
    Optional<Signal> signal = Signal.named(site.spec.getCheckpointSignal());
    if (signal.isEmpty() || file == null) {
      return false;
    }
    Callbacks.then(
        spawned,
        loop,
        _ -> {
          if (!sealed) {
            action.accept(signal.get());
          }
        });
    return true;
  }

  private void noteUnanswered() {
    site.output.noteOnce(SaveNotes.unanswered(site.spec.getCheckpointSignal()));
  }

  private void findAndSend(Signal signal, long saveMs, int tries, Runnable otherwise) {
    if (search != null) {
      search.cancel();
    }
    if (sealed || send(findSaver(signal).filter(it -> tries == 1 || !it.mayBeStarting()), saveMs)) {
      return;
    }
    if (tries > 1) {
      search = loop.schedule(SEARCH_MS, () -> findAndSend(signal, saveMs, tries - 1, otherwise));
    } else {
      otherwise.run();
    }
  }

  private boolean send(Optional<Saver> saver, long saveMs) {
    if (saver.isPresent()) {
      if (request != null) {
        request.withdraw();
      }
      held.withholdAnswers(saver.get().mayOnlyTidyUp());
      request = new SaveRequest(loop, requireNonNull(tree), saver.get(), this);
      request.send(saveMs);
    }
    return saver.isPresent();
  }

  private Optional<Saver> findSaver(Signal signal) {
    return namedSaver(signal).or(() -> Saver.below(requireNonNull(tree).commandPid(), signal));
  }

  private Optional<Saver> namedSaver(Signal signal) {
    try {
      return JobFile.read(site.folder.saver(), 0, site.context.supervisor().chunk)
          .map(text -> text.toStringUtf8().strip())
          .filter(text -> text.matches("\\d{1,9}"))
          .flatMap(
              pid -> Saver.named(Integer.parseInt(pid), requireNonNull(tree).members(), signal));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}

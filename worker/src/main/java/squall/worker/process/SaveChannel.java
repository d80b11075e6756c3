package squall.worker.process;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import squall.api.Cause;
import squall.api.Limits;
import squall.api.Outcome;
import squall.worker.Runner;
import squall.worker.Trouble;
import squall.worker.linux.EventLoop;
import squall.worker.linux.Signal;

/** Carries one attempt's saves to the worker, and the worker's requests for one to the job. */
final class SaveChannel {
  /** The attempt. */
  interface Owner {
    /** It is to be stopped, with no verdict. */
    void handBack();

    /** It has broken a rule for checkpoints, and so has failed. */
    void onBreach();
  }

  /** A signal to save that the job is free to ignore. */
  private record Request(Signal signal, long untilMs, long changesBefore) {}

  /** A shell that is spared the checkpoint signal may save on TERM, so it keeps its grace. */
  boolean hasExitTrap;

  private final JobSite site;
  private final EventLoop loop;
  private final Conditions conditions;
  private final Runner.Events events;
  private final Owner owner;
  private final FreshSaves freshSaves;
  private final CompletableFuture<ProcessTree> spawned = new CompletableFuture<>();
  private volatile @Nullable CheckpointFile file;
  private volatile @Nullable Request request;
  private volatile OptionalLong ranMsAtSave = OptionalLong.empty();
  private @Nullable ProcessTree tree;
  private Decision.Breach breach = Decision.Breach.NONE;
  private @Nullable Trouble loss;
  private boolean mustGo;
  private boolean ended;
  private int inCheck;

  SaveChannel(JobSite site, Conditions conditions, Runner.Events events, Owner owner) {
    this.site = site;
    this.conditions = conditions;
    this.events = events;
    this.owner = owner;
    loop = site.machine.loop();
    freshSaves = new FreshSaves(site.machine.supervisor(), site.output);
  }

  void open() throws IOException {
    file = new CheckpointFile(site.folder, site.machine, site.output, this::onSave);
  }

  void onStarted(ProcessTree started) {
    tree = started;
    started.checkpoint = file;
    spawned.complete(started);
  }

  boolean ask() {
    return withSignal(
        (running, signal) -> {
          mustGo = true;
          hasExitTrap =
              running.members().stream().anyMatch(it -> ExitTraps.catchesUnasked(it, Signal.TERM));
          running.signalHandlers(
              signal,
              Limits.saveTimeMs(site.spec),
              Integer.MAX_VALUE,
              any -> {
                if (!any) {
                  running.signalCommand(signal);
                }
              });
        });
  }

  boolean askOrRunOn(long waitMs) {
    return request == null
        && withSignal(
            (running, signal) -> {
              long changes = changes();
              running.signalHandlers(
                  signal,
                  Limits.saveTimeMs(site.spec),
                  waitMs,
                  any -> {
                    if (any) {
                      request = new Request(signal, loop.nowMs() + waitMs, changes);
                    }
                  });
            });
  }

  boolean wasAsked() {
    return request != null;
  }

  OptionalLong ranMsAtLastSave() {
    return ranMsAtSave;
  }

  Decision.Breach breach() {
    return breach;
  }

  Cause whyUnsaved() {
    return request != null && changes() == request.changesBefore()
        ? Cause.CAUSE_SIGNAL_UNANSWERED
        : Cause.CAUSE_UNSPECIFIED;
  }

  @Nullable Trouble loss() {
    return loss;
  }

  /** Whether the command's end may be only its answer to the checkpoint signal. */
  boolean mayHaveCaused(ProcessTree.Result end, boolean isPass) {
    ended = true;
    int signal = end.outcome() == Outcome.OUTCOME_UNSPECIFIED ? end.exitCode() - 128 : 0;
    boolean asked = mustGo || request != null;
    if (file != null && (asked ? signal == Signal.KILL.number() : signal > 0 && signal < 32)) {
      file.onKilled();
    }
    return mustGo
        || (request != null
            && (isPass
                || signal == request.signal().number()
                || loop.nowMs() < request.untilMs()
                || changes() != request.changesBefore()));
  }

  /** Takes the last save, and runs a task once none is on its way. */
  void close(Runnable then) {
    if (file != null) {
      file.finish();
    }
    if (breach == Decision.Breach.TOO_LARGE) {
      site.output.note(
          "its checkpoint is too large: the limit is %d MiB. Store the data elsewhere and save its address."
              .formatted(Limits.CHECKPOINT_BYTES >> 20));
    }
    CheckpointFile.explainFailedRename(site.folder.checkpoint(), site.output);
    freshSaves.whenSettled(
        () -> {
          if (inCheck > 0) {
            conditions.checkFilesForSave(_ -> then.run());
          } else {
            then.run();
          }
        });
  }

  private boolean withSignal(BiConsumer<ProcessTree, Signal> action) {
    Optional<Signal> signal = Signal.named(site.spec.getCheckpointSignal());
    if (signal.isEmpty() || file == null) {
      return false;
    }
    var _ =
        spawned.thenAcceptAsync(
            running -> {
              if (!ended) {
                action.accept(running, signal.get());
              }
            },
            loop);
    return true;
  }

  private long changes() {
    return file == null ? 0 : file.changes();
  }

  private void onSave(ByteString save, CheckpointFile.Timing timing) {
    if (save.size() > Limits.CHECKPOINT_BYTES) {
      breach = Decision.Breach.TOO_LARGE;
      owner.onBreach();
      return;
    }
    long ranMs = tree == null ? 0 : tree.ranMs();
    Runnable offer = () -> ifFilesAreWhole(() -> passOn(save, timing, ranMs));
    if (tree != null && tree.isEasilyMisled()) {
      freshSaves.hold(offer);
      if (timing == CheckpointFile.Timing.SINCE_ASKED) {
        freshSaves.settleNow();
      }
    } else {
      offer.run();
    }
  }

  private void passOn(ByteString save, CheckpointFile.Timing timing, long ranMs) {
    ranMsAtSave = OptionalLong.of(ranMs);
    if (timing == CheckpointFile.Timing.SINCE_ASKED) {
      events.saved(save);
    } else {
      events.savedUnasked(save);
    }
    if (timing == CheckpointFile.Timing.UNDER_WAY && request != null) {
      loop.schedule(Math.max(0, request.untilMs() - loop.nowMs()), owner::handBack);
    }
  }

  private void ifFilesAreWhole(Runnable passOn) {
    inCheck++;
    conditions.checkFilesForSave(
        lost -> {
          inCheck--;
          if (lost == null) {
            passOn.run();
          } else {
            loss = lost;
            owner.handBack();
          }
        });
  }
}

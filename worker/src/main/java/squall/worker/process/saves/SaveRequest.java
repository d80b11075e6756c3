package squall.worker.process.saves;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.worker.linux.Descriptor;
import squall.worker.linux.EventLoop;
import squall.worker.linux.Processes;
import squall.worker.linux.Signal;
import squall.worker.process.tree.ProcessTree;

/**
 * Sends the checkpoint signal to a {@link Saver}, and watches that process. Meanwhile its end is
 * hidden from those above it and in its pipeline, who might save that as a test's result. Lives on
 * the event loop.
 */
final class SaveRequest {
  private static final long LOOK_MS = 20;
  private static final long LATE_LOOK_MS = 250;

  /** An ancestor that we may not signal never stops. */
  private static final long STOP_MS = 1_000;

  /** How long a process that may only be tidying up is given to show otherwise. */
  private static final long TIDY_UP_MS = 2_000;

  /**
   * A handler that passes on the code of a command that we killed would seem to have been killed.
   */
  private static final long UNDISTURBED_MS = 700;

  interface Listener {
    /** The signal is about to be sent. */
    void onSignalling();

    /** The saver stands still, and may just have saved. */
    void onSaverPaused();

    void onSaverEnded();

    void onSaveTimeOver();
  }

  final Saver saver;

  private final EventLoop loop;
  private final ProcessTree tree;
  private final Listener listener;
  private List<Descriptor> pipes = List.of();
  private @Nullable Descriptor watchedFolder;
  private boolean sent;
  private boolean overdue;
  private boolean withdrawn;

  SaveRequest(EventLoop loop, ProcessTree tree, Saver saver, Listener listener) {
    this.loop = loop;
    this.tree = tree;
    this.saver = saver;
    this.listener = listener;
  }

  void send(long saveMs) {
    pipes = Descriptor.pipesOf(saver.pid());
    saver.ancestors().forEach(Signal.STOP::sendTo);
    sendOnceStopped(saveMs, loop.nowMs() + STOP_MS);
  }

  /**
   * Keeps the saver from replacing a save in that folder before the listener has read it. Its group
   * pauses with it, since a wrapper may have passed the signal on.
   */
  void pauseAtSaves(Path folder) {
    try {
      watchedFolder = Descriptor.open(folder);
      watchedFolder.stopAtNewNames(saver.pid());
    } catch (IOException _) {
      // A second save is then found out, and costs the first.
    }
  }

  private void endPauses() {
    if (watchedFolder != null) {
      watchedFolder.close();
      watchedFolder = null;
      resume();
    }
  }

  /** The saver goes first, so that it shows a pause which begins meanwhile. */
  private void resume() {
    Signal.CONT.sendTo(saver.pid());
    tree.members().stream().filter(saver::isBystander).forEach(Signal.CONT::sendTo);
  }

  boolean isSent() {
    return sent;
  }

  boolean isOverdue() {
    return overdue;
  }

  boolean wentToTheCommand() {
    return saver.pid() == tree.commandPid();
  }

  void letJobRunOn() {
    endPauses();
    pipes.forEach(Descriptor::close);
    saver.ancestors().reversed().forEach(Signal.CONT::sendTo);
  }

  /** The listener hears no more. */
  void withdraw() {
    withdrawn = true;
    endPauses();
    pipes.forEach(Descriptor::close);
  }

  /** Whether that exit code tells of a death by the signal. Wrappers pass it on. */
  boolean isSignalsCode(int exitCode) {
    return exitCode == 128 + saver.signal().number();
  }

  /** Whether it is known to have ended of its own accord. */
  boolean hasSaverExited() {
    return hasSaverEnded()
        && saversExitCode() >= 0
        && Stream.of(saver.signal(), Signal.TERM, Signal.KILL).noneMatch(this::diedOf);
  }

  private boolean diedOf(Signal signal) {
    return saversExitCode() == 128 + signal.number();
  }

  /** A stopped parent has not collected it. */
  private int saversExitCode() {
    return wentToTheCommand() ? tree.exitCode() : Processes.exitCode(saver.pid());
  }

  /** Ends whatever the saver may wait for, but not the saver: a TERM would hide how it ends. */
  void awaitSaversEnd(Runnable then) {
    long untilMs = loop.nowMs() + TIDY_UP_MS;
    awaitSaversEnd(
        loop.nowMs() + UNDISTURBED_MS,
        () -> {
          tree.members().stream().filter(saver::isBystander).forEach(Signal.TERM::sendTo);
          awaitSaversEnd(untilMs, then);
        });
  }

  private void awaitSaversEnd(long untilMs, Runnable then) {
    if (hasSaverEnded() || loop.nowMs() >= untilMs) {
      then.run();
    } else {
      loop.schedule(LOOK_MS, () -> awaitSaversEnd(untilMs, then));
    }
  }

  boolean hasSaverEnded() {
    return wentToTheCommand() ? !tree.rootLives() : saver.hasEnded();
  }

  private void sendOnceStopped(long saveMs, long untilMs) {
    if (withdrawn) {
      return;
    }
    if (loop.nowMs() < untilMs && !saver.ancestors().stream().allMatch(Processes::isStopped)) {
      loop.schedule(1, () -> sendOnceStopped(saveMs, untilMs));
      return;
    }
    listener.onSignalling();
    sent = true;
    saver.signal().sendTo(saver.pid());
    watch(loop.nowMs() + saveMs);
  }

  private void watch(long untilMs) {
    if (withdrawn) {
      return;
    }
    if (hasSaverEnded()) {
      listener.onSaverEnded();
      return;
    }
    if (watchedFolder != null && Processes.isStopped(saver.pid())) {
      listener.onSaverPaused();
      resume();
    }
    if (!overdue && loop.nowMs() >= untilMs) {
      overdue = true;
      listener.onSaveTimeOver();
    }
    loop.schedule(overdue ? LATE_LOOK_MS : LOOK_MS, () -> watch(untilMs));
  }
}

package squall.replication.consensus;

import static squall.replication.Tuning.PULSE_MS;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import io.microraft.impl.task.RaftStateSummaryPublishTask;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import squall.platform.Loop;

/**
 * Runs the library's tasks inside the call that caused them, and its timers on the loop. Its own
 * election timers have too little noise to break a tie, and never back off, so a disk slower than
 * the timeout would keep it from electing anyone.
 */
final class LibraryTasks implements RaftNodeExecutor {
  private static final long ELECTION_MS = 150;
  private static final int MOST_DOUBLINGS = 5;

  private final Loop loop;
  private final BooleanSupplier mayWatch;
  private final BooleanSupplier electionOver;
  private final BooleanSupplier transferring;
  private final Runnable giveUpElection;
  private final Runnable afterTimer;
  private final Queue<Runnable> ready = new ArrayDeque<>();

  /** The newest of each kind. An older one would cut a later election short. */
  private final Map<Class<?>, Loop.Timer> timers = new LinkedHashMap<>();

  private int failedElections;
  private Runnable heartbeat = () -> {};

  /**
   * @param mayWatch whether the library may act on a missing leader or a missing majority
   * @param electionOver whether an election that has timed out may give way to another
   * @param giveUpElection runs then, in place of the library's task
   * @param transferring whether its one other timer, which repeats a transfer, is still wanted
   */
  LibraryTasks(
      Loop loop,
      BooleanSupplier mayWatch,
      BooleanSupplier electionOver,
      Runnable giveUpElection,
      BooleanSupplier transferring,
      Runnable afterTimer) {
    this.loop = loop;
    this.mayWatch = mayWatch;
    this.electionOver = electionOver;
    this.giveUpElection = giveUpElection;
    this.transferring = transferring;
    this.afterTimer = afterTimer;
  }

  @Override
  public void execute(Runnable task) {
    ready.add(task);
  }

  @Override
  public void submit(Runnable task) {
    ready.add(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    switch (task) {
      case HeartbeatTask _ -> heartbeat = task;
      case PreVoteTimeoutTask _ -> set(task, upToTwice(ELECTION_MS), () -> true, () -> {});
      case LeaderElectionTimeoutTask _ ->
          awaitVotes(giveUpElection, ELECTION_MS << Math.min(failedElections++, MOST_DOUBLINGS));
      case LeaderBackoffResetTask _, RaftStateSummaryPublishTask _ -> {}
      default -> set(task, unit.toMillis(delay) / LibraryClock.SPEED, transferring, () -> {});
    }
  }

  void runReady() {
    for (Runnable task = ready.poll(); task != null; task = ready.poll()) {
      task.run();
    }
  }

  /** Lets the library look for a missing leader or majority, if it may act on that. */
  void watchNow() {
    watchIn(() -> 0);
  }

  /** The same at a random moment of this pulse, so that voters seldom stand together. */
  void watchSoon() {
    watchIn(() -> loop.random().nextLong(PULSE_MS));
  }

  void leaderKnown() {
    failedElections = 0;
  }

  void cancelTimers() {
    timers.values().forEach(Loop.Timer::cancel);
  }

  private void watchIn(LongSupplier delayMs) {
    if (mayWatch.getAsBoolean()) {
      set(heartbeat, delayMs.getAsLong(), mayWatch, () -> {});
    }
  }

  private void awaitVotes(Runnable task, long ms) {
    set(task, upToTwice(ms), electionOver, () -> awaitVotes(task, ELECTION_MS));
  }

  private void set(Runnable task, long delayMs, BooleanSupplier condition, Runnable otherwise) {
    Runnable fire =
        () -> {
          if (condition.getAsBoolean()) {
            ready.add(task);
            afterTimer.run();
          } else {
            otherwise.run();
          }
        };
    Loop.Timer older = timers.put(task.getClass(), loop.schedule(delayMs, fire));
    if (older != null) {
      older.cancel();
    }
  }

  private long upToTwice(long ms) {
    return loop.random().nextLong(ms, 2 * ms);
  }
}

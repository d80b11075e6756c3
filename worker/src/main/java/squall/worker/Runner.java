package squall.worker;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import squall.api.Ability;
import squall.api.Checkpoint;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCases;
import squall.worker.visits.Host;

/** Turns leases into running jobs. No method blocks, or reports an event before it returns. */
public interface Runner {
  /**
   * A machine that shuts down may send TERM to the jobs this long before it does to the worker. A
   * job that gets TERM can save anything and exit with any code, so until then neither counts.
   */
  long SHUTDOWN_RACE_MS = 1_000;

  Run start(Lease lease, Events events);

  /**
   * Whether its jobs have steps before their commands that may fail, and it can stop after those.
   */
  default boolean canPrepare() {
    return false;
  }

  /**
   * As {@link #start}, but once the job has its inputs, image and setup it tells {@link
   * Events#prepared}, and waits for {@link Run#launch}. Only for a runner that {@link #canPrepare}.
   */
  default Run prepare(Lease lease, Events events) {
    throw new UnsupportedOperationException();
  }

  /** What it can do beside running a command. */
  default List<Ability> abilities() {
    return List.of();
  }

  /** Whether it is to take no jobs that need the store, as it alone cannot reach that. */
  default boolean lacksStore() {
    return false;
  }

  /** The earlier stores of which the same holds, as in a Hello. */
  default List<String> lackedStores() {
    return List.of();
  }

  /** A machine that lacked the store tries again once this has changed. */
  default void onStoreAt(long whereabouts) {}

  /** Keeps the jobs that start from now on out of a folder of the store. */
  default void hideStore(String folder) {}

  /** One attempt at a job. */
  interface Run extends Host {
    /** Starts the command of a job that is prepared. The lease now names its devices. */
    default void launch(Lease lease) {
      throw new UnsupportedOperationException();
    }

    /** Gives its command this time limit, or with 0 none, unless it has a longer one. */
    default void extendTimeout(long timeoutMs) {}

    /** Asks for a checkpoint now. Returns false if this job cannot be asked. */
    boolean askToSave();

    /**
     * The same, but in a way that harms no job.
     *
     * @param mayFailLater one that has not begun to save by the end of the wait can again fail by
     *     its exit, and says so with {@link Events#decided}
     */
    default boolean askToSaveOrRunOn(long waitMs, boolean mayFailLater) {
      return askToSave();
    }

    /** Whether {@link #askToSaveOrRunOn} has found a process to tell. */
    default boolean wasToldToSave() {
      return true;
    }

    /**
     * Stops the job, which must still report its end. Called at most once.
     *
     * @param reason cancelled, lost or released
     */
    void stop(Outcome reason);

    /**
     * A later attempt has taken this one's place, so the stop that follows gives it no chance to
     * clean up: it would remove what that attempt has made.
     */
    default void withholdGrace() {}

    /**
     * Ends the job as a failure, with all that a timeout keeps, unless it has ended or was stopped.
     *
     * @param how a timeout, for its silence; or aborted, by a user
     * @param why the last line of its output
     */
    void fail(Outcome how, String why);

    /** For how long its command has neither printed nor saved, or 0 if that has yet to start. */
    default CompletableFuture<Long> silentMs() {
      return CompletableFuture.completedFuture(0L);
    }

    /** Cuts short whatever looks into the job, such as its on-timeout script. */
    default void hurry() {}

    /** Ends the attempt as released, if it still waits for its inputs or its setup. */
    default void stopUnlessLaunched() {}

    /** Ends the grace period of a job that is being stopped. */
    default void kill() {}

    /**
     * Returns the output to record for a job whose tidying up the worker can no longer wait for.
     */
    default OutputEnd abandon() {
      return outputEnd();
    }

    /**
     * How much of its time limit the command had used by its last save, if the runner has a clock
     * of its own for that.
     */
    default OptionalLong ranMsAtLastSave() {
      return OptionalLong.empty();
    }

    /** How long its last save may take to reach the store. */
    default long uploadMs() {
      return 0;
    }

    /** Whether it has bytes on their way to the store, and they move. */
    default boolean isUploading() {
      return false;
    }

    /** Whether the worker got its signal to stop from this job, or from one of its scripts. */
    default boolean hasToldWorkerToStop() {
      return false;
    }

    /** The end of its output so far. */
    String tail();

    /** The same, with its place in the whole. */
    default OutputEnd outputEnd() {
      return new OutputEnd(tail(), 0);
    }
  }

  /** What an attempt reports, on the worker's scheduler. */
  interface Events {
    /** The job's setup script has succeeded, now or for an earlier job. */
    default void setUp() {}

    /** Only its command is left to start. */
    default void prepared() {}

    /** Its command waits for a process, which takes seconds on a crowded machine. */
    default void starting() {}

    /** That wait is over. */
    default void started() {}

    /**
     * Its threads have been sampled, for the time since the last sample.
     *
     * @param wanted some of them wanted a CPU
     * @param lostMs the part of that time which it lost in waiting for CPU that its slots promise
     */
    default void sampledCpu(long spanMs, boolean wanted, double lostMs) {}

    /** It is about to end, and its command has certainly not begun. */
    default void neverRan() {}

    /** If the job was asked to save, this is its answer, and it is stopped. */
    void saved(ByteString checkpoint);

    /**
     * A save that stops nothing. A runner of real processes stops a job that has answered. Only one
     * in the store has a sequence, which is above that of any earlier save.
     */
    default void savedUnasked(Checkpoint checkpoint) {
      saved(checkpoint.getData());
    }

    /**
     * Its reports have shown these failures, of at most {@link
     * squall.api.Limits#OWED_REPORT_BYTES}. They reach the servers before any later save or ending
     * does, even if the job was cancelled.
     */
    default void owes(OwedCases added) {}

    /**
     * The job has come to its end by itself, and only tidying up is left. It is told at once, when
     * a pass still lacks its files, and again when more is known. A runner whose jobs no shutdown
     * can reach need not tell it.
     *
     * @param soFar how it ended; its output may be missing
     */
    default void decided(AttemptResult soFar) {}

    /**
     * A job that has timed out runs on beside its on-timeout script.
     *
     * @param ifLost what to record if the machine goes meanwhile
     */
    default void timedOut(AttemptResult ifLost) {}

    /**
     * A job that was decided has files to store first.
     *
     * @param ifLost what to record if the machine goes meanwhile, should that be a failure
     */
    default void storing(AttemptResult ifLost) {}

    /** Its processes are gone, and it has waited a while for the store. Told at most once. */
    default void stalled() {}

    /**
     * A job that was decided has a finally script to run.
     *
     * @param ifLost what to record if the machine goes before the script has ended
     * @param begin starts the script, and is harmless to repeat. A job whose end does not count is
     *     stopped first
     */
    default void beforeFinally(AttemptResult ifLost, Runnable begin) {
      begin.run();
    }

    /** The last event. Nothing of the job is left, so its slots are free. */
    void ended(AttemptResult ending);
  }
}

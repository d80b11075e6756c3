package squall.worker;

import com.google.protobuf.ByteString;
import squall.api.Lease;
import squall.api.Outcome;

/** Turns leases into running jobs. No method blocks, or reports an event before it returns. */
public interface Runner {
  Run start(Lease lease, Events events);

  /** One attempt at a job. */
  interface Run {
    /** Asks for a checkpoint now. Returns false if this job cannot be asked. */
    boolean askToSave();

    /**
     * Stops the job, which must still report its end. Called at most once.
     *
     * @param reason cancelled, lost or released
     */
    void stop(Outcome reason);

    /** Whether the job's command is over, and only tidying up is left. */
    default boolean hasExited() {
      return false;
    }

    /** The end of its output so far. */
    String tail();
  }

  /** What an attempt reports, on the worker's scheduler. */
  interface Events {
    void saved(ByteString checkpoint);

    /** The last event. Nothing of the job is left, so its slots are free. */
    void ended(Ending ending);
  }
}

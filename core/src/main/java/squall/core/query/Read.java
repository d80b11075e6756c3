package squall.core.query;

import squall.core.proto.QueryReply;

/**
 * A query that is being answered, in steps of well under a millisecond. Entries may be applied
 * between two steps, so each job is reported as it was at some moment of the read.
 */
public abstract class Read {
  final QueryReply.Builder reply = QueryReply.newBuilder();
  private boolean done;

  /** Returns whether there is more to do. */
  public final boolean step() {
    done = done || !advance();
    return !done;
  }

  /** The same, but that step is the last if the reply can say where to go on. */
  public final boolean stepAndStop() {
    done = !step() || stop();
    return !done;
  }

  /** Takes any steps that are left. */
  public final QueryReply.Builder finish() {
    while (step()) {}
    return reply;
  }

  /** Does one step's work, and returns whether there is more. */
  abstract boolean advance();

  /** Puts in the reply where to go on, or returns false if this kind of read cannot be resumed. */
  boolean stop() {
    return false;
  }
}

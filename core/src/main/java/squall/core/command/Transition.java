package squall.core.command;

import squall.core.proto.Verdict;

/** What becomes of a running job when its attempt ends. */
sealed interface Transition {
  /** The job ends with its one result. */
  record End(Verdict verdict) implements Transition {}

  /**
   * The attempt has failed, and the job runs again after a pause, on another machine if one is
   * free.
   *
   * @param excused by {@code retry_on}, so it uses none of the job's retries
   */
  record Retry(boolean excused, long pauseMs) implements Transition {}

  /** The attempt gave no verdict, and the job goes to the head of its lane after any pause. */
  record Requeue(Count count, long pauseMs) implements Transition {}

  /** The same, but other machines have the first chance at it. */
  record Move(Count count, long pauseMs) implements Transition {}

  /** As a requeue, but its machine gets it only if no other could run it. */
  record Elsewhere(Count count) implements Transition {}

  /** As a requeue, but with more memory. */
  record Grow(Count count) implements Transition {}

  /** As a requeue, but it goes behind the jobs of its sweep that have run less. */
  record NextSlice(Count count) implements Transition {}

  /**
   * The job's {@link squall.api.Strikes} after an attempt.
   *
   * @param struck that attempt is one of them
   */
  record Count(int strikes, boolean struck) {}
}

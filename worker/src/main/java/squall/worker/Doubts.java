package squall.worker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.Outcome;
import squall.api.Retries;

/**
 * The failures that this machine has handed back in doubt of itself. If such a job comes back and
 * passes here, the machine was not at fault, and the failure counts after all.
 */
final class Doubts {
  private static final int REMEMBERED = 10_000;

  private static final String NOTE =
      "\nsquall: this is how an earlier attempt failed. It was handed back in case its machine was"
          + " at fault, but the job then passed on that same machine.\n";

  /**
   * What a pass of one lease is worth.
   *
   * @param failure how the job last failed here
   * @param stands a pass stands, as a flaky one
   */
  record Charge(AttemptResult failure, boolean stands, List<Integer> skipOn) {
    /** What to record of an attempt that ended so. */
    AttemptResult on(AttemptResult ending) {
      return ending.passed(skipOn) && !stands ? failure : ending;
    }
  }

  /** Of the last failure it keeps as much as the job's history does. */
  private record Doubt(AttemptResult last, Spell spell, int times, int epoch) {}

  /** The time between two successes. */
  private static final class Spell {
    /** A job failed twice in it, which points to an outage rather than to flaky tests. */
    boolean lasting;
  }

  private final SequencedMap<String, Doubt> byJob = new LinkedHashMap<>();
  private Spell spell = new Spell();

  void add(LeaseRef lease, AttemptResult failure) {
    String jobId = lease.getJobId();
    AttemptResult brief =
        AttemptResult.of(failure.outcome(), failure.exitCode(), Texts.detail(failure.output()));
    Doubt before =
        byJob.putLast(jobId, new Doubt(brief, spell, timesOf(jobId) + 1, lease.getEpoch()));
    spell.lasting |= before != null && before.spell().equals(spell);
    if (byJob.size() > REMEMBERED) {
      byJob.pollFirstEntry();
    }
  }

  /** Whether no other worker has doubted that job. Workers may share a name, so this one counts. */
  boolean areAllOurs(Failure failure) {
    Failure.Background job = failure.background();
    return job.doubts() == job.ourDoubts() && job.doubts() <= timesOf(failure.claim().jobId());
  }

  private int timesOf(String jobId) {
    Doubt doubt = byJob.get(jobId);
    return doubt == null ? 0 : doubt.times();
  }

  void onSuccess() {
    spell = new Spell();
  }

  /** The machine seems to be at fault after all, so passes on it stand. */
  void clear() {
    byJob.clear();
  }

  /** A failure whose lease was lost before it could be handed back. This one must carry it. */
  @Nullable AttemptResult takeUnrecorded(Lease lease) {
    Doubt here = byJob.get(lease.getJobId());
    if (here == null
        || lease.getAttemptsList().stream()
            .noneMatch(
                it -> it.getEpoch() == here.epoch() && it.getOutcome() == Outcome.OUTCOME_LOST)) {
      return null;
    }
    byJob.put(
        lease.getJobId(), new Doubt(here.last(), here.spell(), here.times(), lease.getEpoch()));
    return here.last();
  }

  @Nullable Charge chargeFor(Lease lease) {
    Doubt here = byJob.get(lease.getJobId());
    if (here == null) {
      return null;
    }
    JobSpec spec = lease.getSpec();
    long used = lease.getAttemptsList().stream().filter(it -> Retries.usesOne(it, spec)).count();
    boolean stands = used < spec.getRetries() || here.spell().lasting;
    AttemptResult last = here.last();
    AttemptResult noted = AttemptResult.of(last.outcome(), last.exitCode(), last.output() + NOTE);
    return new Charge(noted, stands, List.copyOf(spec.getSkipOnList()));
  }
}

package squall.rig.traffic;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;

/** The jobs that readers ask about. The submitters' loop adds to it, and any loop picks from it. */
public final class KnownJobs {
  private static final int SAMPLE = 100_000;

  /** A job that was accepted, and whether its cancel was too. */
  public record Known(String id, boolean cancelled) {}

  private final RandomGenerator sampler;

  /** An even sample of all the jobs accepted so far. */
  private final AtomicReferenceArray<Known> sample = new AtomicReferenceArray<>(SAMPLE);

  private final AtomicReferenceArray<Known> latest;
  private volatile long accepted;

  public KnownJobs(int submitters, RandomGenerator sampler) {
    this.sampler = sampler;
    latest = new AtomicReferenceArray<>(submitters);
  }

  public void add(String id) {
    long count = accepted;
    long place = count < SAMPLE ? count : sampler.nextLong(count + 1);
    if (place < SAMPLE) {
      sample.set((int) place, new Known(id, false));
    }
    accepted = count + 1;
  }

  /** Notes what a submitter, counted within its part, last submitted or cancelled. */
  public void setLatest(int submitter, Known job) {
    latest.set(submitter, job);
  }

  boolean isEmpty() {
    return accepted == 0;
  }

  /** Some submitter's latest job with a chance of {@code own}, and otherwise any. */
  Known pick(RandomGenerator random, double own) {
    Known job = random.nextDouble() < own ? latest.get(random.nextInt(latest.length())) : null;
    return job != null ? job : sample.get(random.nextInt((int) Math.min(SAMPLE, accepted)));
  }
}

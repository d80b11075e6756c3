package squall.simulation.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import squall.api.LeaseRef;
import squall.api.Renewal;
import squall.api.RenewalAnswer;
import squall.core.model.JobId;
import squall.platform.sim.World;

/**
 * How old the renewals on workers' streams truly are, so that the servers' own figure need not be
 * believed. An entry does not say which of a lease's renewals it holds, so the slowest is the
 * bound.
 */
public final class RenewalAges {
  private static final long NEVER = Long.MAX_VALUE;

  private record Held(JobId job, int epoch) {}

  /** One renewal. It ages until its worker hears that the partitions have taken it. */
  public final class Sent {
    private final long id;
    private final long sentMs = world.nowMs();
    private long confirmedMs = NEVER;

    private Sent(long id) {
      this.id = id;
    }

    /** Returns whether this answer confirms it. */
    public boolean hear(RenewalAnswer answer) {
      boolean confirms = answer.getId() == id && !answer.getUnconfirmed();
      if (confirms) {
        confirmedMs = world.nowMs();
      }
      return confirms;
    }

    private long ageMs() {
      return Math.min(confirmedMs, world.nowMs()) - sentMs;
    }
  }

  private final World world;
  private final Trace trace;
  private final Truth truth;
  private final Map<Held, List<Sent>> sent = new HashMap<>();
  private long skewMs = NEVER;

  RenewalAges(World world, Trace trace, Truth truth) {
    this.world = world;
    this.trace = trace;
    this.truth = truth;
  }

  /** Turns the check on, for a test in which no renewal's date is wrong by more than this. */
  public void expectSkewOfAtMost(long ms) {
    skewMs = ms;
  }

  public Sent sent(Renewal renewal) {
    Sent one = new Sent(renewal.getId());
    if (skewMs != NEVER) {
      for (LeaseRef lease : renewal.getLeasesList()) {
        Held held = new Held(truth.parse(lease.getJobId()), lease.getEpoch());
        sent.computeIfAbsent(held, _ -> new ArrayList<>()).add(one);
      }
    }
    return one;
  }

  /** An entry says that a renewal of this lease was so late. */
  void check(JobId job, int epoch, int lateMs) {
    List<Sent> all = lateMs > 0 ? sent.get(new Held(job, epoch)) : null;
    if (all != null) {
      long ageMs = all.stream().mapToLong(Sent::ageMs).max().orElseThrow();
      trace.require(
          lateMs <= ageMs + skewMs,
          Check.LEASE_LASTS,
          "A renewal of %s is called %d ms late, but none took over %d.",
          job,
          lateMs,
          ageMs);
    }
  }
}

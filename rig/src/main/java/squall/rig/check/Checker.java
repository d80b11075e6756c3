package squall.rig.check;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import squall.api.Job;
import squall.api.JobState;
import squall.rig.history.Batch;
import squall.rig.history.Event;

/**
 * Checks a history against the five promises, as a stream. It has no threads, sockets or clock, and
 * one thread owns it.
 *
 * <p>Feed it events, roughly in the order of their times. Read the jobs that {@link #orphansToRead}
 * names about once a second and feed it those reads, until it no longer {@link #awaitsOrphans}. At
 * the end pass every accepted job to {@link #readBack}, then call {@link #finish}. An event out of
 * order can only make a check weaker.
 */
public final class Checker {
  private static final int FETCHED_AT_ONCE = 64;

  private final long skewMs;
  private final Violations violations = new Violations();
  private final JobTable jobs = new JobTable();
  private final LongSet inDoubt = new LongOpenHashSet();
  private final Outages outages;
  private final Orphans orphans;
  private final Holders holders;
  private final JobRules rules;
  private boolean machineRecordsLost;
  private boolean clientRecordsLost;

  /**
   * Starts an empty history.
   *
   * @param skewMs how far the clocks of any two recorders may differ
   * @param tolerated in how many zones servers can be down while every partition has a majority
   */
  public Checker(long skewMs, int tolerated, Zones zones, Findings findings) {
    this.skewMs = skewMs;
    outages = new Outages(tolerated, zones);
    orphans = new Orphans(findings);
    Backlog backlog = new Backlog();
    holders = new Holders(findings, orphans, backlog);
    rules = new JobRules(skewMs, violations, findings, holders, orphans, backlog);
  }

  /** The same as one at a time, but faster. */
  public void accept(List<Event> events) {
    for (List<Event> few : Lists.partition(events, FETCHED_AT_ONCE)) {
      List<String> ids = new ArrayList<>();
      for (Event event : few) {
        if (event.hasBatch()) {
          ids.addAll(event.getBatch().getJobsList());
        } else {
          ids.add(event.getJob());
        }
      }
      jobs.fetch(ids);
      few.forEach(this::accept);
    }
  }

  public void accept(Event event) {
    String id = event.getJob();
    switch (event.getKindCase()) {
      case GRANTED -> jobs.update(id, job -> rules.granted(job, event));
      case SAVED -> jobs.update(id, job -> rules.saved(job, event));
      case FINISHED -> jobs.update(id, job -> rules.finished(job, event));
      case READ -> jobs.update(id, job -> rules.read(job, event));
      case UNSIGNED -> rules.sendingUnsigned(event);
      case WITHHELD -> rules.sendingWithheld(event);
      case MARK -> mark(event);
      case BATCH -> batch(event.getBatch(), event.getAtMs());
      case JOINED -> holders.joined(event.getMachine(), event.getJoined(), event.getAtMs());
      case SERVER -> outages.add(event.getAtMs(), event.getServer());
      case CALLS -> requireHint(event.getCalls().getHintMissing());
      case VITALS, TROUBLE, KIND_NOT_SET -> {}
    }
  }

  /**
   * The records of some machines have stopped, and so they count as vanished.
   *
   * @param silentMs the time from which they have certainly sent nothing to the servers either
   */
  public void machinesLost(IntPredicate numbers, long lastHeardMs, long silentMs) {
    machineRecordsLost = true;
    holders.gone(numbers, lastHeardMs, silentMs);
  }

  /** The records of some clients have stopped, so a job or a cancel may have no known origin. */
  public void clientsLost() {
    clientRecordsLost = true;
  }

  public List<String> orphansToRead(long nowMs) {
    return orphans.toRead(nowMs);
  }

  /** A read of {@link #orphansToRead} was given up at this time. */
  public void pollFailed(long atMs) {
    orphans.pollFailed(atMs);
  }

  /** Once polling is over: the orphans that only the servers' record can clear. */
  public Set<String> orphansUnseen() {
    return orphans.unseen();
  }

  /**
   * The servers say that this attempt of such an orphan ended at this time.
   *
   * @param committedMs when the rig had proof that the end had taken effect, or the largest long
   */
  public void attemptRecorded(String job, int epoch, long endedMs, long committedMs) {
    orphans.recorded(job, epoch, endedMs, committedMs);
  }

  /** Whether polling must go on, even after the run, for every orphan to be judged. */
  public boolean awaitsOrphans() {
    return orphans.areAwaited();
  }

  /** The machines stop here. Work that they have in hand counts as useful. */
  public void stopFleet(long atMs) {
    holders.finish(atMs);
  }

  /** The last look at an accepted job. A job that was not found has only its ID. */
  public void readBack(Job job, long sentMs, long atMs, boolean mustHaveEnded) {
    readBack(List.of(Evidence.read(job, sentMs, atMs).build()), mustHaveEnded);
  }

  /** The same for many, given the records of their reads. */
  public void readBack(List<Event> reads, boolean mustHaveEnded) {
    accept(reads);
    for (Event read : reads) {
      JobState state = read.getRead().getState();
      if (mustHaveEnded
          && (state == JobState.JOB_STATE_QUEUED || state == JobState.JOB_STATE_RUNNING)) {
        violations.add(Promise.SAVED, read.getJob(), "It had not ended when the drain ran out.");
      }
    }
  }

  /** An accepted job could not be read back, so it cannot be said to have survived. */
  public void unreadable(String job, String cause) {
    violations.add(Promise.SAVED, job, "It could not be read at the end: " + cause);
  }

  /** Makes the checks that need the whole history, and returns every violation. */
  public List<Violation> finish() {
    orphans.finish(outages, skewMs, violations);
    rules.finish(machineRecordsLost);
    if (!clientRecordsLost) {
      jobs.forEachWhole(this::checkOrigin);
    }
    return violations();
  }

  /** The violations so far. There are at most 200 for each promise. */
  public List<Violation> violations() {
    return violations.list();
  }

  /** Leases that machines believe they hold. */
  public int openLeases() {
    return holders.openLeases();
  }

  private void checkOrigin(JobHistory job) {
    if (job.granted && !job.accepted && !inDoubt.contains(job.token)) {
      violations.add(
          Promise.REQUEUE_AND_REFUSE,
          job.id,
          "It ran, but no submitter was given its ID: it was refused, or it is a second copy.");
    }
    if (job.end == JobState.JOB_STATE_CANCELLED && !job.cancelAsked) {
      violations.add(Promise.SAVED, job.id, "It was cancelled, though nobody asked for that.");
    }
  }

  private void batch(Batch batch, long atMs) {
    for (int i = 0; i < batch.getJobsCount(); i++) {
      long token = batch.getTokens(i);
      jobs.update(batch.getJobs(i), job -> rules.accepted(job, batch.getSource(), token, atMs));
    }
    if (batch.getStep() == Batch.Step.STEP_IN_DOUBT) {
      inDoubt.addAll(batch.getTokensList());
    }
    requireHint(batch.getStep() == Batch.Step.STEP_REFUSED_WITHOUT_HINT);
  }

  private void requireHint(boolean missing) {
    if (missing) {
      violations.add(Promise.REQUEUE_AND_REFUSE, "", "A refusal came with no retry hint.");
    }
  }

  private void leaseOver(Event event, Holders.Stop why) {
    jobs.update(event.getJob(), job -> rules.leaseOver(job, event, why));
  }

  private void mark(Event event) {
    int machine = event.getMachine();
    long atMs = event.getAtMs();
    switch (event.getMark()) {
      case MARK_CANCEL_ASKED -> jobs.update(event.getJob(), job -> job.cancelAsked = true);
      case MARK_RELEASED, MARK_MOVED ->
          jobs.update(event.getJob(), job -> rules.released(job, event));
      case MARK_RELEASE_REFUSED -> leaseOver(event, Holders.Stop.RELEASED);
      case MARK_TOLD_LOST -> leaseOver(event, Holders.Stop.LOST);
      case MARK_TOLD_CANCELLED -> leaseOver(event, Holders.Stop.CANCELLED);
      case MARK_PAUSED -> holders.changed(machine, atMs, 1, 0);
      case MARK_RESUMED -> holders.changed(machine, atMs, -1, 0);
      case MARK_CUT_OFF -> holders.changed(machine, atMs, 0, 1);
      case MARK_HEALED -> holders.changed(machine, atMs, 0, -1);
      case MARK_VANISHED, MARK_EXITED -> holders.gone(machine, atMs, atMs);
      case MARK_STALE_REPORT, MARK_REAL_JOB, MARK_SOURCES_DONE, MARK_UNSPECIFIED, UNRECOGNIZED -> {}
    }
  }
}

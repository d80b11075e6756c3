package squall.simulation.check;

import static com.google.common.collect.Streams.forEachPair;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Outcome;
import squall.core.Partition;
import squall.core.command.Finishes;
import squall.core.model.EncodedLeases;
import squall.core.model.FlatLeases;
import squall.core.model.JobId;
import squall.core.model.RenewalDelays;
import squall.core.model.Shipment;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.Granted;
import squall.core.proto.Order;
import squall.core.proto.Replies;
import squall.core.proto.Ruling;
import squall.core.proto.Verdict;
import squall.platform.sim.World;

/**
 * Keeps its own list of one partition's leases, and holds each entry against it. Unlike a client,
 * it knows the moment at which a lease ends, and the rulings that never reached anyone.
 */
final class LeaseRules {
  /**
   * The most that the lease clock may count of a time in which the partition commits nothing, or of
   * the time before a renewal that was slow to commit.
   */
  private static final long IN_FLIGHT_MS = 2_000;

  private static final long LATE_MS = 3_000;

  private static final Set<Finish.KindCase> VOID_A_PROVISIONAL_RESULT =
      EnumSet.of(
          Finish.KindCase.COMPLETED,
          Finish.KindCase.SETUP_FAILED,
          Finish.KindCase.TROUBLED,
          Finish.KindCase.REFERRED,
          Finish.KindCase.ERASED);

  private static final String VOID_PASS = "It passed, but ";
  private static final ByteString MADE_WAY = ByteString.copyFromUtf8("it made way");

  private record Held(JobId job, int epoch) {}

  /**
   * @param shipment that of its grant, or 0 once it has been renewed
   * @param lateMs how much less than a whole lease the renewal is worth
   */
  private record Renewed(
      int nextTick,
      long atWorkingMs,
      long atCalmMs,
      long shipment,
      long grantedMs,
      long atMs,
      long lateMs) {}

  private final World world;
  private final Trace trace;
  private final Truth truth;
  private final RenewalAges ages;
  private final int leaseMs;
  private long inFlightMs;
  private final Map<Held, Renewed> live = new LinkedHashMap<>();
  private final Map<JobId, Integer> lastEpochs = new HashMap<>();
  private final Map<JobId, Verdict> provisional = new HashMap<>();

  /** The exit codes of jobs with provisional failures, any of which a later lease may carry. */
  private final SetMultimap<JobId, Integer> underReview = HashMultimap.create();

  private final Set<Held> secondRuns = new HashSet<>();

  /** The leases that carried a failure which leaves their jobs no other try. */
  private final Set<Held> recordingFailures = new HashSet<>();

  /** For each job with {@code at_most_once}, the epoch under which it may have started. */
  private final Map<JobId, Integer> onlyStarts = new HashMap<>();

  private long calmMs;
  private boolean restored;
  private boolean lossDeclared;

  /** The time up to the last entry, without outages. An election is no outage. */
  private long workingMs;

  private long lastEntryMs;

  /** The working time at which each of the leaders' own commands was proposed, until it commits. */
  private final Map<ByteString, Long> proposedMs = new HashMap<>();

  /** The same for each tick in the log. A renewal had reached the leader by the next one's. */
  private final List<Long> ticksProposedMs = new ArrayList<>();

  /**
   * When a replica that was leading was last the first to apply an entry. A roll call does not
   * count, as the cost of its election follows it.
   */
  private long ledMs;

  LeaseRules(World world, Trace trace, Truth truth, RenewalAges ages, int leaseMs) {
    this.world = world;
    this.trace = trace;
    this.truth = truth;
    this.ages = ages;
    this.leaseMs = leaseMs;
    inFlightMs = Math.min(IN_FLIGHT_MS, mostInFlightMs());
  }

  /** A leader that hears a slow majority keeps time, with up to a third of a lease in flight. */
  void expectSlowCommits() {
    inFlightMs = mostInFlightMs();
  }

  private long mostInFlightMs() {
    return leaseMs / 3L + Partition.TICK_MS;
  }

  /** A job's leases may then carry what its attempts in the original cluster left. */
  void expectRestore(LeaseRules original) {
    restored = true;
    underReview.putAll(original.underReview);
  }

  void calmFor(long ms) {
    calmMs += ms;
    live.forEach(
        (lease, renewed) -> {
          if (calmMs - renewed.atCalmMs > leaseMs + LATE_MS) {
            trace.fail(Check.REQUEUE_AND_REFUSE, lease + " should have run out by now.", null);
          }
        });
  }

  void proposed(ByteString command) {
    proposedMs.put(command, workingMs + sinceLastEntryMs());
  }

  private long sinceLastEntryMs() {
    return Math.min(inFlightMs, world.nowMs() - lastEntryMs);
  }

  /** Takes an entry in the order in which it was applied: a kind of command at a time. */
  void applied(
      ByteString command,
      List<Shipment> shipments,
      List<Replies> replies,
      boolean movedJobs,
      boolean byLeader) {
    // An election's cost is the new leader's own figure, so it counts only as far as it can be
    // true.
    long unledMs =
        Math.min(shipments.getFirst().commands().getUnledMs(), world.nowMs() - ledMs + inFlightMs);
    workingMs += Math.max(sinceLastEntryMs(), unledMs);
    boolean opensTerm = shipments.getFirst().commands().hasRollCall();
    ledMs = byLeader && !opensTerm ? world.nowMs() : ledMs;
    lastEntryMs = world.nowMs();
    List<Commands> all = shipments.stream().map(Shipment::commands).toList();
    long atMs = requireNonNullElse(proposedMs.remove(command), workingMs);
    if (all.getFirst().hasTickMs()) {
      ticksProposedMs.add(atMs);
    }
    lossDeclared |= all.getFirst().getRollCall().getLossTerm() > 0;
    forEachPair(shipments.stream(), replies.stream(), this::renewals);
    forEachPair(shipments.stream(), replies.stream(), this::checkpoints);
    forEachPair(all.stream(), replies.stream(), this::finishes);
    List<Order> orders = all.stream().flatMap(each -> each.getOrdersList().stream()).toList();
    for (Order order : orders) {
      if (order.hasRecall()
          && live.values().removeIf(lease -> lease.shipment == order.getRecall())) {
        trace.count("grants recalled", 1);
      }
    }
    if (movedJobs && all.getFirst().hasTickMs()) {
      live.entrySet().removeIf(lease -> expired(lease.getKey(), lease.getValue()));
    } else if (movedJobs && (!orders.isEmpty() || all.stream().anyMatch(this::hasFailure))) {
      live.keySet().removeIf(lease -> now(lease).getState() == JobState.JOB_STATE_CANCELLED);
    }
    forEachPair(all.stream(), replies.stream(), this::grants);
  }

  private void grants(Commands commands, Replies replies) {
    for (Granted grant : replies.getGrantsList()) {
      EncodedLeases.decode(grant.getLeasesList())
          .forEach(lease -> granted(lease, commands.getShipment()));
    }
  }

  private void renewals(Shipment shipment, Replies replies) {
    Set<Integer> lost = new HashSet<>(replies.getLostList());
    FlatLeases renewals = shipment.renewals();
    RenewalDelays delays = new RenewalDelays(shipment);
    for (int i = 0; i < renewals.count(); i++) {
      int lateMs = delays.msAt(i);
      trace.count("late renewals", lateMs > 0 ? 1 : 0);
      Held lease = new Held(renewals.job(i), renewals.epoch(i));
      ages.check(lease.job, lease.epoch, lateMs);
      boolean isLive =
          live.computeIfPresent(lease, (_, last) -> renewedAgain(last, lateMs)) != null;
      if (isLive && lost.contains(i)) {
        trace.fail(Check.LEASE_LASTS, lease + " is live, but was called lost.", null);
      } else if (!isLive && !lost.contains(i)) {
        stale("A renewal", lease);
      }
    }
  }

  /** A late renewal never shortens a lease. */
  private Renewed renewedAgain(Renewed last, long lateMs) {
    long spentMs = last.lateMs + workingMs - last.atWorkingMs;
    return renewedNow(0, last.grantedMs, Math.min(lateMs, spentMs + inFlightMs));
  }

  private Renewed renewedNow(long shipment, long grantedMs, long lateMs) {
    return new Renewed(
        ticksProposedMs.size(), workingMs, calmMs, shipment, grantedMs, world.nowMs(), lateMs);
  }

  private void checkpoints(Shipment shipment, Replies replies) {
    FlatLeases saves = shipment.checkpoints();
    for (int i = 0; i < saves.count(); i++) {
      Held lease = new Held(saves.job(i), saves.epoch(i));
      if (replies.getSaves(i) == Ruling.RULING_ACCEPTED && !live.containsKey(lease)) {
        stale("A checkpoint", lease);
      }
    }
  }

  private void finishes(Commands commands, Replies replies) {
    for (int i = 0; i < commands.getFinishesCount(); i++) {
      Finish end = commands.getFinishes(i);
      if (end.hasOwed()) {
        continue;
      }
      Held lease = new Held(new JobId(end.getBatch(), end.getIndex()), end.getEpoch());
      trace.count("slices", end.hasSliced() ? 1 : 0);
      trace.count("victims", end.getReleased().getOutput().startsWith(MADE_WAY) ? 1 : 0);
      if (replies.getFinishes(i) == Ruling.RULING_ACCEPTED
          && (end.hasReferred() || end.hasPassedAgain())) {
        underReview.put(lease.job, Finishes.result(end).getExitCode());
        trace.count("results sent for review", 1);
      }
      if (recordingFailures.contains(lease)
          && now(lease).getState() == JobState.JOB_STATE_SUCCEEDED
          && now(lease).getResult().getEpoch() == lease.epoch) {
        trace.fail(Check.VERDICTS, lease + " was to record a failure, and passed its job.", null);
      }
      if (replies.getFinishes(i) != Ruling.RULING_ACCEPTED) {
        trace.count("stale reports refused", 1);
        if (end.hasCompleted() && hadVoidPass(lease)) {
          live.remove(lease);
          provisional.remove(lease.job);
        }
      } else if (end.hasProvisional()) {
        if (secondRuns.contains(lease) && end.getProvisional().getExitCode() == 0) {
          underReview.put(lease.job, 0); // It is kept only if no failure is open any more.
        } else {
          provisional.put(lease.job, end.getProvisional());
        }
        if (!live.containsKey(lease)) {
          stale("A provisional result", lease);
        }
      } else if (live.remove(lease) == null && now(lease).getResult().getEpoch() != lease.epoch) {
        stale("A result or a release", lease);
      } else if (VOID_A_PROVISIONAL_RESULT.contains(end.getKindCase())) {
        provisional.remove(lease.job);
      } else if (end.getReleased().getUnstarted()
          || end.getUndelivered().getUnstarted()
          || end.getShutDown().getUnstarted()) {
        onlyStarts.remove(lease.job, lease.epoch);
      }
    }
  }

  /** Such a pass is refused, and yet ends its lease. */
  private boolean hadVoidPass(Held lease) {
    return live.containsKey(lease)
        && truth.job(lease.job, false).getAttemptsList().stream()
            .anyMatch(it -> it.getEpoch() == lease.epoch && it.getDetail().startsWith(VOID_PASS));
  }

  private void granted(Lease granted, long shipment) {
    Held lease = new Held(truth.parse(granted.getJobId()), granted.getEpoch());
    int before = requireNonNullElse(lastEpochs.put(lease.job, lease.epoch), 0);
    boolean clashes =
        live.put(lease, renewedNow(shipment, world.nowMs(), 0)) != null
            || live.containsKey(new Held(lease.job, before));
    trace.require(!clashes, Check.ONE_RESULT, "%s was granted while another was live.", lease);
    trace.require(lease.epoch > before, Check.ONE_RESULT, "%s follows epoch %d.", lease, before);
    if (restored && before == 0 && granted.hasProvisional()) {
      int exitCode = granted.getProvisional().getExitCode();
      provisional.put(lease.job, Verdict.newBuilder().setExitCode(exitCode).build());
    }
    if (granted.getSecondRun()) {
      secondRuns.add(lease);
    }
    if (carriesLastFailure(granted)) {
      recordingFailures.add(lease);
    }
    Verdict earned = provisional.get(lease.job);
    boolean once = granted.getSpec().getAtMostOnce();
    boolean livedThroughLoss = lossDeclared && lease.epoch > 1;
    boolean mayHaveStartedOnce =
        once && (onlyStarts.containsKey(lease.job) || livedThroughLoss) && earned == null;
    if (once && !granted.hasProvisional()) {
      boolean first = onlyStarts.put(lease.job, lease.epoch) == null;
      trace.require(first, Check.AT_MOST_ONCE, "%s lets its job start again.", lease);
    }
    boolean carried =
        granted.hasProvisional()
            ? granted.getProvisional().getOutcome() == Outcome.OUTCOME_ABORTED
                || underReview.containsEntry(lease.job, granted.getProvisional().getExitCode())
                || (mayHaveStartedOnce
                    && granted.getProvisional().getOutcome() == Outcome.OUTCOME_INTERRUPTED)
                || (earned != null
                    && granted.getProvisional().getExitCode() == earned.getExitCode())
            : earned == null || granted.getSecondRun();
    trace.require(carried, Check.ONE_RESULT, "%s lacks or invents a provisional result.", lease);
    trace.count("results passed to the next holder", granted.hasProvisional() ? 1 : 0);
  }

  private static boolean carriesLastFailure(Lease lease) {
    int exitCode = lease.getProvisional().getExitCode();
    return exitCode != 0
        && lease.getSpec().getRetries() == 0
        && !lease.getSpec().getRetryOnList().contains(exitCode)
        && !lease.getSpec().getSkipOnList().contains(exitCode);
  }

  private boolean expired(Held lease, Renewed renewed) {
    if (now(lease).getState() == JobState.JOB_STATE_RUNNING) {
      return false;
    }
    long lastedMs = workingMs - renewed.atWorkingMs;
    trace.count("leases that ran out", 1);
    trace.note("%s ran out", lease);
    trace.require(
        lastedMs >= leaseMs - renewed.lateMs - inFlightMs || lastedFromItsArrival(renewed),
        Check.LEASE_LASTS,
        "%s ran out after %d ms, outages aside.",
        lease,
        lastedMs);
    checkLeastRunTime(lease, renewed);
    return true;
  }

  /** Usage is held against this figure. The worker may have gone just after its last renewal. */
  private void checkLeastRunTime(Held lease, Renewed renewed) {
    long knownMs = renewed.atMs - renewed.grantedMs;
    for (Attempt attempt : truth.job(lease.job, false).getAttemptsList()) {
      trace.require(
          attempt.getEpoch() != lease.epoch || attempt.getLeastRunMs() <= knownMs + inFlightMs,
          Check.USAGE,
          "%s is said to have run for %d ms, but was last renewed after %d.",
          lease,
          attempt.getLeastRunMs(),
          knownMs);
    }
  }

  /** However slowly its renewal was committed. A tick counts the time before its proposal. */
  private boolean lastedFromItsArrival(Renewed renewed) {
    return renewed.nextTick < ticksProposedMs.size()
        && workingMs - ticksProposedMs.get(renewed.nextTick)
            >= leaseMs - renewed.lateMs - Partition.TICK_MS;
  }

  /** A failure may reach its sweep's limit, and so cancel other jobs. */
  private boolean hasFailure(Commands commands) {
    return commands.getFinishesList().stream()
        .anyMatch(
            end ->
                end.getCompleted().getExitCode() != 0
                    || end.hasReferred()
                    || end.hasTroubled()
                    || hasFailedAnyway(end));
  }

  /** A pass fails if a user has failed its job. */
  private boolean hasFailedAnyway(Finish end) {
    JobId job = new JobId(end.getBatch(), end.getIndex());
    return truth.job(job, true).getState() == JobState.JOB_STATE_FAILED;
  }

  private Job now(Held lease) {
    return truth.job(lease.job, true);
  }

  private void stale(String report, Held lease) {
    trace.fail(Check.ONE_RESULT, report + " was accepted for " + lease + ", which is over.", null);
  }
}

package squall.server.route;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import squall.core.model.Codecs;
import squall.core.proto.Commands;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Replies;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.Cluster;
import squall.replication.TimeStanding;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.config.FrontConfig;
import squall.server.config.LeaseBudget;

/**
 * Gathers one server's commands for one partition into log entries, on the server's {@link Linger}.
 * One loop owns it.
 *
 * <p>An entry keeps its place until it is answered or lost, however slow the partition is. So no
 * more work is in the log than the places allow, and none is there twice. Only callers are told
 * sooner, that the outcome is unknown.
 */
final class PartitionBatcher {
  /** How long an entry may wait for a leader, and when it is first asked after. */
  private static final int ENTRY_TIMEOUT_MS = 3_000;

  /** By then an entry that is lost, or that found no leader, has come back. */
  private static final int LATE_MS = ENTRY_TIMEOUT_MS + 300;

  /** Renewals wait no longer for a place, or the lease clock's ticks would pass them in the log. */
  private static final int OUT_OF_TURN_MS = 1_000;

  /** While there is a leader. A worker would only send them again. */
  private static final int RESULT_TIMEOUT_MS = 15_000;

  /** Long enough to outlast an election. A command that has waited this long is not sent. */
  private static final int COMMAND_TIMEOUT_MS = 4_000;

  /** An entry this late means that grants are better sent elsewhere. */
  private static final int STALLED_MS = 400;

  /** Submissions that wait this long count as full pressure. */
  private static final int CONGESTED_MS = 1_000;

  /** A command that is held back is turned away before its worker would take us for silent. */
  private static final int HELD_BACK_MS = 1_500;

  /** About how long its sender is told to keep it. */
  private static final int HELD_BACK_HINT_MS = 4_000;

  private static final int RETRY_PAUSE_MS = 20;

  /** With this much waiting, an entry is worth sending at once. */
  private static final int WORTHWHILE_BYTES = 512 << 10;

  private final int partition;
  private final Cluster cluster;
  private final Loop loop;
  private final FrontConfig config;
  private final int forgivenMs;
  private final Linger beat;
  private final Timetable timetable;
  private final Buffers buffers;
  private final HintListener hints;
  private final List<Waitlist> lines;
  private final List<CommandBatch> inFlight = new ArrayList<>();

  long slowAtMs = Long.MIN_VALUE;

  /** The last entry found no leader to take it. */
  boolean leaderless;

  private int placesTaken;
  private long lastSentMs;
  private long hintsAskedMs;
  private long lastTookMs;
  private int distanceMs;
  private long pausedUntilMs;
  private long sendAtMs = Long.MAX_VALUE;

  PartitionBatcher(
      int partition,
      Cluster cluster,
      Loop loop,
      FrontConfig config,
      Linger beat,
      Timetable timetable,
      Buffers buffers,
      HintListener hints) {
    this.buffers = buffers;
    this.beat = beat;
    this.timetable = timetable;
    this.partition = partition;
    this.cluster = cluster;
    this.loop = loop;
    this.config = config;
    forgivenMs = new LeaseBudget(config.leaseMs()).forgivenMs();
    this.hints = hints;
    long percent = config.bufferBytes() / cluster.partitions() / 100;
    lines =
        Arrays.stream(Traffic.values())
            .map(t -> new Waitlist(t, percent * t.memoryPercent))
            .toList();
  }

  void send(PartitionCommand command) {
    send(command, command.traffic());
  }

  /** It leaves no later than a command of that other kind would. */
  void send(PartitionCommand command, Traffic pace) {
    Waitlist line = line(command.traffic());
    if (line.isFull()) {
      command.failed(() -> full(line));
      return;
    }
    Waiting waiting = new Waiting(command, loop.nowMs());
    line.add(waiting);
    plan(line, pace, waiting.arrivedMs);
  }

  void renew(long batch, int index, int epoch, RenewalListener listener, long now) {
    Waitlist line = line(Traffic.RENEWALS);
    if (line.isFull()) {
      listener.settled(false);
    } else if (line.openRun(now) instanceof RenewalRun run) {
      run.add(batch, index, epoch, listener);
      line.grown();
    } else {
      RenewalRun run = new RenewalRun(buffers);
      run.add(batch, index, epoch, listener);
      send(run);
    }
  }

  void report(CheckedReport report, ReportListener listener, long reportId, long now) {
    Waitlist line = line(report.traffic());
    if (line.isFull()) {
      listener.failed(reportId, full(line));
    } else if (line.openRun(now) instanceof ReportRun run) {
      run.add(report, listener, reportId);
      line.grown();
    } else {
      ReportRun run = new ReportRun(line.traffic, buffers, line.lastBytes());
      run.add(report, listener, reportId);
      send(run);
    }
  }

  private Refusal full(Waitlist line) {
    String cause = "Partition %d has too many %s waiting.".formatted(partition, line.traffic.label);
    return Refusal.overloaded(cause, 1_000, loop.random());
  }

  /** From 0 when submissions flow freely, to 1 when no more should be taken. */
  double submitPressure() {
    Waitlist line = line(Traffic.SUBMISSIONS);
    Waiting first = line.first();
    if (first == null) {
      return 0;
    }
    // While the partition has no leader, waiting says nothing about the load.
    double delay = stalled() ? 0 : (double) (loop.nowMs() - first.arrivedMs) / CONGESTED_MS;
    return Math.min(1, Math.max(delay, line.fullness()));
  }

  /**
   * How long the last entry took beyond its distance, or 0 if that says nothing of the partition's
   * present load.
   */
  long entryMs() {
    boolean idle = inFlight.isEmpty() && loop.nowMs() - lastSentMs > 2 * lastTookMs;
    return leaderless || idle ? 0 : Math.max(0, lastTookMs - distanceMs);
  }

  /** Called a few times a second. */
  void review() {
    long now = loop.nowMs();
    distanceMs = cluster.distanceMs(partition);
    dropOverdue(now);
    if (hasEntryOlderThan(LATE_MS)) {
      inFlight.stream().filter(it -> now - it.sentMs > LATE_MS).toList().forEach(this::onLate);
    }
    Waitlist renewals = line(Traffic.RENEWALS);
    Waiting first = renewals.first();
    if (first != null && now - first.arrivedMs >= OUT_OF_TURN_MS && !hasFreePlace()) {
      ship(List.of(renewals), true);
    }
    if (stalled()) {
      hints.stalled(partition);
      Waitlist grants = line(Traffic.GRANTS);
      for (Waiting grant; (grant = grants.takeIf(_ -> true)) != null; ) {
        grant.giveUp("it is slow");
      }
    }
  }

  /**
   * Keeps new work to what the partition applies in time. Otherwise its log would fill with entries
   * whose callers have gone, and renewals and the lease clock would wait behind them.
   */
  private void onLate(CommandBatch shipment) {
    long now = loop.nowMs();
    slowAtMs = now;
    lastTookMs = Math.max(lastTookMs, now - shipment.sentMs);
    if (!shipment.late) {
      shipment.late = true;
      lines.forEach(Waitlist::narrow);
    }
    for (Waiting sent : shipment.contents) {
      if (!sent.abandoned
          && !(sent.command instanceof CommandGroup)
          && (isOverdue(sent, now) || !sent.command.repeatable())) {
        sent.abandoned = true;
        sent.maybeApplied = true;
        sent.giveUp("it is too far behind");
      }
    }
  }

  long waitingBytes() {
    return lines.stream().mapToLong(Waitlist::bytes).sum();
  }

  private void dropOverdue(long now) {
    for (Waitlist line : lines) {
      for (Waiting late; (late = line.takeIf(first -> isOverdue(first, now))) != null; ) {
        late.giveUp("it has no leader, or is too far behind");
      }
      if (line.isHeldBack() && !leaderless) {
        turnAway(line, now);
      }
    }
  }

  private void turnAway(Waitlist line, long now) {
    for (Waiting late; (late = line.takeIf(w -> now - w.arrivedMs > HELD_BACK_MS)) != null; ) {
      String cause =
          "Partition %d is too busy for more %s.".formatted(partition, line.traffic.label);
      late.turnAway(cause, HELD_BACK_HINT_MS, loop.random());
    }
  }

  /** An entry that waits for a leader must not carry its commands far past their time. */
  private long timeoutMs(CommandBatch shipment) {
    if (!leaderless) {
      return ENTRY_TIMEOUT_MS;
    }
    long oldestMs = shipment.contents.stream().mapToLong(w -> w.arrivedMs).min().orElseThrow();
    return Math.clamp(
        oldestMs + COMMAND_TIMEOUT_MS - shipment.sentMs, STALLED_MS, ENTRY_TIMEOUT_MS);
  }

  @SuppressWarnings("EnumOrdinal") // The lines were made from Traffic.values().
  private Waitlist line(Traffic traffic) {
    return lines.get(traffic.ordinal());
  }

  private boolean stalled() {
    return hasEntryOlderThan(STALLED_MS);
  }

  boolean hasEntryOlderThan(int ms) {
    return !inFlight.isEmpty() && loop.nowMs() - inFlight.getFirst().sentMs > ms;
  }

  private boolean isOverdue(Waiting waiting, long now) {
    boolean mayWait = waiting.command.traffic() == Traffic.RESULTS && !leaderless;
    return now - waiting.arrivedMs > (mayWait ? RESULT_TIMEOUT_MS : COMMAND_TIMEOUT_MS);
  }

  private boolean hasFreePlace() {
    return placesTaken < beat.entriesInFlight(distanceMs);
  }

  /** Makes sure that an entry leaves no later than this line wants one to. */
  private void plan(Waitlist line, Traffic pace, long now) {
    if (!line.canSend() || !hasFreePlace()) {
      return;
    }
    long dueMs =
        line.bytes() >= WORTHWHILE_BYTES
            ? now
            : beat.nextFor(pace, partition, lastSentMs, timetable.arrivalMs(now));
    long atMs = Math.max(dueMs, pausedUntilMs);
    if (atMs < sendAtMs) {
      sendAtMs = atMs;
      timetable.at(atMs, () -> shipAsPlanned(atMs));
    }
  }

  private void planAll() {
    long now = loop.nowMs();
    for (Waitlist line : lines) {
      plan(line, line.traffic, now);
    }
  }

  private void shipAsPlanned(long plannedMs) {
    if (plannedMs != sendAtMs) {
      return;
    }
    dropOverdue(loop.nowMs());
    sendAtMs = Long.MAX_VALUE;
    ship(lines, false);
  }

  private void ship(List<Waitlist> from, boolean outOfTurn) {
    CommandBatch shipment = new CommandBatch(loop.nowMs(), loop.random().nextLong(), outOfTurn);
    from.forEach(line -> line.load(shipment.contents));
    if (shipment.contents.isEmpty()) {
      return;
    }
    lastSentMs = shipment.sentMs;
    inFlight.add(shipment);
    placesTaken += outOfTurn ? 0 : 1;
    if (cluster.timeStanding() == TimeStanding.UNCHECKED && !cluster.leadsHere(partition)) {
      // It would wait for a leader, and arrive dated by a clock that may be wrong.
      arrived(shipment, new Answer.Refused("this server has yet to hear from another"));
      return;
    }
    Commands.Builder commands =
        Commands.newBuilder().setWallMs(loop.wallMs()).setLeaseMs(config.leaseMs());
    if (shipment.needsHints() || hintsAreDue(shipment.sentMs)) {
      hintsAskedMs = shipment.sentMs;
      commands.setHintsSince(hints.version(partition));
    }
    cluster.proposePatiently(
        partition,
        shipment.encode(commands, forgivenMs),
        timeoutMs(shipment),
        loop,
        answer -> arrived(shipment, answer));
    planAll();
  }

  private boolean hintsAreDue(long now) {
    return hints.hearsByItself() ? beat.wantsEveryHint() : beat.hintsAreDue(hintsAskedMs, now);
  }

  private void arrived(CommandBatch shipment, Answer answer) {
    inFlight.remove(shipment);
    placesTaken -= shipment.outOfTurn ? 0 : 1;
    shipment.contents.forEach(sent -> line(sent.command.traffic()).returned(sent));
    lastTookMs = loop.nowMs() - shipment.sentMs;
    if (lastTookMs > STALLED_MS) {
      slowAtMs = loop.nowMs();
    }
    leaderless = answer instanceof Answer.Refused;
    pace(shipment, answer);
    switch (answer) {
      case Answer.Value(var bytes) -> {
        Replies replies = Codecs.parse(Replies.parser(), bytes);
        hints.heard(partition, replies.getHints());
        shipment.deliver(replies);
        if (shipment.hasAbandonedGrants()) {
          recall(shipment.id);
        }
      }
      case Answer.Refused(String reason) -> retry(shipment, false, reason);
      case Answer.Unknown(String reason) -> retry(shipment, true, reason);
    }
    planAll();
  }

  /** An entry that timed out may still be in the log, like one that is late. */
  private void pace(CommandBatch shipment, Answer answer) {
    if (answer instanceof Answer.Unknown && lastTookMs >= ENTRY_TIMEOUT_MS) {
      lines.forEach(Waitlist::narrow);
    } else if (answer instanceof Answer.Value) {
      Set<Traffic> widened = EnumSet.noneOf(Traffic.class);
      for (Waiting sent : shipment.contents) {
        if (widened.add(sent.command.traffic()) || lastTookMs < CONGESTED_MS) {
          line(sent.command.traffic()).widen();
        }
      }
    }
  }

  private void retry(CommandBatch shipment, boolean maybeApplied, String reason) {
    long now = loop.nowMs();
    pausedUntilMs = now + RETRY_PAUSE_MS;
    hints.stalled(partition);
    if (maybeApplied && shipment.hasGrants()) {
      recall(shipment.id);
    }
    for (Waiting waiting : shipment.contents.reversed()) {
      if (waiting.abandoned) {
        continue;
      }
      waiting.maybeApplied |= maybeApplied;
      PartitionCommand command = waiting.command;
      if (isOverdue(waiting, now) || (waiting.maybeApplied && !command.repeatable())) {
        waiting.giveUp(reason);
      } else {
        line(command.traffic()).putBack(waiting);
      }
    }
  }

  /**
   * Takes back the jobs that a shipment did lease, which would otherwise wait with no worker for
   * their leases to run out. Leases outlast any outage, so this must too.
   */
  private void recall(long shipment) {
    CompletableFuture<OrderReply> done = new CompletableFuture<>();
    send(
        new PartitionCommand.Ask(
            Order.newBuilder().setRecall(shipment).build(), true, Reply.completing(done)));
    Calls.whenDone(done, _ -> {}, _ -> loop.schedule(RETRY_PAUSE_MS, () -> recall(shipment)));
  }
}

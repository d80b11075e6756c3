package squall.replication.routing;

import static java.util.Objects.requireNonNull;
import static squall.replication.Tuning.PULSE_MS;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import squall.platform.Loop;
import squall.platform.Network;
import squall.replication.Answer;
import squall.replication.log.Remains;
import squall.replication.peers.PeerOutbox;
import squall.replication.peers.Roster;
import squall.replication.replica.ApplyTurns;
import squall.replication.replica.NodeContext;
import squall.replication.replica.Replica;
import squall.replication.replica.Request;
import squall.replication.wire.Envelope;
import squall.replication.wire.Report;

/** One loop, and the groups that run on it. Any thread may call; the work is done on the loop. */
final class Shard {
  /** The most that its clock moves between two ticks, so that its own stall starts no election. */
  private static final long MAX_STEP_MS = 3 * PULSE_MS;

  /** After this long without a tick, its leaders are no longer spoken for, and are replaced. */
  private static final long STUCK_MS = 5000;

  private record Group(Replica replica, Route route) {}

  private final Loop loop;
  private final ApplyTurns turns;
  private final PeerOutbox outbox;
  private final Roster roster;
  private final Map<Integer, Group> groups = new TreeMap<>();

  /** The callbacks of the calls that have had no answer, by their number. */
  private final ConcurrentNavigableMap<Long, Consumer<Answer>> open = new ConcurrentSkipListMap<>();

  private final AtomicLong calls = new AtomicLong();
  private volatile long tickedAtMs;

  /** The same, on a clock that stands still while the whole process does. */
  private volatile long tickedAtAwakeMs = Long.MAX_VALUE;

  private long clockAtTickMs;

  Shard(Loop loop, Network network, Roster roster) {
    this.loop = loop;
    this.turns = new ApplyTurns(loop);
    this.outbox = new PeerOutbox(loop, network, roster);
    this.roster = roster;
    this.tickedAtMs = loop.nowMs();
  }

  /** Only before {@link #start}. */
  Replica add(NodeContext node, Remains remains, SeenPositions seen, Runnable onNewLeader) {
    int number = remains.group();
    Runnable changed =
        () -> {
          group(number).route().checkLocalLeader();
          onNewLeader.run();
        };
    Replica replica = new Replica(node, remains, loop, turns, outbox, this::clockMs, changed);
    groups.put(number, new Group(replica, new Route(number, loop, outbox, roster, replica, seen)));
    return replica;
  }

  void start() {
    loop.execute(
        () -> {
          groups.values().forEach(group -> group.replica().start());
          tick();
        });
  }

  Loop loop() {
    return loop;
  }

  boolean stuck() {
    return loop.nowMs() - tickedAtMs > STUCK_MS;
  }

  /** It has run, and is now stuck while the rest of the process is not. */
  boolean hung() {
    return stuck() && roster.awakeMs(loop.nowMs()) - STUCK_MS > tickedAtAwakeMs;
  }

  void call(
      int group,
      Request.Kind kind,
      ByteString body,
      long timeoutMs,
      boolean patient,
      Consumer<Answer> callback) {
    if (hung()) {
      // The call's own time limit would be on this loop too.
      callback.accept(new Answer.Refused(stuckReason()));
      return;
    }
    long deadlineMs = loop.nowMs() + Math.min(timeoutMs, Integer.MAX_VALUE);
    long number = calls.incrementAndGet();
    open.put(number, callback);
    loop.execute(
        () ->
            group(group)
                .route()
                .call(kind, body, deadlineMs, patient, answer -> end(number, answer)));
  }

  /** Answers the calls that came before it was known to hang. */
  void endCallsIfHung() {
    if (hung()) {
      open.keySet().forEach(number -> end(number, new Answer.Unknown(stuckReason())));
    }
  }

  private void end(long call, Answer answer) {
    Consumer<Answer> callback = open.remove(call);
    if (callback != null) {
      callback.accept(answer);
    }
  }

  private String stuckReason() {
    return "Server " + roster.self() + " is stuck. Try another.";
  }

  void receive(String from, List<Envelope> messages) {
    loop.execute(() -> messages.forEach(message -> deliver(from, message)));
  }

  void heardPulse(String from) {
    loop.execute(
        () ->
            groups.forEach(
                (number, group) -> {
                  group.replica().heardPulse(from);
                  Report report = roster.report(from, number);
                  if (report.getLeader().equals(from) && !group.replica().partedFrom(from)) {
                    group.route().claim(from, report.getTerm());
                  }
                }));
  }

  void replaceSilentLeaders() {
    loop.execute(() -> groups.values().forEach(group -> group.replica().replaceASilentLeader()));
  }

  void trustDisk(boolean acceptingLoss) {
    loop.execute(
        () ->
            groups.values().forEach(group -> group.replica().recovery().trustDisk(acceptingLoss)));
  }

  void giveUpMissingWork() {
    loop.execute(
        () -> groups.values().forEach(group -> group.replica().recovery().giveUpMissingWork()));
  }

  void disconnected(String server) {
    loop.execute(
        () -> {
          for (Group group : groups.values()) {
            group.replica().disconnected(server);
            group.route().disconnected(server);
          }
        });
  }

  private void deliver(String from, Envelope message) {
    Group group = group(message.getGroup());
    if (message.hasForward() || message.hasReply()) {
      group.route().receive(from, message);
    } else {
      group.replica().receive(from, message);
    }
  }

  private void tick() {
    clockAtTickMs = clockMs();
    tickedAtMs = loop.nowMs();
    tickedAtAwakeMs = roster.awakeMs(tickedAtMs);
    for (Group group : groups.values()) {
      group.replica().tick();
      group.route().tick();
    }
    loop.schedule(PULSE_MS, this::tick);
  }

  private long clockMs() {
    return clockAtTickMs + Math.min(loop.nowMs() - tickedAtMs, MAX_STEP_MS);
  }

  private Group group(int number) {
    return requireNonNull(groups.get(number));
  }
}

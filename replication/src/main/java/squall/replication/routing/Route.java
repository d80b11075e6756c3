package squall.replication.routing;

import static squall.replication.Tuning.LEADER_TIMEOUT_MS;
import static squall.replication.Tuning.PULSE_MS;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.platform.Loop;
import squall.platform.Network.Traffic;
import squall.replication.Answer;
import squall.replication.peers.PeerOutbox;
import squall.replication.peers.Roster;
import squall.replication.replica.Replica;
import squall.replication.replica.Request;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Envelope;
import squall.replication.wire.Forward;
import squall.replication.wire.Reply;

/**
 * Takes one group's calls to its leader, wherever that is, on the group's loop. It learns the
 * leader from pulses, so it works as well on a server that holds no copy. Calls wait here while no
 * leader has been heard lately, where a command is still sure not to have run.
 */
final class Route {
  private static final long FRESH_MS = 4 * PULSE_MS;

  /** How long a leader that handed over may take to answer what it was sent. */
  private static final long GRACE_MS = 1000;

  /** How often a leader is asked whether it still has a command that is late. */
  private static final long REMIND_MS = 1_000;

  /** Past its deadline. Reminders may be lost too, while the leader's pulses still come. */
  private static final long PATIENCE_MS = 30_000;

  private static final long WAITING_BYTES = 64 << 20;
  private static final int HEAP_BYTES_FOR_A_CALL = 256;

  private static final class Call {
    final Request.Kind kind;
    final ByteString body;
    final long deadlineMs;
    final boolean patient;
    final Consumer<Answer> callback;
    Loop.@Nullable Timer timer;
    long id;
    String server = "";
    int term;
    List<CommitPosition> required = List.of();

    Call(
        Request.Kind kind,
        ByteString body,
        long deadlineMs,
        boolean patient,
        Consumer<Answer> callback) {
      this.patient = patient;
      this.kind = kind;
      this.body = body;
      this.deadlineMs = deadlineMs;
      this.callback = callback;
    }
  }

  private final int group;
  private final Loop loop;
  private final PeerOutbox outbox;
  private final Roster roster;
  private final Replica replica;
  private final SeenPositions seen;
  private final Set<Call> waiting = new LinkedHashSet<>();
  private final Map<Long, Call> sent = new LinkedHashMap<>();

  /** The IDs of other servers' commands that have yet to be answered. */
  private final Set<Long> serving = new HashSet<>();

  private long waitingBytes;
  private String leader = "";
  private int term;
  private long claimAgeMs = LEADER_TIMEOUT_MS;
  private long termAgeMs;

  Route(
      int group, Loop loop, PeerOutbox outbox, Roster roster, Replica replica, SeenPositions seen) {
    this.group = group;
    this.loop = loop;
    this.outbox = outbox;
    this.roster = roster;
    this.replica = replica;
    this.seen = seen;
  }

  void call(
      Request.Kind kind,
      ByteString body,
      long deadlineMs,
      boolean patient,
      Consumer<Answer> callback) {
    if (body.size() > Request.MAX_BYTES) {
      callback.accept(Request.tooLarge(body));
    } else if (waitingBytes >= WAITING_BYTES) {
      callback.accept(noLeader());
    } else {
      Call call = new Call(kind, body, deadlineMs, patient, callback);
      call.timer = loop.schedule(deadlineMs - loop.nowMs(), () -> expire(call));
      dispatch(call);
    }
  }

  /** A server says that it leads. A lower term is believed only once the higher has gone quiet. */
  void claim(String server, int itsTerm) {
    if (itsTerm >= term || claimAgeMs >= LEADER_TIMEOUT_MS) {
      boolean news = itsTerm != term;
      leader = server;
      term = itsTerm;
      claimAgeMs = 0;
      if (news) {
        termAgeMs = 0;
        endSuperseded();
      }
      dispatchWaiting();
    }
  }

  void checkLocalLeader() {
    if (replica.leadingTerm() > 0) {
      claim(roster.self(), replica.leadingTerm());
    } else {
      doubt(roster.self());
    }
  }

  void tick() {
    claimAgeMs += PULSE_MS;
    termAgeMs += PULSE_MS;
    checkLocalLeader();
    if (termAgeMs <= GRACE_MS) {
      endSuperseded();
    }
  }

  void disconnected(String server) {
    doubt(server);
    end(call -> call.server.equals(server));
  }

  void receive(String from, Envelope message) {
    if (message.getForward().getReminder()) {
      answerReminder(from, message.getForward().getId());
      return;
    }
    if (message.hasForward()) {
      serve(from, message);
      return;
    }
    Reply reply = message.getReply();
    if (Replies.isRedirect(reply)) {
      redirected(reply.getId());
    } else {
      answered(reply.getId(), Replies.answer(reply), reply.getWork());
    }
  }

  /** The reminder came behind its command, and this goes behind any answer. So one was lost. */
  private void answerReminder(String from, long id) {
    if (!serving.contains(id)) {
      Answer lost = new Answer.Unknown("A message for partition " + group + " was lost.");
      outbox.send(from, Traffic.DATA, Replies.of(group, id, lost));
    }
  }

  private void reply(String to, Envelope reply) {
    serving.remove(reply.getReply().getId());
    outbox.send(to, Traffic.DATA, reply);
  }

  private void serve(String from, Envelope message) {
    Forward forward = message.getForward();
    long id = forward.getId();
    boolean witnessed = message.getTerm() > 0 && !replica.partedFrom(from);
    if (kindOf(forward) == Request.Kind.COMMAND) {
      serving.add(id);
    }
    replica.submit(
        new Request(
            kindOf(forward),
            forward.getBody(),
            loop.nowMs() + forward.getTimeoutMs(),
            witnessed ? new Request.Witness(from, message.getEra(), message.getTerm()) : null,
            answer -> reply(from, Replies.of(group, id, answer, replica.work())),
            () -> reply(from, Replies.redirect(group, id))),
        forward.getRequiredList());
  }

  private static Request.Kind kindOf(Forward forward) {
    if (forward.getPosition()) {
      return Request.Kind.POSITION;
    } else if (forward.getPeek()) {
      return Request.Kind.PEEK;
    }
    return forward.getQuery() ? Request.Kind.QUERY : Request.Kind.COMMAND;
  }

  private void dispatch(Call call) {
    if (claimAgeMs >= FRESH_MS) {
      waiting.add(call);
      waitingBytes += weight(call);
      return;
    }
    // Random, so that an answer meant for an earlier start or attempt fits nothing.
    long id = loop.random().nextLong();
    call.id = id;
    call.server = leader;
    call.term = term;
    call.required = seen.required(group);
    sent.put(id, call);
    if (leader.equals(roster.self())) {
      replica.submit(
          new Request(
              call.kind,
              call.body,
              call.deadlineMs,
              null,
              a -> answeredHere(id, a),
              () -> redirected(id)),
          call.required);
    } else {
      Forward.Builder forward =
          Forward.newBuilder()
              .setId(id)
              .setQuery(call.kind == Request.Kind.QUERY)
              .setPeek(call.kind == Request.Kind.PEEK)
              .setPosition(call.kind == Request.Kind.POSITION);
      forward.addAllRequired(call.required);
      forward.setBody(call.body).setTimeoutMs(Math.max(0, call.deadlineMs - loop.nowMs()));
      Envelope.Builder message = Envelope.newBuilder().setGroup(group).setForward(forward);
      Request.Witness witness = replica.witness();
      if (witness != null) {
        message.setEra(witness.era()).setTerm(witness.term());
      }
      outbox.send(leader, Traffic.DATA, message.build());
    }
  }

  private void dispatchWaiting() {
    if (!waiting.isEmpty()) {
      List<Call> calls = List.copyOf(waiting);
      waiting.clear();
      waitingBytes = 0;
      calls.forEach(this::dispatch);
    }
  }

  private void answeredHere(long id, Answer answer) {
    answered(id, answer, replica.work().orElse(CommitPosition.getDefaultInstance()));
  }

  private void answered(long id, Answer answer, CommitPosition work) {
    Call call = sent.remove(id);
    if (call != null) {
      if (answer instanceof Answer.Value) {
        seen.answered(group, work, call.required, loop.nowMs());
      }
      finish(call, answer);
    }
  }

  private void redirected(long id) {
    Call call = sent.remove(id);
    if (call != null) {
      if (call.term == term) {
        doubt(call.server);
      }
      dispatch(call);
    }
  }

  private void doubt(String server) {
    if (leader.equals(server)) {
      claimAgeMs = Math.max(claimAgeMs, FRESH_MS);
    }
  }

  private void endSuperseded() {
    end(
        call ->
            call.term != term
                && (call.kind != Request.Kind.COMMAND
                    || termAgeMs >= GRACE_MS
                    || !roster.prompt(call.server)
                    || roster.silences().isSuspect(call.server, loop.nowMs())));
  }

  private void end(Predicate<Call> abandoned) {
    for (Call call : sent.values().stream().filter(abandoned).toList()) {
      sent.remove(call.id);
      if (call.kind != Request.Kind.COMMAND) {
        dispatch(call);
      } else {
        finish(call, new Answer.Unknown("The leader of partition " + group + " changed."));
      }
    }
  }

  private void expire(Call call) {
    if (waiting.remove(call)) {
      waitingBytes -= weight(call);
      call.callback.accept(noLeader());
    } else if (sent.containsKey(call.id) && mayBeMerelySlow(call)) {
      remind(call);
    } else if (sent.remove(call.id) != null) {
      call.callback.accept(
          new Answer.Unknown(
              "%s did not answer for partition %d in time.".formatted(call.server, group)));
    }
  }

  private boolean mayBeMerelySlow(Call call) {
    return call.patient
        && call.term == term
        && claimAgeMs < LEADER_TIMEOUT_MS
        && loop.nowMs() < call.deadlineMs + PATIENCE_MS;
  }

  private void remind(Call call) {
    call.timer = loop.schedule(REMIND_MS, () -> expire(call));
    if (!call.server.equals(roster.self())) {
      Forward.Builder reminder = Forward.newBuilder().setId(call.id).setReminder(true);
      outbox.send(
          call.server,
          Traffic.DATA,
          Envelope.newBuilder().setGroup(group).setForward(reminder).build());
    }
  }

  private static void finish(Call call, Answer answer) {
    if (call.timer != null) {
      call.timer.cancel();
    }
    call.callback.accept(answer);
  }

  private static long weight(Call call) {
    return (long) call.body.size() + HEAP_BYTES_FOR_A_CALL;
  }

  private Answer noLeader() {
    return new Answer.Refused("Partition " + group + " has no leader within reach.");
  }
}

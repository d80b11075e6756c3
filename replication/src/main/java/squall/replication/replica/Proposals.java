package squall.replication.replica;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import squall.replication.Answer;
import squall.replication.consensus.Consensus;
import squall.replication.log.GroupLog;

/** A leader's commands, in order: those that wait for room in the log, and those appended. */
final class Proposals {
  private static final long WAITING_BYTES = 64 << 20;
  private static final long UNCOMMITTED_BYTES = 32 << 20;

  /** Committed or not, how far the log may run ahead of this server's disk and its machine. */
  private static final long AHEAD_BYTES = 64 << 20;

  /** A larger entry would save nothing more, and hold up its loop for longer. */
  private static final int JOINED_BYTES = 1 << 20;

  private static final int HEAP_BYTES_FOR_A_REQUEST = 256;

  private record Appended(long index, List<Consumer<Answer>> callbacks) {}

  private final ReplicaContext context;
  private final GroupLog log;
  private final Consensus consensus;
  private final Applier applier;
  private final Deque<Request> opening = new ArrayDeque<>();
  private final Deque<Request> own = new ArrayDeque<>();
  private final Queue<Request> waiting = new ArrayDeque<>();
  private final Queue<Appended> appended = new ArrayDeque<>();
  private long waitingBytes;

  Proposals(ReplicaContext context, Consensus consensus, Applier applier) {
    this.context = context;
    this.log = context.log;
    this.consensus = consensus;
    this.applier = applier;
  }

  void add(Request request) {
    if (request.body().size() > Request.MAX_BYTES) {
      request.answer(Request.tooLarge(request.body()));
    } else if (waitingBytes >= WAITING_BYTES) {
      request.answer(refusal("has more commands waiting than it can take"));
    } else {
      waiting.add(request);
      waitingBytes += weight(request);
    }
  }

  /** For the machine's own commands, which are few and small. The last goes first. */
  void addOwn(Request request) {
    own.addFirst(request);
  }

  /** For those with which the machine opens the term. Nothing else passes them. */
  void addOpening(Request request) {
    opening.addFirst(request);
  }

  void append() {
    while (!opening.isEmpty()) {
      Request request = opening.remove();
      append(request.body(), List.of(request.callback()));
    }
    if (!waiting.isEmpty() || !own.isEmpty()) {
      applier.machine().beforeAppend();
    }
    while (!own.isEmpty() && hasRoom()) {
      Request request = own.remove();
      append(request.body(), List.of(request.callback()));
    }
    for (dropExpired(); !waiting.isEmpty() && hasRoom(); dropExpired()) {
      ByteString body = ByteString.EMPTY;
      List<Consumer<Answer>> callbacks = new ArrayList<>();
      do {
        Request request = take();
        body = body.concat(request.body());
        callbacks.add(request.callback());
        dropExpired();
      } while (nextCanJoin(body));
      append(body, callbacks);
    }
  }

  private boolean nextCanJoin(ByteString body) {
    return applier.machine().joinsCommands()
        && !waiting.isEmpty()
        && body.size() + waiting.element().body().size() <= JOINED_BYTES;
  }

  private void append(ByteString body, List<Consumer<Answer>> callbacks) {
    consensus.propose(body);
    appended.add(new Appended(log.lastIndex(), callbacks));
  }

  void dropExpired() {
    while (!waiting.isEmpty() && waiting.element().deadlineMs() <= context.loop.nowMs()) {
      take().answer(refusal("had no room in its log in time"));
    }
  }

  boolean allAnswered() {
    return appended.isEmpty();
  }

  boolean awaits(long index) {
    return !appended.isEmpty() && appended.element().index() == index;
  }

  void applied(long index, List<ByteString> answers) {
    if (awaits(index)) {
      List<Consumer<Answer>> callbacks = appended.remove().callbacks();
      for (int i = 0; i < callbacks.size(); i++) {
        callbacks.get(i).accept(new Answer.Value(answers.get(i)));
      }
    }
  }

  void close() {
    Answer unknown = new Answer.Unknown("The leader of partition " + context.group + " changed.");
    appended.forEach(entry -> entry.callbacks().forEach(callback -> callback.accept(unknown)));
    opening.forEach(request -> request.redirect().run());
    own.forEach(request -> request.redirect().run());
    waiting.forEach(request -> request.redirect().run());
  }

  private boolean hasRoom() {
    long last = log.lastIndex();
    return last - log.commit() < Consensus.MAX_ENTRIES
        && log.bytesBetween(log.commit(), last) < UNCOMMITTED_BYTES
        && log.bytesBetween(Math.min(log.synced(), applier.applied()), last) < AHEAD_BYTES;
  }

  private Request take() {
    waitingBytes -= weight(waiting.element());
    return waiting.remove();
  }

  private static long weight(Request request) {
    return (long) request.body().size() + HEAP_BYTES_FOR_A_REQUEST;
  }

  private Answer refusal(String why) {
    return new Answer.Refused("Partition " + context.group + " " + why + ".");
  }
}

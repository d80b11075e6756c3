package squall.replication.replica;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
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

  private static final int HEAP_BYTES_FOR_A_REQUEST = 256;

  private record Appended(long index, Consumer<Answer> callback) {}

  private final ReplicaContext seat;
  private final GroupLog log;
  private final Consensus consensus;
  private final Applier applier;
  private final Deque<Request> waiting = new ArrayDeque<>();
  private final Queue<Appended> appended = new ArrayDeque<>();
  private long waitingBytes;

  Proposals(ReplicaContext seat, Consensus consensus, Applier applier) {
    this.seat = seat;
    this.log = seat.log;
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

  /** For the machine's own commands, which are few and small. */
  void addFirst(Request request) {
    waiting.addFirst(request);
    waitingBytes += weight(request);
  }

  void append() {
    if (!waiting.isEmpty()) {
      applier.machine().beforeAppend();
    }
    for (dropExpired(); !waiting.isEmpty() && hasRoom(); dropExpired()) {
      Request request = take();
      consensus.propose(request.body());
      appended.add(new Appended(log.lastIndex(), request.callback()));
    }
  }

  void dropExpired() {
    while (!waiting.isEmpty() && waiting.element().deadlineMs() <= seat.loop.nowMs()) {
      take().answer(refusal("had no room in its log in time"));
    }
  }

  boolean allAnswered() {
    return appended.isEmpty();
  }

  boolean awaits(long index) {
    return !appended.isEmpty() && appended.element().index() == index;
  }

  void applied(long index, ByteString answer) {
    if (awaits(index)) {
      appended.remove().callback().accept(new Answer.Value(answer));
    }
  }

  void close() {
    Answer unknown = new Answer.Unknown("The leader of partition " + seat.group + " changed.");
    appended.forEach(entry -> entry.callback().accept(unknown));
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
    return new Answer.Refused("Partition " + seat.group + " " + why + ".");
  }
}

package squall.server.lease;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.api.Preemptible;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.server.call.Caller;
import squall.server.call.Refusal;
import squall.server.call.SocketLoop;

/**
 * The transport's end of one worker's stream. It checks and encodes each message on the transport's
 * thread, which there are many of, and passes the result to its session on the front's loop.
 */
final class WorkStream implements StreamObserver<WorkerMessage> {
  /** A report or a lease takes this much memory, however few its bytes on the wire. */
  private static final int ITEM_BYTES = 256;

  private static final int MANY_ITEMS = 1_000;

  /** The session keeps it. This leaves room for a worker's 64 failed setups. */
  private static final int STATUS_BYTES = 256 << 10;

  /** A running job's output, with room for bytes that were replaced as not being UTF-8. */
  private static final int TAIL_BYTES = 4 * Limits.OUTPUT_BYTES;

  /** The priorities that a worker may offer for preemption. Weighing them takes their square. */
  private static final int MAX_PREEMPTIBLE = 64;

  private final Sessions sessions;
  private final StreamObserver<ServerMessage> worker;
  private final @Nullable SocketLoop sockets = Caller.LOOP.get();
  private @Nullable Session session;
  private boolean refused;

  WorkStream(Sessions sessions, StreamObserver<ServerMessage> worker) {
    this.sessions = sessions;
    this.worker = worker;
    if (worker instanceof ServerCallStreamObserver<ServerMessage> call) {
      call.setOnCancelHandler(this::onCompleted);
      call.setOnReadyHandler(this::onReady);
      call.disableAutoRequest();
    }
    if (sockets != null) {
      sessions.reading.watch(sockets);
    }
    readOn();
  }

  @Override
  public void onNext(WorkerMessage message) {
    read(message.toByteArray());
  }

  /** Takes a serialized WorkerMessage. */
  void read(byte[] bytes) {
    if (refused) {
      return;
    }
    try {
      pass(new Delivery(sessions, bytes, session == null ? greet(bytes) : session));
    } catch (Refusal refusal) {
      refused = true;
      Session open = session;
      if (open == null) {
        worker.onError(refusal.toStatus());
      } else {
        sessions.mailbox.execute(() -> open.close(refusal));
      }
    }
  }

  @Override
  public void onError(Throwable failure) {
    onCompleted();
  }

  @Override
  public void onCompleted() {
    Session open = session;
    if (open != null) {
      sessions.mailbox.execute(() -> open.close(null));
    } else if (!refused) {
      refused = true;
      worker.onCompleted();
    }
  }

  private void onReady() {
    Session open = session;
    if (open != null) {
      sessions.mailbox.execute(open::updatePull);
    }
  }

  private Session greet(byte[] bytes) {
    WorkerMessage first;
    try {
      first = WorkerMessage.parseFrom(bytes);
    } catch (IOException e) {
      throw Delivery.unreadable(e);
    }
    if (!first.hasHello()) {
      throw Refusal.Kind.INVALID.because("The first message of a Work stream must have a hello.");
    }
    int loopNumber = sockets == null ? SocketLoop.OF_CALLERS : sockets.number();
    Session created =
        new Session(
            sessions, Hellos.checked(first.getHello()), first.getSecret(), worker, loopNumber);
    session = created;
    sessions.mailbox.execute(() -> sessions.add(created));
    return created;
  }

  /**
   * When the loop falls behind, the next message is not asked for until this one is handled, which
   * keeps this one charged to the transport's budget.
   */
  private void pass(Delivery delivery) {
    WorkerMessage message = delivery.message;
    Reports.requireSize("worker's status", message.getStatus().getSerializedSize(), STATUS_BYTES);
    message
        .getTailsList()
        .forEach(tail -> Reports.requireSize("tail", tail.getSerializedSize(), TAIL_BYTES));
    message
        .getWantedList()
        .forEach(
            it ->
                Reports.requireSize("queue's name", it.getQueueBytes().size(), Limits.NAME_BYTES));
    if (Math.max(message.getRenewal().getDueCount(), message.getStatus().getPreemptibleCount())
        > Limits.ITEMS_IN_CALL) {
      throw Refusal.Kind.TOO_LARGE.because(
          "`due` and `preemptible` may have %d items each.".formatted(Limits.ITEMS_IN_CALL));
    }
    if (delivery.items() > MANY_ITEMS && sessions.inboxBytes.get() >= sessions.inboxLimitBytes) {
      throw Refusal.overloaded(
          "This server is behind with its workers.", 500, ThreadLocalRandom.current());
    }
    WorkerMessage kept = withFewPreemptible(message);
    long weight = ITEM_BYTES * delivery.items() + delivery.bytes;
    boolean keepingUp = sessions.inboxBytes.addAndGet(weight) < sessions.inboxLimitBytes;
    sessions.mailbox.execute(
        () -> {
          sessions.inboxBytes.addAndGet(-weight);
          delivery.handOver(kept);
          if (!keepingUp) {
            readOn();
          }
        });
    if (keepingUp) {
      readOn();
    }
    if (sockets != null) {
      sockets.restUntil().accept(sessions.mailbox.unreadUntilMs(sockets));
    }
  }

  private static WorkerMessage withFewPreemptible(WorkerMessage message) {
    List<Preemptible> levels = message.getStatus().getPreemptibleList();
    if (levels.size() <= MAX_PREEMPTIBLE) {
      return message;
    }
    WorkerMessage.Builder fewer = message.toBuilder();
    fewer
        .getStatusBuilder()
        .clearPreemptible()
        .addAllPreemptible(levels.subList(0, MAX_PREEMPTIBLE));
    return fewer.build();
  }

  private void readOn() {
    if (worker instanceof ServerCallStreamObserver<ServerMessage> call) {
      call.request(1);
    }
  }
}

package squall.worker.connection;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.worker.Alarm;
import squall.worker.Scheduler;

/**
 * A new machine's stream, which goes to whichever server speaks first. The machine must have work
 * within a second, though a lost zone has silenced a third of the servers. From another region an
 * answer takes 400 ms, so there is no time to wait for each server in turn, and the tries overlap.
 *
 * <p>Each server that is tried is sent the same messages. That is safe because a worker offers no
 * slots until it has heard a server.
 */
final class FirstContact implements ServerTransport.Stream {
  /** A sound server nearly always answers by then, so that no second one is troubled. */
  private static final long SECOND_TRY_MS = 300;

  private static final long BETWEEN_TRIES_MS = 100;

  /** Of nine servers, three may be silent. */
  private static final int MOST_TRIES = 4;

  /** For each try but the last, so that a crowd of new machines holds few sockets twice. */
  private static final long PATIENCE_MS = 500;

  /** The owner of the stream. It is told of a break only when no try is left. */
  interface Owner extends ServerTransport.Listener {
    /** A server that has not been tried, or null. */
    @Nullable String anotherServer();

    /** The stream is now with this server, or that is the latest of those being tried. */
    void onServer(String server);

    void onPassedOver(String server, Status why);
  }

  private final Scheduler scheduler;
  private final ServerTransport transport;
  private final Owner owner;
  private final Alarm nextTry;
  private final List<Try> open = new ArrayList<>();
  private final List<WorkerMessage> sent = new ArrayList<>();
  private int tries;
  private boolean settled;

  FirstContact(Scheduler scheduler, ServerTransport transport, String first, Owner owner) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.owner = owner;
    nextTry = new Alarm(scheduler, this::tryAnother);
    open.add(new Try(first));
    nextTry.setIn(SECOND_TRY_MS);
  }

  @Override
  public void send(WorkerMessage message) {
    if (!settled) {
      sent.add(message);
    }
    open.forEach(it -> it.stream.send(message));
  }

  @Override
  public void close() {
    abandon();
    List.copyOf(open).forEach(Try::close);
  }

  /** Tries no more servers. */
  void abandon() {
    settled = true;
    nextTry.clear();
    sent.clear();
  }

  private void tryAnother() {
    String server = tries < MOST_TRIES ? owner.anotherServer() : null;
    if (server != null) {
      Try last = open.getLast();
      scheduler.schedule(Math.max(0, last.atMs + PATIENCE_MS - scheduler.nowMs()), last::expire);
      Try next = new Try(server);
      open.add(next);
      sent.forEach(next.stream::send);
      nextTry.setIn(BETWEEN_TRIES_MS);
    }
  }

  private final class Try implements ServerTransport.Listener {
    final long atMs = scheduler.nowMs();
    final ServerTransport.Stream stream;
    private final String server;

    Try(String server) {
      this.server = server;
      tries++;
      stream = transport.open(server, this);
    }

    @Override
    public boolean holdsLeases() {
      return false;
    }

    @Override
    public void onMessage(ServerMessage message) {
      if (open.contains(this)) {
        settle();
        owner.onMessage(message);
      }
    }

    @Override
    public void onBreak(Status status) {
      if (open.equals(List.of(this))) {
        settle();
        owner.onBreak(status);
      } else {
        passOver(status);
      }
    }

    void expire() {
      passOver(Status.DEADLINE_EXCEEDED.withDescription(Connection.NO_ANSWER));
    }

    void close() {
      open.remove(this);
      stream.close();
    }

    private void passOver(Status why) {
      if (!settled && open.size() > 1 && open.contains(this)) {
        close();
        owner.onServer(open.getLast().server);
        owner.onPassedOver(server, why);
      }
    }

    private void settle() {
      if (!settled) {
        abandon();
        open.stream().filter(it -> !equals(it)).toList().forEach(Try::close);
        owner.onServer(server);
      }
    }
  }
}

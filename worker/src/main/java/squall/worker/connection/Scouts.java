package squall.worker.connection;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.RenewalAnswer;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.worker.Alarm;
import squall.worker.Scheduler;

/**
 * The streams that a worker opens beside its own, while that confirms no renewal. A scout only
 * renews. It offers no slots and carries no reports, so nothing is lost when it is closed.
 *
 * <p>If all servers are slow, hanging up would only lose a place in their queues, and cost another
 * handshake. So a scout that waits is left open, and more are added ever more slowly.
 */
final class Scouts {
  /** With its own stream, that gets a worker past five silent servers. */
  private static final int MOST = 4;

  /** The worker's connection, as its scouts see it. */
  interface Owner {
    String pickServer();

    /** Whether one URL may lead to several servers, as that of a load balancer does. */
    boolean hasOneUrl();

    /** A renewal of all leases, with a hello if it is a stream's first message. */
    WorkerMessage renewal(boolean first);

    void onTime(long timeMs);

    boolean holdsLeases();

    /** Whether the worker's own stream is slow rather than silent. */
    boolean isTalking();

    /** How long a sound server may take to speak. */
    long patienceMs(String server);

    long leaseMs();

    long backoffMs();

    /** A scout has been spoken to, and may now be prompt. */
    void onNews(Scout scout);

    void onFailure(String server, Status why);
  }

  private final Scheduler scheduler;
  private final ServerTransport transport;
  private final Owner owner;
  private final Alarm next;

  /** Oldest first. */
  private final List<Scout> open = new ArrayList<>(0);

  private boolean looking;
  private int sent;

  Scouts(Scheduler scheduler, ServerTransport transport, Owner owner) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.owner = owner;
    next = new Alarm(scheduler, this::sendAnother);
  }

  boolean areLooking() {
    return looking;
  }

  void begin() {
    if (!looking) {
      looking = true;
      sent = 0;
      next.setIn(0);
    }
  }

  /** Adds no more, but leaves open those that are out. */
  void pause() {
    looking = false;
    next.clear();
  }

  void close() {
    pause();
    List.copyOf(open).forEach(Scout::close);
  }

  /** Stops listening, without telling the servers. */
  void abandon() {
    pause();
    open.clear();
  }

  /** One that is prompt, or else the newest that has been spoken to. */
  @Nullable Scout best() {
    Scout best = null;
    for (Scout scout : open) {
      best = scout.heard && (best == null || !best.prompt) ? scout : best;
    }
    return best;
  }

  /** The worker's own stream is carrying a renewal, which may get nowhere. */
  void renew() {
    Scout best = best();
    if (best != null) {
      best.stream.send(owner.renewal(false));
    }
  }

  private void sendAnother() {
    String server = owner.pickServer();
    long keptFromMs = scheduler.nowMs() - owner.leaseMs();
    open.stream().filter(it -> it.openedMs < keptFromMs).toList().forEach(Scout::close);
    if (owner.hasOneUrl() || open.stream().noneMatch(it -> it.server.equals(server))) {
      if (open.size() == MOST) {
        open.getFirst().close();
      }
      open.add(new Scout(server));
      sent++;
    }
    next.setIn(gapMs(server));
  }

  /** A server that talks shows that the worker is in touch, and that the cluster is slow. */
  private long gapMs(String server) {
    boolean inTouch = owner.isTalking() || best() != null;
    return owner.patienceMs(server) << (inTouch ? Math.min(sent, 2) : sent > MOST ? 1 : 0);
  }

  /** One such stream. */
  final class Scout implements ServerTransport.Listener {
    final String server;
    final ServerTransport.Stream stream;
    private final long openedMs = scheduler.nowMs();

    /** What its server has said, other than of renewals. It says most of that only once. */
    private final List<ServerMessage> kept = new ArrayList<>();

    private ServerTransport.@Nullable Listener heir;
    private boolean heard;
    private boolean prompt;

    private Scout(String server) {
      this.server = server;
      stream = transport.open(server, this);
      stream.send(owner.renewal(true));
    }

    /**
     * Its server has answered a renewal, and not with "busy". While a partition is out no server
     * can confirm one, and the worker must still get its results to the others.
     */
    boolean isPrompt() {
      return prompt;
    }

    /** Makes it the worker's own stream, and closes the others. Gives what it has kept. */
    List<ServerMessage> passTo(ServerTransport.Listener listener) {
      heir = listener;
      open.remove(this);
      Scouts.this.close();
      List<ServerMessage> said = List.copyOf(kept);
      kept.clear();
      return said;
    }

    @Override
    public boolean holdsLeases() {
      return owner.holdsLeases();
    }

    @Override
    public void onMessage(ServerMessage message) {
      if (heir != null) {
        heir.onMessage(message);
      } else if (open.contains(this)) {
        hear(message);
      }
    }

    private void hear(ServerMessage message) {
      if (!heard && looking) {
        heard = true;
        next.setIn(gapMs(server));
      }
      heard = true;
      if (message.hasTimeMs()) {
        owner.onTime(message.getTimeMs());
      }
      kept.add(message.toBuilder().clearRenewals().clearTimeMs().build());
      for (RenewalAnswer answer : message.getRenewalsList()) {
        prompt |= !answer.getBusy();
      }
      owner.onNews(this);
    }

    @Override
    public void onBreak(Status status) {
      if (heir != null) {
        heir.onBreak(status);
      } else if (open.contains(this)) {
        close();
        if (!owner.isTalking()) {
          hurry();
        }
        owner.onFailure(server, status);
      }
    }

    private void hurry() {
      if (looking) {
        next.setBy(scheduler.nowMs() + owner.backoffMs());
      }
    }

    private void close() {
      open.remove(this);
      stream.close();
    }
  }
}

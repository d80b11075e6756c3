package squall.worker.connection;

import io.grpc.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.worker.Alarm;
import squall.worker.Observer;
import squall.worker.Scheduler;

/**
 * Keeps one stream open to some server, and moves to another when that one fails. A server that is
 * slow or silent is left only for one that has done better: see {@link Scouts}.
 *
 * <p>Its timers shrink with the lease. A dead server costs at most a renewal period and a quarter
 * of the lease, which leaves time to get past a second one. With the default lease there is time to
 * get past four.
 */
public final class Connection {
  static final String NO_ANSWER = "it does not answer.";

  private static final long PATIENCE_MS = 4_000;
  private static final long BACKOFF_MS = 2_000;
  private static final long FIRST_BACKOFF_MS = 20;

  /** A server that the others can reach, but not this worker, is not tried over and over. */
  private static final long BETWEEN_SUGGESTIONS_MS = 120_000;

  /** The slowest upload that is not taken for silence: 2 Mbit/s. */
  private static final long UPLOAD_BYTES_PER_MS = 256;

  /** The worker, as its connection sees it. */
  public interface Owner {
    /** A new stream is open. Nothing sent on an earlier one will be answered. */
    void onOpen();

    void onMessage(ServerMessage message);

    /**
     * The server that we were with turned us away for a reason that waiting will not mend.
     *
     * @param forALease a whole lease has passed since the first did so
     */
    void onRefused(String reason, boolean forALease);

    /** Something changed that the next message, or the worker's exit, depends on. */
    void onChange();

    /** For a scout: a renewal that no answer need follow, with a hello if it is the first. */
    WorkerMessage spareRenewal(boolean first);

    /** The cluster's time, as a scout was told it. */
    void onTime(long timeMs);

    boolean awaitsRenewal();

    boolean awaitsReport();

    boolean holdsLeases();

    /** The time until its next renewal, if it sends only when it renews. Otherwise 0. */
    long unhurriedMs();
  }

  private final Scheduler scheduler;
  private final ServerTransport transport;
  private final Owner owner;
  private final Observer observer;
  private final Alarm silence;
  private final Alarm farewell;
  private final Alarm reopening;
  private final KnownServers servers;
  private final Scouts scouts;
  private @Nullable Session session;
  private String server = "";
  private String lastTried = "";
  private @Nullable String suggested;
  private long suggestibleFromMs = Long.MIN_VALUE;
  private int failures;
  private int refusals;
  private long firstRefusedMs;
  private long leaseMs = 30_000;
  private long slowUntilMs = Long.MIN_VALUE;
  private boolean everHeard;
  private boolean moving;

  public Connection(
      Scheduler scheduler, ServerTransport transport, Owner owner, Observer observer) {
    this.observer = observer;
    this.scheduler = scheduler;
    this.transport = transport;
    this.owner = owner;
    servers = new KnownServers(transport, scheduler.random());
    scouts = new Scouts(scheduler, transport, new Base());
    silence = new Alarm(scheduler, this::onSilence);
    farewell = new Alarm(scheduler, this::reconnect);
    reopening = new Alarm(scheduler, this::open);
  }

  public void open() {
    server = servers.pick(server, suggested);
    lastTried = server;
    suggested = null;
    session = new Session(server);
    owner.onOpen();
  }

  public void close() {
    scouts.close();
    hangUp();
  }

  /** Stops listening and trying, without telling the server. */
  public void abandon() {
    if (session != null && session.stream instanceof FirstContact tries) {
      tries.abandon();
    }
    scouts.abandon();
    forgetSession();
  }

  private void hangUp() {
    if (session != null) {
      session.stream.close();
    }
    forgetSession();
  }

  private void forgetSession() {
    session = null;
    moving = false;
    silence.clear();
    farewell.clear();
    reopening.clear();
  }

  public boolean isOpen() {
    return session != null;
  }

  /** Whether an answer is overdue, and nothing has been heard since. */
  public boolean isSilent() {
    return session != null && session.silent;
  }

  /** Whether a server has spoken on the present stream. */
  boolean isHeard() {
    return session != null && session.heard;
  }

  public boolean everHeard() {
    return everHeard;
  }

  /** Whether it waits for `quiet` before it goes to another server. */
  public boolean isMoving() {
    return moving;
  }

  public void send(WorkerMessage message, long checkpointBytes) {
    if (session == null) {
      return;
    }
    session.stream.send(message);
    if (message.hasRenewal()) {
      scouts.renew();
    }
    if (message.hasRenewal() || (message.getReportsCount() > 0 && !isSlow())) {
      long uploadMs = Math.min(patienceMs(), checkpointBytes / UPLOAD_BYTES_PER_MS);
      silence.setUnlessSet(silenceMs() + uploadMs);
    }
  }

  public void learnLease(long ttlMs) {
    leaseMs = ttlMs;
  }

  long leaseMs() {
    return leaseMs;
  }

  /** How long an answer may take. */
  public long patienceMs() {
    return patienceMs(!isHeard() && servers.isDoubtful(server));
  }

  private long patienceMs(boolean doubtful) {
    if (doubtful) {
      return owner.holdsLeases() ? longestBackoffMs() : PATIENCE_MS;
    }
    if (owner.holdsLeases()) {
      return Math.min(PATIENCE_MS, leaseMs / 4);
    }
    // With nothing at stake, outwait a handshake on a machine that is starved of CPU.
    return PATIENCE_MS << Math.min(3, failures / servers.count());
  }

  /** The same, or more while its server is known to be slow. */
  long silenceMs() {
    return Math.max(patienceMs(), isSlow() ? leaseMs / 4 : 0);
  }

  /** The server is alive, but late with its answers. Another is then likely to be late too. */
  void onSlowness() {
    slowUntilMs = scheduler.nowMs() + leaseMs / 2;
  }

  public boolean isSlow() {
    return isHeard() && scheduler.nowMs() < slowUntilMs;
  }

  /** The server confirms no renewals, so another is to be tried beside it. */
  void lookElsewhere() {
    if (!moving && !scouts.areLooking()) {
      // Or the first scout might go to this very server, if it was not the one that was tried last.
      lastTried = server;
      scouts.begin();
    }
  }

  /** The server has confirmed a renewal. */
  void onServedWell() {
    if (session != null && !session.servedWell) {
      session.servedWell = true;
      servers.servedWell(server);
      observer.onNote("Connected to " + server + ".");
    }
    if (!moving) {
      scouts.close();
    }
    failures = 0;
    refusals = 0;
  }

  /** Leaves a server that still talks, first letting it deliver grants that are on their way. */
  public void move(long waitMs) {
    // What they said in their hellos may no longer hold.
    scouts.close();
    leave(waitMs);
  }

  private void leave(long waitMs) {
    if (session != null && !moving) {
      moving = true;
      farewell.setIn(waitMs);
      owner.onChange();
    }
  }

  /** Moves to the server with that URL, if it can expect to reach it. */
  public void consider(String url) {
    if (!url.equals(server) && !servers.isDoubtful(url) && scheduler.nowMs() >= suggestibleFromMs) {
      suggestibleFromMs = scheduler.nowMs() + BETWEEN_SUGGESTIONS_MS;
      suggested = url;
      move(patienceMs());
    }
  }

  private void onSilence() {
    if (silence.lateMs() > patienceMs() / 4) {
      // We were paused, and the answer may be waiting in the socket.
      silence.setIn(patienceMs());
    } else if (session == null || session.silent || !everHeard) {
      fail(NO_ANSWER);
    } else {
      noteFailure(server, NO_ANSWER);
      failures++;
      session.silent = true;
      // By then its server would have hung up, if it could.
      silence.setIn(leaseMs);
      lookElsewhere();
      owner.onChange();
    }
  }

  private void fail(String why) {
    noteFailure(server, why);
    reconnect();
  }

  private void noteFailure(String url, String why) {
    if (failures < servers.count()) {
      observer.onNote("Cannot use " + url + ": " + why);
    }
  }

  private void adopt(Scouts.Scout scout) {
    hangUp();
    server = scout.server;
    Session adopted = new Session(scout.stream);
    session = adopted;
    List<ServerMessage> said = scout.passTo(adopted);
    owner.onOpen();
    said.forEach(adopted::onMessage);
  }

  private void reconnect() {
    Scouts.Scout scout = scouts.best();
    if (scout != null) {
      adopt(scout);
      return;
    }
    boolean hasWaited = session != null && session.hasCostABackoff();
    scouts.pause();
    hangUp();
    failures++;
    // If a busy server's workers all came at once, the others would fall behind.
    long unhurriedMs = failures == 1 && suggested == null ? owner.unhurriedMs() : 0;
    reopening.setIn(
        unhurriedMs > 0
            ? Math.min(unhurriedMs, leaseMs / 6)
            : hasWaited ? 0 : scheduler.random().nextLong(backoffMs() + 1));
    owner.onChange();
  }

  private long backoffMs() {
    boolean firstRound = failures < servers.count();
    // The wait for a doubtful server has taken the place of a backoff.
    if ((firstRound && !everHeard) || suggested != null || servers.isDoubtful(server)) {
      return FIRST_BACKOFF_MS;
    }
    long longestMs = longestBackoffMs();
    // Quick second tries would land among the first, and make a peak of them.
    return firstRound && failures == 1 ? longestMs / 2 : longestMs;
  }

  private long longestBackoffMs() {
    return Math.min(BACKOFF_MS, leaseMs / 15);
  }

  private void onRefusal(String why) {
    if (refusals++ == 0) {
      firstRefusedMs = scheduler.nowMs();
    }
    // One server alone may be behind on tokens.
    if (refusals >= servers.count()) {
      owner.onRefused(why, scheduler.nowMs() - firstRefusedMs > leaseMs);
    }
  }

  private static boolean isRefusal(Status status) {
    return switch (status.getCode()) {
      case UNAUTHENTICATED, PERMISSION_DENIED, INVALID_ARGUMENT, FAILED_PRECONDITION -> true;
      default -> false;
    };
  }

  private static String reason(Status status) {
    return status.getDescription() == null ? "the stream ended" : status.getDescription();
  }

  private static String reasonAndCause(Status status) {
    Throwable cause = status.getCause();
    return reason(status) + (cause == null ? "" : " (" + cause.getMessage() + ")");
  }

  private void noteIfRefusal(String url, Status status) {
    // A doubtful address may be another cluster's.
    if (isRefusal(status) && !servers.isDoubtful(url)) {
      onRefusal(reason(status));
    }
  }

  /** Where the scouts report. */
  private final class Base implements Scouts.Owner {
    @Override
    public String pickServer() {
      lastTried = servers.pick(lastTried, null);
      return lastTried;
    }

    @Override
    public boolean hasOneUrl() {
      return servers.count() == 1;
    }

    @Override
    public WorkerMessage renewal(boolean first) {
      return owner.spareRenewal(first);
    }

    @Override
    public void onTime(long timeMs) {
      owner.onTime(timeMs);
    }

    @Override
    public boolean holdsLeases() {
      return owner.holdsLeases();
    }

    @Override
    public boolean isTalking() {
      return isHeard() && !isSilent();
    }

    @Override
    public long patienceMs(String url) {
      return Connection.this.patienceMs(servers.isDoubtful(url));
    }

    @Override
    public long leaseMs() {
      return leaseMs;
    }

    @Override
    public long backoffMs() {
      return scheduler.random().nextLong(longestBackoffMs() + 1);
    }

    @Override
    public void onNews(Scouts.Scout scout) {
      if (!isHeard() || (scout.isPrompt() && isSilent())) {
        adopt(scout);
      } else if (scout.isPrompt()) {
        scouts.pause();
        leave(Connection.this.patienceMs() / 4);
      }
    }

    @Override
    public void onFailure(String url, Status why) {
      noteFailure(url, reasonAndCause(why));
      failures++;
      noteIfRefusal(url, why);
    }
  }

  /** One stream. Once replaced it ignores what it hears. */
  private final class Session implements FirstContact.Owner {
    private final ServerTransport.Stream stream;
    private final long openedMs = scheduler.nowMs();
    private boolean heard;
    private boolean silent;
    private boolean servedWell;

    Session(ServerTransport.Stream stream) {
      this.stream = stream;
    }

    Session(String server) {
      stream =
          !everHeard && failures < servers.count() - 1
              ? new FirstContact(scheduler, transport, server, this)
              : transport.open(server, this);
    }

    /**
     * A lost zone has several servers that never answer, and its leases cannot wait for each twice.
     */
    boolean hasCostABackoff() {
      return !heard && owner.holdsLeases() && scheduler.nowMs() - openedMs >= longestBackoffMs();
    }

    @Override
    public @Nullable String anotherServer() {
      return servers.pickUntried();
    }

    @Override
    public void onServer(String url) {
      server = url;
    }

    @Override
    public void onPassedOver(String url, Status why) {
      noteFailure(url, reasonAndCause(why));
      failures++;
      if (isRefusal(why)) {
        onRefusal(reason(why));
      }
    }

    @Override
    public boolean holdsLeases() {
      return owner.holdsLeases();
    }

    @Override
    public void onMessage(ServerMessage message) {
      if (!equals(session)) {
        return;
      }
      if (!heard) {
        scouts.close();
      }
      heard = true;
      silent = false;
      everHeard = true;
      if (message.getBehind()) {
        onSlowness();
      }
      owner.onMessage(message);
      if (moving && message.getQuiet()) {
        reconnect();
      } else if (equals(session)
          && (owner.awaitsRenewal() || (owner.awaitsReport() && !isSlow()))) {
        silence.setIn(silenceMs());
      } else {
        silence.clear();
      }
    }

    @Override
    public void onBreak(Status status) {
      if (!equals(session)) {
        return;
      }
      String url = server;
      fail(reasonAndCause(status));
      noteIfRefusal(url, status);
    }
  }
}

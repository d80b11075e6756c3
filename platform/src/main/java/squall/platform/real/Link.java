package squall.platform.real;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;
import squall.platform.PeerRefusal;

/**
 * The way to one peer for one kind of traffic: a bounded queue, and a connection made when there is
 * something to send. Any thread may send; all else happens on the link's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A void promise reports to exceptionCaught.
final class Link implements PeerConnection.Owner {
  private static final int BATCH_BYTES = 256 << 10;
  private static final int BATCHES_IN_TURN = 8;
  private static final long RETRY_MS = 100;
  private static final long RETRY_AFTER_REFUSAL_MS = 1_000;

  private final PeerNetwork network;
  private final String address;
  private final EventLoop loop;
  private final long maxQueuedBytes;
  private final Queue<Outgoing> queue = new MpscUnboundedAtomicArrayQueue<>(256);
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean drainDue = new AtomicBoolean();
  private final List<Outgoing> batch = new ArrayList<>();
  private final Runnable waker = this::drainSoon;
  private State state = State.IDLE;
  private @Nullable Channel channel;
  private boolean written;
  private volatile @Nullable PeerRefusal refusal;

  private enum State {
    IDLE,
    CONNECTING,
    /** Connecting again at once after the peer hung up, to learn whether it has ended. */
    PROBING,
    REFUSED,
    READY,
    RESTING
  }

  Link(PeerNetwork network, String address, EventLoop loop, long maxQueuedBytes) {
    this.network = network;
    this.address = address;
    this.loop = loop;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** False if the queue is full. Messages sent close together share one write. */
  boolean send(Outgoing message) {
    if (queuedBytes.get() >= maxQueuedBytes) {
      return false;
    }
    queuedBytes.addAndGet(Frames.HEADER_BYTES + message.size());
    queue.add(message);
    WakeUps.wake(waker);
    return true;
  }

  /** Until a call succeeds, or finds nobody there. */
  Optional<PeerRefusal> refusal() {
    return Optional.ofNullable(refusal);
  }

  /** For one that was met in a call from that peer. Any thread may call this. */
  void noteRefusal(PeerRefusal why) {
    refusal = why;
  }

  void opened(Channel opened) {
    channel = opened;
  }

  void failedToConnect(Throwable failure) {
    refusal = null;
    // Netty's timeout is a subclass, and silence proves nothing.
    closed(failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException));
  }

  @Override
  public void ready() {
    state = State.READY;
    refusal = null;
    drain();
  }

  @Override
  public void writable() {
    drainSoon();
  }

  @Override
  public boolean hasWritten() {
    boolean was = written;
    written = false;
    return was;
  }

  @Override
  public void refused(PeerRefusal why) {
    state = State.REFUSED;
    refusal = why;
    network.logRefusal(address, why.reason());
  }

  @Override
  public void closed(boolean byPeer) {
    channel = null;
    if (state == State.READY) {
      connect(byPeer ? State.PROBING : State.CONNECTING);
      return;
    }
    if (state == State.PROBING && byPeer) {
      network.peerEnded(address);
    }
    while (queue.peek() != null) {
      take();
    }
    rest(state == State.REFUSED ? RETRY_AFTER_REFUSAL_MS : RETRY_MS);
  }

  private void drainSoon() {
    if (!drainDue.get() && drainDue.compareAndSet(false, true)) {
      try {
        loop.execute(this::drain);
      } catch (RejectedExecutionException _) {
        // The network has been closed, and a message may always be lost.
      }
    }
  }

  private void drain() {
    drainDue.set(false);
    if (state == State.IDLE && !queue.isEmpty()) {
      connect(State.CONNECTING);
    }
    for (int batches = 0; state == State.READY && !queue.isEmpty(); batches++) {
      Channel open = channel;
      if (open == null || !open.isWritable()) {
        return;
      }
      if (batches == BATCHES_IN_TURN) {
        drainSoon();
        return;
      }
      open.writeAndFlush(nextBatch(open), open.voidPromise());
      written = true;
    }
  }

  private ByteBuf nextBatch(Channel open) {
    int bytes = 0;
    while (bytes < BATCH_BYTES && queue.peek() != null) {
      batch.add(take());
      bytes += Frames.HEADER_BYTES + batch.getLast().size();
    }
    ByteBuf out = open.alloc().ioBuffer(bytes);
    batch.forEach(message -> Frames.write(message, out));
    batch.clear();
    return out;
  }

  private Outgoing take() {
    Outgoing message = queue.remove();
    queuedBytes.addAndGet(-Frames.HEADER_BYTES - message.size());
    return message;
  }

  private void connect(State attempt) {
    state = attempt;
    network.dial(address, loop, this);
  }

  private void rest(long delayMs) {
    state = State.RESTING;
    loop.schedule(
        () -> {
          state = State.IDLE;
          drain();
        },
        delayMs,
        MILLISECONDS);
  }
}

package squall.worker.connection;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import squall.api.Renewal;
import squall.api.RenewalAnswer;
import squall.worker.Alarm;
import squall.worker.Scheduler;

/** Says when to renew, and when a server that confirms no renewals is in doubt. */
public final class Renewals {
  private static final int UNCONFIRMED_TO_DOUBT = 2;

  /** After a miss it renews at least this often, though an overloaded server asks for less. */
  private static final int RETRIES_IN_LEASE = 6;

  /** That of a scout's renewals, whose answers may come after it has become the worker's own. */
  private static final long SPARE_ID = 0;

  private record Sent(long id, long atMs) {}

  private final Scheduler scheduler;
  private final Connection connection;
  private final Runnable onDue;
  private final Alarm beat;
  private final Alarm overdue;

  /** Oldest first. Bounded, since a stream that answers none is left. */
  private final ArrayDeque<Sent> unanswered = new ArrayDeque<>(2);

  private long periodMs;

  /** The longest time between two renewals. If that is over the period, they ride on messages. */
  private long longestGapMs;

  private long sentMs;
  private long nextId = 1;
  private long freshAsOfMs;

  /** When this stream last confirmed a renewal, however late, or else when it was opened. */
  private long confirmedMs;

  /** The cluster's time less the scheduler's. It holds at any server, so it outlasts a stream. */
  private OptionalLong timeLeadMs = OptionalLong.empty();

  private int unconfirmed;
  private boolean due;

  public Renewals(Scheduler scheduler, Connection connection, Runnable onDue) {
    this.scheduler = scheduler;
    this.connection = connection;
    this.onDue = onDue;
    beat = new Alarm(scheduler, this::onBeat);
    overdue = new Alarm(scheduler, this::onOverdue);
  }

  public void onOpen() {
    unanswered.clear();
    overdue.clear();
    unconfirmed = 0;
    freshAsOfMs = scheduler.nowMs();
    confirmedMs = freshAsOfMs;
    renewNow();
  }

  public void stop() {
    beat.clear();
    overdue.clear();
  }

  /** Takes a server's `renew_every_ms` and `renew_within_ms`. */
  public void setPace(long everyMs, long withinMs) {
    long gapMs = Math.max(everyMs, withinMs);
    if (everyMs != periodMs || gapMs != longestGapMs) {
      periodMs = everyMs;
      longestGapMs = gapMs;
      pickPhase();
    }
  }

  /** A message is about to go. A renewal joins it, if that is likely to save one of its own. */
  public void ride() {
    if (!due && longestGapMs > periodMs && scheduler.nowMs() - sentMs >= periodMs / 2) {
      due = true;
      beat.setIn(nextGapMs());
    }
  }

  /** Asks for a renewal in the next message, and returns the ID that it will have. */
  public long renewNow() {
    due = true;
    onDue.run();
    return nextId;
  }

  /**
   * A wait that ends by the next renewal, and differs evenly from machine to machine over a period.
   * It is 0 unless messages gather for a whole period.
   */
  public long untilNextMs(long gatherMs) {
    return gatherMs >= periodMs ? beat.leftMs() * periodMs / Math.max(1, longestGapMs) : 0;
  }

  public boolean isDue() {
    return due;
  }

  /** The cluster's time, as a server has just told it. */
  public void onTime(long timeMs) {
    timeLeadMs = OptionalLong.of(timeMs - scheduler.nowMs());
  }

  /** Notes that a renewal is being sent, and gives it its ID and its date. */
  public Renewal.Builder send(Renewal.Builder renewal) {
    due = false;
    sentMs = scheduler.nowMs();
    unanswered.add(new Sent(nextId, scheduler.nowMs()));
    overdue.setUnlessSet(overdueMs());
    return date(renewal).setId(nextId++);
  }

  public Renewal.Builder date(Renewal.Builder renewal) {
    timeLeadMs.ifPresent(leadMs -> renewal.setDatedMs(scheduler.nowMs() + leadMs));
    return renewal;
  }

  public boolean awaitsAnswer() {
    return !unanswered.isEmpty();
  }

  /**
   * The most time that the next message can have spent on its way or in our socket: it was sent
   * after the last answer, which was sent after its question.
   */
  public long greatestDelayMs() {
    return scheduler.nowMs() - freshAsOfMs;
  }

  public void onAnswer(RenewalAnswer answer) {
    if (answer.getId() == SPARE_ID) {
      return;
    }
    while (!unanswered.isEmpty() && unanswered.getFirst().id() <= answer.getId()) {
      freshAsOfMs = unanswered.removeFirst().atMs();
      if (greatestDelayMs() > connection.patienceMs() / 2) {
        connection.onSlowness();
      }
    }
    if (unanswered.isEmpty()) {
      overdue.clear();
    } else {
      overdue.setIn(overdueMs());
    }
    if (answer.getBusy()) {
      onBusy();
    } else if (answer.getUnconfirmed()) {
      onUnconfirmed(true);
    } else {
      unconfirmed = 0;
      confirmedMs = scheduler.nowMs();
      connection.onServedWell();
    }
  }

  /**
   * A slow partition is as slow through any server. But one that is cut off from a partition may
   * say this too, so only confirmations count.
   */
  private void onBusy() {
    unconfirmed = 0;
    connection.onSlowness();
    if (scheduler.nowMs() - confirmedMs >= connection.leaseMs() * 2 / 5) {
      connection.lookElsewhere();
    }
    retrySoon();
  }

  /** A server that says so, and is not busy, is cut off from a partition. Waiting will not help. */
  private void onUnconfirmed(boolean saidSo) {
    if (++unconfirmed < UNCONFIRMED_TO_DOUBT) {
      renewNow();
    } else if (saidSo) {
      connection.move(connection.patienceMs() / 4);
    } else {
      connection.lookElsewhere();
      retrySoon();
    }
  }

  private void retrySoon() {
    long gapMs = connection.leaseMs() / RETRIES_IN_LEASE;
    beat.setBy(Math.max(scheduler.nowMs(), freshAsOfMs + gapMs));
  }

  /** The server talks, or the connection would have doubted it, but not about our renewal. */
  private void onOverdue() {
    if (overdue.lateMs() > connection.patienceMs() / 4) {
      overdue.setIn(overdueMs());
    } else if (connection.isHeard() && !connection.isSilent()) {
      onUnconfirmed(false);
    }
  }

  /** A little longer than the connection waits in silence, so that it speaks first. */
  private long overdueMs() {
    return connection.silenceMs() * 9 / 8;
  }

  private void onBeat() {
    if (beat.lateMs() > periodMs) {
      // Machines that were paused together wake together.
      pickPhase();
    } else {
      beat.setIn(nextGapMs() - beat.lateMs());
    }
    renewNow();
  }

  private void pickPhase() {
    beat.setIn(1 + scheduler.random().nextLong(periodMs));
  }

  /** Renewals that ride would follow the fleet into waves, so their gaps vary. */
  private long nextGapMs() {
    long spreadMs = (longestGapMs - periodMs) / 2;
    return longestGapMs - (spreadMs == 0 ? 0 : scheduler.random().nextLong(spreadMs));
  }
}

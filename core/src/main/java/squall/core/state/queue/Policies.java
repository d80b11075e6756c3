package squall.core.state.queue;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import squall.api.Limits;
import squall.api.SetQueueRequest;
import squall.core.model.TeamKeys;
import squall.core.proto.LendPermits;
import squall.core.proto.Notice;
import squall.core.proto.PermitTransfer;
import squall.core.proto.QueuePolicy;
import squall.core.proto.Ruling;
import squall.core.proto.SetPolicy;
import squall.core.state.ApplyContext;
import squall.core.state.NoticeOutbox;
import squall.core.state.usage.SlotMeter;

/**
 * Queues' weights, holds and caps, teams and the brake. Partition 0 decides them and tells the
 * rest. If it goes back to an old copy of its log, the partitions that have had later ones tell it.
 */
public final class Policies {
  /** In entries of formats 1 and 2, permits gather while the outbox is longer than this. */
  private static final int SHORT_OUTBOX = 2;

  private static final int MOST_UNDER_WAY = 32;

  private final ApplyContext now;
  private final Queues queues;
  private final NoticeOutbox outbox;
  private final SlotMeter meter;

  /** The number of the last notice here of a setting that somebody made, or 0. */
  private long lastSetting;

  public Policies(
      ApplyContext now, Queues queues, NoticeOutbox outbox, SlotMeter meter, long lastSetting) {
    this.lastSetting = lastSetting;
    this.meter = meter;
    this.now = now;
    this.queues = queues;
    this.outbox = outbox;
  }

  /**
   * Every later setting, and every action on a queue, waits for the policies that are under way. A
   * hold or a release is always taken, since it may be what stops the trouble. Hundreds of those
   * share a trip, so they do not count.
   */
  private boolean mustWait(SetPolicy change) {
    return !change.hasHeld() && outbox.policies() >= MOST_UNDER_WAY;
  }

  /** Whether a change may be made now. */
  public Ruling judge(SetPolicy change) {
    String name = change.getSettings().getName();
    if (mustWait(change)) {
      return Ruling.RULING_SETTINGS_BEHIND;
    }
    if (TeamKeys.isTeam(name) && !change.hasQueuePrefix() && policyOf(name).getName().isEmpty()) {
      return Ruling.RULING_NO_SUCH_TEAM;
    }
    return change.getQueuePrefix().isEmpty()
        ? Ruling.RULING_ACCEPTED
        : judgePrefix(name, change.getQueuePrefix());
  }

  private Ruling judgePrefix(String team, String prefix) {
    List<String> others =
        queues.teams().stream()
            .filter(it -> !it.name.equals(team))
            .map(QueueState::queuePrefix)
            .toList();
    if (others.stream().anyMatch(other -> other.startsWith(prefix) || prefix.startsWith(other))) {
      return Ruling.RULING_TEAMS_OVERLAP;
    }
    return others.size() < Limits.TEAMS ? Ruling.RULING_ACCEPTED : Ruling.RULING_TOO_MANY_TEAMS;
  }

  /** Returns the notice that tells the others, also of its place in the record of actions. */
  public long set(SetPolicy change, long actions) {
    SetQueueRequest settings = change.getSettings();
    QueuePolicy before = policyOf(settings.getName());
    QueuePolicy.Builder policy = before.toBuilder().setName(settings.getName());
    if (settings.hasWeight()) {
      policy.setWeight(settings.getWeight());
    }
    if (change.hasHeld()) {
      policy.setHeld(change.getHeld());
    }
    if (settings.hasMaxRunning() && settings.getMaxRunning() != before.getMaxRunning()) {
      policy.setMaxRunning(settings.getMaxRunning()).setGeneration(outbox.nextSequence());
    }
    if (change.hasQueuePrefix() && change.getQueuePrefix().isEmpty()) {
      policy.clear().setName(settings.getName());
    } else if (change.hasQueuePrefix()
        && !change.getQueuePrefix().equals(before.getQueuePrefix())) {
      policy.setQueuePrefix(change.getQueuePrefix()).setGeneration(outbox.nextSequence());
    }
    adopt(policy.build());
    boolean onlyHeld = now.format >= 6 && !settings.hasWeight() && !settings.hasMaxRunning();
    return outbox.post(
        newSetting()
            .setPolicy(policy)
            .setActions(actions)
            .setOnlyHeld(onlyHeld && change.hasHeld()));
  }

  /** Returns the notice that tells the others. */
  public long setBrake(boolean braked) {
    queues.changeTotals().setBraked(braked);
    return outbox.post(newSetting().setBraked(braked));
  }

  private Notice.Builder newSetting() {
    lastSetting = now.format >= 10 ? outbox.nextSequence() : 0;
    return Notice.newBuilder().setNumber(lastSetting);
  }

  public long lastSetting() {
    return lastSetting;
  }

  /** Returns how many permits the queue's running jobs hold here. */
  public long hearPolicy(Notice notice) {
    QueuePolicy given = notice.getPolicy();
    QueuePolicy own = policyOf(given.getName()).toBuilder().setName(given.getName()).build();
    noteSetting(notice);
    boolean differs = !settingsOf(given).equals(settingsOf(own));
    if (now.partition == Permits.BANK) {
      if (differs && notice.getNumber() > lastSetting) {
        issue(given, notice.getNumber());
      }
      return 0;
    }
    if (differs && isOutdated(notice)) {
      outbox.post(repeated(lastSetting).setTo(Permits.BANK).setPolicy(own));
      QueueState queue = queues.find(given.getName());
      return queue == null ? 0 : queue.permitsHeld();
    }
    return adopt(given);
  }

  public void hearBrake(Notice notice) {
    noteSetting(notice);
    boolean differs = notice.getBraked() != queues.isBraked();
    if (now.partition == Permits.BANK) {
      if (differs && notice.getNumber() > lastSetting) {
        queues.changeTotals().setBraked(notice.getBraked());
        outbox.post(repeated(notice.getNumber()).setBraked(notice.getBraked()));
      }
    } else if (differs && isOutdated(notice)) {
      outbox.post(repeated(lastSetting).setTo(Permits.BANK).setBraked(queues.isBraked()));
    } else {
      queues.changeTotals().setBraked(notice.getBraked());
    }
  }

  /** Notes a notice of a setting that somebody has just made, whatever it changes here. */
  private void noteSetting(Notice notice) {
    lastSetting = notice.getRepeated() ? lastSetting : notice.getNumber();
  }

  private boolean isOutdated(Notice notice) {
    return notice.getRepeated() && notice.getNumber() < lastSetting;
  }

  private static QueuePolicy settingsOf(QueuePolicy policy) {
    return policy.toBuilder().clearGeneration().setWeight(Math.max(1, policy.getWeight())).build();
  }

  private Notice.Builder repeated(long number) {
    return Notice.newBuilder().setNumber(number).setRepeated(now.format >= 10);
  }

  /** At partition 0: tells the others again. */
  public void renewBrake() {
    outbox.post(repeated(lastSetting).setBraked(queues.isBraked()));
  }

  /** The first few queues and pools after a name that have a policy here. */
  public List<String> namesAfter(String name, int limit) {
    return Streams.stream(queues.all())
        .filter(queue -> queue.policy != null && queue.name.compareTo(name) > 0)
        .map(queue -> queue.name)
        .collect(Comparators.least(limit, Comparator.naturalOrder()));
  }

  /** Has partition 0 issue a policy again, with new permits. That one may have lost it. */
  public void renew(String name) {
    if (now.partition != Permits.BANK) {
      outbox.post(Notice.newBuilder().setTo(Permits.BANK).setAskPolicy(name));
      return;
    }
    issue(policyOf(name).toBuilder().setName(name).build(), lastSetting);
  }

  private void issue(QueuePolicy settings, long number) {
    QueuePolicy policy = settings.toBuilder().setGeneration(outbox.nextSequence()).build();
    adopt(policy);
    outbox.post(repeated(number).setPolicy(policy));
  }

  /** Gives up the permits of every cap and pool. Returns whether there were any. */
  public boolean forfeitPermits() {
    List<String> capped =
        Streams.stream(queues.all()).map(queue -> queue.name).filter(this::isCapped).toList();
    capped.forEach(name -> permits(name).forfeit());
    return !capped.isEmpty();
  }

  /** At partition 0, which renews the policies that it knows without being asked. */
  public void tellIfUnknown(String name) {
    if (policyOf(name).getName().isEmpty()) {
      renew(name);
    }
  }

  /** Returns how many permits the queue's running jobs hold here. */
  private long adopt(QueuePolicy policy) {
    QueueState queue = queues.change(policy.getName());
    QueuePolicy before = policyOf(queue.name);
    boolean plain = policy.getWeight() <= 1 && policy.getMaxRunning() == 0 && !policy.getHeld();
    queue.policy = plain && policy.getQueuePrefix().isEmpty() ? null : policy;
    if (!policy.getQueuePrefix().equals(before.getQueuePrefix())) {
      queues.assignTeams(meter::settle);
    }
    if (policy.getMaxRunning() == 0) {
      queue.permits = null;
    } else if (policy.getGeneration() != before.getGeneration()) {
      queue.permits = Permits.underNewCap(now.partition, queue.permitsHeld());
    }
    queues.dropIfIdle(queue);
    return queue.permitsHeld();
  }

  /** Every partition has this policy, and their running jobs held this many permits. */
  public void delivered(QueuePolicy policy, long runningElsewhere) {
    if (isCurrent(policy.getName(), policy.getGeneration())) {
      permits(policy.getName()).settle(policy.getMaxRunning(), runningElsewhere);
    }
  }

  public void lend(LendPermits loan) {
    if (isCapped(loan.getQueue()) && loan.getPassedOverCount() > 0) {
      permits(loan.getQueue()).call(loan.getPassedOverList());
    } else if (isCapped(loan.getQueue()) && loan.getTo() != now.partition) {
      int running = queues.change(loan.getQueue()).permitsHeld();
      permits(loan.getQueue()).lend(loan.getTo(), loan.getCount(), running);
    }
  }

  public void receive(PermitTransfer transfer) {
    if (isCurrent(transfer.getQueue(), transfer.getGeneration())) {
      permits(transfer.getQueue()).receive(transfer.getCount());
    }
  }

  /** Posts the permits that have left since the last entry. */
  public void sendPermits() {
    queues.changedCapped().removeIf(this::send);
  }

  /** Returns whether the queue has none left to send. */
  private boolean send(String name) {
    QueueState queue = queues.find(name);
    if (queue == null || queue.permits == null || queue.permits.outgoing.isEmpty()) {
      return true;
    }
    if (now.format < 3 && outbox.size() >= SHORT_OUTBOX) {
      return false;
    }
    PermitTransfer.Builder transfer =
        PermitTransfer.newBuilder().setQueue(name).setGeneration(policyOf(name).getGeneration());
    queue.permits.outgoing.forEach(
        (to, count) ->
            outbox.post(Notice.newBuilder().setTo(to).setPermits(transfer.setCount(count))));
    queue.permits.outgoing.clear();
    return true;
  }

  private boolean isCapped(String name) {
    QueueState queue = queues.find(name);
    return queue != null && queue.permits != null;
  }

  private boolean isCurrent(String queue, long generation) {
    return isCapped(queue) && policyOf(queue).getGeneration() == generation;
  }

  private Permits permits(String cappedQueue) {
    return Objects.requireNonNull(queues.change(cappedQueue).permits);
  }

  private QueuePolicy policyOf(String name) {
    QueueState queue = queues.find(name);
    return queue == null || queue.policy == null ? QueuePolicy.getDefaultInstance() : queue.policy;
  }
}

package squall.server.lease;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.Credit;
import squall.api.FleetCounts;
import squall.api.Hello;
import squall.api.Inquiry;
import squall.api.Limits;
import squall.api.MakeWay;
import squall.api.Offer;
import squall.api.Order;
import squall.api.ServerMessage;
import squall.api.SetupFailure;
import squall.api.SpeedAdvice;
import squall.api.WorkerMessage;
import squall.api.WorkerStatus;
import squall.core.model.FlatLeases;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.dispatch.Pull;
import squall.server.jobs.input.Checks;
import squall.server.speed.MachineSpeed;

/**
 * One worker's stream at this server. It holds the worker's pull and what it last said of itself,
 * but no leases: those live in the partitions, and outlast it. The front's loop owns it.
 */
public final class Session implements Pull.Taker, Credits.Asker {

  /** The worker repeats those that are dropped. */
  private static final int MOST_INQUIRIES = 1_024;

  final Answers answers;
  private final Sessions sessions;
  private final Hello hello;
  private final Pull pull;
  private final MachineSpeed speed = new MachineSpeed();

  long id;

  /** Of the session that its worker had here when this one began, or 0. */
  long earlierId;

  int placeOnRoll;
  long heardMs;
  boolean pointedAway;
  boolean retired;
  private long renewedMs = Long.MIN_VALUE / 2;

  /** When that renewal was sent. */
  private long aliveAtMs = Long.MIN_VALUE / 2;

  private int renewEveryMs;
  private int renewWithinMs;
  private int gatherMs;
  private int speedEveryMs;
  private int inquiries;
  private long storeWhereabouts;
  private WorkerStatus status = WorkerStatus.getDefaultInstance();

  /** The last offer that was not closed. */
  private Offer offer = Offer.getDefaultInstance();

  // Copied from its hello and status, or a census would wait for memory several times for each.
  private final int slots;
  private final double price;
  private int busySlots;
  private boolean quarantined;
  private boolean leaving;

  private boolean offering;
  private boolean owesQuiet;
  private boolean askedForCredit;
  private Order standingOrder = Order.ORDER_RESUME;
  private @Nullable Consumer<FlatLeases> onRenewal;
  private @Nullable Tails tails;
  private boolean leavesWhenMovable;
  private boolean closed;

  Session(
      Sessions sessions,
      Hello hello,
      int secret,
      StreamObserver<ServerMessage> worker,
      int loopNumber) {
    this.sessions = sessions;
    this.hello = hello;
    slots = hello.getSlots();
    price = hello.getPrice();
    pull = Pull.standing(hello, secret, this);
    answers =
        new Answers(
            sessions.loop, sessions.partitions.beat(), worker, loopNumber, pull::awaitsGrants);
  }

  void hear(WorkerMessage message, Renewer.@Nullable Renewal renewal) {
    if (closed) {
      return;
    }
    heardMs = sessions.loop.nowMs();
    if (renewal != null || message.hasHello()) {
      tellPace();
    }
    if (renewal != null && message.getRenewal().hasDatedMs()) {
      renewal.setDate(message.getRenewal().getDatedMs());
    }
    if (renewal == null ? message.hasHello() : !renewal.isStale()) {
      renewedMs = heardMs;
      aliveAtMs = renewal == null ? heardMs : renewal.sentMs();
    }
    sessions.heard(this);
    if (renewal != null && onRenewal != null) {
      onRenewal.accept(renewal.leases());
      onRenewal = null;
    }
    if (renewal != null) {
      long renewalId = message.getRenewal().getId();
      answers.expect();
      List<Integer> giveWay = sessions.sliceEnds.decide(this, message.getRenewal().getDueList());
      // Or the workers of a slow cluster would go from server to server, and slow it further.
      renewal.onLateConfirmation(late -> answers.next().addRenewals(late));
      renewal.send(
          true,
          answer ->
              answers.answer(false).addRenewals(answer.setId(renewalId).addAllGiveWay(giveWay)));
    }
    if (message.hasStatus()) {
      hear(message.getStatus());
    }
    if (message.hasSpeed()) {
      sessions.speedReports.accept(this, message.getSpeed());
    }
    if (message.hasOffer()) {
      hear(message.getOffer());
    }
    message.getWantedList().forEach(this::ask);
    message.getTailsList().forEach(tail -> tails().answer(tail));
    message.getInquiriesList().forEach(this::inquire);
    if (renewal != null || message.hasStatus() || message.hasOffer()) {
      updatePull();
    }
  }

  private void hear(WorkerStatus now) {
    if (now.getFailedSetupsCount() + status.getFailedSetupsCount() > 0) {
      pull.avoidSetups(
          now.getFailedSetupsList().stream()
              .map(SetupFailure::getSetupKey)
              .filter(key -> !key.isEmpty())
              .collect(toUnmodifiableSet()));
    }

    sessions.busySlots += (long) now.getBusySlots() - status.getBusySlots();
    sessions.statusBytes -= status.getSerializedSize();
    status =
        sessions.statusBytes + now.getSerializedSize() > sessions.inboxLimitBytes
            ? brief(now)
            : now;
    sessions.statusBytes += status.getSerializedSize();
    busySlots = Math.clamp(now.getBusySlots(), 0, Limits.SLOTS);
    quarantined = !now.getQuarantine().isEmpty();
    leaving = now.getLeaving();
  }

  /** For when a whole fleet fails many setups: the outputs that others keep stand for its own. */
  private static WorkerStatus brief(WorkerStatus whole) {
    WorkerStatus.Builder brief =
        whole.toBuilder().setQuarantine(Checks.abridge(whole.getQuarantine()));
    brief.getFailedSetupsBuilderList().forEach(SetupFailure.Builder::clearOutput);
    return brief.build();
  }

  private void hear(Offer now) {
    offering = !now.getClosed();
    owesQuiet = now.getClosed();
    if (offering) {
      if (offer.getSlots() > 0) {
        speed.onFreed(now.getSlots() - offer.getSlots(), heardMs);
      }
      pull.addRoom(
          now.getSlots() - offer.getSlots(),
          now.getMemoryMib() - offer.getMemoryMib(),
          now.getSuspects() - offer.getSuspects());
      for (String name : hello.getResourcesMap().keySet()) {
        pull.addResource(
            name, now.getResourcesOrDefault(name, 0) - offer.getResourcesOrDefault(name, 0));
      }
      offer = now;
    }
  }

  private void inquire(Inquiry inquiry) {
    if (inquiries < MOST_INQUIRIES) {
      inquiries++;
      Calls.whenDone(
          sessions.inquiries.apply(this, inquiry),
          finding -> {
            inquiries--;
            if (!closed) {
              answers.soon().addFindings(finding);
            }
          },
          _ -> inquiries--);
    }
  }

  private void ask(Credit wanted) {
    // Its first request names bytes only if saves wait, as when its last server has died.
    boolean savesWait = !askedForCredit && wanted.getBytes() > 0;
    askedForCredit = true;
    Credit credit = sessions.credits.ask(this, wanted);
    if (credit == null) {
      return;
    }
    // It asks one message ahead, so credit for light saves can ride on the next answer.
    boolean rides =
        credit.getQueue().isEmpty() && (answers.isAwaited() || gatherMs == renewEveryMs);
    rides &= !(savesWait && sessions.partitions.beat().isLarge());
    (rides ? answers.next() : answers.soon()).addCredits(credit);
  }

  /**
   * At once, or the saves would come seconds after the server had found room for them. Light ones
   * may all come, or each that was made meanwhile would cost three more messages.
   */
  @Override
  public void grant(Credit credit) {
    answers.soon().addCredits(credit.getQueue().isEmpty() ? Credits.AMPLE : credit);
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  private void tellPace() {
    answers.gatherMs = sessions.answersGatherMs();
    if (sessions.renewEveryMs() != renewEveryMs
        || sessions.renewWithinMs() != renewWithinMs
        || sessions.gatherMs() != gatherMs
        || sessions.speedEveryMs() != speedEveryMs) {
      boolean renewEveryChanged = sessions.renewEveryMs() != renewEveryMs;
      renewEveryMs = sessions.renewEveryMs();
      renewWithinMs = sessions.renewWithinMs();
      gatherMs = sessions.gatherMs();
      speedEveryMs = sessions.speedEveryMs();
      (renewEveryChanged ? answers.soon() : answers.next())
          .setRenewEveryMs(renewEveryMs)
          .setRenewWithinMs(renewWithinMs)
          .setGatherMs(gatherMs)
          .setSpeedEveryMs(speedEveryMs);
    }
  }

  /** The pull lapses when a renewal is missed, or a dead machine would go on being given jobs. */
  void updatePull() {
    pull.hear(status, sessions.loop.nowMs());
    if (!takesJobs()) {
      sessions.dispatcher.close(pull);
      settled();
    } else if (pull.freeSlots() > 0 || pull.awaitsGrants()) {
      sessions.dispatcher.open(pull, offerLapsesAtMs());
    }
  }

  long lapsesAtMs() {
    return renewedMs + Math.max(renewEveryMs, renewWithinMs) + slackMs();
  }

  /** A job that is granted later to a machine that has vanished would be requeued too late. */
  long offerLapsesAtMs() {
    return Math.min(
        lapsesAtMs() - Math.max(0, renewWithinMs - renewEveryMs) / 2,
        aliveAtMs + sessions.budget.latestStartMs());
  }

  private long slackMs() {
    return Math.max(1_000, renewEveryMs * 2L / 5);
  }

  @Override
  public void take(List<ByteString> leases) {
    if (closed) {
      sessions.handBack(leases);
      return;
    }
    if (busySlots < slots) {
      // A machine that leases ahead keeps its slots busy however long a grant takes.
      sessions.partitions.beat().noteFilled(leases.size());
    }
    tellOfStore();
    answers.add(leases, busySlots == 0);
  }

  /** Its jobs are not to see the store, and it may reach one that has moved. */
  void tellOfStore() {
    if (storeWhereabouts != sessions.store.whereabouts()) {
      storeWhereabouts = sessions.store.whereabouts();
      answers
          .next()
          .setStoreWhereabouts(storeWhereabouts)
          .addAllStoreFolders(sessions.store.localFolders());
    }
  }

  @Override
  public boolean isBackedUp() {
    return answers.areBackedUp();
  }

  @Override
  public boolean handBackIfBackedUp(List<ByteString> leases) {
    boolean backedUp = isBackedUp();
    if (backedUp) {
      sessions.handBack(leases);
    }
    return backedUp;
  }

  @Override
  public void settled() {
    answers.expectNoLease();
    if (owesQuiet && !pull.awaitsGrants()) {
      owesQuiet = false;
      answers.soon().setQuiet(true);
    }
  }

  /** Gives an order unless it already stands. An order to leave or to move is final. */
  public void order(Order order) {
    boolean isFinal = standingOrder == Order.ORDER_LEAVE || standingOrder == Order.ORDER_MOVE;
    boolean hastens = leavesWhenMovable && order == Order.ORDER_LEAVE;
    if (hastens || (order != standingOrder && (!isFinal || order == Order.ORDER_MOVE))) {
      standingOrder = order;
      leavesWhenMovable = false;
      answers.soon().setOrder(order).setWhenMovable(false);
      updatePull();
    }
  }

  /**
   * Advice that shares a message with earlier advice replaces its slowness, and adds to its moves.
   */
  public void advise(SpeedAdvice advice) {
    if (!closed) {
      answers
          .soon()
          .getSpeedAdviceBuilder()
          .setSlowness(advice.getSlowness())
          .addAllMoves(advice.getMovesList());
    }
  }

  public void order(MakeWay order) {
    answers.soon().addMakeWay(order);
  }

  /** Is shown the leases of its next renewal, if one comes. */
  public void onNextRenewal(Consumer<FlatLeases> listener) {
    onRenewal = listener;
  }

  /** Orders it to leave in its own time, unless it has other orders. */
  public void dismissWhenMovable() {
    if (!closed && standingOrder == Order.ORDER_RESUME) {
      order(Order.ORDER_LEAVE);
      leavesWhenMovable = true;
      answers.soon().setWhenMovable(true);
    }
  }

  void pointTo(String url) {
    pointedAway = true;
    answers.next().setEmptierServer(url);
  }

  /** Few workers are ever asked. */
  public Tails tails() {
    if (tails == null) {
      tails = new Tails(sessions.loop, answers, hello.getInstance());
    }
    return tails;
  }

  void close(@Nullable Refusal cause) {
    if (closed) {
      return;
    }
    closed = true;
    answers.close(cause);
    updatePull();
    sessions.remove(this);
  }

  public long id() {
    return id;
  }

  public Hello hello() {
    return hello;
  }

  public double price() {
    return price;
  }

  public WorkerStatus status() {
    return status;
  }

  public void countInto(FleetCounts.Builder sum) {
    sum.setMachines(sum.getMachines() + 1)
        .setIdleMachines(sum.getIdleMachines() + (busySlots == 0 ? 1 : 0))
        .setSlots(sum.getSlots() + slots)
        .setBusySlots(sum.getBusySlots() + busySlots)
        .setQuarantined(sum.getQuarantined() + (quarantined ? 1 : 0))
        .setDraining(sum.getDraining() + (isDraining() ? 1 : 0));
  }

  public MachineSpeed speed() {
    return speed;
  }

  public Pull pull() {
    return pull;
  }

  public boolean takesJobs() {
    return offering && !closed && standingOrder == Order.ORDER_RESUME;
  }

  /** It has not missed a renewal, as far as this server has read. */
  boolean isAlive(long heardUntilMs) {
    return heardUntilMs <= lapsesAtMs();
  }

  /** It was told to take no more jobs, or has said that it will not. */
  public boolean isDraining() {
    return leaving || standingOrder == Order.ORDER_DRAIN || standingOrder == Order.ORDER_LEAVE;
  }

  /** If it goes now, that is by somebody's plan. A reclaim warning is nobody's. */
  boolean isMeantToGo() {
    return status.getIdleExit() || standingOrder == Order.ORDER_DRAIN || isDismissed();
  }

  public boolean isDismissed() {
    return standingOrder == Order.ORDER_LEAVE;
  }

  public boolean isSafeToStop() {
    return isDraining() && !offering && !pull.awaitsGrants() && status.getEmptied();
  }
}

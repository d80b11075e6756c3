package squall.worker;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Ability;
import squall.api.Hello;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.Offer;
import squall.api.Order;
import squall.api.Release;
import squall.api.RenewalAnswer;
import squall.api.ServerMessage;
import squall.api.Tail;
import squall.api.WorkerMessage;
import squall.api.WorkerStatus;
import squall.worker.connection.Connection;
import squall.worker.connection.Renewals;
import squall.worker.connection.ServerTransport;
import squall.worker.lease.Departure;
import squall.worker.lease.HeldLeases;

/**
 * A worker without its processes and sockets: it pulls leases over a {@link ServerTransport}, has a
 * {@link Runner} run them, and reports. It has no thread of its own, so thousands fit in one JVM,
 * on real or simulated time. Call it only on its {@link Scheduler}.
 *
 * <p>Events only change state. One task then gathers all that they left to say into one message.
 */
public final class Worker {
  private static final int BULKY_BYTES = 48 << 10;

  /** A change in load rides on another message if one goes within this time. */
  private static final long STATUS_DELAY_MS = 200;

  /** While it leases ahead no slot waits for a message, so many jobs can share each. */
  private static final long SHORT_JOBS_BEAT_MS = 40;

  /** Unreported jobs, for each slot and overall, beyond which it takes no more. */
  private static final int BACKLOG_FOR_SLOT = 4;

  private static final int BACKLOG = 64;

  /** A server that answers renewals but sits on a report for this long is left. */
  private static final long STUCK_REPORT_MS = 20_000;

  private final WorkerConfig settings;
  private final Scheduler scheduler;
  private final Observer observer;
  private final Connection connection;
  private final Renewals renewals;
  private final Runner runner;
  private final List<Ability> abilities;
  private final HeldLeases claims;
  private final Departure departure;
  private final Alarm idle;
  private final Alarm statusDue;
  private final Alarm beat;

  private @Nullable Offer sentOffer;
  private WorkerStatus sentStatus = WorkerStatus.getDefaultInstance();
  private long instance;
  private int secret;
  private long gatherMs;
  private long statusDelayMs = STATUS_DELAY_MS;
  private long lastNewsMs;
  private boolean greeted;
  private boolean quiet;
  private boolean draining;
  private boolean leavesWhenMovable;
  private boolean idleExit;
  private boolean flushQueued;
  private boolean statusOverdue;
  private boolean gone;
  private boolean lacksStore;
  private List<String> lackedStores = List.of();

  /** Makes a worker that does nothing until it is started. */
  public Worker(
      WorkerConfig settings,
      Scheduler scheduler,
      ServerTransport transport,
      Runner runner,
      Observer observer) {
    this.settings = settings;
    this.scheduler = scheduler;
    this.observer = observer;
    connection = new Connection(scheduler, transport, new Ear(), observer);
    renewals = new Renewals(scheduler, connection, this::flushSoon);
    this.runner = runner;
    abilities = runner.abilities();
    claims = new HeldLeases(settings, scheduler, runner, observer, renewals, this::flushSoon);
    departure = new Departure(scheduler, claims, () -> exit(new Exit.Left()));
    idle = new Alarm(scheduler, this::onIdle);
    beat = new Alarm(scheduler, this::flushSoon);
    statusDue = new Alarm(scheduler, this::onStatusDue);
  }

  public void start() {
    instance = scheduler.random().nextLong();
    secret = scheduler.secret();
    connection.open();
  }

  /**
   * Takes no more jobs, hands back those that it has, and exits.
   *
   * @param warning how long the machine has left; zero if that is not known
   */
  public void leave(Duration warning) {
    departure.warn(warning.toMillis());
    claims.sender.hurry();
  }

  /** Leaves at once, on a signal that may have reached the jobs too. */
  public void shutDown() {
    claims.shutdown.onShutdown(true);
    leave(Duration.ZERO);
  }

  /** The same on Ctrl-C, which no init system sends. */
  public void interrupt() {
    claims.shutdown.onShutdown(false);
    leave(Duration.ZERO);
  }

  /** Something has sent TERM to all the jobs, as a shutdown may long before it tells the worker. */
  public void onJobsSignalled() {
    claims.shutdown.onJobsSignalled();
  }

  /** Falls silent for good, as if the machine had vanished. It closes and stops nothing. */
  public void vanish() {
    gone = true;
    connection.abandon();
    renewals.stop();
    idle.clear();
  }

  private void exit(Exit exit) {
    if (!gone) {
      connection.close();
      vanish();
      observer.onExit(exit);
    }
  }

  private void onIdle() {
    observer.onNote("No work for a while: leaving.");
    idleExit = true;
    leave(Duration.ZERO);
  }

  private void onStatusDue() {
    statusOverdue = true;
    flushSoon();
  }

  private void flushSoon() {
    if (!flushQueued && !gone) {
      flushQueued = true;
      scheduler.execute(this::flush);
    }
  }

  private void flush() {
    flushQueued = false;
    if (gone) {
      return;
    }
    if (leavesWhenMovable && (claims.movable() || !claims.runsJobs())) {
      leavesWhenMovable = false;
      obey(Order.ORDER_LEAVE);
    }
    followStore();
    claims.startWaiting();
    claims.blame.setPlans(draining, departure.isAnnounced());
    if (!claims.isEmpty() || (claims.blame.pending() > 0 && !departure.isAnnounced())) {
      idle.clear();
    } else if (departure.isAnnounced()
        && (quiet || !connection.isOpen() || connection.isSilent())) {
      if (quiet) {
        // Or its server could not tell this from a broken stream, whose leases live on.
        connection.send(WorkerMessage.newBuilder().setStatus(status()).build(), 0);
      }
      exit(new Exit.Left());
    } else if (settings.idleExit().isPositive() && !departure.isAnnounced()) {
      idle.setUnlessSet(settings.idleExit().toMillis());
    }
    if (claims.lookahead.slots() > 0 && scheduler.nowMs() < lastNewsMs + SHORT_JOBS_BEAT_MS) {
      beat.setBy(lastNewsMs + SHORT_JOBS_BEAT_MS);
      return;
    }
    if (connection.isOpen()) {
      sendNews();
    }
    claims.blame.inquiries().clear();
  }

  /** A server learns what a worker can do only when it connects. */
  private void followStore() {
    if (runner.lacksStore() != lacksStore) {
      lacksStore = !lacksStore;
      observer.onNote(
          lacksStore
              ? "This machine cannot reach the store, so it takes no jobs that need it."
              : "Taking jobs that need the store again.");
      connection.move(connection.patienceMs());
    }
    List<String> lacked = runner.lackedStores();
    if (!lacked.equals(lackedStores)) {
      lackedStores = lacked;
      observer.onNote(
          lacked.isEmpty()
              ? "Taking jobs that read from earlier stores again."
              : "This machine cannot reach an earlier store, so it takes no jobs that read there.");
      connection.move(connection.patienceMs());
    }
  }

  private void sendNews() {
    Offer offer = claims.capacity.offer(takesJobs() ? claims.slotsToOffer(roomInBacklog()) : 0);
    boolean newOffer = sentOffer == null || !offer.equals(sentOffer);
    quiet &= !newOffer;
    WorkerStatus status = status();
    boolean newStatus = !status.equals(sentStatus);
    if (!newOffer
        && !renewals.isDue()
        && !claims.speed.isUrgent()
        && !claims.sender.isDue()
        && claims.blame.inquiries().isEmpty()
        && !(newStatus && statusOverdue)) {
      timeStatus(status);
      return;
    }
    lastNewsMs = scheduler.nowMs();
    WorkerMessage.Builder message = WorkerMessage.newBuilder();
    claims.blame.inquiries().forEach(message::addInquiries);
    if (!greeted) {
      greeted = true;
      message.setHello(hello()).setSecret(secret);
    }
    renewals.ride();
    if (renewals.isDue()) {
      claims.addTo(renewals.send(message.getRenewalBuilder()));
    }
    claims.speed.addTo(message);
    if (newOffer) {
      sentOffer = offer;
      message.setOffer(offer);
    }
    if (newStatus) {
      sentStatus = status;
      message.setStatus(status);
    }
    timeStatus(status);
    WorkerMessage.Builder reports = WorkerMessage.newBuilder();
    long unansweredBytes = claims.sender.fill(reports);
    if (message.hasRenewal() && unansweredBytes > BULKY_BYTES && reports.getReportsCount() > 0) {
      // A server that is short of memory turns large messages away, and must still hear this.
      connection.send(message.build(), unansweredBytes);
      message.clear();
    }
    connection.send(message.mergeFrom(reports.build()).build(), unansweredBytes);
  }

  private WorkerStatus status() {
    WorkerStatus.Builder status = WorkerStatus.newBuilder();
    claims.blame.restraint.describe(status);
    return status
        .setBusySlots(claims.capacity.busySlots())
        .putAllBusyResources(claims.capacity.busyResources())
        .setQuarantine(claims.quarantine())
        .setProvisionalFailures(claims.blame.provisionalFailures())
        .setLeaving(draining || departure.isAnnounced())
        .setIdleExit(idleExit)
        .addAllFailedSetups(claims.failedSetups.all())
        .setSetupSlots(claims.setups.slots())
        .setProgress(claims.setups.progress())
        .addAllPassedSetups(claims.setups.passed())
        .setMovable(claims.movable())
        .addAllPreemptible(
            claims.throttle.slots() < settings.slots() || status.getOnlySecondRuns()
                ? List.of()
                : claims.evictions.preemptible())
        .setEmptied(
            quiet && claims.isEmpty() && (claims.blame.pending() == 0 || departure.isAnnounced()))
        .build();
  }

  /** Sees to it that a changed status is sent before long. `movable` can wait for a renewal. */
  private void timeStatus(WorkerStatus status) {
    statusOverdue = false;
    if (status.toBuilder().setMovable(sentStatus.getMovable()).build().equals(sentStatus)) {
      statusDue.clear();
    } else {
      statusDue.setUnlessSet(statusDelayMs);
    }
  }

  /** A worker may soon leave a server that is slow to answer, and would strand its grants. */
  private boolean takesJobs() {
    return connection.everHeard()
        && !draining
        && !departure.isAnnounced()
        && !connection.isMoving()
        && !connection.isSilent()
        && roomInBacklog() > 0;
  }

  private int roomInBacklog() {
    return BACKLOG + BACKLOG_FOR_SLOT * settings.slots() - claims.backlog();
  }

  private Hello hello() {
    return Hello.newBuilder()
        .setProtocol(Limits.WORK_PROTOCOL)
        .setWorker(settings.name())
        .setInstance(instance)
        .setSlots(settings.slots())
        .setMemoryMib(settings.memoryMib())
        .putAllLabels(settings.labels())
        .addAllSecrets(settings.secrets())
        .putAllResources(settings.resourceCounts())
        .addAllAbilities(
            abilities.stream().filter(it -> !lacksStore || it != Ability.ABILITY_FILES).toList())
        .setDedicated(settings.dedicated())
        .addAllLackedStores(lackedStores)
        .setPrice(settings.price())
        .setReconnect(connection.everHeard())
        .setVersion(Release.VERSION)
        .build();
  }

  private void admit(Lease lease) {
    connection.learnLease(lease.getTtlMs());
    claims.admit(lease, renewals.greatestDelayMs() > lease.getTtlMs() / 2);
  }

  private void obey(Order order) {
    switch (order) {
      case ORDER_DRAIN -> draining = true;
      case ORDER_RESUME -> draining = false;
      case ORDER_LEAVE -> {
        observer.onNote("The cluster is draining or consolidating this machine: leaving.");
        leave(Duration.ZERO);
      }
      case ORDER_MOVE -> connection.move(quiet ? 0 : connection.patienceMs());
      case ORDER_UNSPECIFIED, UNRECOGNIZED -> {}
    }
  }

  /** Hears from the connection. */
  private final class Ear implements Connection.Owner {
    @Override
    public void onOpen() {
      greeted = false;
      quiet = false;
      // The next server repeats an order to drain if it still stands.
      draining = false;
      leavesWhenMovable = false;
      sentOffer = null;
      sentStatus = WorkerStatus.getDefaultInstance();
      claims.capacity.onOpen();
      claims.sender.onOpen();
      claims.speed.onOpen();
      renewals.onOpen();
      claims.questions.onNewStream();
    }

    @Override
    public void onMessage(ServerMessage message) {
      if (message.getRenewEveryMs() > 0) {
        renewals.setPace(message.getRenewEveryMs(), message.getRenewWithinMs());
        gatherMs = message.getGatherMs();
        statusDelayMs = Math.max(STATUS_DELAY_MS, Math.max(gatherMs, message.getRenewWithinMs()));
        claims.speed.setPeriod(message.getSpeedEveryMs());
        // Where renewals ride, a save that begins the wait sits out all of it, and needs a margin.
        claims.sender.setGather(message.getRenewWithinMs() > 0 ? gatherMs * 7 / 8 : gatherMs);
      }
      for (int i = 0; i < message.getAcceptedCount(); i++) {
        claims.sender.onAccepted(message.getAccepted(i));
      }
      message.getRejectedList().forEach(claims.sender::onRejected);
      message.getCreditsList().forEach(claims.sender::onCredit);
      message.getFindingsList().forEach(claims::onFinding);
      message.getStoreFoldersList().forEach(runner::hideStore);
      if (message.getStoreWhereabouts() != 0) {
        runner.onStoreAt(message.getStoreWhereabouts());
      }
      // Before the answers to renewals, which say nothing of the age of what came with them.
      message.getLeasesList().forEach(Worker.this::admit);
      if (message.hasTimeMs()) {
        renewals.onTime(message.getTimeMs());
      }
      for (RenewalAnswer answer : message.getRenewalsList()) {
        renewals.onAnswer(answer);
        claims.onRenewed(answer);
      }
      if (message.hasSpeedAdvice()) {
        claims.speed.onAdvice(message.getSpeedAdvice());
      }
      message.getMakeWayList().forEach(it -> claims.evictions.order(it, renewals.renewNow()));
      for (Tail question : message.getTailsList()) {
        claims.questions.answer(
            question, it -> connection.send(WorkerMessage.newBuilder().addTails(it).build(), 0));
      }
      quiet |= message.getQuiet() && sentOffer != null && sentOffer.getClosed();
      leavesWhenMovable |= message.getWhenMovable();
      obey(message.getWhenMovable() ? Order.ORDER_DRAIN : message.getOrder());
      if (!message.getEmptierServer().isEmpty() && !departure.isAnnounced()) {
        connection.consider(message.getEmptierServer());
      }
      if (isReportStuck(message)) {
        connection.move(connection.patienceMs());
      }
      flushSoon();
    }

    /** A server that is slow with renewals too will get to it. */
    private boolean isReportStuck(ServerMessage message) {
      return message.getRenewalsCount() > 0
          && !connection.isSlow()
          && claims.sender.longestWaitMs() - renewals.greatestDelayMs() > STUCK_REPORT_MS;
    }

    @Override
    public void onRefused(String reason, boolean forALease) {
      // After a lease, what it still has to report would be stale.
      if (claims.isEmpty() || (forALease && !claims.runsJobs())) {
        exit(new Exit.Refused(reason));
      }
    }

    @Override
    public void onChange() {
      flushSoon();
    }

    @Override
    public WorkerMessage spareRenewal(boolean first) {
      WorkerMessage.Builder message = WorkerMessage.newBuilder();
      claims.addLeasesTo(renewals.date(message.getRenewalBuilder()));
      if (first) {
        message
            .setHello(hello())
            .setSecret(secret)
            .setStatus(status().toBuilder().clearPreemptible().clearEmptied());
      }
      return message.build();
    }

    @Override
    public void onTime(long timeMs) {
      renewals.onTime(timeMs);
    }

    @Override
    public boolean awaitsRenewal() {
      return renewals.awaitsAnswer();
    }

    @Override
    public boolean awaitsReport() {
      return claims.sender.awaitsAnswer();
    }

    @Override
    public long unhurriedMs() {
      return claims.isEmpty() || departure.isAnnounced() ? 0 : renewals.untilNextMs(gatherMs);
    }

    @Override
    public boolean holdsLeases() {
      return claims.size() > 0;
    }
  }
}

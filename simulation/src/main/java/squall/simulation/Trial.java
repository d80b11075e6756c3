package squall.simulation;

import com.google.common.collect.Multiset;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.replication.Tuning;
import squall.simulation.check.Check;
import squall.simulation.check.History;
import squall.simulation.check.SpinWatch;
import squall.simulation.client.Archivist;
import squall.simulation.client.Campaign;
import squall.simulation.client.Fate;
import squall.simulation.client.Flooder;
import squall.simulation.client.Follower;
import squall.simulation.client.Pipeline;
import squall.simulation.client.Reader;
import squall.simulation.client.SimWorker;
import squall.simulation.client.Steerer;
import squall.simulation.client.Tidier;
import squall.simulation.client.UnrulyWorker;
import squall.simulation.cluster.Backup;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;
import squall.simulation.fault.Fault;
import squall.simulation.fault.Nemesis;

/** One seed's run: a storm of faults under load, then a calm in which every job must end. */
final class Trial {
  private static final int READ_GAP_MS = 40;
  private static final int RESCUE_SLOTS = 48;
  private static final int LAST_SUBMISSIONS_MS = 3_000;
  private static final int LAST_CALL_MS = 10_000;
  private static final int REFUSED_FOR_GOOD_MS = 60_000;

  /** What a run came to. It has a failure if a check failed, or if the simulation itself threw. */
  record Verdict(
      long seed, @Nullable Throwable failure, long fingerprint, Multiset<String> tallies) {}

  private final Plan plan;
  private final Simulation simulation;
  private final Stage stage;
  private final Wire wire;
  private final Campaign campaign;
  private final Steerer steerer;
  private final Archivist archivist;
  private final @Nullable PrintStream story;
  private final List<SimWorker> workers = new ArrayList<>();
  private final List<UnrulyWorker> unruly = new ArrayList<>();

  private Trial(long seed, @Nullable PrintStream story) {
    plan = Plan.of(seed);
    simulation = new Simulation(seed, plan.setup(), story);
    stage = simulation.stage();
    wire = simulation.wire();
    campaign = new Campaign(stage, wire, simulation.submitter());
    steerer = new Steerer(stage, wire, simulation.submitter());
    archivist = new Archivist(stage, simulation.servers());
    this.story = story;
  }

  static Verdict run(long seed, @Nullable PrintStream story) {
    Trial trial = new Trial(seed, story);
    Throwable failure = null;
    try {
      trial.play();
    } catch (AssertionError | RuntimeException e) {
      failure = e;
    }
    var trace = trial.stage.trace();
    trial.simulation.servers().closeBooks();
    trace.count("steps", trial.stage.world().steps());
    trace.count("simulated seconds", trial.stage.nowMs() / 1000);
    return new Verdict(seed, failure, trace.fingerprint(), trace.tallies());
  }

  private void play() {
    stage.trace().note("%s", plan);
    SpinWatch.start(stage.world(), stage.trace());
    Follower follower =
        plan.following() ? new Follower(stage, new Wire(stage, simulation.servers())) : null;
    Nemesis nemesis = new Nemesis(stage, simulation.servers(), workers);
    startWorkers();
    startUsers();
    nemesis.unleash(plan.faults(), plan.faultGapMs());
    simulation.runFor(plan.stormMs());

    nemesis.heal();
    wire.setMishapChance(0);
    unruly.forEach(UnrulyWorker::stop);
    if (plan.steering() && plan.setup().smallQueuesAtOnce() && stage.oneIn(2)) {
      cancelAQueueUnderAFault(nemesis);
    }
    workers.add(new SimWorker(stage, simulation.servers(), RESCUE_SLOTS));
    simulation.await("the last repair", () -> nemesis.isDone() && steerer.isIdle());
    waiveDeclaredLosses(nemesis);
    if (plan.lastingFault()) {
      workDespiteOneServer(nemesis);
    }
    simulation.awaitEnd(campaign.withheldMs());
    if (stage.oneIn(3)) {
      nemesis.cause(Fault.POWER_LOSS_EVERYWHERE);
    }
    simulation.verify();
    List<String> notifying = campaign.notifying();
    simulation.await(
        "the webhook", () -> notifying.stream().allMatch(stage.audit().webhooks()::knowsEndOf));
    simulation.await("the last delivery", () -> simulation.truth().webhookEvents() == 0);
    if (follower != null) {
      simulation.await("the cursor", () -> follower.seen() == simulation.truth().submitted());
    }
    simulation.await("the backup", archivist::isIdle);
    if (!archivist.backups().isEmpty()) {
      Backup backup = stage.any(archivist.backups());
      restore(backup);
      restore(backup);
    }
    if (stage.oneIn(10)) {
      deleteAllUnderFaults(nemesis);
    }
    // Builds could fill a limited backlog, and their own tests would then be refused for ever.
    if (plan.setup().backlogLimit() == 0 && stage.oneIn(4)) {
      deleteWhileOthersRun(nemesis);
    }
    if (plan.pipelines()) {
      runPipelinesUnderFaults(nemesis);
    }
    if (plan.files()) {
      new FilesTrial(simulation, nemesis).play();
    } else if (plan.caps() && plan.setup().hasRoomForManyLanes()) {
      DeviceSqueeze.play(simulation);
    }
    if (plan.pipelines() && plan.setup().hasRoomForManyLanes()) {
      new GateTrial(simulation, nemesis).play();
    }
  }

  /** Any other mark of a loss is false, and shows in the dependants that it holds back. */
  private void waiveDeclaredLosses(Nemesis nemesis) {
    if (nemesis.declaredALoss()) {
      steerer.waiveLosses(simulation.truth()::mayLackRuns);
    }
  }

  private void runPipelinesUnderFaults(Nemesis nemesis) {
    wire.setMishapChance(plan.mishapChance() / 10);
    List<Pipeline> pipelines = Stream.of("p", "q").map(n -> new Pipeline(stage, wire, n)).toList();
    BooleanSupplier done = () -> pipelines.stream().allMatch(Pipeline::isDone);
    for (int i = 0; i < 6 && !done.getAsBoolean(); i++) {
      simulation.runFor(stage.between(0, 2_000));
      nemesis.cause(stage.any(List.of(Fault.CRASH_MID_WRITE, Fault.ISOLATED_SERVER)));
    }
    if (!plan.setup().hasRoomForManyLanes()) {
      // A pipeline runs nothing until five steps are in, and settings may leave no room for those.
      stage.after(
          REFUSED_FOR_GOOD_MS,
          () -> {
            if (pipelines.stream().anyMatch(Pipeline::isStarting)
                && pipelines.stream().allMatch(it -> it.isDone() || it.isStarting())) {
              steerer.liftAllCaps();
            }
          });
    }
    simulation.await("the reports", done);
  }

  /** Whatever was on its way at the cut must still arrive, or some job would never end. */
  private void restore(Backup backup) {
    Setup setup = plan.setup().withServers(plan.setup().replicas() + stage.between(0, 2));
    Simulation next = simulation.restored(backup, setup, story);
    stage.trace().count("unfinished jobs restored", next.truth().unfinished());
    Campaign.TEAMS.forEach(next.stage().audit().starts()::expectTeam);
    next.awaitHealthy();
    next.compareReplicas();
    stage.trace().require(next.truth().running() == 0, Check.BACKUP, "A lease was restored.");
    stage.trace().throwIfBreached();
    Steerer successor = new Steerer(next.stage(), next.wire(), next.submitter());
    successor.releaseAll();
    // The other pools must go on with the permits that they had.
    Campaign.POOLS.stream()
        .filter(pool -> plan.caps() && next.truth().poolSize(pool, 0) == 0)
        .forEach(successor::sizePool);
    var _ = new SimWorker(next.stage(), next.servers(), RESCUE_SLOTS);
    next.awaitEnd(campaign.withheldMs());
    next.compareReplicas();
  }

  private void deleteWhileOthersRun(Nemesis nemesis) {
    wire.setMishapChance(plan.mishapChance());
    List<Tidier> tidiers =
        Stream.of("a", "b", "c").map(n -> new Tidier(stage, wire, n, 4)).toList();
    for (int i = 0; i < 3; i++) {
      simulation.runFor(stage.between(0, 300));
      nemesis.cause(stage.any(List.of(Fault.CRASH_MID_WRITE, Fault.ISOLATED_SERVER)));
    }
    simulation.await("the pipelines", () -> tidiers.stream().allMatch(Tidier::isDone));
  }

  private void cancelAQueueUnderAFault(Nemesis nemesis) {
    // One that is refused for room waits for the jobs before it, and those perhaps for a waiver.
    simulation.await("the storm's repairs", nemesis::isDone);
    waiveDeclaredLosses(nemesis);
    simulation.await(
        "the last submissions",
        Simulation.PATIENCE_MS + campaign.withheldMs(),
        simulation.submitter()::isIdle);
    steerer.cancelAnyQueue();
    simulation.runFor(stage.between(0, 300));
    nemesis.cause(
        stage.any(List.of(Fault.CRASH_MID_WRITE, Fault.DISK_LOSS, Fault.POWER_LOSS_EVERYWHERE)));
    simulation.await("the cancel", () -> wire.isIdle() && nemesis.isDone());
  }

  private void deleteAllUnderFaults(Nemesis nemesis) {
    // A late repeat of a submission would make its jobs anew, once its key is free.
    simulation.runFor(plan.setup().leaseMs() + LAST_CALL_MS);
    steerer.deleteAll();
    for (Fault fault : List.of(Fault.CRASH_MID_WRITE, Fault.DISK_LOSS, Fault.ISOLATED_SERVER)) {
      simulation.runFor(stage.between(0, 20));
      nemesis.cause(fault);
    }
    simulation.await("the deletions", () -> wire.isIdle() && nemesis.isDone());
    steerer.waiveAndDelete(simulation.truth()::awaitsWaiver);
    simulation.await("the deletions that needed a waiver", wire::isIdle);
    simulation.verifyEmpty();
  }

  /** Healing everything would hide a cluster that needs all its servers to make progress. */
  private void workDespiteOneServer(Nemesis nemesis) {
    // A status may be two pulses old, and so miss a member that was replaced as the storm ended.
    simulation.awaitHealthy();
    simulation.runFor(3 * Tuning.PULSE_MS);
    simulation.awaitHealthy();
    if (stage.oneIn(2)) {
      nemesis.rebootAny();
      simulation.awaitServing();
    }
    nemesis.breakOneServerForGood();
    long untilMs = stage.nowMs() + LAST_SUBMISSIONS_MS;
    stage.repeat(LAST_SUBMISSIONS_MS / 5, () -> stage.nowMs() < untilMs, campaign::submitAny);
    simulation.runFor(LAST_SUBMISSIONS_MS);
    simulation.awaitEnd(campaign.withheldMs());
    nemesis.heal();
  }

  private void startWorkers() {
    for (int i = 0; i < plan.workers(); i++) {
      workers.add(new SimWorker(stage, simulation.servers(), stage.between(2, 8)));
    }
    if (plan.brokenMachine()) {
      workers.add(new SimWorker(stage, simulation.servers(), stage.between(2, 8)));
      int failMs = stage.anyScale(5, 2_000);
      workers
          .getLast()
          .breakFor(
              lease -> Campaign.QUEUES.contains(lease.getSpec().getQueue()),
              lease ->
                  new Fate(
                      failMs, 127, lease.getSpec().getRetries() > 0 && lease.getIndex() % 2 == 0));
    }
    if (plan.moves()) {
      workers.add(new SimWorker(stage, simulation.servers(), stage.between(2, 8)));
      workers.getLast().measureStarvation(stage.between(3, 20));
    }
    for (int i = 0; i < plan.unrulyWorkers(); i++) {
      unruly.add(new UnrulyWorker(stage, simulation.servers(), plan.mishapChance()));
    }
  }

  private void startUsers() {
    BooleanSupplier storming = () -> stage.nowMs() < plan.stormMs();

    wire.setMishapChance(plan.mishapChance());
    var _ = new Reader(stage, wire, READ_GAP_MS);
    stage.repeat(plan.submitGapMs(), storming, campaign::submitAny);
    stage.repeat(3 * plan.submitGapMs(), storming, simulation.submitter()::repeatAny);
    if (plan.setup().leaseMs() >= History.SAFE_LEASE_MS || stage.oneIn(4)) {
      campaign.submitOneThatOutlastsALease();
    }
    if (plan.spreadSweep()) {
      stage.after(stage.between(0, plan.stormMs() - 1), campaign::submitSpread);
    }
    if (plan.steering()) {
      stage.repeat(2 * plan.submitGapMs(), storming, steerer::actOnAny);
    }
    if (plan.following()) {
      campaign.addWebhook();
    }
    if (plan.moves()) {
      stage.repeat(3 * plan.submitGapMs(), storming, steerer::requeueAny);
      stage.repeat(3 * plan.submitGapMs(), storming, steerer::updateAny);
    }
    if (plan.floods()) {
      Flooder flooder = new Flooder(stage, simulation.servers(), simulation.submitter());
      stage.repeat(plan.stormMs() / 3, storming, flooder::flood);
    }
    if (plan.backups()) {
      stage.repeat(plan.stormMs() / 8, storming, archivist::backUp);
    }
    if (plan.caps()) {
      stage.repeat(4 * plan.submitGapMs(), storming, steerer::capAnyQueue);
    }
    if (plan.teams()) {
      stage.repeat(4 * plan.submitGapMs(), storming, steerer::changeAnyTeam);
    }
    if (plan.caps()) {
      campaign.usePools();
      for (String pool : Campaign.POOLS) {
        stage.after(stage.anyScale(1, plan.stormMs() - 1), () -> steerer.sizePool(pool));
        stage.repeat(8 * plan.submitGapMs(), storming, () -> steerer.sizePool(pool));
      }
    }
  }
}

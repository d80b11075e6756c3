package squall.simulation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;
import squall.simulation.client.Fate;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.cluster.Setup;

/** Machines that may be broken, and tests of which it knows the right verdicts. */
final class JudgedFleet {
  static final String QUEUE = "tests";

  final Lab lab;

  /** Which runs fail on a sound machine. */
  Predicate<Lease> fails = _ -> false;

  /** A passing test takes from half to one and a half times this. */
  int passMs = 4_000;

  int failMs = 10;
  int exitCode = 1;
  boolean savesAsItFails;

  // On sound machines.
  long slotMs;
  long secondRunMs;
  int runs;

  private final Set<String> failedByThemselves = new HashSet<>();
  private final List<String> ids = new ArrayList<>();

  JudgedFleet(long seed) {
    lab = new Lab(seed, Setup.standard(2));
  }

  /** The same tests in every run. */
  static Predicate<Lease> percent(int percent) {
    return lease -> new SplittableRandom(lease.getIndex() * 7L).nextInt(100) < percent;
  }

  SimWorker sound(int slots) {
    SimWorker worker = lab.worker(slots);
    mend(worker);
    lab.sim.runFor(50);
    return worker;
  }

  SimWorker broken(int slots) {
    SimWorker worker = sound(slots);
    spoil(worker);
    return worker;
  }

  SimWorker broken(int slots, Fate ofEachTest) {
    SimWorker worker = sound(slots);
    worker.breakFor(JudgedFleet::isTest, _ -> ofEachTest);
    return worker;
  }

  /** A sound machine that other work fills. It must be the first. */
  SimWorker full(int forMs) {
    SimWorker worker = sound(2);
    var _ = lab.submit(2, Script.lasting(forMs));
    lab.sim.await("a full machine", () -> worker.running() == 2);
    return worker;
  }

  void spoil(SimWorker worker) {
    worker.breakFor(JudgedFleet::isTest, failMs);
  }

  void mend(SimWorker worker) {
    worker.decideFates(this::fate);
  }

  void submit(int tests) {
    submit(tests, _ -> {});
  }

  void submit(int tests, Consumer<SubmitSweepRequest.Builder> settings) {
    Consumer<SubmitSweepRequest.Builder> queued = sweep -> sweep.getJobBuilder().setQueue(QUEUE);
    ids.addAll(lab.submitSweep(tests, Script.lasting(passMs), queued.andThen(settings)).ids());
  }

  /** Brief jobs that pass on any machine, eight a second. */
  void runOtherWork(int seconds) {
    for (int i = 0; i < seconds; i++) {
      var _ = lab.submit(8, Script.lasting(300));
      lab.sim.runFor(1_000);
    }
  }

  void act(Verb verb) {
    ActRequest.Builder request = ActRequest.newBuilder().setVerb(verb);
    request.getSelectorBuilder().setId(Ids.sweepOf(ids.getFirst()));
    var _ = lab.sim.<ActReply>ask((front, to) -> front.jobs().act(request.build(), to)).value();
  }

  /** Returns how long it took, or the limit. */
  long awaitVerdicts(long limitMs) {
    long fromMs = lab.stage.nowMs();
    List<String> open = new ArrayList<>(ids);
    while (!open.isEmpty() && lab.stage.nowMs() - fromMs < limitMs) {
      if (hasEnded(lab.truth.job(open.getLast()))) {
        open.removeLast();
      } else {
        lab.sim.runFor(250);
      }
    }
    return lab.stage.nowMs() - fromMs;
  }

  List<Job> jobs() {
    return ids.stream().map(lab.truth::job).toList();
  }

  /** Those that have no verdict, or not the one that sound machines alone would have given. */
  List<Job> misjudged() {
    return jobs().stream().filter(job -> job.getState() != rightState(job)).toList();
  }

  long quarantined() {
    FleetRequest all = FleetRequest.getDefaultInstance();
    Fleet fleet =
        lab.sim.<Fleet>ask((front, caller) -> front.fleets().getFleet(all, caller)).value();
    return fleet.getTotal().getQuarantined();
  }

  private JobState rightState(Job job) {
    boolean alwaysFails =
        fails.test(Lease.newBuilder().setJobId(job.getId()).setIndex(job.getIndex()).build());
    return alwaysFails || failedByThemselves.contains(job.getId())
        ? JobState.JOB_STATE_FAILED
        : JobState.JOB_STATE_SUCCEEDED;
  }

  private @Nullable Fate fate(Lease lease) {
    if (!isTest(lease)) {
      return null;
    }
    Fate fate =
        fails.test(lease)
            ? new Fate(failMs, exitCode, savesAsItFails)
            : new Fate(passMs / 2 + new SplittableRandom(lease.getIndex()).nextInt(passMs), 0);
    if (fate.exitCode() != 0) {
      failedByThemselves.add(lease.getJobId());
    }
    runs++;
    slotMs += fate.afterMs();
    secondRunMs += lease.getAttempt() > 1 ? fate.afterMs() : 0;
    return fate;
  }

  static boolean isTest(Lease lease) {
    return lease.getSpec().getQueue().equals(QUEUE);
  }

  private static boolean hasEnded(Job job) {
    return job.hasResult() || job.getState() == JobState.JOB_STATE_CANCELLED;
  }
}

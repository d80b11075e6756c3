package squall.simulation;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Counts;
import squall.api.Exported;
import squall.api.JobCounts;
import squall.api.Release;
import squall.api.RerunRequest;
import squall.api.Selector;
import squall.api.SubmitSweepReply;
import squall.api.Verb;
import squall.simulation.check.Check;
import squall.simulation.client.OwnJobs;
import squall.simulation.cluster.Reply;
import squall.simulation.cluster.Stage;
import squall.simulation.fault.Fault;
import squall.simulation.fault.Nemesis;

/**
 * A sweep whose reruns overlap and end in any order, with waivers between, while servers fail. Its
 * gate is held to an account of each test. Then only its latest export may delete it.
 */
final class GateTrial {
  private static final String NAME = "gate";
  private static final int SPREAD = 1_025;
  private static final int SKIP = 77;
  private static final List<Fault> FAULTS =
      List.of(Fault.CRASH_MID_WRITE, Fault.ISOLATED_SERVER, Fault.POWER_LOSS_EVERYWHERE);

  private static final class Account {
    final int index;
    int failures;
    int waived;
    boolean failedLast;

    Account(int index) {
      this.index = index;
    }

    void ended(int exitCode) {
      failedLast = exitCode == SKIP ? failedLast : exitCode != 0;
      failures += exitCode == 1 ? 1 : 0;
    }
  }

  private record Rerun(String id, Account test) {}

  private final Simulation simulation;
  private final Stage stage;
  private final Nemesis nemesis;
  private final OwnJobs own;
  private final int size;
  private final String sweep;
  private final List<Account> tests;
  private final List<String> reruns = new ArrayList<>();
  private final List<Rerun> held = new ArrayList<>();

  GateTrial(Simulation simulation, Nemesis nemesis) {
    this.simulation = simulation;
    this.nemesis = nemesis;
    stage = simulation.stage();
    own = new OwnJobs(stage, simulation.wire(), NAME);
    size = stage.oneIn(6) ? SPREAD : 2;
    tests = IntStream.of(1, size).mapToObj(Account::new).toList();
    sweep = submit();
  }

  void play() {
    int exitCode = stage.between(0, 1);
    run(sweep, size, exitCode);
    tests.getLast().ended(exitCode);
    rerunSome();
    Exported outdated = export();
    rerunSome();
    delete(outdated);
    stage.trace().count("gates held to their runs", 1);
    stage.trace().throwIfBreached();
  }

  private void rerunSome() {
    IntStream.range(0, stage.between(1, 4)).forEach(_ -> holdARerun());
    while (!held.isEmpty()) {
      endARerun();
    }
    judge();
  }

  private void holdARerun() {
    Account test = stage.any(tests);
    Selector.Builder job = select(test).putWhere("state", "succeeded,failed");
    var request = RerunRequest.newBuilder().setKey(own.nextKey()).setSelector(job).build();
    Reply<SubmitSweepReply> reply =
        simulation.ask((front, caller) -> front.jobs().rerun(request, caller));
    reruns.add(reply.value().getId());
    held.add(new Rerun(reruns.getLast(), test));
    var _ = act(own.request(Verb.VERB_HOLD, select(reruns.getLast()))).value();
  }

  private void endARerun() {
    perhapsAFault();
    Rerun rerun = held.remove(stage.between(0, held.size() - 1));
    int exitCode = stage.any(List.of(0, 0, 1, 1, SKIP));
    var _ = act(own.request(Verb.VERB_RELEASE, select(rerun.id))).value();
    run(rerun.id, rerun.test.index, exitCode);
    rerun.test.ended(exitCode);
    if (stage.oneIn(4)) {
      Account test = stage.any(tests);
      var _ = act(own.request(Verb.VERB_WAIVE, select(test)).setReason("known")).value();
      test.waived = test.failures;
    }
  }

  private void judge() {
    Counts gate = count(select(sweep).setWithReruns(true));
    boolean right =
        gate.getFailed() == testsThat(it -> it.failedLast)
            && gate.getSucceeded() == size - gate.getFailed()
            && gate.getWaived() == testsThat(it -> it.failedLast && it.waived == it.failures)
            && gate.getFlaky() == testsThat(it -> !it.failedLast && it.failures > 0);
    stage.trace().require(right, Check.VERDICTS, "%s stands at %s", sweep, gate);
  }

  private void delete(Exported outdated) {
    Selector.Builder queue = Selector.newBuilder().setQueue(NAME);
    Counts before = count(queue);
    perhapsAFault();
    if (!outdated.equals(export())) {
      Reply<ActReply> reply = deleteBy(outdated);
      boolean kept = reply.code() == Status.Code.FAILED_PRECONDITION;
      stage.trace().require(kept, Check.SAVED, "An old export of %s got %s", sweep, reply);
    }
    Reply<ActReply> reply = deleteBy(export());
    stage.trace().require(reply.isOk(), Check.COUNTS, "The export of %s got %s", sweep, reply);
    perhapsAFault();
    Counts after = count(queue);
    boolean marked = after.getDeleteMark() != before.getDeleteMark();
    stage.trace().require(marked, Check.COUNTS, "A delete left no mark in %s", after);
  }

  private Reply<ActReply> deleteBy(Exported export) {
    return act(own.request(Verb.VERB_DELETE, select(sweep)).setExported(export));
  }

  private Exported export() {
    int waived = tests.stream().mapToInt(it -> it.waived).sum();
    return Exported.newBuilder()
        .setApiLevel(Release.API_LEVEL)
        .addAllReruns(reruns)
        .setWaived(waived)
        .build();
  }

  private void perhapsAFault() {
    if (stage.oneIn(4)) {
      stage.after(stage.between(0, 30), () -> nemesis.cause(stage.any(FAULTS)));
    }
  }

  private String submit() {
    var request = own.sweep(own.job(NAME).addSkipOn(SKIP), "1-" + size);
    return simulation.awaitAnswer(done -> own.submit(request, done));
  }

  /** All its other jobs pass. */
  private void run(String id, int index, int exitCode) {
    var _ =
        simulation.<Boolean>awaitAnswer(
            done ->
                own.work(
                    NAME,
                    () -> JobCounts.allEnded(own.counts(id)),
                    each -> each == index ? exitCode : 0,
                    () -> done.accept(true)));
  }

  private Reply<ActReply> act(ActRequest.Builder request) {
    return simulation.ask((front, caller) -> front.jobs().act(request.build(), caller));
  }

  private Counts count(Selector.Builder jobs) {
    return simulation
        .<Counts>ask((front, caller) -> front.jobs().count(jobs.build(), caller))
        .value();
  }

  private long testsThat(Predicate<Account> stand) {
    return tests.stream().filter(stand).count();
  }

  private Selector.Builder select(Account test) {
    return select(sweep).setIndexes(Integer.toString(test.index));
  }

  private static Selector.Builder select(String id) {
    return Selector.newBuilder().setId(id);
  }
}

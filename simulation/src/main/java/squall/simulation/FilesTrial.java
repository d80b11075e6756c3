package squall.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.AdoptStoreRequest;
import squall.api.Done;
import squall.api.ExplainReply;
import squall.api.GetStoreRequest;
import squall.api.Ids;
import squall.api.Input;
import squall.api.JobCounts;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.NewObject;
import squall.api.ObjectRef;
import squall.api.Pin;
import squall.api.RerunRequest;
import squall.api.Selector;
import squall.api.SetStoreRequest;
import squall.api.StoreStatus;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.api.UnpinRequest;
import squall.api.Uploader;
import squall.api.Verb;
import squall.core.model.ObjectName;
import squall.server.call.Calls;
import squall.simulation.check.Check;
import squall.simulation.check.ObjectRules;
import squall.simulation.client.FileWorker;
import squall.simulation.client.Porter;
import squall.simulation.cluster.Reply;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;
import squall.simulation.fault.Fault;
import squall.simulation.fault.Nemesis;

/**
 * Tests with an input, outputs and stored checkpoints, their rerun, and a merge of their outputs
 * that runs only after they are deleted. Servers and the store fail meanwhile, and backups are
 * taken.
 */
final class FilesTrial {
  private static final String TESTS = "files";
  private static final String MERGE = "merge";
  private static final int COLLECTED_MS = 600_000;

  /** A week, and a day for clocks that are behind. */
  private static final Duration BRANCH_HOLD = Duration.ofDays(8);

  /** The last fault's branch may get its marker only at the collector's next round. */
  private static final int MARKED_MS = 30_000;

  private static final int PATIENCE_MS = 3_600_000;
  private static final List<Fault> FAULTS =
      List.of(
          Fault.CRASH_MID_WRITE,
          Fault.ISOLATED_SERVER,
          Fault.PAUSED_SERVER,
          Fault.DISK_LOSS,
          Fault.POWER_LOSS_EVERYWHERE,
          Fault.CLOCK_JUMP);

  private final Simulation simulation;
  private final Stage stage;
  private final Nemesis nemesis;
  private final ObjectRules rules;
  private final List<Runnable> pins = new ArrayList<>();
  private final Set<String> merged = new TreeSet<>();

  /** Every job is deleted in the end, and then no hold but a pin keeps its outputs. */
  private final Set<String> deleted = new TreeSet<>();

  private int keys;
  private boolean storming = true;

  FilesTrial(Simulation simulation, Nemesis nemesis) {
    this.simulation = simulation;
    this.nemesis = nemesis;
    stage = simulation.stage();
    rules = new ObjectRules(stage.trace(), simulation.truth(), stage.bucket());
  }

  void play() {
    var store = SetStoreRequest.newBuilder().setUrl("s3://bucket").build();
    var _ = this.<StoreStatus>ask((front, caller) -> front.objects().setStore(store, caller));
    stage.repeat(15_000, () -> storming, this::causeTrouble);
    FileWorker tester = new FileWorker(stage, simulation.wire(), rules, TESTS, _ -> {});

    int count = stage.between(1, 6);
    String tests = submitTests(count);
    // A merge gets the runs that counted when its wait ended.
    Optional<String> early = stage.oneIn(2) ? Optional.of(submitMerge(tests)) : Optional.empty();
    awaitEnd(tests);
    early.ifPresent(this::awaitFreed);
    String rerun = rerun(tests, count);
    awaitEnd(rerun);
    tester.stop();
    String merge = early.orElseGet(() -> submitMerge(tests));

    for (int index = 1; index <= count; index++) {
      boolean ofRerun =
          early.isEmpty() && simulation.truth().job(Ids.ofSweepJob(rerun, index)).hasResult();
      merged.addAll(rules.outputs(Ids.ofSweepJob(ofRerun ? rerun : tests, index)));
    }
    Runnable letGo = rules.hold(merged);
    delete(tests);
    delete(rerun);
    simulation.runFor(stage.oneIn(2) ? 200_000 : 0);
    FileWorker merger = new FileWorker(stage, simulation.wire(), rules, MERGE, this::checkResolved);
    awaitEnd(merge);
    merger.stop();
    letGo.run();
    delete(merge);

    storming = false;
    stage.bucket().setDown(false);
    simulation.await("the last repair", nemesis::isDone);
    collectAll();
  }

  private void causeTrouble() {
    switch (stage.between(0, 3)) {
      case 0 -> {
        stage.bucket().setDown(true);
        stage.after(stage.anyScale(100, 20_000), () -> stage.bucket().setDown(false));
      }
      case 1 -> {
        if (stage.oneIn(4)) {
          backUp();
        }
      }
      default -> nemesis.cause(stage.any(FAULTS));
    }
  }

  /** Only its pin, and what the jobs name at its cut. */
  private void backUp() {
    simulation
        .wire()
        .<Set<String>>call(
            (front, caller) ->
                Calls.whenDone(
                    front.objects().pins().around("", () -> completedFuture(rules.named())),
                    pinned -> {
                      caller.onNext(pinned.cut());
                      caller.onCompleted();
                    },
                    failure -> caller.onError(Calls.toStatus(failure))),
            reply -> {
              if (reply.isOk()) {
                stage.trace().count("pins", 1);
                pins.add(rules.hold(reply.value()));
              }
            });
  }

  /** If the upload lapses in the storm, it is made again. */
  private String submitTests(int count) {
    while (true) {
      Optional<ObjectRef> input =
          simulation.awaitAnswer(
              done ->
                  new Porter(stage, simulation.wire())
                      .upload(
                          Uploader.getDefaultInstance(),
                          NewObject.newBuilder().setLabel("in"),
                          stored -> done.accept(Optional.of(stored)),
                          () -> done.accept(Optional.empty())));
      if (input.isPresent()) {
        JobSpec.Builder job =
            job(TESTS).setRetries(stage.between(0, 1)).setKeepCheckpoint(stage.oneIn(2));
        job.addInputsBuilder().setName("in").setFiles(Porter.asFiles(input.get()));
        Reply<SubmitSweepReply> reply = simulation.ask(submission(job, count));
        if (reply.isOk()) {
          return watched(reply.value());
        }
      }
    }
  }

  private static JobSpec.Builder job(String label) {
    return JobSpec.newBuilder()
        .addCommand("step")
        .setQueue(TESTS)
        .putRequire(label, "")
        .addOutputs("out");
  }

  private String submitMerge(String tests) {
    JobSpec.Builder job = job(MERGE).addAfterEnded(tests);
    job.addInputs(Input.newBuilder().setName("in").setJob(tests));
    List<Reply<SubmitSweepReply>> replies = new ArrayList<>();
    simulation.wire().insist(submission(job, 1), replies::add);
    // One that is refused for memory waits for the tests, which take their time.
    var _ = simulation.runUntil(() -> !replies.isEmpty() || hasEnded(tests), PATIENCE_MS);
    simulation.await("the merge's submission", () -> !replies.isEmpty());
    return watched(replies.getFirst().value());
  }

  private void awaitFreed(String merge) {
    JobRequest request = JobRequest.newBuilder().setId(Ids.ofSweepJob(merge, 1)).build();
    Wire.Call<ExplainReply> explain = (front, caller) -> front.jobs().explain(request, caller);
    simulation.await(
        "the end of the merge's wait", () -> !ask(explain).getReason().equals("after"));
  }

  private Wire.Call<SubmitSweepReply> submission(JobSpec.Builder job, int count) {
    String key = nextKey();
    var request =
        SubmitSweepRequest.newBuilder()
            .setKey(key)
            .setCallId(key)
            .setJob(job)
            .setIndexes("1-" + count)
            .build();
    return (front, caller) -> front.jobs().submitSweep(request, caller);
  }

  private String rerun(String sweep, int count) {
    String key = nextKey();
    Selector.Builder some =
        Selector.newBuilder().setId(sweep).putWhere("state", "succeeded,failed");
    some.setIndexes("1-" + stage.between(1, count));
    var request = RerunRequest.newBuilder().setKey(key).setCallId(key).setSelector(some).build();
    return watched(ask((front, caller) -> front.jobs().rerun(request, caller)));
  }

  private String watched(SubmitSweepReply sweep) {
    rules.watch(
        IntStream.rangeClosed(1, sweep.getTotal())
            .mapToObj(i -> Ids.ofSweepJob(sweep.getId(), i))
            .toList());
    return sweep.getId();
  }

  private void checkResolved(List<String> objects) {
    stage.trace().count("inputs from deleted sweeps", 1);
    stage
        .trace()
        .require(
            merged.equals(Set.copyOf(objects)),
            Check.OBJECTS,
            "The merge got %s, not %s.",
            objects,
            merged);
  }

  private void awaitEnd(String sweep) {
    long untilMs = stage.nowMs() + PATIENCE_MS;
    while (!hasEnded(sweep) && stage.nowMs() < untilMs) {
      simulation.runFor(1_000);
    }
    simulation.await(sweep, () -> hasEnded(sweep));
  }

  private boolean hasEnded(String sweep) {
    return JobCounts.allEnded(simulation.truth().counts(sweep));
  }

  private void delete(String sweep) {
    rules.named().stream().filter(it -> it.contains(ObjectName.OUTPUTS)).forEach(deleted::add);
    ActRequest.Builder act = ActRequest.newBuilder().setKey(nextKey()).setVerb(Verb.VERB_DELETE);
    ActRequest request = act.setSelector(Selector.newBuilder().setId(sweep)).build();
    var _ = this.<ActReply>ask((front, caller) -> front.jobs().act(request, caller));
  }

  private void collectAll() {
    simulation.runFor(pins.isEmpty() ? 10_000 : COLLECTED_MS / 3);
    rules.requireWhole();
    pins.forEach(Runnable::run);
    StoreStatus store =
        ask(
            (front, caller) ->
                front.objects().getStore(GetStoreRequest.getDefaultInstance(), caller));
    for (Pin pin : store.getPinsList()) {
      UnpinRequest request = UnpinRequest.newBuilder().setId(pin.getId()).build();
      var _ = this.<Done>ask((front, caller) -> front.objects().unpin(request, caller));
    }
    // Otherwise what is deleted after a reboot stays for a week.
    AdoptStoreRequest adopt = AdoptStoreRequest.getDefaultInstance();
    var _ = this.<StoreStatus>ask((front, caller) -> front.objects().adoptStore(adopt, caller));
    awaitCollected(
        () ->
            Stream.concat(
                    deleted.stream().filter(stage.bucket()::has),
                    rules.unclaimed(rules.garbage(rules.lastBranchMs())).stream())
                .toList());
    simulation.runFor(MARKED_MS);
    stage.bucket().age(BRANCH_HOLD);
    awaitCollected(() -> rules.garbage(0));
  }

  private void awaitCollected(Supplier<List<String>> garbage) {
    for (int ms = 0; ms < COLLECTED_MS && !garbage.get().isEmpty(); ms += 10_000) {
      simulation.runFor(10_000);
    }
    stage
        .trace()
        .require(
            garbage.get().isEmpty(), Check.OBJECTS, "The store still holds %s.", garbage.get());
    stage.trace().throwIfBreached();
  }

  private <T> T ask(Wire.Call<T> call) {
    return simulation.ask(call).value();
  }

  private String nextKey() {
    return TESTS + " " + ++keys;
  }
}

package squall.simulation.client;

import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Counts;
import squall.api.Ids;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.api.RerunRequest;
import squall.api.Selector;
import squall.api.SubmitSweepReply;
import squall.api.Verb;
import squall.simulation.check.Check;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;

/**
 * Builds, tests, a step after each test and a report, with skips, waivers and reruns on the way. It
 * keeps its own account of how each test stands, and holds the gate and every dependant to that.
 */
public final class Pipeline {
  private static final int SPREAD = 1_025;
  private static final int SKIP = 77;

  private enum Standing {
    PASSED,
    SKIPPED,
    FAILED,
    WAIVED
  }

  private final Stage stage;
  private final Wire wire;
  private final OwnJobs own;
  private final ArrayDeque<Runnable> steps = new ArrayDeque<>();

  /** By the name of a step. */
  private final Map<String, String> sweeps = new HashMap<>();

  /** By index, from 1. The last test is held until the others have been amended. */
  private final List<Standing> tests = new ArrayList<>();

  private final List<Integer> firstExitCodes;
  private final int size;
  private final int firstPost;
  private final List<ActRequest> waivers = new ArrayList<>();
  private boolean done;

  /** It starts at once, in a queue of this name. */
  public Pipeline(Stage stage, Wire wire, String name) {
    this.stage = stage;
    this.wire = wire;
    own = new OwnJobs(stage, wire, name);
    size = stage.oneIn(4) ? SPREAD : stage.between(2, 6);
    firstPost = stage.oneIn(2) ? 1 : stage.between(Math.max(1, size - 200), size);
    firstExitCodes =
        IntStream.rangeClosed(1, size)
            .mapToObj(_ -> stage.between(1, size) <= 3 ? anyExitCode() : 0)
            .toList();
    firstExitCodes.forEach(code -> tests.add(standing(code)));
    planStart();
    for (int left = stage.between(0, 4); left > 0; left--) {
      steps.add(stage.oneIn(2) ? this::waiveOne : () -> rerunOne(this::next));
    }
    planEnd();
    next();
  }

  public boolean isDone() {
    return done;
  }

  /** Whether it has yet to submit the steps before which it runs no job. */
  public boolean isStarting() {
    return !sweeps.containsKey("report");
  }

  private void next() {
    done = steps.isEmpty();
    if (!done) {
      steps.remove().run();
    }
  }

  private void planStart() {
    steps.add(() -> submit("build", own.job("build"), "1-2"));
    steps.add(() -> submit("lint", own.job("lint"), "1"));
    steps.add(
        () -> {
          JobSpec.Builder test = own.job("tests").addSkipOn(SKIP).setAfter(id("build"));
          submit("tests", test.addAfterAll(Ids.ofSweepJob(id("lint"), 1)), "1-" + size);
        });
    steps.add(
        () -> submit("post", own.job("post").setAfterEach(id("tests")), firstPost + "-" + size));
    steps.add(() -> submitAfterTests("report"));
    steps.add(() -> act(Verb.VERB_HOLD, test(size), this::next));
    steps.add(() -> own.work("post", () -> true, _ -> 0, this::next));
    steps.add(() -> run("build", 0));
    steps.add(() -> own.work("tests", () -> true, _ -> 0, this::next));
    steps.add(() -> run("lint", 0));
    steps.add(() -> run("tests", 1));
    steps.add(() -> run("post", 1));
  }

  private void planEnd() {
    if (stage.oneIn(2)) {
      steps.add(this::rerunAroundTheEnd);
    } else {
      steps.add(() -> endTests(this::next));
    }
    steps.add(() -> run("post", 0));
    steps.add(() -> run("report", 0));
    steps.add(this::repeatAWaiver);
    steps.add(this::judge);
    // The answer that cancels the first of these may still be on its way when the second comes.
    steps.add(() -> submitAfterTests("early"));
    steps.add(() -> waive(selector("tests").setWithReruns(true), IntStream.rangeClosed(1, size)));
    steps.add(() -> submitAfterTests("late"));
    steps.add(() -> run("late", 0));
    steps.add(() -> run("early", 0));
    steps.add(
        () -> {
          expectCancelled("late", 0);
          stage.trace().count("pipelines", 1);
          next();
        });
  }

  private void submitAfterTests(String step) {
    submit(step, own.job(step).addAfterAll(id("tests")).addAfterEnded(id("build")), "1");
  }

  private void submit(String step, JobSpec.Builder job, String indexes) {
    own.submit(
        own.sweep(job, indexes),
        id -> {
          sweeps.put(step, id);
          next();
        });
  }

  private void run(String step, int leftOver) {
    run(step, leftOver, this::next);
  }

  private void run(String step, int leftOver, Runnable then) {
    BooleanSupplier ended =
        () -> {
          Counts counts = own.counts(id(step));
          return counts.getQueued() + counts.getRunning() <= leftOver;
        };
    own.work(step, ended, i -> step.equals("tests") ? firstExitCodes.get(i - 1) : 0, then);
  }

  private void endTests(Runnable then) {
    act(Verb.VERB_RELEASE, test(size), () -> run("tests", 0, then));
  }

  private void waiveOne() {
    int index = anyEndedTest();
    waive(test(index).setWithReruns(true), IntStream.of(index));
  }

  private void waive(Selector.Builder selector, IntStream indexes) {
    indexes
        .filter(index -> tests.get(index - 1) == Standing.FAILED)
        .forEach(index -> tests.set(index - 1, Standing.WAIVED));
    waivers.add(own.request(Verb.VERB_WAIVE, selector).setReason("known").build());
    own.act(waivers.getLast(), _ -> next());
  }

  /** It must not cover what has failed since. */
  private void repeatAWaiver() {
    if (waivers.isEmpty()) {
      next();
    } else {
      own.act(stage.any(waivers), _ -> next());
    }
  }

  private void rerunOne(Runnable then) {
    int index = anyEndedTest();
    rerun(index, rerun -> finishRerun(rerun, index, then));
  }

  /** The report must wait for a rerun that outlasts its original. */
  private void rerunAroundTheEnd() {
    int index = anyEndedTest();
    rerun(
        index,
        rerun -> {
          Selector.Builder whole = Selector.newBuilder().setId(rerun);
          Runnable finish =
              () -> act(Verb.VERB_RELEASE, whole, () -> finishRerun(rerun, index, this::next));
          Runnable tempt = () -> own.work("report", () -> true, _ -> 0, finish);
          act(Verb.VERB_HOLD, whole, () -> endTests(tempt));
        });
  }

  private void rerun(int index, Consumer<String> then) {
    RerunRequest request =
        RerunRequest.newBuilder()
            .setKey(own.nextKey())
            .setSelector(test(index).putWhere("state", "succeeded,failed"))
            .build();
    wire.<SubmitSweepReply>demand(
        "A rerun",
        Check.KEYS,
        (front, caller) -> front.jobs().rerun(request, caller),
        reply -> then.accept(reply.value().getId()));
  }

  private void finishRerun(String rerun, int index, Runnable then) {
    int exitCode = anyExitCode();
    if (exitCode != SKIP) {
      tests.set(index - 1, standing(exitCode));
    }
    own.work(
        "tests",
        () -> JobCounts.allEnded(own.counts(rerun)),
        _ -> exitCode,
        () -> delete(rerun, then));
  }

  private void delete(String rerun, Runnable then) {
    ActRequest request = own.request(Verb.VERB_DELETE, Selector.newBuilder().setId(rerun)).build();
    wire.<ActReply>insist(
        (front, caller) -> front.jobs().act(request, caller),
        reply -> {
          boolean refused = reply.code() == Status.Code.FAILED_PRECONDITION;
          stage.trace().require(refused, Check.COUNTS, "The delete of %s got %s", rerun, reply);
          then.run();
        });
  }

  private void judge() {
    long failedAtFirst =
        firstExitCodes.subList(firstPost - 1, size).stream().filter(code -> code == 1).count();
    expectCancelled("post", failedAtFirst);
    expectCancelled("report", tests.contains(Standing.FAILED) ? 1 : 0);
    Selector folded = selector("tests").setWithReruns(true).build();
    wire.<Counts>demand(
        "A count",
        Check.COUNTS,
        (front, caller) -> front.jobs().count(folded, caller),
        reply -> {
          Counts counts = reply.value();
          boolean right =
              counts.getTotal() == size
                  && counts.getSkipped() == count(Standing.SKIPPED)
                  && counts.getWaived() == count(Standing.WAIVED)
                  && counts.getFailed() == count(Standing.WAIVED) + count(Standing.FAILED);
          stage.trace().require(right, Check.COUNTS, "%s stands at %s", id("tests"), counts);
          next();
        });
  }

  private void expectCancelled(String step, long jobs) {
    long found = own.counts(id(step)).getCancelled();
    stage
        .trace()
        .require(
            found == jobs, Check.MAY_START, "%s had %d cancelled, not %d.", id(step), found, jobs);
  }

  private void act(Verb verb, Selector.Builder target, Runnable then) {
    own.act(own.request(verb, target).build(), _ -> then.run());
  }

  /** One that has failed, more often than not. */
  private int anyEndedTest() {
    int failed = tests.subList(0, size - 1).indexOf(Standing.FAILED) + 1;
    return failed == 0 || stage.oneIn(3) ? stage.between(1, size - 1) : failed;
  }

  private int anyExitCode() {
    return stage.any(List.of(0, 1, SKIP));
  }

  private static Standing standing(int exitCode) {
    return exitCode == 0 ? Standing.PASSED : exitCode == SKIP ? Standing.SKIPPED : Standing.FAILED;
  }

  private long count(Standing standing) {
    return tests.stream().filter(standing::equals).count();
  }

  private Selector.Builder test(int index) {
    return selector("tests").setIndexes(Integer.toString(index));
  }

  private Selector.Builder selector(String step) {
    return Selector.newBuilder().setId(id(step));
  }

  private String id(String step) {
    return sweeps.getOrDefault(step, "");
  }
}

package squall.simulation.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import squall.api.ActRequest;
import squall.api.Counts;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.api.Selector;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;
import squall.simulation.check.Check;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;

/**
 * A pipeline that deletes each build the moment it has ended, while a test still waits for it, and
 * repeats its old actions on later builds. It runs its own jobs, since the history checker takes a
 * job that has gone for one that was lost.
 */
public final class Tidier {
  private static final int SPREAD = 1_025;

  private record Answered(ActRequest request, long changed) {}

  private final Stage stage;
  private final Wire wire;
  private final String name;
  private final OwnJobs own;
  private final List<Answered> answered = new ArrayList<>();
  private int roundsLeft;

  /** It starts at once, in a queue of this name. */
  public Tidier(Stage stage, Wire wire, String name, int rounds) {
    this.stage = stage;
    this.wire = wire;
    this.name = name;
    own = new OwnJobs(stage, wire, name);
    roundsLeft = rounds;
    round();
  }

  public boolean isDone() {
    return roundsLeft == 0;
  }

  private void round() {
    boolean large = stage.oneIn(3);
    own.submit(
        own.sweep(job(name), "1-" + (large ? SPREAD : stage.between(1, 3))),
        build -> repeatAny(build, () -> addTestAndEnd(build, large)));
  }

  /** In either order. A test that comes last has only just been saved when its build is deleted. */
  private void addTestAndEnd(String build, boolean cancel) {
    boolean afterAny = stage.oneIn(3);
    JobSpec.Builder job = job(name + " tests").setAfter(build).setAfterAny(afterAny);
    SubmitSweepRequest request = own.sweep(job, "1");
    Runnable testLast =
        () -> end(build, cancel, () -> own.submit(request, test -> tidy(build, test, afterAny)));
    if (stage.oneIn(2)) {
      // Builds can fill the memory for waiting jobs, and then only their end makes room.
      offer(request, test -> end(build, cancel, () -> tidy(build, test, afterAny)), testLast);
    } else {
      testLast.run();
    }
  }

  private void offer(SubmitSweepRequest request, Consumer<String> done, Runnable noRoom) {
    wire.<SubmitSweepReply>offer(
        "A submission",
        Check.KEYS,
        (front, caller) -> front.jobs().submitSweep(request, caller),
        reply -> done.accept(reply.value().getId()),
        noRoom);
  }

  private void end(String build, boolean cancel, Runnable done) {
    if (cancel) {
      act(Verb.VERB_CANCEL, queue(), done);
    } else {
      work(build, done);
    }
  }

  private void tidy(String build, String test, boolean afterAny) {
    Counts built = own.counts(build);
    boolean mayRun = afterAny || built.getSucceeded() == built.getTotal();
    Runnable judge =
        () -> {
          boolean ran = own.counts(test).getCancelled() == 0;
          stage
              .trace()
              .require(ran == mayRun, Check.MAY_START, "%s ran: %s, after %s", test, ran, built);
          stage
              .trace()
              .require(
                  own.counts(build).getTotal() == 0,
                  Check.FORWARD_ONLY,
                  "%s is not deleted.",
                  build);
          stage.trace().count("builds deleted before their tests", 1);
          if (--roundsLeft > 0) {
            round();
          }
        };
    Selector.Builder target = stage.oneIn(2) ? queue() : Selector.newBuilder().setId(build);
    Runnable delete = () -> act(Verb.VERB_DELETE, target, () -> work(test, judge));
    if (stage.oneIn(2)) {
      repeatAny(build, delete);
    } else {
      delete.run();
    }
  }

  /** An action that was answered before this build existed must leave it alone. */
  private void repeatAny(String build, Runnable done) {
    if (answered.isEmpty()) {
      done.run();
      return;
    }
    Answered first = stage.any(answered);
    Counts before = own.counts(build);
    own.act(
        first.request,
        changed -> {
          Counts after = own.counts(build);
          boolean spared =
              after.getTotal() == before.getTotal()
                  && after.getCancelled() == before.getCancelled();
          stage
              .trace()
              .require(
                  spared && changed == first.changed,
                  Check.KEYS,
                  "A repeat of %s got %d and left %s",
                  first,
                  changed,
                  after);
          done.run();
        });
  }

  private Selector.Builder queue() {
    return Selector.newBuilder().setQueue(name);
  }

  private void act(Verb verb, Selector.Builder target, Runnable done) {
    ActRequest request = own.request(verb, target).build();
    own.act(
        request,
        changed -> {
          answered.add(new Answered(request, changed));
          done.run();
        });
  }

  /** Its label differs in each round. */
  private JobSpec.Builder job(String queue) {
    return own.job("" + roundsLeft).setQueue(queue);
  }

  /** Runs jobs until a sweep has ended. One in five fails. */
  private void work(String sweep, Runnable done) {
    BooleanSupplier ended = () -> JobCounts.allEnded(own.counts(sweep));
    if (ended.getAsBoolean()) {
      done.run();
    } else {
      own.work("" + roundsLeft, ended, _ -> stage.oneIn(5) ? 1 : 0, done);
    }
  }
}

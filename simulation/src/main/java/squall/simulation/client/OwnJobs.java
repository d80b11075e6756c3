package squall.simulation.client;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.CompleteRequest;
import squall.api.Counts;
import squall.api.Done;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.LeaseReply;
import squall.api.LeaseRequest;
import squall.api.Selector;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;
import squall.simulation.check.Check;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;

/**
 * The calls of a user who runs their own jobs, out of the history checker's sight. A label keeps
 * each step's jobs from other workers, and from this one during other steps.
 */
public final class OwnJobs {
  private static final int SLOTS = 128;

  private final Stage stage;
  private final Wire wire;
  private final String name;
  private int keys;

  public OwnJobs(Stage stage, Wire wire, String name) {
    this.stage = stage;
    this.wire = wire;
    this.name = name;
  }

  public JobSpec.Builder job(String step) {
    return JobSpec.newBuilder().addCommand("step").setQueue(name).putRequire(name, step);
  }

  /** With no call ID, a late copy would make a deleted sweep again, which nobody would run. */
  public SubmitSweepRequest sweep(JobSpec.Builder job, String indexes) {
    String key = nextKey();
    return SubmitSweepRequest.newBuilder()
        .setKey(key)
        .setCallId(key)
        .setJob(job)
        .setIndexes(indexes)
        .build();
  }

  public void submit(SubmitSweepRequest request, Consumer<String> done) {
    wire.<SubmitSweepReply>demand(
        "A submission",
        Check.KEYS,
        (front, caller) -> front.jobs().submitSweep(request, caller),
        reply -> done.accept(reply.value().getId()));
  }

  public ActRequest.Builder request(Verb verb, Selector.Builder target) {
    return action(verb, target.build()).setKey(nextKey());
  }

  /** A delete of a queue takes jobs of any age. */
  static ActRequest.Builder action(Verb verb, Selector target) {
    ActRequest.Builder request = ActRequest.newBuilder().setVerb(verb).setSelector(target);
    return verb == Verb.VERB_DELETE && target.getId().isEmpty()
        ? request.setOlderThanMs(0)
        : request;
  }

  /** Gives the number of jobs changed. */
  void act(ActRequest request, Consumer<Long> done) {
    wire.<ActReply>demand(
        "An action",
        Check.KEYS,
        (front, caller) -> front.jobs().act(request, caller),
        reply -> done.accept(reply.value().getChanged()));
  }

  /** Asks for a step's jobs at least once, and runs them until it has done enough. */
  public void work(
      String step, BooleanSupplier enough, IntUnaryOperator exitCodeAt, Runnable done) {
    LeaseRequest.Builder request = LeaseRequest.newBuilder().setWorker(name).setSlots(SLOTS);
    LeaseRequest pull = request.putLabels(name, step).setWaitMs(100).build();
    Runnable again = choice(enough, done, () -> work(step, enough, exitCodeAt, done));
    wire.<LeaseReply>call(
        (front, caller) -> front.leases().acquire(pull, caller),
        reply -> {
          List<Lease> leases = reply.isOk() ? reply.value().getLeasesList() : List.of();
          if (leases.isEmpty()) {
            stage.after(100, again);
          }
          AtomicInteger left = new AtomicInteger(leases.size());
          for (Lease lease : leases) {
            complete(
                lease,
                exitCodeAt.applyAsInt(lease.getIndex()),
                choice(() -> left.decrementAndGet() == 0, again, () -> {}));
          }
        });
  }

  private static Runnable choice(BooleanSupplier test, Runnable then, Runnable otherwise) {
    return () -> (test.getAsBoolean() ? then : otherwise).run();
  }

  private void complete(Lease lease, int exitCode, Runnable done) {
    CompleteRequest result =
        CompleteRequest.newBuilder()
            .setId(lease.getJobId())
            .setEpoch(lease.getEpoch())
            .setExitCode(exitCode)
            .build();
    wire.<Done>insist((front, caller) -> front.leases().complete(result, caller), _ -> done.run());
  }

  public String nextKey() {
    return name + " " + ++keys;
  }

  public Counts counts(String sweep) {
    return stage.audit().truth().counts(sweep);
  }
}

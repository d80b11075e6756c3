package squall.simulation.client;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Done;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobState;
import squall.api.Pool;
import squall.api.Queue;
import squall.api.RemoveTeamRequest;
import squall.api.Selector;
import squall.api.SetPoolRequest;
import squall.api.SetQueueRequest;
import squall.api.SetTeamRequest;
import squall.api.Team;
import squall.api.Verb;
import squall.simulation.check.Check;
import squall.simulation.client.Submission.Receipt;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;

/** A person who cancels, holds and reprioritises jobs, caps queues and sizes pools. */
public final class Steerer {
  /** Of a submission's jobs, in search of one that runs. */
  private static final int LOOKED_AT = 16;

  private final Stage stage;
  private final Wire wire;
  private final Submitter submitter;

  /** One hold at a time in each queue, since a release of many jobs undoes the holds of all. */
  private final Set<String> holding = new HashSet<>();

  private int keys;

  /** One update at a time, so that the last to be answered is the last to take effect. */
  private boolean updating;

  public Steerer(Stage stage, Wire wire, Submitter submitter) {
    this.stage = stage;
    this.wire = wire;
    this.submitter = submitter;
  }

  public boolean isIdle() {
    return holding.isEmpty() && !updating;
  }

  /** Acts on one of the latest submissions, whose jobs are the likeliest to be unfinished. */
  public void actOnAny() {
    List<Receipt> all = submitter.receipts();
    if (all.isEmpty()) {
      return;
    }
    Receipt receipt = all.get(all.size() - stage.anyScale(1, all.size()));
    if (stage.oneIn(4)) {
      failAny();
      return;
    }
    switch (stage.between(1, 5)) {
      case 1 -> cancel(stage.any(receipt.ids()));
      case 2 -> cancelSome(receipt);
      case 3 -> act(Verb.VERB_PRIORITIZE, anyTarget(receipt), () -> {});
      default -> hold(receipt);
    }
  }

  /** Fails a job that runs just now, or all that run of its sweep. Sometimes a cancel follows. */
  private void failAny() {
    List<Receipt> busy =
        submitter.receipts().stream().filter(it -> !running(it).isEmpty()).toList();
    if (busy.isEmpty()) {
      return;
    }
    Receipt receipt = stage.any(busy);
    boolean whole = !receipt.sweep().isEmpty() && stage.oneIn(4);
    String id = whole ? receipt.sweep() : stage.any(running(receipt));
    stage.audit().aborts().mayBeFailed(whole ? receipt.ids() : List.of(id));
    ActRequest request =
        OwnJobs.action(Verb.VERB_FAIL, Selector.newBuilder().setId(id).build())
            .setReason("hung")
            .setKey("act-" + ++keys)
            .build();
    stage.trace().note("asks to fail %s", id);
    wire.<ActReply>demand(
        "Failing " + id,
        Check.ABORTS,
        (front, caller) -> front.jobs().act(request, caller),
        reply -> {
          if (!whole && reply.value().getChanged() == 1) {
            stage.audit().aborts().failed(id);
          }
        });
    if (!whole && stage.oneIn(5)) {
      stage.history().mayBeCancelled(List.of(id));
      stage.after(stage.anyScale(1, 500), () -> cancel(id));
    }
  }

  private List<String> running(Receipt receipt) {
    return receipt.ids().stream()
        .limit(LOOKED_AT)
        .filter(id -> stage.audit().truth().job(id).getState() == JobState.JOB_STATE_RUNNING)
        .toList();
  }

  /** Requeues the running jobs of one of the latest submissions, or of its queue. */
  public void requeueAny() {
    List<Receipt> all = submitter.receipts();
    if (all.isEmpty()) {
      return;
    }
    Receipt receipt = all.get(all.size() - stage.anyScale(1, all.size()));
    // To name a job that may start only once is refused.
    boolean byId =
        receipt.ids().stream()
            .limit(64)
            .noneMatch(id -> stage.audit().truth().job(id).getSpec().getAtMostOnce());
    act(
        Verb.VERB_REQUEUE,
        byId ? anyTarget(receipt) : Selector.newBuilder().setQueue(receipt.queue()).build(),
        () -> {});
  }

  /** Gives more memory to one of the latest submissions, to one of its jobs, or to its queue. */
  public void updateAny() {
    List<Receipt> all = submitter.receipts();
    if (all.isEmpty() || updating) {
      return;
    }
    Receipt receipt = all.get(all.size() - stage.anyScale(1, all.size()));
    Selector target = anyTarget(receipt);
    List<String> ids =
        receipt.ids().contains(target.getId()) ? List.of(target.getId()) : receipt.ids();
    int memoryMib = Campaign.FIRST_MIB + ++keys;
    ActRequest.Builder request = OwnJobs.action(Verb.VERB_UPDATE, target).setKey("act-" + keys);
    request.getChangesBuilder().setMemoryMib(memoryMib);
    stage.trace().note("asks to update %s%s", target.getId(), target.getQueue());
    updating = true;
    wire.<ActReply>demand(
        "An update",
        Check.UPDATES,
        (front, caller) -> front.jobs().act(request.build(), caller),
        _ -> {
          updating = false;
          stage.audit().updates().updated(ids, memoryMib);
        });
  }

  public void capAnyQueue() {
    cap(stage.any(Campaign.QUEUES), stage.oneIn(5) ? 0 : stage.between(2, 6));
  }

  /** Frees the memory that those queues take with no jobs. */
  public void liftAllCaps() {
    stage.trace().count("caps lifted to make room", 1);
    Campaign.QUEUES.forEach(queue -> cap(queue, 0));
  }

  private void cap(String queue, int most) {
    SetQueueRequest request =
        SetQueueRequest.newBuilder().setName(queue).setMaxRunning(most).build();
    wire.<Queue>demand(
        "A cap",
        Check.MAY_START,
        (front, caller) -> front.fleets().setQueue(request, caller),
        _ -> {});
  }

  /** A longer prefix leaves some queue out, so running jobs change their team. */
  public void changeAnyTeam() {
    String name = stage.any(Campaign.TEAMS);
    stage.audit().starts().expectTeam(name);
    if (stage.oneIn(8)) {
      var request = RemoveTeamRequest.newBuilder().setName(name).build();
      wire.<Done>demand(
          "A team's removal",
          Check.MAY_START,
          (front, caller) -> front.fleets().removeTeam(request, caller),
          _ -> {});
      return;
    }
    SetTeamRequest request =
        SetTeamRequest.newBuilder()
            .setName(name)
            .setQueuePrefix(stage.oneIn(4) ? name + "e" : name)
            .setWeight(stage.between(1, 4))
            .setMaxSlots(stage.oneIn(5) ? 0 : stage.between(3, 8))
            .build();
    wire.<Team>demand(
        "A team",
        Check.MAY_START,
        (front, caller) -> front.fleets().setTeam(request, caller),
        _ -> {});
  }

  public void sizePool(String pool) {
    SetPoolRequest request =
        SetPoolRequest.newBuilder().setName(pool).setSize(stage.between(2, 6)).build();
    wire.<Pool>demand(
        "A pool's size",
        Check.MAY_START,
        (front, caller) -> front.fleets().setPool(request, caller),
        _ -> {});
  }

  /** No submission may be under way until this is answered, or it could be cancelled unasked. */
  public void cancelAnyQueue() {
    String queue = stage.any(Campaign.QUEUES);
    List<String> ids =
        submitter.receipts().stream()
            .filter(receipt -> receipt.queue().equals(queue))
            .flatMap(receipt -> receipt.ids().stream())
            .toList();
    if (!ids.isEmpty()) {
      stage.history().mayBeCancelled(ids);
      Selector all = Selector.newBuilder().setQueue(queue).build();
      act(Verb.VERB_CANCEL, all, () -> stage.history().cancelled(ids));
    }
  }

  /** For a restored cluster, which has the keys of another steerer's actions. */
  public void releaseAll() {
    keys = Integer.MAX_VALUE / 2;
    for (String queue : Campaign.QUEUES) {
      Selector all = Selector.newBuilder().setQueue(queue).build();
      act(Verb.VERB_RELEASE, all, () -> act(Verb.VERB_WAIVE_LOSS, all, () -> {}));
    }
  }

  /** Every job must have ended. */
  public void deleteAll() {
    stage.history().beginDeletions();
    for (String queue : Campaign.QUEUES) {
      act(Verb.VERB_DELETE, Selector.newBuilder().setQueue(queue).build(), () -> {});
    }
  }

  /**
   * A queue's delete leaves a sweep that others have asked about, and its reruns, until its loss is
   * waived.
   */
  public void waiveAndDelete(Predicate<String> awaitsWaiver) {
    for (Receipt receipt : submitter.receipts()) {
      if (!receipt.sweep().isEmpty() && awaitsWaiver.test(receipt.sweep())) {
        Selector sweep = Selector.newBuilder().setId(receipt.sweep()).build();
        Selector queue = Selector.newBuilder().setQueue(receipt.queue()).build();
        act(Verb.VERB_WAIVE_LOSS, sweep, () -> act(Verb.VERB_DELETE, queue, () -> {}));
      }
    }
  }

  /** Until then, the dependants of a sweep from before a loss wait, even those yet to come. */
  public void waiveLosses(Predicate<String> mayLackRuns) {
    for (Receipt receipt : submitter.receipts()) {
      if (!receipt.sweep().isEmpty() && mayLackRuns.test(receipt.sweep())) {
        act(Verb.VERB_WAIVE_LOSS, Selector.newBuilder().setId(receipt.sweep()).build(), () -> {});
      }
    }
  }

  /** The reply is checked as a read that follows the cancel. */
  public void cancel(String id) {
    JobRequest request = JobRequest.newBuilder().setId(id).build();
    stage.history().mayBeCancelled(List.of(id));
    wire.<Job>demand(
        "A cancel of " + id,
        Check.SAVED,
        (front, caller) -> front.jobs().cancelJob(request, caller),
        reply -> {
          stage.history().cancelled(List.of(id));
          stage.history().read(reply.value(), stage.nowMs() + 1);
        });
  }

  private void cancelSome(Receipt receipt) {
    if (receipt.sweep().isEmpty()) {
      receipt.ids().forEach(this::cancel);
      return;
    }
    int total = receipt.ids().size();
    int first = stage.anyScale(1, total);
    List<String> ids = receipt.ids().subList(first - 1, total);
    stage.history().mayBeCancelled(ids);
    Selector.Builder some = Selector.newBuilder().setId(receipt.sweep());
    act(
        Verb.VERB_CANCEL,
        some.setIndexes(first == 1 ? "" : first + "-" + total).build(),
        () -> stage.history().cancelled(ids));
  }

  private void hold(Receipt receipt) {
    if (!holding.add(receipt.queue())) {
      return;
    }
    Selector target = anyTarget(receipt);
    String name = target.getId() + target.getQueue();
    Runnable release =
        () -> {
          stage.audit().starts().releasing(name);
          act(Verb.VERB_RELEASE, target, () -> holding.remove(receipt.queue()));
        };
    act(
        Verb.VERB_HOLD,
        target,
        () -> {
          stage.audit().starts().held(name);
          stage.after(stage.anyScale(10, 3_000), release);
        });
  }

  private Selector anyTarget(Receipt receipt) {
    if (stage.oneIn(3)) {
      return Selector.newBuilder().setQueue(receipt.queue()).build();
    }
    boolean oneJob = receipt.sweep().isEmpty() || stage.oneIn(4);
    return Selector.newBuilder().setId(oneJob ? stage.any(receipt.ids()) : receipt.sweep()).build();
  }

  private void act(Verb verb, Selector target, Runnable done) {
    ActRequest request =
        OwnJobs.action(verb, target)
            .setPriority(verb == Verb.VERB_PRIORITIZE ? stage.between(-1, 2) : 0)
            .setReason(verb == Verb.VERB_WAIVE_LOSS ? "All runs are known." : "")
            .setElsewhere(verb == Verb.VERB_REQUEUE && stage.oneIn(2))
            .setKey("act-" + ++keys)
            .build();
    String what =
        "%s %s%s %s".formatted(verb, target.getId(), target.getQueue(), target.getIndexes());
    stage.trace().note("asks to %s", what);
    wire.<ActReply>demand(
        what,
        Check.SAVED,
        (front, caller) -> front.jobs().act(request, caller),
        _ -> {
          stage.trace().note("done: %s", what);
          done.run();
        });
  }
}

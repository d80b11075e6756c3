package squall.simulation.client;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import squall.simulation.check.Check;
import squall.simulation.client.Submission.Receipt;
import squall.simulation.cluster.Reply;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;

/** Sends submissions until their fate is certain, and holds their keys to their word. */
public final class Submitter {
  private record Accepted<T>(Submission<T> submission, Receipt receipt) {}

  private final Stage stage;
  private final Wire wire;
  private final List<Accepted<?>> accepted = new ArrayList<>();
  private int numbers;
  private int offering;

  public Submitter(Stage stage, Wire wire) {
    this.stage = stage;
    this.wire = wire;
  }

  /** For a new submission's key and commands. */
  public int nextNumber() {
    return ++numbers;
  }

  /** Whether it knows the fate of every submission. */
  public boolean isIdle() {
    return offering == 0 && wire.isIdle();
  }

  public List<Receipt> receipts() {
    return accepted.stream().map(Accepted::receipt).toList();
  }

  /** Gives up if its first try is refused, after which its jobs must never exist. */
  public <T> void offer(Submission<T> submission) {
    offering++;
    wire.call(
        submission.call(),
        reply -> {
          offering--;
          if (reply.isOk()) {
            accept(submission, reply);
          } else if (reply.isOverloaded()) {
            stage.trace().count("submissions refused", 1);
          } else {
            submit(submission, _ -> {});
          }
        });
  }

  public <T> void submit(Submission<T> submission, Consumer<Receipt> done) {
    wire.demand(
        "A submission",
        Check.KEYS,
        submission.call(),
        reply -> done.accept(accept(submission, reply)));
  }

  /**
   * Picks an accepted submission, and reruns it if it is a sweep. Returns the tokens of the new
   * jobs.
   */
  List<Long> rerunAny() {
    Accepted<?> original = accepted.isEmpty() ? null : stage.any(accepted);
    if (original == null || original.receipt.sweep().isEmpty()) {
      return List.of();
    }
    offer(Submission.rerun(nextNumber(), original.receipt, original.submission.tokens()));
    return original.submission.tokens();
  }

  /** Sends an accepted submission again, as it was or with other jobs. */
  public void repeatAny() {
    if (!accepted.isEmpty()) {
      repeat(stage.any(accepted));
    }
  }

  public void repeatAll() {
    accepted.forEach(this::repeat);
  }

  private <T> Receipt accept(Submission<T> submission, Reply<T> reply) {
    Receipt receipt = submission.receipt().apply(reply.value());
    List<String> ids = receipt.ids();
    stage.trace().note("accepted %s and %d more", ids.getFirst(), ids.size() - 1);
    stage.trace().count("jobs", ids.size());
    if (!receipt.sweep().isEmpty()) {
      long saved = stage.audit().truth().counts(receipt.sweep()).getTotal();
      stage
          .trace()
          .require(
              saved == submission.tokens().size(),
              Check.SAVED,
              "%s was acknowledged with %d jobs in place.",
              receipt.sweep(),
              saved);
    }
    accepted.add(new Accepted<>(submission, receipt));
    stage.history().accepted(ids, submission.tokens());
    if (submission.mayCancelItself()) {
      stage.history().mayBeCancelled(ids);
    }
    return receipt;
  }

  private <T> void repeat(Accepted<T> first) {
    boolean altered = stage.oneIn(4);
    Submission<T> submission = first.submission();
    wire.call(
        altered ? submission.altered() : submission.call(),
        reply -> {
          boolean right =
              altered
                  ? reply.code() == Status.Code.FAILED_PRECONDITION
                  : reply.isOk() && submission.receipt().apply(reply.value()).equals(first.receipt);
          String id = first.receipt.ids().getFirst();
          stage
              .trace()
              .require(right || reply.isInDoubt(), Check.KEYS, "The key of %s got %s", id, reply);
        });
  }
}

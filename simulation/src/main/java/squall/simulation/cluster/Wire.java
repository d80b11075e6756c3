package squall.simulation.cluster;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.server.front.Front;
import squall.simulation.check.Check;

/**
 * One client's way to the servers. It delays all that it carries, can be cut in either direction,
 * and in bad weather loses single calls or their answers, or delivers them after their deadline.
 */
public final class Wire {
  private static final int DEADLINE_MS = 5_000;
  private static final int MAX_DELAY_MS = 3;
  private static final int MAX_LATE_MS = 8_000;

  /** One call of a service. */
  public interface Call<T> {
    void make(Front front, StreamObserver<T> caller);
  }

  private final Stage stage;
  private final Servers servers;
  private final Gate out = new Gate();
  private final Gate back = new Gate();
  private double mishapChance;
  private int insisting;

  public Wire(Stage stage, Servers servers) {
    this.stage = stage;
    this.servers = servers;
  }

  /** Toward the servers. */
  public Gate out() {
    return out;
  }

  public Gate back() {
    return back;
  }

  /** The chance that a call or an answer is lost or very late. */
  public void setMishapChance(double chance) {
    mishapChance = chance;
  }

  /** Whether every call that it was to {@link #insist} on has been answered. */
  public boolean isIdle() {
    return insisting == 0;
  }

  public <T> void call(Call<T> call, Consumer<Reply<T>> done) {
    call(servers.any(), call, done);
  }

  public <T> void call(SimServer server, Call<T> call, Consumer<Reply<T>> done) {
    Exchange<T> exchange = new Exchange<>(done);
    stage.after(DEADLINE_MS, exchange::timeOut);
    carry(out, () -> exchange.arrive(server, call));
  }

  /** Repeats a call at one server after another, until the answer is not "try again". */
  public <T> void insist(Call<T> call, Consumer<Reply<T>> done) {
    insist(call, _ -> false, done);
  }

  private <T> void insist(Call<T> call, Predicate<Reply<T>> givesUp, Consumer<Reply<T>> done) {
    insisting++;
    call(
        call,
        reply -> {
          if ((reply.isInDoubt() || reply.isOverloaded()) && !givesUp.test(reply)) {
            stage.after(
                stage.between(20, 600),
                () -> {
                  insisting--;
                  insist(call, givesUp, done);
                });
          } else {
            insisting--;
            done.accept(reply);
          }
        });
  }

  /** Insists on a call that no server has a reason to refuse. */
  public <T> void demand(String what, Check check, Call<T> call, Consumer<Reply<T>> done) {
    insist(call, reply -> requireOk(what, check, reply, done));
  }

  /** The same, but it gives up if the seed's small memory for waiting jobs is full. */
  public <T> void offer(
      String what, Check check, Call<T> call, Consumer<Reply<T>> done, Runnable noRoom) {
    Predicate<Reply<T>> givesUp =
        reply -> reply.isShortOfMemoryForWaitingJobs() && !stage.setup().hasRoomForManyLanes();
    insist(
        call,
        givesUp,
        reply -> {
          if (givesUp.test(reply)) {
            noRoom.run();
          } else {
            requireOk(what, check, reply, done);
          }
        });
  }

  private <T> void requireOk(String what, Check check, Reply<T> reply, Consumer<Reply<T>> done) {
    stage.trace().require(reply.isOk(), check, "%s got %s", what, reply);
    if (reply.isOk()) {
      done.accept(reply);
    }
  }

  int drawDelayMs() {
    return stage.between(0, MAX_DELAY_MS);
  }

  private void countShortage(String refusal) {
    if (refusal.contains("short of memory")) {
      String what = refusal.contains("running jobs") ? "running" : "waiting";
      stage.trace().count("refusals for the memory of " + what + " jobs", 1);
    }
  }

  private void carry(Gate gate, Runnable arrival) {
    if (mishapChance == 0 || stage.random().nextDouble() >= mishapChance) {
      stage.after(drawDelayMs(), () -> gate.pass(arrival));
    } else if (stage.oneIn(2)) {
      stage.after(stage.anyScale(10, MAX_LATE_MS), () -> gate.pass(arrival));
    }
  }

  private final class Exchange<T> {
    private final Consumer<Reply<T>> done;
    private final long sentMs = stage.nowMs();
    private @Nullable ServerEnd<T> serverEnd;
    private @Nullable T value;
    private boolean over;

    Exchange(Consumer<Reply<T>> done) {
      this.done = done;
    }

    void arrive(SimServer server, Call<T> call) {
      ServerProcess process = server.process();
      if (process == null || !process.isListening()) {
        answer(Status.UNAVAILABLE.withDescription("Nobody listens.").asRuntimeException());
        return;
      }
      ServerEnd<T> end = new ServerEnd<>(process, message -> value = message, this::answer);
      serverEnd = end;
      process.opened(end);
      process.withFront(front -> call.make(front, end));
    }

    void timeOut() {
      if (!over && serverEnd != null) {
        carry(out, serverEnd::cancel);
      }
      finish(null, Status.DEADLINE_EXCEEDED.asRuntimeException());
    }

    private void answer(StatusRuntimeException end) {
      switch (end.getStatus().getCode()) {
        case OK, NOT_FOUND, FAILED_PRECONDITION, UNAVAILABLE, DEADLINE_EXCEEDED -> {}
        case RESOURCE_EXHAUSTED -> {
          boolean hinted = new Reply<>(null, end, sentMs).hasHint();
          stage.trace().require(hinted, Check.REQUEUE_AND_REFUSE, "No hint came with %s", end);
          countShortage(String.valueOf(end.getStatus().getDescription()));
        }
        default -> stage.trace().fail(Check.NO_SERVER_ERROR, "A good call got " + end, end);
      }
      T content = end.getStatus().isOk() ? value : null;
      carry(back, () -> finish(content, end));
    }

    private void finish(@Nullable T content, StatusRuntimeException end) {
      if (!over) {
        over = true;
        done.accept(new Reply<>(content, end, sentMs));
      }
    }
  }
}

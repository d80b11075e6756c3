package squall.worker.lease;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import squall.api.Tail;
import squall.worker.OutputEnd;
import squall.worker.Runner;
import squall.worker.Scheduler;
import squall.worker.visits.Visits;

/** Answers each of the servers' questions about a running job, once. */
public final class JobQuestions {
  private final Function<String, @Nullable HeldLease> leases;
  private final Visits visits;

  /** Counts the streams. An answer's ID means something only on the one that asked. */
  private int stream;

  JobQuestions(Scheduler scheduler, Function<String, @Nullable HeldLease> leases) {
    this.leases = leases;
    visits = new Visits(scheduler);
  }

  public void onNewStream() {
    stream++;
  }

  public void answer(Tail asked, Consumer<Tail> reply) {
    HeldLease lease = leases.apply(asked.getJobId());
    Runner.Run run = lease == null ? null : lease.run();
    Tail.Builder answer = Tail.newBuilder().setId(asked.getId()).setJobId(asked.getJobId());
    if (asked.hasQuestion()) {
      boolean isThatAttempt =
          lease != null && lease.ref.getEpoch() == asked.getQuestion().getEpoch();
      int askedOn = stream;
      var _ =
          visits
              .answer(asked.getQuestion(), isThatAttempt ? run : null)
              .thenAccept(
                  found -> {
                    found.ifPresentOrElse(answer::setAnswer, () -> answer.setAbsent(true));
                    if (askedOn == stream) {
                      reply.accept(answer.build());
                    }
                  });
    } else if (run == null) {
      reply.accept(answer.setAbsent(true).build());
    } else {
      OutputEnd end = run.outputEnd();
      reply.accept(answer.setOutput(end.text()).setOffset(end.offset()).build());
    }
  }
}

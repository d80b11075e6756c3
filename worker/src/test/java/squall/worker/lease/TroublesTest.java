package squall.worker.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Lease;
import squall.api.Outcome;
import squall.worker.AttemptResult;
import squall.worker.ThreadScheduler;
import squall.worker.Trouble;
import squall.worker.capacity.SlotThrottle;

class TroublesTest {
  /** A worker that went on would renew the lease for ever. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anErrorInAHandBackEndsTheWorker(boolean judgedAtOnce) throws Exception {
    var crash = new CompletableFuture<Throwable>();
    var thread = Executors.newSingleThreadScheduledExecutor();
    var scheduler = new ThreadScheduler(thread, crash::complete);
    var troubles =
        new Troubles(
            scheduler,
            new SlotThrottle(1, scheduler, _ -> {}, () -> {}),
            () -> 0,
            (_, _) -> {
              throw new NoClassDefFoundError();
            },
            _ -> {});
    var lease = new HeldLease(Lease.newBuilder().setJobId("s1:1").build());
    var ending = AttemptResult.of(Outcome.OUTCOME_LAUNCH_FAILED, 127, "");
    var isBlamed = new CompletableFuture<Boolean>();
    try {
      if (judgedAtOnce) {
        isBlamed.complete(false);
      }
      scheduler.execute(
          () -> troubles.onTrouble(lease, ending, new Trouble("no descriptor", false), isBlamed));
      scheduler.execute(() -> isBlamed.complete(false));

      assertThat(crash.get(30, TimeUnit.SECONDS)).isInstanceOf(NoClassDefFoundError.class);
    } finally {
      thread.shutdownNow();
    }
  }
}

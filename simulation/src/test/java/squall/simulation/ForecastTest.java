package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Attempt;
import squall.api.GetSweepRequest;
import squall.api.Outcome;
import squall.api.Sweep;
import squall.simulation.client.Script;

/** The forecast, where workers lease short jobs ahead and hold results back as real ones do. */
class ForecastTest {
  private static final int READ_EVERY_MS = 1_300;

  @ParameterizedTest
  @CsvSource({
    "50, 20000, 0",
    "1000, 2000, 0",
    "3000, 1100, 0",
    "20000, 160, 0",
    "50, 4000, 4",
    "1000, 300, 6"
  })
  void everyForecastIsNearTheRealFinish(int runMs, int jobs, int cap) {
    Lab lab = new Lab(6);
    lab.workers(2, 8);
    String id =
        lab.submitSweep(
                jobs, Script.lasting(runMs), it -> it.getOptionsBuilder().setMaxRunning(cap))
            .sweep();

    List<Long> finishesMs = new ArrayList<>();
    Sweep sweep = read(lab, id);
    for (; sweep.getSucceeded() < jobs; sweep = read(lab, id)) {
      if (sweep.hasForecast()) {
        finishesMs.add(sweep.getForecast().getFinishMs() - sweep.getSubmittedMs());
      }
      lab.sim.runFor(READ_EVERY_MS);
    }

    long tookMs = sweep.getUsage().getLastResultMs() - sweep.getSubmittedMs();
    assertThat(finishesMs)
        .hasSizeGreaterThan((int) (0.7 * tookMs / READ_EVERY_MS))
        .allSatisfy(ms -> assertThat((double) ms / tookMs).isBetween(0.9, 1.2));
  }

  @Test
  void leasesThatGoBackUnstartedAreNeitherRequeuesNorSlotTime() {
    Lab lab = new Lab(3);
    lab.workers(2, 8);
    List<String> ids = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      lab.submit(400, Script.lasting(20));
      ids.addAll(lab.submit(100, Script.lasting(3_000)));
      lab.sim.runFor(30_000);
    }

    List<Attempt> handedBack =
        ids.stream()
            .flatMap(id -> lab.truth.job(id).getAttemptsList().stream())
            .filter(attempt -> attempt.getOutcome() == Outcome.OUTCOME_RELEASED)
            .toList();
    assertThat(handedBack).isNotEmpty().allMatch(it -> it.getEndedMs() - it.getStartedMs() <= 1);
    assertThat(lab.truth.requeued()).isZero();
  }

  private static Sweep read(Lab lab, String id) {
    var request = GetSweepRequest.newBuilder().setId(id).setDetail(true).build();
    return lab.sim.<Sweep>ask((front, caller) -> front.jobs().getSweep(request, caller)).value();
  }
}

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
import squall.api.Pace;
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

  /** A small machine is late to lease ahead, and a capped sweep has moments with no lease. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 0", "4, 0", "4, 4"})
  void aSweepThatIsShortOfSlotsIsBehindAtEveryLook(int slots, int cap) {
    Lab lab = new Lab(6);
    lab.workers(1, slots);
    String id =
        lab.submitSweep(
                6_000 * slots,
                Script.lasting(1_000),
                it -> it.getOptionsBuilder().setMaxRunning(cap))
            .sweep();
    var request = GetSweepRequest.newBuilder().setId(id).setDetail(true);
    // It needs 100 minutes, or more with a cap.
    request.setDeadlineMs(read(lab, id).getSubmittedMs() + 85 * 60_000);

    List<Pace> paces = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      paces.add(read(lab, request.build()).getOutlook().getPace());
      lab.sim.runFor(100);
    }

    assertThat(paces.stream().dropWhile(Pace.PACE_UNSPECIFIED::equals).toList())
        .hasSizeGreaterThan(100)
        .containsOnly(Pace.PACE_BEHIND);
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
    return read(lab, GetSweepRequest.newBuilder().setId(id).setDetail(true).build());
  }

  private static Sweep read(Lab lab, GetSweepRequest request) {
    return lab.sim.<Sweep>ask((front, caller) -> front.jobs().getSweep(request, caller)).value();
  }
}

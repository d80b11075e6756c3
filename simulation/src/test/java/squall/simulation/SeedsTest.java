package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class SeedsTest {
  private static final int SEEDS = 300;

  @Test
  void everyCheckHoldsOnTheFixedSeedsAndTheyReachTheHardCases() throws InterruptedException {
    ByteArrayOutputStream report = new ByteArrayOutputStream();
    Search search =
        new Search(1, SEEDS, Pattern.compile(""), 5, Duration.ofDays(1), new PrintStream(report));

    var failures = search.run(Math.min(4, Runtime.getRuntime().availableProcessors()));

    assertThat(failures).withFailMessage(report.toString(StandardCharsets.UTF_8)).isEmpty();
    assertThat(search.tallies())
        .containsKeys(
            "acts at once",
            "backups begun again",
            "unfinished jobs restored",
            "changes of servers",
            "disks lost",
            "floods",
            "gates held to their runs",
            "grants under a cap",
            "grants from a pool",
            "grants under a team's limit",
            "queues charged to the millisecond",
            "sweeps with settings by row",
            "inputs from deleted sweeps",
            "objects collected",
            "jobs moved",
            "jobs requeued by a user",
            "large settings",
            "leases that ran out",
            "reboots just before a lasting fault",
            "refusals for the memory of running jobs",
            "refusals for the memory of waiting jobs",
            "slices",
            "snapshots installed",
            "stale reports refused",
            "submissions refused",
            "victims",
            "workers pointed to a server",
            "workers told to gather",
            "credits for heavy saves");
  }

  @Test
  void aSearchRunsOnlyTheSeedsWhosePlanMatches() throws InterruptedException {
    PrintStream report = new PrintStream(OutputStream.nullOutputStream());
    Pattern only = Pattern.compile(Pattern.quote(Plan.of(7).toString()));
    Search search = new Search(1, 20, only, 1, Duration.ofDays(1), report);

    assertThat(search.run(1)).isEmpty();
    assertThat(search.tallies()).containsEntry("runs", 1L);
  }

  @Test
  void aSeedTakesTheSameCourseEachTimeWhetherOrNotItIsTraced() {
    PrintStream story = new PrintStream(OutputStream.nullOutputStream());
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(Trial.run(seed, story).fingerprint())
          .isEqualTo(Trial.run(seed, null).fingerprint());
    }
    assertThat(Trial.run(1, null).fingerprint()).isNotEqualTo(Trial.run(2, null).fingerprint());
  }
}

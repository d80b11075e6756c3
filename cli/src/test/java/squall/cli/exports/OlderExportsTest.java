package squall.cli.exports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import squall.api.Counts;
import squall.api.Selector;
import squall.cli.Desk;
import squall.cli.ExitCode;
import squall.core.filter.Fold;

/** An older command drops the fields that it does not know, which must not let a gate pass. */
class OlderExportsTest {
  private final Path file;

  OlderExportsTest(@TempDir Path dir) {
    file = dir.resolve("record.jsonl");
  }

  @Test
  void aFailureStandsOverAPassThatEndedBeforeIt() throws IOException {
    assertThat(gate("", "", 3000).getFailed()).isEqualTo(1);
    assertThat(gate("", "", 1000).getSucceeded()).isEqualTo(1);
  }

  @Test
  void clocksDecideNothingInAFileThatHasTheOrder() throws IOException {
    assertThat(gate("", ",\"failedAfter\":[]", 3000).getSucceeded()).isEqualTo(1);
  }

  @Test
  void aSweepThatMayLackRunsIsKnownByItsFieldOrItsNote() throws IOException {
    String note = ",\"notes\":[\"" + Fold.whyNoPass("s4qo") + "\"]";

    assertThatThrownBy(() -> gate(",\"mayLackRuns\":true", "", 1000))
        .hasMessageContaining("--loss");
    assertThatThrownBy(() -> gate(note, "", 1000)).hasMessageContaining("--loss");
    assertThat(gate(note, "", 3000).getFailed()).isEqualTo(1);
  }

  @Test
  void aCancelledRerunIsDoubtedOnlyIfItsSweepCouldNotTellOfAFailure() throws IOException {
    String export =
        """
        {"export":{"format":1,"id":"s4qo"}}
        {"sweep":{"id":"s4qo","total":1,"reruns":["s7wg"]}}
        {"job":{"id":"s4qo:1","index":1,"state":"JOB_STATE_SUCCEEDED","result":{}}}
        {"sweep":{"id":"s7wg","total":1,"rerunOf":"s4qo","cancelled":1}}
        {"job":{"id":"s7wg:1","index":1,"state":"JOB_STATE_CANCELLED"}}
        {"end":{"jobs":2}}
        """;

    assertThat(gate(export).getSucceeded()).isEqualTo(1);
    assertThatThrownBy(() -> gate(export.replace("cancelled", "running")))
        .hasMessageContaining("older command");
  }

  @Test
  void aSkipThatOnlyItsSweepMarksPassesNoGate() throws IOException {
    String export =
        """
        {"export":{"format":3,"apiLevel":4,"id":"s4qo"}}
        {"sweep":{"id":"s4qo","total":1,"succeeded":1,"skipped":1,"skippedFailure":true}}
        {"job":{"id":"s4qo:1","index":1,"state":"JOB_STATE_SUCCEEDED","result":{"skipped":true}}}
        {"end":{"jobs":1}}
        """;

    assertThat(gate(export).getSkippedFailure()).isTrue();
    assertThat(gate(export.replace(",\"skippedFailure\":true", "")).getSkippedFailure()).isFalse();
  }

  @Test
  void aFileThatLeftOutWhichPassIsInDoubtIsRefused() throws IOException {
    String export =
        """
        {"export":{"format":3,"apiLevel":4,"id":"s4qo"}}
        {"sweep":{"id":"s4qo","total":1,"succeeded":1,"skippedFailure":true}}
        {"job":{"id":"s4qo:1","index":1,"state":"JOB_STATE_SUCCEEDED","result":{}}}
        {"end":{"jobs":1}}
        """;

    assertThatThrownBy(() -> gate(export)).hasMessageContaining("which pass of s4qo is in doubt");
    assertThat(gate(export.replace(",\"skippedFailure\":true", "")).getSucceeded()).isOne();
  }

  @Test
  void aSkipThatIsInDoubtStandsOverAnEarlierPass() throws IOException {
    String export =
        """
        {"export":{"format":4,"apiLevel":5,"id":"s4qo"}}
        {"sweep":{"id":"s4qo","total":1,"reruns":["s7wg"]}}
        {"job":{"id":"s4qo:1","index":1,"state":"JOB_STATE_SUCCEEDED","result":{"failedAfter":[]}}}
        {"sweep":{"id":"s7wg","total":1,"rerunOf":"s4qo"}}
        {"job":{"id":"s7wg:1","index":1,"state":"JOB_STATE_SUCCEEDED","result":{"skipped":true},\
        "skippedFailure":true,"inDoubt":true}}
        {"end":{"jobs":2}}
        """;

    assertThat(gate(export).getSkippedFailure()).isTrue();
  }

  @Test
  void aFilterOnStateHidesNoLoss() throws IOException {
    assertThatThrownBy(() -> gate(",\"mayLackRuns\":true", "", 1000))
        .hasMessageContaining("--loss");
    var failures =
        Selector.newBuilder().setId("s4qo").setWithReruns(true).putWhere("state", "failed");

    assertThatThrownBy(() -> ExportedJobs.read(file, failures.build()).close())
        .hasMessageContaining("--loss");
  }

  @Test
  void casesAreNotComparedIfAnOlderCommandMayHaveLeftSomeOut() throws IOException {
    String export =
        """
        {"export":{"format":2,"apiLevel":2,"id":"s4qo"}}
        {"sweep":{"id":"s4qo","total":1,"succeeded":1}}
        {"job":{"id":"s4qo:1","index":1,"state":"JOB_STATE_SUCCEEDED","result":{},\
        "spec":{"reports":["tap:-"]},"attempts":[{"outcome":"OUTCOME_FAILED","exitCode":1},{}]}}
        {"end":{"jobs":1}}
        """;
    String[] compare = {"compare", file.toString(), file.toString()};
    Desk desk = new Desk(Map.of());

    Files.writeString(file, export);
    assertThat(desk.run(compare).err()).contains("command of Squall 0.5.0", "s4qo:1", "--by-job");
    assertThat(desk.run("compare", compare[1], compare[2], "--by-job").exitCode()).isZero();

    Files.writeString(
        file,
        export.replace("1},{}", "1,\"failedCases\":{\"names\":[\"crc\"],\"whole\":true}},{}"));
    assertThat(desk.run(compare).exitCode()).isNotEqualTo(ExitCode.USAGE);
  }

  private Counts gate(String inSweep, String inFailure, long failedMs) throws IOException {
    String export =
        """
        {"export":{"format":1,"id":"s4qo"}}
        {"sweep":{"id":"s4qo","total":1,"reruns":["s7wg"]%s}}
        {"job":{"id":"s4qo:1","index":1,"state":"JOB_STATE_FAILED","result":{"exitCode":1%s},\
        "attempts":[{"endedMs":%d}]}}
        {"sweep":{"id":"s7wg","total":1,"rerunOf":"s4qo"}}
        {"job":{"id":"s7wg:1","index":1,"state":"JOB_STATE_SUCCEEDED","result":{},\
        "attempts":[{"endedMs":2000}]}}
        {"end":{"jobs":2}}
        """
            .formatted(inSweep, inFailure, failedMs);
    return gate(export);
  }

  private Counts gate(String export) throws IOException {
    Files.writeString(file, export);
    Selector selector = Selector.newBuilder().setId("s4qo").setWithReruns(true).build();
    try (ExportedJobs jobs = ExportedJobs.read(file, selector)) {
      return jobs.count(selector);
    }
  }
}

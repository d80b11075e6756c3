package squall.core.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static squall.api.CaseState.CASE_STATE_FAILED;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.CaseReport;
import squall.api.FailureGroup;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.Job;
import squall.api.Outcome;
import squall.api.Standout;

class FailureGroupsTest {
  private static Job failed(int index, String output, String firmware) {
    Job.Builder job =
        Job.newBuilder().setId("s:" + index).setIndex(index).putParams("fw", firmware);
    job.getResultBuilder().setExitCode(1).setOutput(output);
    return job.build();
  }

  /** A number in letters, which masking leaves alone. */
  private static String word(int number) {
    StringBuilder word = new StringBuilder();
    Integer.toString(number).chars().forEach(digit -> word.append((char) (digit - '0' + 'g')));
    return word.toString();
  }

  /** Takes a name and a message for each failed case. */
  private static Job suite(int index, String... cases) {
    Job.Builder job = failed(index, "error: see the report", "a").toBuilder();
    CaseReport.Builder report =
        job.getResultBuilder().setOutcome(Outcome.OUTCOME_FAILED).getReportBuilder();
    for (int at = 0; at < cases.length; at += 2) {
      report
          .addCasesBuilder()
          .setState(CASE_STATE_FAILED)
          .setName(cases[at])
          .setMessage(cases[at + 1]);
    }
    report.getCountsBuilder().setTotal(cases.length / 2).setFailed(cases.length / 2);
    return job.build();
  }

  private static List<FailureGroup> groups(String pattern, Job... jobs) {
    var groups =
        new FailureGroups(Causes.of(FailuresRequest.newBuilder().setPattern(pattern).build()));
    List.of(jobs).forEach(groups::add);
    return groups.largest(20, new CommonTraits(1)).getGroupsList();
  }

  @Test
  void casesThatSayTheSameHaveOneCauseAndThoseThatSayNothingGoByName() {
    List<FailureGroup> groups =
        groups(
            "",
            suite(1, "usb", "no licence on port 1", "sata", "no licence on port 2", "crc", ""),
            suite(2, "boot", "no licence on port 3", "crc", "", "dma", ""),
            suite(3, "boot", "no licence on port 4", "adc", "too low"));

    assertThat(groups)
        .extracting(FailureGroup::getCount, FailureGroup::getFailedCases, FailureGroup::getMessage)
        .containsExactly(
            tuple(3, 4, "no licence on port <n>"),
            tuple(2, 2, "crc"),
            tuple(1, 1, "dma"),
            tuple(1, 1, "adc: too low"));
    assertThat(groups.getFirst().getCaseNamesList()).containsExactly("boot", "sata", "usb");
  }

  @Test
  void aPatternSeesTheMessagesOfCasesBeforeTheOutput() {
    List<FailureGroup> groups =
        groups(
            "error: (\\w+)",
            suite(1, "usb", "IO error: timeout in usb", "adc", "too low"),
            suite(2, "sata", "bus error: timeout in sata"),
            suite(3, "adc", "too high"));

    assertThat(groups)
        .extracting(FailureGroup::getCount, FailureGroup::getMessage)
        .containsExactly(tuple(2, "timeout"), tuple(1, "adc: too low"), tuple(1, "see"));
  }

  @Test
  void endlessCausesShareOneGroupAndTheCountsStillAddUp() {
    FailureGroups groups = new FailureGroups(Causes.of(FailuresRequest.getDefaultInstance()));
    IntStream.range(0, 30_000).forEach(i -> groups.add(failed(i, "no " + word(i), "a")));

    FailuresReply reply = groups.largest(Integer.MAX_VALUE, new CommonTraits(1));

    assertThat(reply.getGroupsCount()).isEqualTo(10_001);
    assertThat(reply.getGroups(0).getMessage()).isEqualTo("(other messages)");
    assertThat(reply.getGroupsList().stream().mapToInt(FailureGroup::getCount).sum())
        .isEqualTo(30_000);
  }

  @Test
  void aCommonValueStandsOutAmongThousandsOfRareOnes() {
    FailureGroups groups = new FailureGroups(Causes.of(FailuresRequest.getDefaultInstance()));
    CommonTraits all = new CommonTraits(100);
    IntStream.range(0, 9_000)
        .forEach(i -> groups.add(failed(i, "broken", i % 3 == 0 ? "bad" : word(i))));
    IntStream.range(0, 100).forEach(i -> all.add(failed(i, "", i < 5 ? "bad" : word(i))));

    assertThat(groups.largest(1, all).getGroups(0).getStandoutsList())
        .extracting(Standout::getValue, Standout::getCount)
        .containsExactly(tuple("bad", 3_000));
  }
}

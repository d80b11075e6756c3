package squall.core.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.FailureGroup;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.Job;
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

package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Ids;
import squall.api.Limits;
import squall.core.model.BatchIds;
import squall.core.model.IndexRanges;
import squall.core.model.JobId;

class IdsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 987_654_321, BatchIds.SERIALS - 2})
  void eachSingleJobLooksLikeASubmissionOfItsOwnToReleasedClients(long serial) {
    Set<String> submissions = new HashSet<>();
    for (long batch : List.of(BatchIds.ofSingles(serial, 3), BatchIds.ofSingles(serial + 1, 3))) {
      for (int index = 0; index < BatchIds.MOST_SINGLES; index++) {
        JobId job = new JobId(batch, index);
        String id = job.toString();

        assertThat(id).matches("j[1-9a-z][0-9a-z]{0,11}-[1-9][0-9]*");
        long number = Long.parseLong(id.substring(1, id.indexOf('-')), 36);
        assertThat(number & 0xfff).as("no sweep, not spread, in partition 3").isEqualTo(3);
        assertThat(submissions.add(Ids.batchOf(id))).isTrue();
        assertThat(JobId.parse(id, 4)).isEqualTo(job);
      }
    }
  }

  @Test
  void idsSurviveBeingWrittenDown() {
    JobId plain = new JobId(BatchIds.of(123_456, 7, false, false), Limits.JOBS_IN_SUBMISSION - 1);
    JobId inSweep = new JobId(BatchIds.of(9, 11, true, true), Integer.MAX_VALUE);

    assertThat(JobId.parse(plain.toString(), 12)).isEqualTo(plain);
    assertThat(JobId.parse(inSweep.toString(), 12)).isEqualTo(inSweep);
    assertThat(JobId.parse(inSweep.toString(), 11)).isNull();
    assertThat(BatchIds.parseSweep(BatchIds.sweepText(inSweep.batch()), 12))
        .hasValue(inSweep.batch());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "j",
        "j-",
        "j35s",
        "j35s-",
        "j35s-01",
        "j35s-11024",
        "j035s-0",
        "J35S-0",
        "j35s:0",
        "s35s:0",
        "s4qo:-1",
        "s4qo:2147483648",
        "jzzzzzzzzzzzzzz-0",
        "j35s-\u0661"
      })
  void noOtherSpellingIsAnId(String text) {
    assertThat(JobId.parse(text, 12)).isNull();
  }

  @Test
  void rangesAreInclusiveAndMayOverlap() {
    assertThat(IndexRanges.parse("0-10:5, 7,1-3,2-4").toArray())
        .containsExactly(0, 1, 2, 3, 4, 5, 7, 10);
  }

  @ParameterizedTest
  @CsvSource({
    "'',not an index",
    "5-1,ends before",
    "1-9:0,step of 0",
    "1-2147483648,limit",
    "-1,not an index",
    "0-2000000000:2,at most"
  })
  void aBadRangeIsRefusedWithItsCause(String text, String cause) {
    assertThatThrownBy(() -> IndexRanges.parse(text)).hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0-5000",
        "1,64,65,128,129,100000",
        "3-90000:7",
        "0-999999:3,5-400000:2",
        "65000-800000",
        "2147483000-2147483647"
      })
  void eachIndexOfASpreadSweepIsInThePartitionThatItsIdNames(String text) {
    RoaringBitmap indexes = IndexRanges.parse(text);
    long sweep = BatchIds.of(1, 2, true, true);
    int found = 0;
    for (int partition = 0; partition < 5; partition++) {
      for (int index : IndexRanges.share(indexes, 2, partition, 5)) {
        assertThat(new JobId(sweep, index).partition(5)).isEqualTo(partition);
        assertThat(indexes.contains(index)).isTrue();
        found++;
      }
    }
    assertThat(found).isEqualTo(indexes.getCardinality());
  }

  @Test
  void aWideStepIsRefusedInANewRequestButStillReadFromALog() {
    String wide = "0-1999999999:200";

    assertThatThrownBy(() -> IndexRanges.parseNew(wide)).hasMessageContaining("smaller step");
    assertThat(IndexRanges.parse(wide).getCardinality()).isEqualTo(10_000_000);
    assertThat(IndexRanges.parseNew("1-32000000:4").getCardinality()).isEqualTo(8_000_000);
    assertThat(IndexRanges.parseNew("0-1999999999:4000").getCardinality()).isEqualTo(500_000);
  }

  @ParameterizedTest
  @CsvSource({"5,900000,2", "70000,3000000,17", "2140000000,2147483647,63", "1,2147483647,32000"})
  void aLongRangeHasExactlyItsSteps(long first, long last, long step) {
    assertThat(IndexRanges.parse(first + "-" + last + ":" + step).toArray())
        .isEqualTo(
            LongStream.iterate(first, i -> i <= last, i -> i + step)
                .mapToInt(i -> (int) i)
                .toArray());
  }
}

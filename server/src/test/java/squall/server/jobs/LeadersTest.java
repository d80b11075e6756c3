package squall.server.jobs;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Leaders;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.server.jobs.input.IdempotencyKeys;

class LeadersTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 12, 1_024})
  void clientsFindThePartitionThatServersUse(int partitions) {
    List<String> urls = IntStream.range(0, partitions).mapToObj(it -> "http://s:" + it).toList();
    Leaders leaders = Leaders.parse(new Leaders(urls).toString());
    SplittableRandom random = new SplittableRandom(partitions);
    for (int i = 0; i < 1_000; i++) {
      String key = "clé " + random.nextLong();
      assertThat(leaders.ofKey(key))
          .isEqualTo(
              urls.get(IdempotencyKeys.home(IdempotencyKeys.hash("submit", key), partitions)));

      long serial = random.nextLong(1, BatchIds.SERIALS);
      int home = random.nextInt(partitions);
      for (long batch :
          List.of(
              BatchIds.ofSingles(serial, home),
              BatchIds.of(serial, home, false, false),
              BatchIds.of(serial, home, true, false),
              BatchIds.of(serial, home, true, true))) {
        JobId job = new JobId(batch, random.nextInt(BatchIds.MOST_SINGLES));
        assertThat(leaders.ofJob(job.toString())).isEqualTo(urls.get(job.partition(partitions)));
      }
    }
  }

  @Test
  void pythonsCasesAreRight() {
    assertThat(IdempotencyKeys.home(IdempotencyKeys.hash("submit", "clé"), 12)).isEqualTo(5);
    assertThat(requireNonNull(JobId.parse("j35x-10003", 12)).partition(12)).isEqualTo(5);
    assertThat(requireNonNull(JobId.parse("s5j9:129", 12)).partition(12)).isEqualTo(7);
  }

  @Test
  void whatIsMalformedLeadsNowhere() {
    for (String text : List.of("", "x", "-1", "2 a", "2 a=2", "2 a=", "2 a=-1")) {
      assertThat(Leaders.parse(text).ofKey("key")).as(text).isEmpty();
    }
    for (String id : List.of("", "-", "j-", "s5j4:x", "none", "j!-1", "jzzzzzzzzzzzzzzz-0")) {
      assertThat(Leaders.parse("1 a=0").ofJob(id)).as(id).isIn("", "a");
    }
  }
}

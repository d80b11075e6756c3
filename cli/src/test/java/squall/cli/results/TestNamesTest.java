package squall.cli.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import squall.api.Job;
import squall.cli.results.TestNames.Name;

class TestNamesTest {
  private final TestNames names =
      new TestNames(sweep -> sweep.equals("s1") ? "unit {test}" : "soak {test}");

  private Name next(String sweep, int index) {
    return names.next(
        Job.newBuilder()
            .setId(sweep + ":" + index)
            .setIndex(index)
            .putParams("test", "boot")
            .build());
  }

  @Test
  void nameHasNoIndexAndIsNeverGivenTwice() {
    assertThat(next("s1", 7)).isEqualTo(new Name("unit {test}", "test=boot"));
    assertThat(next("s2", 7)).isEqualTo(new Name("soak {test}", "test=boot"));
    assertThat(next("s3", 9)).isEqualTo(new Name("soak {test}", "test=boot (2)"));
  }

  @Test
  void aNumberedNameIsNotGivenToATestThatHasItAsItsOwn() {
    assertThat(Stream.of("same", "same", "same (2)", "same (3)", "same"))
        .map(value -> Job.newBuilder().setId("s1:1").setIndex(1).putParams("v", value).build())
        .map(names::next)
        .doesNotHaveDuplicates();
  }
}

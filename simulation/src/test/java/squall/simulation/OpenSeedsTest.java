package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * See second-failure-is-forgotten.md in journal/bugs. A change to the servers may move a seed's
 * course, and so hide its bug without mending it.
 */
@Tag("known-issue")
final class OpenSeedsTest {
  @ParameterizedTest
  @CsvSource({"93000075, ONE_RESULT", "93000644, ONE_RESULT"})
  void theseSeedsStillFail(long seed, String check) throws InterruptedException {
    ByteArrayOutputStream report = new ByteArrayOutputStream();
    Search search =
        new Search(seed, 1, Pattern.compile(""), 1, Duration.ofDays(1), new PrintStream(report));

    assertThat(search.run(1)).hasSize(1);
    assertThat(report.toString(StandardCharsets.UTF_8)).contains(check + " at ");
  }
}

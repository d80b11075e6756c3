package squall.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ObjectNameTest {
  private static final String CLUSTER = "0123456789ab";
  private static final JobId JOB = new JobId(BatchIds.of(77, 3, true, true), 12_345);
  private static final List<ObjectName> NAMES =
      List.of(
          new ObjectName.Output(CLUSTER, JOB, -2, "files-0"),
          new ObjectName.Saved(CLUSTER, JOB, 1, Long.MAX_VALUE),
          new ObjectName.Uploaded(CLUSTER, "f".repeat(32), "0"));

  @Test
  void aNameIsReadAsItWasWritten() {
    NAMES.forEach(name -> assertThat(ObjectName.parse(name.toString())).contains(name));
  }

  @Test
  void noOtherTextIsTakenForTheSameObjectOrLeavesItsFolder() {
    Random random = new Random(1);
    String letters = "0019afzZ-/._ %";
    for (int i = 0; i < 20_000; i++) {
      ObjectName name = NAMES.get(i % NAMES.size());
      StringBuilder text = new StringBuilder(name.toString());
      int at = random.nextInt(text.length());
      text.replace(
          at, at + random.nextInt(2), "" + letters.charAt(random.nextInt(letters.length())));
      ObjectName.parse(text.toString())
          .ifPresent(
              other -> {
                assertThat(other.equals(name)).isEqualTo(name.toString().contentEquals(text));
                assertThat(text)
                    .matches("[0-9a-z/-]+")
                    .startsWith(other.cluster() + "/" + other.folder());
              });
    }
  }
}

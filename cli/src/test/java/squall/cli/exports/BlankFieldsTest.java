package squall.cli.exports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import squall.api.Job;
import squall.api.JobState;
import squall.api.json.JsonPrinter;

final class BlankFieldsTest {
  private static final JsonFields ALL = new JsonFields(_ -> true);
  private static final String LINE = line();

  /** A user's text and keys may look like empty fields. */
  private static String line() {
    String lookalike = "\",\"epoch\":0,\"skipped\":false,\\";
    Job.Builder job =
        Job.newBuilder().setId("s1:0").setIndex(0).setState(JobState.JOB_STATE_FAILED);
    job.putParams("queue", "").putParams("name", lookalike).addAttemptsBuilder().setEpoch(1);
    job.addAttemptsBuilder().setExitCode(0).setDetail("}]");
    job.getSpecBuilder().addCommand(lookalike).setPriority(10);
    Value zero = Value.newBuilder().setNumberValue(0).build();
    job.getResultBuilder()
        .setOutput(lookalike)
        .setData(Struct.newBuilder().putFields("exitCode", zero).putFields("epoch", zero));
    return "{\"job\":" + new JsonPrinter(JsonPrinter.Numbers.PLAIN, 0).print(job.build()) + "}\n";
  }

  private static byte[] cut(String text) {
    byte[] block = text.getBytes(UTF_8);
    return Arrays.copyOf(block, BlankFields.cutFrom(block));
  }

  /** Its lines, and then the number of one that cannot be read. */
  private static List<Object> parse(byte[] text) throws IOException {
    List<Object> found = new ArrayList<>();
    JsonParser json = new JsonFactory().createParser(text);
    try (json) {
      ExportLines lines = new ExportLines(json, ALL);
      for (ExportLines.Line line = lines.next(); line != null; line = lines.next()) {
        found.add(line);
      }
    } catch (IOException _) {
      found.add(json.currentLocation().getLineNr());
    }
    return found;
  }

  @Test
  void mostOfAJobIsCutAndItReadsTheSame() throws IOException {
    assertThat(cut(LINE).length).isLessThan(LINE.length() / 2);
    assertThat(parse(cut(LINE + LINE))).hasSize(2).isEqualTo(parse((LINE + LINE).getBytes(UTF_8)));
  }

  @Test
  void damagedTextReadsOrFailsJustAsItWouldUncut() throws IOException {
    Random random = new Random(1);
    String marks = "\"\\,:{}[]0 \n";
    for (int i = 0; i < 5_000; i++) {
      StringBuilder text = new StringBuilder(LINE + LINE);
      int at = 4 + random.nextInt(text.length() - 4);
      switch (random.nextInt(4)) {
        case 0 -> text.insert(at, marks.charAt(random.nextInt(marks.length())));
        case 1 -> text.setCharAt(at, marks.charAt(random.nextInt(marks.length())));
        case 2 -> text.delete(at, at + 1 + random.nextInt(40));
        default -> text.setLength(at);
      }
      assertThat(parse(cut(text.toString())))
          .as("%s", text)
          .isEqualTo(parse(text.toString().getBytes(UTF_8)));
    }
  }
}

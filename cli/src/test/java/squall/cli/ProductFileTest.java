package squall.cli;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A file for --product gives the values that were meant, or is refused by line. */
class ProductFileTest {
  private final Path file;

  ProductFileTest(@TempDir Path dir) {
    file = dir.resolve("tests.txt");
  }

  private Desk.Run dryRun(byte[] text, String options) throws IOException {
    Files.write(file, text);
    String line = "submit --dry-run --product test=@" + file + options + " -- sim {test}";
    return new Desk(Map.of()).run(line.split(" "));
  }

  @Test
  void commentsEmptyLinesAndUtf16ChangeNothing() throws IOException {
    Desk.Run clean = dryRun("boot\nusb[a,b]\n".getBytes(UTF_8), "");
    assertThat(clean.out()).contains("2 jobs");
    String saved = "\ufeff# Release 42\r\nboot \r\n\r\n  # slow, flaky\r\n#\r\nusb[a,b]";
    assertThat(dryRun(saved.getBytes(UTF_8), "")).isEqualTo(clean);
    assertThat(dryRun(saved.getBytes(UTF_16LE), "")).isEqualTo(clean);
  }

  @Test
  void theLinesSkippedForOneFileDropNoValueOfAnother() throws IOException {
    Path firmware = Files.writeString(file.resolveSibling("fw.txt"), "4.1\n4.2\n");
    byte[] tests = "test\nboot\n".getBytes(UTF_8);
    String options = " --product fw=@" + firmware + " --skip-lines 1";

    assertThat(dryRun(tests, options).err()).contains("fw.txt, line 1:", "would drop '4.1'");
    assertThat(dryRun(tests, " --product fw=4.1,4.2 --skip-lines 1").out()).contains("2 jobs");
    Files.writeString(firmware, "fw\n4.1\n4.2\n");
    assertThat(dryRun(tests, options).out()).contains("2 jobs");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          boot/#usb/wake            | 2 | a comment
          boot/usb  # slow          | 2 | a comment after it
          Test/boot                 | 1 | --skip-lines 1
          Release 42 tests/boot/usb | 1 | --skip-lines 1
          boot/[Upload]/usb         | 2 | a heading
          boot,usb,wake             | 1 | several values
          boot;4.1/usb;4.2          | 1 | --each
          boot/"usb"                | 2 | CSV
          """)
  void lineThatIsProbablyNoValueIsNamed(String text, int line, String cause) throws IOException {
    byte[] bytes = text.replace('/', '\n').getBytes(UTF_8);
    Desk.Run run = dryRun(bytes, "");
    assertThat(run.err()).contains("line " + line + ":", cause);
    assertThat(run.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(dryRun(bytes, " --as-is").exitCode()).isEqualTo(ExitCode.OK);
  }
}

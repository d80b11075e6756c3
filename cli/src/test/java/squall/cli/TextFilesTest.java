package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The check of the text files that travel with a job, whether by --file or by --input. */
class TextFilesTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();
  private final Path folder;

  TextFilesTest(@TempDir Path above) throws IOException {
    folder = Files.createDirectory(above.resolve("t"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--file", "--input"})
  void aScriptIsRefusedHoweverItIsRunAndExcusingATableDoesNotExcuseIt(String option)
      throws IOException {
    Files.writeString(folder.resolve("cases.csv"), "a,b\r\n");
    Files.writeString(folder.resolve("boot"), "! grep FAIL log\n");
    String tables = option + "-as-is=t/**.csv";

    assertThat(runAll(option).err()).contains("t/cases.csv has carriage", option + "-as-is");
    assertThat(runAll(option, tables).exitCode()).isZero();
    Files.writeString(folder.resolve("boot"), "! grep FAIL log\r\n");
    assertThat(runAll(option, tables).err()).contains("t/boot has carriage");
    Files.writeString(folder.resolve("boot"), "run ${SGE_TASK_ID:-1}\n");
    assertThat(runAll(option, tables).err()).contains("t/boot uses SGE_TASK_ID");
    assertThat(runAll(option, tables, "--env=SGE_TASK_ID={index}").exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--file", "--input"})
  void aSpreadsheetsTableThatMakesTheSweepMayTravelWithIt(String option) throws IOException {
    Path table = Files.writeString(folder.resolve("cases.csv"), "\ufefftest,seed\r\nboot,1\r\n");

    assertThat(runAll(option, "--each=" + table, "--env=T={test}").exitCode()).isZero();
    Files.copy(table, folder.resolve("other.csv"));
    assertThat(runAll(option, "--each=" + table, "--env=T={test}").err()).contains("t/other.csv");
  }

  @Test
  void aCellWithWindowsLineEndsIsRefusedAsAFileWouldBe() throws IOException {
    Path table = folder.resolve("cases.csv");
    String[] words = {"--each=" + table, "bash", "-c", "{cmd}"};

    Files.writeString(table, "cmd\r\n\"set -e\nfalse\necho done\"\r\n");
    assertThat(dryRun(words).exitCode()).isZero();
    Files.writeString(table, "cmd\r\n\"set -e\r\nfalse\r\necho done\"\r\n");
    assertThat(dryRun(words).err()).contains("Windows line ends", "--as-is");
    assertThat(dryRun(ObjectArrays.concat("--as-is", words)).exitCode()).isZero();
  }

  @Test
  void onlyAScriptsOwnerIsToldToConvertIt() throws IOException {
    Files.writeString(folder.resolve("fw.hex"), ":00000001FF\r\n");

    assertThat(runAll("--input").err()).contains("If it is a script, convert it", "--input-as-is");
  }

  @Test
  void aPathThatIsToGoAsItIsGetsShippedAndAGlobMustMatch() throws IOException {
    Path table = Files.writeString(folder.resolve("cases.csv"), "a,b\r\n");

    assertThat(dryRun("--file-as-is=" + table, "true").out()).contains("cases.csv");
    assertThat(runAll("--file", "--file-as-is=*.tsv").err()).contains("matches none");
  }

  @Test
  void eachScriptThatRowsGiveUnderOneNameIsChecked() throws IOException {
    String[] words = {"--product=t=1..3", "--input=s=" + folder.resolve("{t}.sh"), "bash", "s"};
    for (String name : new String[] {"1.sh", "2.sh", "3.sh"}) {
      Files.writeString(folder.resolve(name), "true\n");
    }

    assertThat(dryRun(words).exitCode()).isZero();
    Files.writeString(folder.resolve("2.sh"), "set -e\r\n");
    assertThat(dryRun(words).err()).contains("carriage returns");
  }

  private Desk.Run runAll(String option, String... more) {
    String files = option + (option.equals("--input") ? "=t=" : "=") + folder;
    String[] rest = {files, "--", "sh", "-c", "cd t; ls | grep -v csv | xargs -n1 bash"};
    return dryRun(ObjectArrays.concat(more, rest, String.class));
  }

  private Desk.Run dryRun(String... words) {
    String[] start = {"submit", "--dry-run"};
    return cluster.desk().run(ObjectArrays.concat(start, words, String.class));
  }
}

package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A dry run accepts no more than a server would. */
class DryRunTest {
  private final Desk desk = new Desk(Map.of("HOME", "/nonexistent"));

  @TempDir private Path folder;

  @Test
  void aStepThatServersRefuseIsRefused() {
    assertThat(dryRun("0-39999999:20").err()).contains("Use a smaller step");
    assertThat(dryRun("0-29999999:20").out()).contains("1,500,000 jobs");
  }

  @Test
  void itSaysWhatToRentForADeadlineAndWhatThatCosts() throws IOException {
    String rows = "took,memory\n" + "1h,1G\n".repeat(64) + "1h,16G\n".repeat(8);

    assertThat(quote(rows, "2h", "slots=16,memory=32G,price=0.5").out().replace(" ", ""))
        .contains("\"slotHours\":72.0", "\"machines\":4,", "\"cost\":4.0");
  }

  @Test
  void ifNoMachinesWouldDoItSaysWhy() throws IOException {
    String rows = "took,memory\n1m,1G\n3h,1G\n1m,16G\n";

    assertThat(quote(rows, "2h", "slots=4").err()).contains("job 2 is too long");
    assertThat(quote(rows, "4h", "slots=4,memory=8G").err()).contains("job 3 needs more");
    assertThat(quote(rows, "4h", "cores=4").err()).contains("has no 'cores'");
    assertThat(quote(rows, "4h", "slots=4,price=$1").err()).contains("a plain number");
    assertThat(quote("took,memory\n,1G\n", "4h", "slots=4").err())
        .contains("No row has an estimate");
  }

  private Desk.Run quote(String rows, String deadline, String machine) throws IOException {
    Path file = Files.writeString(folder.resolve("rows.csv"), rows);
    return desk.run(
        "submit",
        "--dry-run",
        "--json",
        "--each=" + file,
        "--estimate={took}",
        "--memory={memory}",
        "--deadline=" + deadline,
        "--machine=" + machine,
        "--",
        "true");
  }

  private Desk.Run dryRun(String range) {
    return desk.run("submit", "--dry-run", "--array", range, "--", "true");
  }
}

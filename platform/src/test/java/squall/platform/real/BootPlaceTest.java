package squall.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BootPlaceTest {
  @Test
  void memoryIsGoneOnlyIfThisMachineHasRebootedOrDeletedIt(@TempDir Path dir) throws IOException {
    Path own = Files.createFile(dir.resolve("own"));
    Path other = Files.createFile(dir.resolve("other file"));
    BootPlace here = BootPlace.here("boot-2", own.toString());
    String beside = BootPlace.here("boot-2", other.toString()).text();

    assertThat(here.mayCoexistWith(here.text())).isFalse();
    assertThat(here.mayCoexistWith(BootPlace.here("boot-1", other.toString()).text())).isFalse();
    assertThat(here.mayCoexistWith(new BootPlace("far", "boot-1", own.toString()).text())).isTrue();
    assertThat(here.mayCoexistWith("unknown")).isTrue();
    assertThat(here.mayCoexistWith(beside)).isTrue();
    Files.delete(other);
    assertThat(here.mayCoexistWith(beside)).isFalse();
  }
}

package squall.worker.process.folders;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkFoldersTest {
  private final WorkFolders folders =
      new WorkFolders(Map.of("HOME", "/home/someone", "TMPDIR", "/scratch/tmp"));

  @Test
  void nothingSpeaksAgainstTheDefaults() throws IOException {
    assertThat(folders.candidates())
        .map(Path::toString)
        .containsExactly("/var/lib/squall-worker", "/home/someone/.local/state/squall");
    for (Path folder : folders.candidates()) {
      assertThat(folders.objection(folder)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/tmp", "/var/tmp/a", "/dev/shm/a", "/scratch/tmp/a", "/usr/../tmp/a"})
  void cleanersSpeakAgainstATemporaryFolder(String folder) throws IOException {
    assertThat(folders.objection(Path.of(folder))).get().asString().contains("cleaner");
  }

  @Test
  void socketsSpeakAgainstALongPath() throws IOException {
    assertThat(folders.objection(Path.of("/deep".repeat(10)))).get().asString().contains("sockets");
  }
}

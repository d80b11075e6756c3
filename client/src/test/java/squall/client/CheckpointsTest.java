package squall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointsTest {
  @Test
  void itNamesItselfAsTheSaverUnlessALivingProcessIsNamed(@TempDir Path dir) throws Exception {
    Path file = dir.resolve("saver");
    Checkpoints.nameSaver(file);
    assertThat(file).hasContent(String.valueOf(ProcessHandle.current().pid()));

    String parent = String.valueOf(ProcessHandle.current().parent().orElseThrow().pid());
    Checkpoints.nameSaver(Files.writeString(file, parent));
    assertThat(file).hasContent(parent);

    Checkpoints.nameSaver(Files.writeString(file, "999999999"));
    assertThat(file).hasContent(String.valueOf(ProcessHandle.current().pid()));
  }

  @Test
  void threadsThatSaveAtOnceEachSaveWhole(@TempDir Path dir) throws Exception {
    Path file = dir.resolve("checkpoint");
    List<Callable<Boolean>> savers = new ArrayList<>();
    for (int number = 1; number <= 4; number++) {
      byte[] state = stateOf(number);
      savers.add(() -> savesAndFindsOnlyWholeOnes(state, file));
    }
    try (var threads = Executors.newFixedThreadPool(savers.size())) {
      for (Future<Boolean> whole : threads.invokeAll(savers)) {
        assertThat(whole.get()).isTrue();
      }
    }
    assertThat(dir.toFile().list()).containsExactly("checkpoint");
  }

  private static byte[] stateOf(int number) {
    byte[] state = new byte[number * 20_000];
    Arrays.fill(state, (byte) number);
    return state;
  }

  private static boolean savesAndFindsOnlyWholeOnes(byte[] state, Path file) throws IOException {
    boolean whole = true;
    for (int round = 0; round < 200; round++) {
      Checkpoints.save(state, file);
      byte[] found = Files.readAllBytes(file);
      whole &= found.length > 0 && Arrays.equals(found, stateOf(found[0]));
    }
    return whole;
  }
}

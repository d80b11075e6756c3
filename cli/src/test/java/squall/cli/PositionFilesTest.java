package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import squall.replication.wire.CommitPositions;

class PositionFilesTest {
  private final Path dir;

  PositionFilesTest(@TempDir Path dir) {
    this.dir = dir;
  }

  @Test
  void theNewestNoteOfEachPartitionIsKeptWhateverTheOrder() {
    hear("t", note(1, 10, 0, 1), note(1, 20, 1, 2));
    hear("t", note(1, 15, 2), note(1, 5, 3));
    assertThat(shown("t")).containsExactly(note(1, 10, 0, 1), note(1, 20, 1, 2), note(1, 5, 3));

    hear("t", note(1, 30, 0, 1, 2, 3));
    assertThat(shown("t")).containsExactly(note(1, 30, 0, 1, 2, 3));
  }

  @Test
  void notesOutlastANewTokenAndOtherClusters() {
    hear("old", note(1, 10, 0));
    assertThat(shown("new")).containsExactly(note(1, 10, 0));

    IntStream.range(2, 20).forEach(other -> hear("t" + other, note(other, 99, 0)));
    assertThat(shown("old")).contains(note(1, 10, 0));
  }

  @Test
  void aDamagedFileOrAFolderThatCannotBeWrittenStopsNoCommand() throws IOException {
    Files.write(dir.resolve("1.notes"), List.of("x".repeat(5_000), "\u00e9\0", "junk"));
    hear("t", note(1, 10, 0));
    assertThat(shown("t")).containsExactly(note(1, 10, 0));

    PositionFiles nowhere = new PositionFiles(dir.resolve("1.notes/below"), "t");
    nowhere.heard(note(1, 10, 0));
    nowhere.flush();
    assertThat(nowhere.earlier()).isEmpty();
  }

  private void hear(String token, String... notes) {
    PositionFiles files = new PositionFiles(dir, token);
    List.of(notes).forEach(files::heard);
    files.flush();
  }

  private List<String> shown(String token) {
    return new PositionFiles(dir, token).earlier();
  }

  private static String note(int cluster, int index, int... groups) {
    CommitPositions.Builder said = CommitPositions.newBuilder().setSigner(cluster);
    for (int group : groups) {
      said.addPositionsBuilder().setGroup(group).setTerm(1).setIndex(index);
    }
    return Base64.getEncoder()
        .encodeToString(Bytes.concat(new byte[16], said.build().toByteArray()));
  }
}

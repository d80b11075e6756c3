package squall.cli.exports;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports of many blocks. */
final class ExportFileTest {
  private static final int JOBS = 4_000;
  private static final String TEXT =
      IntStream.range(0, JOBS)
          .mapToObj(i -> "{\"job\":{\"id\":\"" + "x".repeat(1_000) + "\",\"index\":" + i + "}}\n")
          .collect(
              joining("", "{\"export\":{\"format\":1}}\n", "{\"end\":{\"jobs\":" + JOBS + "}}\n"));

  @TempDir Path dir;
  private final List<Integer> seen = new ArrayList<>();

  @Test
  void jobsComeInOrderHoweverTheTextIsLaidOut() throws IOException {
    String longLine = TEXT.replace(":2000}", ":2000,\"new\":\"" + "y".repeat(1 << 20) + "\"}");
    for (byte[] bytes :
        List.of(
            TEXT.getBytes(UTF_8),
            TEXT.getBytes(UTF_16),
            TEXT.replace("\n", "\r\n").getBytes(UTF_8),
            TEXT.replace("\n", "").getBytes(UTF_8),
            TEXT.replace(",", ",\n ").getBytes(UTF_8),
            longLine.getBytes(UTF_8))) {
      read(bytes);
      assertThat(seen).isEqualTo(IntStream.range(0, JOBS).boxed().toList());
    }
  }

  @Test
  void aBadLineIsNamedAndComesAfterAllBeforeIt() {
    for (String lineBreak : List.of("\n", "\r\n")) {
      byte[] bytes = TEXT.replace(":3000}", ":?}").replace("\n", lineBreak).getBytes(UTF_8);
      assertThatThrownBy(() -> read(bytes)).hasMessageContaining("in line 3002 ");
      assertThat(seen).hasSize(3_000);
    }
  }

  @Test
  void aWrongChecksumIsFoundAfterAllThatCouldBeRead() throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(packed)) {
      gzip.write(TEXT.getBytes(UTF_8));
    }
    byte[] bytes = packed.toByteArray();
    bytes[bytes.length - 6] ^= 1;
    assertThatThrownBy(() -> read(bytes)).hasMessageContaining("it is damaged");
    assertThat(seen).hasSize(JOBS);
  }

  private void read(byte[] bytes) throws IOException {
    seen.clear();
    ExportFile.read(Files.write(dir.resolve("export"), bytes), job -> seen.add(job.getIndex()));
  }
}

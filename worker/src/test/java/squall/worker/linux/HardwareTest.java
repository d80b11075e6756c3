package squall.worker.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HardwareTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4:memory:/slurm/job/step     | memory/slurm/job/step | memory/slurm/job/step/memory.limit_in_bytes
          4:cpu,memory:/slurm/job/step | memory/slurm/job/step | memory/slurm/memory.limit_in_bytes
          4:memory:/docker/c1/inner    | memory/inner          | memory/inner/memory.limit_in_bytes
          4:memory:/docker/c1          | memory                | memory/memory.limit_in_bytes
          0::/system.slice/w.service   | system.slice/w.service | system.slice/memory.max
          0::/                         | other                 | memory.max
          """)
  void aMemoryLimitIsFoundOnAnyGroupThatHoldsTheWorker(
      String membership, String group, String limitFile, @TempDir Path cgroups) throws IOException {
    Files.createDirectories(cgroups.resolve(group));
    Path neighbour = Files.createDirectories(cgroups.resolve("memory/neighbour"));
    Files.writeString(neighbour.resolve("memory.limit_in_bytes"), "4096\n");
    Files.writeString(cgroups.resolve(limitFile), "536870912\n");

    assertThat(Hardware.memoryLimit(cgroups, List.of("5:pids:/neighbour", membership)))
        .isEqualTo(512L << 20);
  }
}

package squall.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import squall.platform.KeyValueStore.Change;
import squall.platform.KeyValueStore.DeleteRange;
import squall.platform.KeyValueStore.Put;

@EnabledOnOs(OS.LINUX)
class CompactionThreadsTest {
  private static final long KEYS = 600_000;
  private static final Duration LONG = Duration.ofMinutes(3);

  @Test
  void compactionsYieldToEverythingButABusyNeighbourCannotStarveThem(@TempDir Path parent)
      throws Exception {
    List<Process> neighbours = new ArrayList<>();
    try (RocksStore store = RocksStore.open(parent.resolve("store"))) {
      fill(store);
      long fullBytes = store.diskBytes();
      Awaitility.await().atMost(LONG).until(() -> inIdleClass() == CompactionThreads.COUNT);
      assertThat(OwnThread.named("rocksdb:high"))
          .isNotEmpty()
          .noneMatch(flusher -> flusher.status().inIdleClass());

      String core = firstCore();
      for (OwnThread thread : OwnThread.named(CompactionThreads.NAME)) {
        assertThat(run("taskset", "-pc", core, Integer.toString(thread.id())).waitFor()).isZero();
      }
      for (int i = 0; i < 6; i++) {
        neighbours.add(run("taskset", "-c", core, "timeout", "200", "sha1sum", "/dev/zero"));
      }
      store.write(List.of(new DeleteRange(key(0), key(KEYS * 3 / 4))));
      store.flush();
      var reclaimed = new CompletableFuture<Boolean>();
      store.reclaim(() -> reclaimed.complete(true));

      assertThat(reclaimed).succeedsWithin(LONG);
      assertThat(inIdleClass()).isZero();
      assertThat(store.diskBytes()).isLessThan(fullBytes / 2);
      store.write(List.of(new Put(key(0), key(1))));
      store.flush();
      assertThat(store.get(key(0))).isEqualTo(key(1));
      assertThat(store.get(key(1))).isNull();
      assertThat(store.get(key(KEYS - 1))).isNotNull();
    } finally {
      neighbours.forEach(Process::destroy);
    }
  }

  private static long inIdleClass() {
    return OwnThread.named(CompactionThreads.NAME).stream()
        .filter(thread -> thread.status().inIdleClass())
        .count();
  }

  private static void fill(RocksStore store) {
    Random random = new Random(1);
    store.write(
        LongStream.range(0, KEYS)
            .<Change>mapToObj(
                i -> {
                  byte[] value = new byte[60];
                  random.nextBytes(value);
                  return new Put(key(i), value);
                })
            .toList());
    store.flush();
  }

  private static byte[] key(long number) {
    return Longs.toByteArray(number);
  }

  private static String firstCore() throws IOException {
    return Pattern.compile("Cpus_allowed_list:\\s*(\\d+)")
        .matcher(Files.readString(Path.of("/proc/self/status")))
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  private static Process run(String... command) throws IOException {
    return new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
  }
}

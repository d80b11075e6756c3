package squall.platform.real;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import squall.platform.sim.World;

@EnabledOnOs(OS.LINUX)
class HeapPagesTest {
  private static final long MIB = 1 << 20;
  private static final long BYTES = 256 * MIB;
  private static final int READ_AND_WRITE = 3;
  private static final int PRIVATE_AND_ANONYMOUS = 0x22;

  @Test
  void pagesAreProvidedAheadOfTheOldGenerationOnceThatHasGrown() {
    var mmap =
        FunctionDescriptor.of(
            JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    long heap =
        (long) LibC.call("mmap", mmap, 0L, BYTES, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS, -1, 0L);
    World world = new World(1);
    AtomicLong old = new AtomicLong(10 * MIB);
    new HeapPages(world.newLoop("heap"), () -> heap, old::get, () -> BYTES);

    world.runFor(1_000);
    assertThat(isResident(heap + 4 * MIB)).isFalse();
    old.set(70 * MIB);
    world.runFor(1_000);

    assertThat(isResident(heap + 69 * MIB + HeapPages.AHEAD_BYTES)).isTrue();
    assertThat(isResident(heap + 80 * MIB + HeapPages.AHEAD_BYTES)).isFalse();
    LibC.call("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG), heap, BYTES);
  }

  @Test
  void theHeapIsFoundWhereAWritableMappingBegins() throws IOException {
    String start = "%08x-".formatted(HeapPages.heapAddress());

    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .anyMatch(line -> line.startsWith(start) && line.contains(" rw-p "));
  }

  private static boolean isResident(long address) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment answer = arena.allocate(JAVA_BYTE);
      var mincore = FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS);
      assertThat(LibC.call("mincore", mincore, address, 1L, answer)).isEqualTo(0);
      return (answer.get(JAVA_BYTE, 0) & 1) == 1;
    }
  }
}

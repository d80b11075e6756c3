package squall.platform.real;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Runs this process's command again in its place. Nothing in memory survives, but the process ID
 * does, so it needs no supervisor and confuses none.
 */
@SuppressWarnings("restricted")
final class Rebirth {
  private static final int FIRST_OWN_DESCRIPTOR = 3;
  private static final int LAST_DESCRIPTOR = -1;
  private static final int CLOSE_RANGE_CLOEXEC = 4;

  private Rebirth() {}

  /** Ends only by throwing, if the system refuses. */
  static void exec() throws IOException {
    byte[] commandLine = Files.readAllBytes(Path.of("/proc/self/cmdline"));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment words = arena.allocateFrom(JAVA_BYTE, commandLine);
      MemorySegment arguments = arena.allocate(ADDRESS, commandLine.length + 1L);
      for (int at = 0, count = 0; at < commandLine.length; at++) {
        if (at == 0 || commandLine[at - 1] == 0) {
          arguments.setAtIndex(ADDRESS, count++, words.asSlice(at));
        }
      }
      MethodHandle closeRange = function("close_range", JAVA_INT, JAVA_INT, JAVA_INT);
      MethodHandle execvp = function("execvp", ADDRESS, ADDRESS);
      // Java leaves files and sockets open across an exec, and with them the lock and the ports.
      if ((int) closeRange.invokeExact(FIRST_OWN_DESCRIPTOR, LAST_DESCRIPTOR, CLOSE_RANGE_CLOEXEC)
          == 0) {
        int _ = (int) execvp.invokeExact(words, arguments);
      }
    } catch (Throwable e) {
      throw new IOException("The system cannot start a process again in place.", e);
    }
    throw new IOException("The system refused to start this process again in place.");
  }

  private static MethodHandle function(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}

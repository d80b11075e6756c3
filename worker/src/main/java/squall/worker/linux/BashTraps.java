package squall.worker.linux;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Reads a running bash's own table of traps, which it exports for its loadable commands. The table
 * has a pointer for each signal, which is null unless that is trapped. The shell is not disturbed.
 */
public final class BashTraps {
  private static final int AT_ENTRY = 9;
  private static final int SIGNALS = 64;

  /** In subshell_environment: the table still lists the parent's traps, though none is in force. */
  private static final int SUBSHELL_RESETTRAP = 0x80;

  private BashTraps() {}

  /**
   * Empty if it is no bash, was built without that export, or the system keeps us from its memory.
   * This waits for the storage that holds the shell.
   */
  public static Optional<Boolean> hasTrap(int pid, Signal signal) {
    if (!Processes.isBash(pid)) {
      return Optional.empty();
    }
    Path process = Path.of("/proc/" + pid);
    return Self.asOwnerOf(
        process.toString(),
        () -> {
          try {
            return hasTrap(process, signal);
          } catch (IOException _) {
            return Optional.empty();
          }
        });
  }

  private static Optional<Boolean> hasTrap(Path process, Signal signal) throws IOException {
    Path program = process.resolve("exe");
    Elf.Variable table = Elf.variable(program, "trap_list").orElse(null);
    Elf.Variable subshell = Elf.variable(program, "subshell_environment").orElse(null);
    if (table == null || subshell == null || table.bytes() < SIGNALS * Long.BYTES) {
      return Optional.empty();
    }
    try (var memory = new RandomAccessFile(process.resolve("mem").toFile(), "r")) {
      long entry = entry(process);
      memory.seek(entry + subshell.fromEntry());
      boolean isStale = (memory.readUnsignedByte() & SUBSHELL_RESETTRAP) != 0;
      memory.seek(entry + table.fromEntry() + (long) signal.number() * Long.BYTES);
      return Optional.of(!isStale && memory.readLong() != 0);
    }
  }

  /** Where the program's first instruction lies in this process. */
  private static long entry(Path process) throws IOException {
    LongBuffer pairs =
        ByteBuffer.wrap(Files.readAllBytes(process.resolve("auxv")))
            .order(ByteOrder.nativeOrder())
            .asLongBuffer();
    for (int at = 0; at + 1 < pairs.limit(); at += 2) {
      if (pairs.get(at) == AT_ENTRY) {
        return pairs.get(at + 1);
      }
    }
    throw new IOException("it has ended");
  }
}

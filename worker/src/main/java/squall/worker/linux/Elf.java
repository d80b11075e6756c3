package squall.worker.linux;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Optional;

/** Reads a compiled program's headers, trusting nothing in them. Little-endian programs only. */
public final class Elf {
  private static final int MAGIC = 0x464c457f;
  private static final int PT_INTERP = 3;
  private static final int LARGEST_TABLE = 1 << 20;

  private final RandomAccessFile file;
  private final ByteBuffer header;
  private final boolean is64Bit;

  private Elf(RandomAccessFile file) throws IOException {
    this.file = file;
    header = read(0, 64);
    is64Bit = header.get(4) == 2;
  }

  /** The loader that the kernel needs to start it, if it names one. */
  public static Optional<String> loader(Path program) {
    try (var file = new RandomAccessFile(program.toFile(), "r")) {
      Elf elf = new Elf(file);
      boolean isElf = elf.header.getInt(0) == MAGIC && elf.header.get(5) == 1;
      return isElf ? elf.findLoader() : Optional.empty();
    } catch (IOException | IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  private Optional<String> findLoader() throws IOException {
    int size = is64Bit ? 56 : 32;
    long count = header.getChar(is64Bit ? 56 : 44);
    ByteBuffer segments = read(word(header, is64Bit ? 32 : 28), count * size);
    for (int at = 0; at < segments.limit(); at += size) {
      if (segments.getInt(at) == PT_INTERP) {
        long offset = word(segments, at + (is64Bit ? 8 : 4));
        return Optional.of(text(read(offset, word(segments, at + (is64Bit ? 32 : 16)))));
      }
    }
    return Optional.empty();
  }

  private long word(ByteBuffer bytes, int at) {
    return is64Bit ? bytes.getLong(at) : Integer.toUnsignedLong(bytes.getInt(at));
  }

  private static String text(ByteBuffer bytes) {
    return UTF_8.decode(bytes).toString().split("\0", 2)[0];
  }

  private ByteBuffer read(long offset, long count) throws IOException {
    if (count < 0 || count > LARGEST_TABLE) {
      throw new IOException("a table of " + count + " bytes");
    }
    byte[] bytes = new byte[(int) count];
    file.seek(offset);
    file.readFully(bytes);
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}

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
  private static final int SHT_DYNSYM = 11;
  private static final int SECTION_BYTES = 64;
  private static final int SYMBOL_BYTES = 24;
  private static final int LARGEST_TABLE = 1 << 20;

  /** A variable's place, counted from the program's first instruction. */
  record Variable(long fromEntry, long bytes) {}

  private interface Question<T> {
    Optional<T> ask(Elf program) throws IOException;
  }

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
    return ask(program, Elf::findLoader);
  }

  /** One that a 64-bit program exports. */
  static Optional<Variable> variable(Path program, String name) {
    return ask(program, elf -> elf.is64Bit ? elf.findVariable(name) : Optional.empty());
  }

  private static <T> Optional<T> ask(Path program, Question<T> question) {
    try (var file = new RandomAccessFile(program.toFile(), "r")) {
      Elf elf = new Elf(file);
      boolean isElf = elf.header.getInt(0) == MAGIC && elf.header.get(5) == 1;
      return isElf ? question.ask(elf) : Optional.empty();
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

  private Optional<Variable> findVariable(String name) throws IOException {
    ByteBuffer sections = read(header.getLong(40), (long) header.getChar(60) * SECTION_BYTES);
    for (int at = 0; at < sections.limit(); at += SECTION_BYTES) {
      if (sections.getInt(at + 4) == SHT_DYNSYM) {
        ByteBuffer names = section(sections, sections.getInt(at + 40) * SECTION_BYTES);
        return findAmong(section(sections, at), names, name);
      }
    }
    return Optional.empty();
  }

  private Optional<Variable> findAmong(ByteBuffer symbols, ByteBuffer names, String name) {
    ByteBuffer wanted = UTF_8.encode(name + "\0");
    for (int at = 0; at < symbols.limit(); at += SYMBOL_BYTES) {
      int start = symbols.getInt(at);
      if (names.slice(start, Math.min(wanted.limit(), names.limit() - start)).equals(wanted)) {
        long fromEntry = symbols.getLong(at + 8) - header.getLong(24);
        return Optional.of(new Variable(fromEntry, symbols.getLong(at + 16)));
      }
    }
    return Optional.empty();
  }

  private ByteBuffer section(ByteBuffer sections, int at) throws IOException {
    return read(sections.getLong(at + 24), sections.getLong(at + 32));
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

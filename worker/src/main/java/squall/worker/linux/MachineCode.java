package squall.worker.linux;

import java.lang.foreign.MemorySegment;
import java.util.HexFormat;

/** A few instructions for the places where Java cannot run. */
@SuppressWarnings("restricted")
final class MachineCode {
  private static final int PROT_READ_WRITE = 1 | 2;
  private static final int PROT_READ_EXEC = 1 | 4;
  private static final int MAP_PRIVATE_ANONYMOUS = 2 | 0x20;

  private MachineCode() {}

  /** Returns their address. Each line has bytes in hex, a semicolon and what they mean. */
  static long load(String listing) {
    StringBuilder hex = new StringBuilder();
    for (String line : listing.split("\n", 0)) {
      hex.append(line.substring(0, line.indexOf(';')).strip());
    }
    byte[] code = HexFormat.of().parseHex(hex);
    long page = Libc.MMAP.callLong(0, code.length, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0);
    if (page != -1) {
      MemorySegment.ofAddress(page).reinterpret(code.length).copyFrom(MemorySegment.ofArray(code));
    }
    if (page == -1 || Libc.MPROTECT.call(page, code.length, PROT_READ_EXEC) != 0) {
      throw new IllegalStateException("No memory for code: " + Libc.describe(Libc.errno()));
    }
    return page;
  }
}

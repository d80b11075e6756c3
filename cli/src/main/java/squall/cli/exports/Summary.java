package squall.cli.exports;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;

/**
 * The last line of an export sums it up: whether each sweep has all its jobs, how many had not
 * ended, and a checksum of every byte before that line. While those hold, the jobs can change
 * nothing in what the sweeps' own lines say. A file that was since edited, cut, packed or unpacked
 * is simply read in full.
 */
public final class Summary {
  private static final int TAIL_BYTES = 512;
  private static final String GZIP_MAGIC = "\u001f\u008b\b";
  private static final String OPENING = "{\"end\":";
  private static final Pattern SETTLED =
      Pattern.compile(
          "\\{\"end\":\\{\"jobs\":\\d+,\"unfinished\":0,\"wholeSweeps\":true,\"crc32c\":(\\d{1,10})}}\n");

  private Summary() {}

  /** {@code crc32c} is of the file's bytes so far, packed or not. */
  public static void write(
      JsonGenerator json, long jobs, long unfinished, boolean wholeSweeps, long crc32c)
      throws IOException {
    json.writeNumberField("jobs", jobs);
    json.writeNumberField("unfinished", unfinished);
    json.writeBooleanField("wholeSweeps", wholeSweeps);
    json.writeNumberField("crc32c", crc32c);
  }

  /** Whether it is byte for byte as it was written, with all its sweeps' jobs, and all ended. */
  static boolean vouchesFor(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return false;
    }
    try (FileChannel bytes = FileChannel.open(file)) {
      long tailStart = Math.max(0, bytes.size() - TAIL_BYTES);
      ByteBuffer buffer = ByteBuffer.allocate(TAIL_BYTES);
      int length = Math.max(0, bytes.read(buffer, tailStart));
      String tail = new String(buffer.array(), 0, length, ISO_8859_1);
      int packed = tail.lastIndexOf(GZIP_MAGIC);
      int start = packed >= 0 ? packed : tail.lastIndexOf(OPENING);
      if (start < 0) {
        return false;
      }
      Matcher line =
          SETTLED.matcher(packed >= 0 ? unpack(tail.substring(start)) : tail.substring(start));
      return line.matches() && Long.parseLong(line.group(1)) == checksum(bytes, tailStart + start);
    }
  }

  /** The last line is a gzip member of its own. Empty if it is not. */
  private static String unpack(String member) {
    try (var text = new GZIPInputStream(new ByteArrayInputStream(member.getBytes(ISO_8859_1)))) {
      return new String(text.readNBytes(TAIL_BYTES), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }

  private static long checksum(FileChannel bytes, long length) throws IOException {
    CRC32C sum = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20);
    for (long at = 0; at < length; at += buffer.limit()) {
      if (bytes.read(buffer.clear().limit((int) Math.min(buffer.capacity(), length - at)), at)
          < 0) {
        return -1;
      }
      sum.update(buffer.flip());
    }
    return sum.getValue();
  }
}

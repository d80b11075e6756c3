package squall.worker.reports;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import java.io.IOException;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import squall.api.Case;

/**
 * Reads the whole lines of a TAP report that is still being written, each once. Only later lines
 * may tell that it comes from prove, so it is read both ways.
 */
final class GrowingTap {
  private final TapStream asPlain;
  private final TapReader asProve;
  private final TapLines lines = new TapLines(this::take);
  private final CRC32 checksum = new CRC32();
  private long offset;
  private boolean byProve;

  GrowingTap(CaseSink ifPlain, CaseSink ifByProve) {
    asPlain = new TapStream("", ifPlain);
    asProve = new TapReader(ifByProve);
  }

  /** Whether a report that has ended is whole, with a last line that need have no end. */
  static boolean isWhole(ByteSource report) throws IOException {
    CaseSink unheard =
        new CaseSink() {
          @Override
          public void add(Case.Builder found, Origin origin) {}

          @Override
          public void fail(String why) {}

          @Override
          public void onBrokenOff(String program, String message) {}
        };
    GrowingTap tap = new GrowingTap(unheard, unheard);
    report.copyTo(tap.lines);
    tap.lines.endLine();
    tap.flush();
    return tap.isWhole();
  }

  boolean isByProve() {
    return byProve;
  }

  /** What prove would be running, if later lines were to show that this is its report. */
  String possibleProgram() {
    return byProve ? "" : asProve.program();
  }

  /** Whether it could end here. */
  boolean isWhole() {
    return byProve ? asProve.hasEnded() : asPlain.whyNotWhole().isEmpty();
  }

  /** As in {@link TapStream}. */
  void showFailedSubtests(CaseSink sink) {
    if (byProve) {
      asProve.showFailedSubtests(sink);
    } else {
      asPlain.showFailedSubtests(sink);
    }
  }

  /** Whether it still begins with what has been read. */
  boolean isStartOf(ByteSource report) throws IOException {
    return report.slice(0, offset).hash(Hashing.crc32()).padToLong() == checksum.getValue();
  }

  void readOn(ByteSource report, long size) throws IOException {
    offset +=
        report
            .slice(offset, Math.max(0, size - offset))
            .copyTo(new CheckedOutputStream(lines, checksum));
    flush();
  }

  private void flush() {
    asPlain.flush();
    asProve.flush();
  }

  private void take(String line) {
    asPlain.take(line);
    asProve.take(line);
    if (TapReader.followsAProgram(line)) {
      byProve = true;
      asProve.endProgram();
    }
  }
}

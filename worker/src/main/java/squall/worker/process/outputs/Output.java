package squall.worker.process.outputs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.worker.OutputEnd;

/**
 * An attempt's output, with secrets masked: its tail in memory, and on request all of it in a file.
 * The event loop writes it, and any thread may read the tail.
 */
public final class Output {
  /** Past this the file gets only the tail, once the job has ended. */
  static final long FILE_BYTES = 1L << 30;

  private static final byte[] NOTHING = new byte[0];

  private final Secrets secrets;

  /** Grows to twice the tail, which then slides to its start. */
  private byte[] recent = NOTHING;

  private String saidOnce = "";
  private int length;
  private long totalBytes;
  private @Nullable OutputStream file;
  private long fileBytes;
  private @Nullable String copyFailure;

  public Output(Secrets secrets) {
    this.secrets = secrets;
  }

  public static Output withoutSecrets() {
    return new Output(new Secrets(List.of()));
  }

  public Secrets secrets() {
    return secrets;
  }

  public synchronized void copyTo(OutputStream wholeOutput) {
    file = wholeOutput;
  }

  /** Whether the file has all of it. */
  public synchronized boolean isCopiedWhole() {
    return fileBytes < FILE_BYTES && copyFailure == null;
  }

  /** Why the file lacks more than what is past its limit, if it does. */
  public synchronized @Nullable String copyFailure() {
    return copyFailure;
  }

  synchronized long totalBytes() {
    return totalBytes;
  }

  public synchronized void write(byte[] bytes, int count) {
    if (secrets.isEmpty()) {
      keep(bytes, count);
    } else {
      keep(secrets.mask(bytes, count, false));
    }
  }

  /** Adds a line of the worker's own. */
  public synchronized void note(String sentence) {
    flush();
    boolean midLine = length > 0 && recent[length - 1] != '\n';
    keep(((midLine ? "\n" : "") + "squall: " + secrets.mask(sentence) + "\n").getBytes(UTF_8));
  }

  /** The same, unless that was the last thing said in this way. */
  public synchronized void noteOnce(String sentence) {
    if (!sentence.equals(saidOnce)) {
      saidOnce = sentence;
      note(sentence);
    }
  }

  /** Ends the stream, and closes the file. More may still be added to the tail. */
  public synchronized void finish() {
    flush();
    try (OutputStream closing = file) {
      file = null;
      if (closing != null && copyFailure == null && fileBytes > FILE_BYTES) {
        closing.write("\nsquall: output beyond 1 GiB was cut. Its end follows.\n".getBytes(UTF_8));
        closing.write(tail().getBytes(UTF_8));
      }
    } catch (IOException e) {
      onCopyFailed(e);
    }
  }

  /** The end of the output as text, within the servers' limit. */
  public synchronized String tail() {
    // Each invalid byte becomes three, so the text may need cutting a second time.
    byte[] valid = lastText(recent, length).getBytes(UTF_8);
    return lastText(valid, valid.length);
  }

  /** The tail and its place, which is exact if it is valid UTF-8. */
  public synchronized OutputEnd end() {
    return new OutputEnd(tail(), totalBytes - length + tailStart(recent, length));
  }

  /** What the end would be after a note. */
  public synchronized OutputEnd endWithNote(String sentence) {
    Output copy = withoutSecrets();
    copy.keep(recent, length);
    copy.totalBytes = totalBytes;
    copy.note(secrets.mask(sentence));
    return copy.end();
  }

  private static String lastText(byte[] bytes, int end) {
    int start = tailStart(bytes, end);
    return new String(bytes, start, end - start, UTF_8);
  }

  private static int tailStart(byte[] bytes, int end) {
    int start = Math.max(0, end - Limits.OUTPUT_BYTES);
    for (int skipped = 0; start > 0 && skipped < 3 && (bytes[start] & 0xc0) == 0x80; skipped++) {
      start++;
    }
    return start;
  }

  private void flush() {
    if (!secrets.isEmpty()) {
      keep(secrets.mask(NOTHING, 0, true));
    }
  }

  private void keep(byte[] bytes) {
    keep(bytes, bytes.length);
  }

  private void keep(byte[] bytes, int count) {
    // One byte more than the tail, so that a cut at its start is known to be one.
    int wanted = Limits.OUTPUT_BYTES + 1;
    int kept = Math.min(count, wanted);
    if (length + kept > 2 * wanted) {
      System.arraycopy(recent, length - wanted, recent, 0, wanted);
      length = wanted;
    }
    if (length + kept > recent.length) {
      recent = Arrays.copyOf(recent, Math.min(2 * wanted, 2 * (length + kept)));
    }
    System.arraycopy(bytes, count - kept, recent, length, kept);
    length += kept;
    totalBytes += count;
    copy(bytes, count);
  }

  private void copy(byte[] bytes, int count) {
    try {
      if (file != null && copyFailure == null && fileBytes < FILE_BYTES) {
        file.write(bytes, 0, (int) Math.min(count, FILE_BYTES - fileBytes));
      }
      fileBytes += count;
    } catch (IOException e) {
      onCopyFailed(e);
    }
  }

  private void onCopyFailed(IOException e) {
    copyFailure = String.valueOf(e.getMessage());
    note("the output file is incomplete: " + copyFailure);
  }
}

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
 * The job's own bytes may go to a second file, without our notes or what its scripts print. The
 * event loop writes it, and any thread may read the tail.
 */
public final class Output {
  /** Past this the file gets only the tail, once the job has ended. */
  static final long FILE_BYTES = 1L << 30;

  private static final byte[] NOTHING = new byte[0];
  private static final String CUT = "\nsquall: output beyond 1 GiB was cut. Its end follows.\n";

  private final Secrets secrets;

  /** Grows to twice the tail, which then slides to its start. */
  private byte[] recent = NOTHING;

  private String saidOnce = "";
  private int length;
  private long totalBytes;
  private final Copy whole = new Copy("output file");
  private final Copy own = new Copy("copy of the output that is read as TAP");

  /** Takes all that this is given. */
  private final @Nullable Output host;

  public Output(Secrets secrets) {
    this(secrets, null);
  }

  private Output(Secrets secrets, @Nullable Output host) {
    this.secrets = secrets;
    this.host = host;
  }

  /** For a script that prints beside the job. Each stream needs a mask of its own. */
  public Output beside(Secrets itsOwn) {
    return new Output(itsOwn, this);
  }

  public static Output withoutSecrets() {
    return new Output(new Secrets(List.of()));
  }

  public Secrets secrets() {
    return secrets;
  }

  public synchronized void copyTo(OutputStream wholeOutput) {
    whole.file = wholeOutput;
  }

  /** Only what the job itself prints goes there. */
  public synchronized void copyOwnTo(OutputStream ownOutput) {
    own.file = ownOutput;
  }

  /** Whether that second file has all of it. */
  public synchronized boolean isOwnCopiedWhole() {
    return own.bytes < FILE_BYTES && own.failure == null;
  }

  /** Why the first file lacks more than what is past its limit, if it does. */
  public synchronized @Nullable String copyFailure() {
    return whole.failure;
  }

  synchronized long ownBytes() {
    return own.bytes;
  }

  public synchronized void write(byte[] bytes, int count) {
    if (secrets.isEmpty()) {
      keepOwn(bytes, count);
    } else {
      byte[] safe = secrets.mask(bytes, count, false);
      keepOwn(safe, safe.length);
    }
  }

  /** The writer has gone, so what might have been the start of a secret is none. */
  public synchronized void flush() {
    if (!secrets.isEmpty()) {
      byte[] rest = secrets.mask(NOTHING, 0, true);
      keepOwn(rest, rest.length);
    }
  }

  /** Adds a line of the worker's own. */
  public synchronized void note(String sentence) {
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

  /** Ends the stream, and closes the files. More may still be added to the tail. */
  public synchronized void finish() {
    flush();
    own.close(NOTHING);
    whole.close(whole.bytes > FILE_BYTES ? (CUT + tail()).getBytes(UTF_8) : NOTHING);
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

  private void keepOwn(byte[] bytes, int count) {
    keep(bytes, count);
    own.add(bytes, count);
  }

  private void keep(byte[] bytes) {
    keep(bytes, bytes.length);
  }

  private synchronized void keep(byte[] bytes, int count) {
    if (host != null) {
      host.keep(bytes, count);
      return;
    }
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
    whole.add(bytes, count);
  }

  /** A file that may be wanted. */
  private final class Copy {
    final String name;
    @Nullable OutputStream file;
    long bytes;
    @Nullable String failure;

    Copy(String name) {
      this.name = name;
    }

    void add(byte[] more, int count) {
      try {
        if (file != null && failure == null && bytes < FILE_BYTES) {
          file.write(more, 0, (int) Math.min(count, FILE_BYTES - bytes));
        }
        bytes += count;
      } catch (IOException e) {
        onFailed(e);
      }
    }

    void close(byte[] last) {
      try (OutputStream closing = file) {
        file = null;
        if (closing != null && failure == null && last.length > 0) {
          closing.write(last);
        }
      } catch (IOException e) {
        onFailed(e);
      }
    }

    private void onFailed(IOException e) {
      failure = String.valueOf(e.getMessage());
      note("the " + name + " is incomplete: " + failure);
    }
  }
}

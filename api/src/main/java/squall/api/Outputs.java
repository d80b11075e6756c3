package squall.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Optional;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** Compresses a job's output, and expands it for a reader. */
public final class Outputs {
  /** A shorter output gains too little. */
  private static final int LEAST_BYTES = 256;

  private static final ThreadLocal<Inflater> INFLATER =
      ThreadLocal.withInitial(() -> new Inflater(true));
  private static final ThreadLocal<byte[]> BUFFER =
      ThreadLocal.withInitial(() -> new byte[Limits.OUTPUT_BYTES + 1]);

  private Outputs() {}

  /** Puts an output in a result, compressed if that makes it smaller. */
  public static void put(CompleteRequest.Builder result, String output) {
    ByteString plain = result.setOutput(output).getOutputBytes();
    if (plain.size() < LEAST_BYTES || plain.size() > Limits.OUTPUT_BYTES) {
      return;
    }
    Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
    try {
      deflater.setInput(plain.toByteArray());
      deflater.finish();
      byte[] buffer = BUFFER.get();
      int size = deflater.deflate(buffer, 0, plain.size());
      if (deflater.finished()) {
        result.clearOutput().setDeflatedOutput(ByteString.copyFrom(buffer, 0, size));
      }
    } finally {
      deflater.end();
    }
  }

  /** The output of a result that {@link #put} filled. */
  public static String of(CompleteRequest result) {
    return result.getDeflatedOutput().isEmpty()
        ? result.getOutput()
        : inflate(result.getDeflatedOutput()).orElseThrow().toStringUtf8();
  }

  /** The same job, with its result's output as text. */
  public static Job expanded(Job job) {
    if (!job.getResult().hasDeflatedOutput()) {
      return job;
    }
    ByteString output = inflate(job.getResult().getDeflatedOutput()).orElse(ByteString.EMPTY);
    return job.toBuilder()
        .setResult(job.getResult().toBuilder().clearDeflatedOutput().setOutputBytes(output))
        .build();
  }

  /** Empty unless it is whole, and expands to UTF-8 within the limit on output. */
  public static Optional<ByteString> inflate(ByteString deflated) {
    return inflateIntoBuffer(deflated)
        .map(text -> ByteString.copyFrom(BUFFER.get(), 0, text.size()));
  }

  /** Whether {@link #inflate} would give it. */
  public static boolean canInflate(ByteString deflated) {
    return inflateIntoBuffer(deflated).isPresent();
  }

  private static Optional<ByteString> inflateIntoBuffer(ByteString deflated) {
    Inflater inflater = INFLATER.get();
    inflater.reset();
    inflater.setInput(deflated.toByteArray());
    try {
      byte[] buffer = BUFFER.get();
      int size = inflater.inflate(buffer);
      return inflater.finished() && size <= Limits.OUTPUT_BYTES
          ? Optional.of(UnsafeByteOperations.unsafeWrap(buffer, 0, size))
              .filter(ByteString::isValidUtf8)
          : Optional.empty();
    } catch (DataFormatException e) {
      return Optional.empty();
    }
  }
}

package squall.rig.check;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import squall.api.Job;
import squall.api.Limits;
import squall.rig.history.Ending;
import squall.rig.history.Event;
import squall.rig.history.Read;
import squall.rig.history.SavePoint;
import squall.rig.scenario.Behaviour;
import squall.rig.scenario.Recipe;
import squall.rig.scenario.Seeds;

/**
 * Outputs and checkpoints that prove who wrote them. The servers cannot make them up, so the
 * checker can judge one even if its writer's own record was lost.
 */
public final class Evidence {
  /** A checkpoint starts with a tag (16 hex digits), its epoch (8) and the work done (8). */
  private static final int HEADER_BYTES = 32;

  private static final HexFormat HEX = HexFormat.of();

  /** Larger checkpoints share their random bytes: most of a flood's are made but never sent. */
  private static final int LARGEST_FRESH_BYTES = 128 << 10;

  /** Made when first needed. */
  private static final class Filler {
    static final ByteString BYTES = make();

    private static ByteString make() {
      byte[] bytes = new byte[Limits.CHECKPOINT_BYTES];
      new SplittableRandom(1).nextBytes(bytes);
      return UnsafeByteOperations.unsafeWrap(bytes);
    }
  }

  private Evidence() {}

  /** The shortest output of one attempt, which is only its signature. */
  public static String output(String job, int epoch, int exitCode) {
    return signature(job, epoch, exitCode, "");
  }

  /** What one attempt prints: a log, and then 64 random-looking characters that sign it. */
  public static String output(String job, int epoch, Behaviour behaviour) {
    var random = new SplittableRandom(tag(job, epoch));
    String log = LogText.of(random, behaviour.outputBytes() - Recipe.LEAST_OUTPUT_BYTES);
    return log + signature(job, epoch, behaviour.exitCode(), log);
  }

  private static String signature(String job, int epoch, int exitCode, String log) {
    long seed = Seeds.mix(tag(job, epoch), exitCode);
    byte[] bytes = new byte[48];
    new SplittableRandom(seed ^ digest(ByteBuffer.wrap(log.getBytes(UTF_8)))).nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes);
  }

  /** The start of each checkpoint of one attempt. Eight hex digits of work done follow it. */
  public static String checkpointPrefix(String job, int epoch) {
    return HEX.toHexDigits(tag(job, epoch)) + HEX.toHexDigits(epoch);
  }

  /** The random bytes that follow the header in a checkpoint of about this size. */
  public static int checkpointFiller(int size) {
    return Math.max(0, size - HEADER_BYTES);
  }

  public static ByteString checkpoint(String job, int epoch, int workMs, int size) {
    if (size > LARGEST_FRESH_BYTES) {
      return checkpoint(job, epoch, workMs, HEADER_BYTES)
          .concat(Filler.BYTES.substring(HEADER_BYTES, size));
    }
    byte[] bytes = new byte[HEADER_BYTES + checkpointFiller(size)];
    new SplittableRandom(Seeds.mix(tag(job, epoch), workMs)).nextBytes(bytes);
    byte[] header = (checkpointPrefix(job, epoch) + HEX.toHexDigits(workMs)).getBytes(US_ASCII);
    System.arraycopy(header, 0, bytes, 0, HEADER_BYTES);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** Reads a checkpoint. Its writer's epoch is 0 unless an attempt of this job wrote it. */
  public static SavePoint savePoint(String job, long sequence, ByteString data) {
    SavePoint.Builder point =
        SavePoint.newBuilder().setSequence(sequence).setDigest(digest(data.asReadOnlyByteBuffer()));
    try {
      String header = data.substring(0, HEADER_BYTES).toString(US_ASCII);
      int epoch = HexFormat.fromHexDigits(header, 16, 24);
      if (HexFormat.fromHexDigitsToLong(header, 0, 16) == tag(job, epoch)) {
        point.setWorkMs(HexFormat.fromHexDigits(header, 24, HEADER_BYTES)).setWriterEpoch(epoch);
      }
      return point.build();
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      return point.build();
    }
  }

  public static Ending ending(String job, int epoch, int exitCode, String output, boolean failed) {
    Ending.Builder ending = Ending.newBuilder().setFailed(failed);
    String log = output.substring(0, Math.max(0, output.length() - Recipe.LEAST_OUTPUT_BYTES));
    if (output.endsWith(signature(job, epoch, exitCode, log))) {
      return ending.setSigned(true).build();
    }
    return ending.setDigest(digest(UTF_8.encode(exitCode + " " + output))).build();
  }

  /** The record of a status read. A job that was not found has no state. */
  public static Event.Builder read(Job job, long sentMs, long atMs) {
    return read(job, sentMs, atMs, false);
  }

  /** The same, by a reader who may have had the answer to a cancel of this job. */
  public static Event.Builder read(Job job, long sentMs, long atMs, boolean cancelled) {
    Read.Builder read = Read.newBuilder().setState(job.getState());
    if (cancelled) {
      read.setOwn(Read.Own.OWN_CANCEL);
    }
    if (job.hasResult()) {
      var result = job.getResult();
      int exitCode = result.getExitCode();
      read.setResultEpoch(result.getEpoch())
          .setResult(
              ending(job.getId(), result.getEpoch(), exitCode, result.getOutput(), exitCode != 0));
    }
    return Event.newBuilder()
        .setAtMs(atMs)
        .setSentMs(sentMs)
        .setJob(job.getId())
        .setEpoch(job.getEpoch())
        .setRead(read);
  }

  private static long tag(String job, int epoch) {
    return Seeds.mix(Seeds.of(job), epoch);
  }

  private static int digest(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}

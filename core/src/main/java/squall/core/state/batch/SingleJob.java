package squall.core.state.batch;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import squall.api.JobSpec;
import squall.core.model.Codecs;
import squall.core.model.FieldCursor;

/**
 * The stored record of a single job, which never changes: the time of its submission in 8 bytes,
 * the end of the journal then in 8, the length of its key in 1, that key, and the serialized
 * JobSpec of all that its batch's settings lack, with the command first.
 */
public final class SingleJob {
  private static final int JOURNAL_START = Long.BYTES;
  private static final int KEY = 2 * Long.BYTES + 1;

  public final int index;
  final byte[] bytes;

  SingleJob(int index, byte[] bytes) {
    this.index = index;
    this.bytes = bytes;
  }

  static SingleJob of(
      int index, long submittedMs, long journalStart, ByteString key, ByteString own) {
    byte[] bytes = new byte[KEY + key.size() + own.size()];
    ByteBuffer.wrap(bytes).putLong(submittedMs).putLong(journalStart).put((byte) key.size());
    key.copyTo(bytes, KEY);
    own.copyTo(bytes, KEY + key.size());
    return new SingleJob(index, bytes);
  }

  public long submittedMs() {
    return ByteBuffer.wrap(bytes).getLong(0);
  }

  /** How many jobs had ended in the partition when it came. */
  public long journalStart() {
    return ByteBuffer.wrap(bytes).getLong(JOURNAL_START);
  }

  /** The hash of its submission's key. */
  public ByteString key() {
    return unsafeWrap(bytes, KEY, bytes[KEY - 1]);
  }

  /** In UTF-8. */
  public List<ByteString> command() {
    List<ByteString> words = new ArrayList<>();
    for (FieldCursor field = fields();
        field.number() == JobSpec.COMMAND_FIELD_NUMBER;
        field.next()) {
      words.add(unsafeWrap(bytes, field.body(), field.end() - field.body()));
    }
    return words;
  }

  /** A spec that has only its name and tags. */
  public JobSpec labels() {
    FieldCursor field = fields();
    var _ = field.skipAll(JobSpec.COMMAND_FIELD_NUMBER);
    int from = field.skipAll(JobSpec.ENV_FIELD_NUMBER);
    return Codecs.parse(JobSpec.parser(), unsafeWrap(bytes, from, bytes.length - from));
  }

  /**
   * Its whole spec, serialized, from its batch's {@linkplain BatchSettings#sharedSpec part}.
   * Messages end to end are read as one. All variables lie together, and no field comes twice. The
   * shared part is not copied.
   */
  public ByteString spec(ByteString shared, boolean withCommand) {
    FieldCursor field = fields();
    int start = field.start();
    int rest = field.skipAll(JobSpec.COMMAND_FIELD_NUMBER);
    return unsafeWrap(bytes, start, withCommand ? rest - start : 0)
        .concat(shared)
        .concat(unsafeWrap(bytes, rest, bytes.length - rest));
  }

  private FieldCursor fields() {
    return new FieldCursor(bytes, KEY + bytes[KEY - 1]);
  }
}

package squall.core.query;

import static com.google.protobuf.CodedOutputStream.computeByteArraySize;
import static com.google.protobuf.CodedOutputStream.computeTagSize;
import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import squall.api.Job;
import squall.api.JobSpec;

/** Serializes a job from its parts. A spec and a map cost more to build than to write. */
final class JobBytes {
  private static final int KEY = 1;
  private static final int VALUE = 2;

  private JobBytes() {}

  /**
   * @param rest it has no spec and no parameters
   * @param settings a serialized spec with no command
   */
  static ByteString of(
      Job rest, List<String> command, ByteString settings, Map<String, String> params) {
    byte[][] arguments = new byte[command.size()][];
    int specBytes = settings.size();
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] = command.get(i).getBytes(UTF_8);
      specBytes += computeByteArraySize(JobSpec.COMMAND_FIELD_NUMBER, arguments[i]);
    }
    byte[][] pairs = new byte[2 * params.size()][];
    int size = rest.getSerializedSize() + fieldBytes(Job.SPEC_FIELD_NUMBER, specBytes);
    int next = 0;
    for (var param : params.entrySet()) {
      pairs[next] = param.getKey().getBytes(UTF_8);
      pairs[next + 1] = param.getValue().getBytes(UTF_8);
      size += fieldBytes(Job.PARAMS_FIELD_NUMBER, entryBytes(pairs, next));
      next += 2;
    }

    byte[] bytes = new byte[size];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      rest.writeTo(out);
      begin(out, Job.SPEC_FIELD_NUMBER, specBytes);
      for (byte[] argument : arguments) {
        out.writeByteArray(JobSpec.COMMAND_FIELD_NUMBER, argument);
      }
      out.writeRawBytes(settings);
      for (int i = 0; i < pairs.length; i += 2) {
        begin(out, Job.PARAMS_FIELD_NUMBER, entryBytes(pairs, i));
        out.writeByteArray(KEY, pairs[i]);
        out.writeByteArray(VALUE, pairs[i + 1]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private static void begin(CodedOutputStream out, int field, int length) throws IOException {
    out.writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    out.writeUInt32NoTag(length);
  }

  private static int entryBytes(byte[][] pairs, int at) {
    return computeByteArraySize(KEY, pairs[at]) + computeByteArraySize(VALUE, pairs[at + 1]);
  }

  private static int fieldBytes(int field, int length) {
    return computeTagSize(field) + computeUInt32SizeNoTag(length) + length;
  }
}

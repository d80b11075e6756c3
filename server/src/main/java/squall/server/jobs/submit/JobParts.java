package squall.server.jobs.submit;

import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static squall.server.call.Refusal.Kind.INVALID;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import squall.api.JobSpec;
import squall.server.call.Refusal;

/**
 * A caller's serialized job, with its fields sorted into three serialized specs. None of them has
 * been parsed or checked.
 *
 * @param own its command, name and tags
 * @param rest all but those and its variables
 */
record JobParts(ByteString own, Variables variables, ByteString rest) {
  private static final int WITH_LENGTH = WireFormat.WIRETYPE_LENGTH_DELIMITED;
  static final int COMMAND = JobSpec.COMMAND_FIELD_NUMBER << 3 | WITH_LENGTH;
  private static final int VARIABLE = JobSpec.ENV_FIELD_NUMBER << 3 | WITH_LENGTH;
  private static final int NAME = JobSpec.NAME_FIELD_NUMBER << 3 | WITH_LENGTH;
  private static final int TAG = JobSpec.TAGS_FIELD_NUMBER << 3 | WITH_LENGTH;
  private static final int KEY = 1 << 3 | WITH_LENGTH;
  private static final int VALUE = 2 << 3 | WITH_LENGTH;

  private static final int USUAL_PLACES = 192;

  /** Refuses bytes that are no message. */
  static JobParts of(byte[] job) {
    ByteString.Output own = ByteString.newOutput(Math.min(job.length, 256));
    ByteString.Output rest = ByteString.newOutput(32);
    IntArrayList places = new IntArrayList(Math.min(job.length / 8, USUAL_PLACES));
    CodedInputStream in = CodedInputStream.newInstance(job);
    try {
      for (int start = 0, tag; (tag = in.readTag()) != 0; start = in.getTotalBytesRead()) {
        if (tag != VARIABLE) {
          in.skipField(tag);
          ByteString.Output part = tag == COMMAND || tag == NAME || tag == TAG ? own : rest;
          part.write(job, start, in.getTotalBytesRead() - start);
        } else if (!notePlaces(in, start, places)) {
          return ofRewritten(job);
        }
      }
    } catch (IOException e) {
      throw malformed(e);
    }
    Variables variables = Variables.sorted(job, places);
    return variables == null
        ? ofRewritten(job)
        : new JobParts(own.toByteString(), variables, rest.toByteString());
  }

  /** In one array, since a parser reads joined pieces through a buffer of 4 KiB. */
  ByteString ownWith(Variables some) {
    return UnsafeByteOperations.unsafeWrap(own.concat(some.encoded()).toByteArray());
  }

  private static JobParts ofRewritten(byte[] job) {
    return of(parse(UnsafeByteOperations.unsafeWrap(job)).toByteArray());
  }

  static JobSpec parse(ByteString job) {
    try {
      return JobSpec.parseFrom(job);
    } catch (IOException e) {
      throw malformed(e);
    }
  }

  /** Returns false unless the variable is written just as protobuf's Java library would. */
  private static boolean notePlaces(CodedInputStream in, int start, IntArrayList places)
      throws IOException {
    int length = in.readRawVarint32();
    if (length == 0 || in.readTag() != KEY) {
      return false;
    }
    int name = in.readRawVarint32();
    int nameStart = in.getTotalBytesRead();
    in.skipRawBytes(name);
    if (withLength(name) >= length || in.readTag() != VALUE) {
      return false;
    }
    int value = in.readRawVarint32();
    in.skipRawBytes(value);
    places.add(start);
    places.add(nameStart);
    places.add(nameStart + name);
    places.add(in.getTotalBytesRead());
    return length == withLength(name) + withLength(value)
        && in.getTotalBytesRead() - start == withLength(length);
  }

  /** The size of a field whose tag takes one byte. */
  private static int withLength(int bytes) {
    return 1 + computeUInt32SizeNoTag(bytes) + bytes;
  }

  private static Refusal malformed(IOException cause) {
    return INVALID.because("The request is not a valid SubmitRequest: " + cause.getMessage());
  }
}

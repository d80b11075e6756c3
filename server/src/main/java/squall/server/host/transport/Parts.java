package squall.server.host.transport;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import squall.server.call.Refusal;

/**
 * Two bytes on the wire can become an object of two hundred in memory, so a request within the
 * limit on bytes could still fill the heap. Large ones have their parts counted before parsing.
 */
public final class Parts {
  /** Several for each of the most items that a call may hold, unless the heap is under 512 MiB. */
  public static final long MAX_VALUES = Math.min(1_000_000, Runtime.getRuntime().maxMemory() / 512);

  /** A message within a message counts as this many values, and so does an unknown field. */
  public static final int MESSAGE_WEIGHT = 4;

  private static final int MAX_DEPTH = 100;

  private Parts() {}

  /** Throws a refusal if the encoded message has too many parts. */
  static void check(Descriptor type, byte[] bytes) {
    if (bytes.length / 2L * MESSAGE_WEIGHT <= MAX_VALUES) {
      return;
    }
    try {
      if (count(type, CodedInputStream.newInstance(bytes), 0) > MAX_VALUES) {
        throw tooMany();
      }
    } catch (IOException e) {
      throw Refusal.Kind.INVALID.because("The request is not a valid " + type.getName() + ".");
    }
  }

  public static Refusal tooMany() {
    return Refusal.Kind.TOO_LARGE.because(
        "The request is over the limit of " + MAX_VALUES + " values. Send it in smaller parts.");
  }

  private static int count(Descriptor type, CodedInputStream in, int depth) throws IOException {
    int values = 0;
    for (int tag; values <= MAX_VALUES && (tag = in.readTag()) != 0; ) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null
          && field.getType() == FieldDescriptor.Type.MESSAGE
          && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED
          && depth < MAX_DEPTH) {
        int outer = in.pushLimit(in.readRawVarint32());
        values += MESSAGE_WEIGHT + count(field.getMessageType(), in, depth + 1);
        in.popLimit(outer);
      } else if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP) {
        throw new IOException("The API has no groups, and one could hold any number of values.");
      } else {
        in.skipField(tag);
        values += field == null ? MESSAGE_WEIGHT : 1;
      }
    }
    return values;
  }
}

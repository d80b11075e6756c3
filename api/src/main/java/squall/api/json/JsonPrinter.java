package squall.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static squall.api.json.FieldIndex.NONE;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import squall.api.json.Schema.Field;

/**
 * Prints serialized messages in protobuf's JSON form, with zero values present. It builds no
 * message, which is most of what protobuf's own printer costs. One thread uses it.
 */
public final class JsonPrinter {
  /** Doubles up to this size that are whole are exact as longs. */
  private static final double EXACT = 0x1p53;

  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);

  /** How numbers look. */
  public enum Numbers {
    /** As protobuf has it: those of 64 bits are strings, and a double has its point. */
    STANDARD,
    /** As scripts like it: all are numbers, and a whole one has no point. */
    PLAIN
  }

  /** The members of an empty message, and where each field's begins. Most of a job is these. */
  @SuppressWarnings("ArrayRecordComponent") // They are never changed or compared.
  private record Blank(byte[] text, int[] starts) {}

  private static final byte[] NOTHING = {};
  private static final Map<Schema, Blank> STANDARD_BLANKS = new ConcurrentHashMap<>();
  private static final Map<Schema, Blank> PLAIN_BLANKS = new ConcurrentHashMap<>();

  private final Numbers numbers;
  private final JsonBuffer out;
  private final FieldIndex index = new FieldIndex();

  /** It holds all that it prints, in a buffer that begins with this size. */
  public JsonPrinter(Numbers numbers, int bytes) {
    this(numbers, new byte[bytes]);
  }

  /** It prints over this array, for as long as that is large enough. */
  public JsonPrinter(Numbers numbers, byte[] room) {
    this.numbers = numbers;
    out = new JsonBuffer(room);
  }

  public JsonPrinter print(Message message) {
    return print(message.getDescriptorForType(), message.toByteArray());
  }

  public JsonPrinter print(Descriptor type, byte[] wire) {
    message(Schema.of(type), wire, 0, wire.length);
    return this;
  }

  /** Adds ASCII between messages. */
  public JsonPrinter append(String text) {
    out.add(text);
    return this;
  }

  /** What it has printed, in its own memory. */
  public ByteBuffer buffer() {
    return ByteBuffer.wrap(out.array(), 0, out.size());
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(out.array(), out.size());
  }

  @Override
  public String toString() {
    return new String(out.array(), 0, out.size(), UTF_8);
  }

  private void message(Schema schema, byte[] wire, int from, int to) {
    int message = index.enter(schema, wire, from, to);
    if (schema.isBare) {
      bare(schema, wire, message);
    } else {
      Blank blank = blankOf(schema);
      out.add('{');
      int absentFrom = 0;
      for (int place = 0; place < schema.fields.length; place++) {
        if (index.first(message, place) != NONE) {
          out.add(blank.text, blank.starts[absentFrom], blank.starts[place]);
          member(schema, wire, message, place);
          absentFrom = place + 1;
        }
      }
      out.add(blank.text, blank.starts[absentFrom], blank.text.length);
      out.close('}');
    }
    index.leave(message);
  }

  private void member(Schema schema, byte[] wire, int message, int place) {
    out.add(schema.fields[place].label);
    field(schema.fields[place], wire, message, place);
    out.add(',');
  }

  private Blank blankOf(Schema schema) {
    Map<Schema, Blank> blanks = numbers == Numbers.PLAIN ? PLAIN_BLANKS : STANDARD_BLANKS;
    Blank known = blanks.get(schema);
    return known != null ? known : blanks.computeIfAbsent(schema, this::printBlank);
  }

  private Blank printBlank(Schema schema) {
    JsonPrinter scratch = new JsonPrinter(numbers, 1 << 10);
    int message = scratch.index.enter(schema, NOTHING, 0, 0);
    int[] starts = new int[schema.fields.length + 1];
    for (int place = 0; place < schema.fields.length; place++) {
      if (!schema.fields[place].isOptional) {
        scratch.member(schema, NOTHING, message, place);
      }
      starts[place + 1] = scratch.out.size();
    }
    return new Blank(scratch.toByteArray(), starts);
  }

  private void bare(Schema schema, byte[] wire, int message) {
    for (int place = 0; place < schema.fields.length; place++) {
      Field field = schema.fields[place];
      boolean isNull = field.type == FieldDescriptor.Type.ENUM;
      if (field.isRepeated || (!isNull && index.first(message, place) != NONE)) {
        field(field, wire, message, place);
        return;
      }
    }
    out.add("null");
  }

  private void field(Field field, byte[] wire, int message, int place) {
    int first = index.first(message, place);
    int last = index.last(message, place);
    if (field.isRepeated) {
      out.add(field.isMap ? '{' : '[');
      for (int value = first; value != NONE; value = index.next(value)) {
        elements(field, wire, value);
      }
      out.close(field.isMap ? '}' : ']');
    } else if (first != last && field.type == FieldDescriptor.Type.MESSAGE) {
      byte[] merged = joined(wire, first);
      value(field, merged, 0, merged.length);
    } else {
      value(field, wire, index.from(last), index.to(last));
    }
  }

  /** Messages end to end are read as one. */
  private byte[] joined(byte[] wire, int first) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    for (int value = first; value != NONE; value = index.next(value)) {
      all.write(wire, index.from(value), index.to(value) - index.from(value));
    }
    return all.toByteArray();
  }

  /** One, or some packed numbers. */
  private void elements(Field field, byte[] wire, int value) {
    int from = index.from(value);
    int to = index.to(value);
    if (field.isPackable && index.hasLength(value)) {
      for (int at = from, end; at < to; at = end) {
        end = FieldIndex.after(field.wireType, wire, at);
        value(field, wire, at, end);
        out.add(',');
      }
      return;
    }
    if (field.isMap) {
      entry(field.schema(), wire, from, to);
    } else {
      value(field, wire, from, to);
    }
    out.add(',');
  }

  /** The keys of all the API's maps are strings. */
  private void entry(Schema schema, byte[] wire, int from, int to) {
    int entry = index.enter(schema, wire, from, to);
    boolean isNumber = schema.fields[0].type == FieldDescriptor.Type.UINT32;
    if (isNumber) {
      out.add('"');
    }
    field(schema.fields[0], wire, entry, 0);
    if (isNumber) {
      out.add('"');
    }
    out.add(':');
    field(schema.fields[1], wire, entry, 1);
    index.leave(entry);
  }

  private void value(Field field, byte[] wire, int from, int to) {
    switch (field.type) {
      case STRING -> out.addQuoted(wire, from, to);
      case MESSAGE -> message(field.schema(), wire, from, to);
      case BOOL -> out.add(varint(wire, from, to) != 0 ? TRUE : FALSE);
      case INT32 -> out.add((long) (int) varint(wire, from, to));
      case UINT32 -> out.add(Integer.toUnsignedLong((int) varint(wire, from, to)));
      case INT64 -> wide(varint(wire, from, to), true);
      case UINT64 -> wide(varint(wire, from, to), false);
      case FIXED32 -> out.add(Integer.toUnsignedLong(fixed32(wire, from, to)));
      case FIXED64 -> wide(fixed(wire, from, to), false);
      case DOUBLE -> real(Double.longBitsToDouble(fixed(wire, from, to)));
      case ENUM -> constant(field, (int) varint(wire, from, to));
      case BYTES -> quoted(Base64.getEncoder().encodeToString(Arrays.copyOfRange(wire, from, to)));
      default -> throw new IllegalStateException("The API has no field of type " + field.type);
    }
  }

  private void wide(long number, boolean signed) {
    if (numbers == Numbers.PLAIN) {
      out.add(number);
    } else {
      quoted(signed ? Long.toString(number) : Long.toUnsignedString(number));
    }
  }

  private void real(double number) {
    if (!Double.isFinite(number)) {
      quoted(Double.toString(number));
    } else if (numbers == Numbers.PLAIN
        && number == Math.rint(number)
        && Math.abs(number) <= EXACT) {
      out.add((long) number);
    } else {
      out.add(Double.toString(number));
    }
  }

  private void constant(Field field, int number) {
    byte[] name = field.constant(number);
    if (name == null) {
      out.add((long) number);
    } else {
      out.add(name);
    }
  }

  private void quoted(String ascii) {
    out.add('"');
    out.add(ascii);
    out.add('"');
  }

  private static long varint(byte[] wire, int from, int to) {
    return from == to ? 0 : FieldIndex.varint(wire, from);
  }

  private static int fixed32(byte[] wire, int from, int to) {
    return from == to ? 0 : ByteBuffer.wrap(wire).order(ByteOrder.LITTLE_ENDIAN).getInt(from);
  }

  private static long fixed(byte[] wire, int from, int to) {
    return from == to ? 0 : ByteBuffer.wrap(wire).order(ByteOrder.LITTLE_ENDIAN).getLong(from);
  }
}

package squall.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.ListValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import com.google.protobuf.WireFormat;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What printing needs to know of a type of message, worked out once. Any thread may use it. */
final class Schema {
  private static final Map<Descriptor, Schema> KNOWN = new ConcurrentHashMap<>();

  /** In the order of their declaration. */
  final Field[] fields;

  /** It is one of those that stand for any JSON, and is printed as its only field. */
  final boolean isBare;

  private final int[] placeByNumber;

  private Schema(Descriptor type) {
    fields = type.getFields().stream().map(Field::new).toArray(Field[]::new);
    isBare =
        type.equals(Struct.getDescriptor())
            || type.equals(ListValue.getDescriptor())
            || type.equals(Value.getDescriptor());
    int highest = type.getFields().stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0);
    placeByNumber = new int[highest + 1];
    Arrays.fill(placeByNumber, -1);
    type.getFields().forEach(field -> placeByNumber[field.getNumber()] = field.getIndex());
  }

  static Schema of(Descriptor type) {
    return KNOWN.computeIfAbsent(type, Schema::new);
  }

  /** -1 for a field that it does not have. */
  int placeOf(int number, int wireType) {
    int place = number < placeByNumber.length ? placeByNumber[number] : -1;
    boolean fits =
        place >= 0
            && (fields[place].wireType == wireType
                || (fields[place].isPackable && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED));
    return fits ? place : -1;
  }

  /** One field. */
  static final class Field {
    final FieldDescriptor.Type type;
    final boolean isRepeated;
    final boolean isMap;
    final boolean isPackable;
    final int wireType;
    final boolean isOptional;

    /** With its quotes and its colon. */
    final byte[] label;

    private final FieldDescriptor descriptor;

    private final byte[][] constants;

    /** Looked up late, since a type may hold itself. */
    private @Nullable Schema schema;

    Field(FieldDescriptor descriptor) {
      this.descriptor = descriptor;
      type = descriptor.getType();
      isRepeated = descriptor.isRepeated();
      isPackable = descriptor.isPackable();
      wireType = descriptor.getLiteType().getWireType();
      isMap = descriptor.isMapField();
      isOptional = descriptor.hasPresence();
      label = ('"' + descriptor.getJsonName() + "\":").getBytes(UTF_8);
      List<EnumValueDescriptor> values =
          type == FieldDescriptor.Type.ENUM ? descriptor.getEnumType().getValues() : List.of();
      int highest = values.stream().mapToInt(EnumValueDescriptor::getNumber).max().orElse(-1);
      constants = new byte[highest + 1][];
      for (EnumValueDescriptor value : values) {
        constants[value.getNumber()] = ('"' + value.getName() + '"').getBytes(UTF_8);
      }
    }

    Schema schema() {
      Schema known = schema;
      if (known == null) {
        known = of(descriptor.getMessageType());
        schema = known;
      }
      return known;
    }

    /** In quotes. Null for a number that the enumeration lacks. */
    byte @Nullable [] constant(int number) {
      return number >= 0 && number < constants.length ? constants[number] : null;
    }
  }
}

package squall.server.host.http;

import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;

/** Reads the text of a field that is no string or message. It may be in quotes or not. */
final class JsonScalars {
  private static final int MOST_DIGITS = 20;
  private static final int LONGEST_NUMBER = 1_000;

  private JsonScalars() {}

  /** Throws {@link IllegalArgumentException} if the field cannot hold exactly that. */
  static void write(FieldDescriptor field, String text, WireBuffer wire) {
    int number = field.getNumber();
    switch (field.getType()) {
      case BOOL -> wire.varint(number, truth(text) ? 1 : 0);
      case INT32 -> wire.varint(number, integer(text, Integer.SIZE, true));
      case UINT32 -> wire.varint(number, integer(text, Integer.SIZE, false));
      case INT64 -> wire.varint(number, integer(text, Long.SIZE, true));
      case UINT64 -> wire.varint(number, integer(text, Long.SIZE, false));
      case FIXED32 -> wire.fixed32(number, (int) integer(text, Integer.SIZE, false));
      case FIXED64 -> wire.fixed64(number, integer(text, Long.SIZE, false));
      case DOUBLE -> wire.fixed64(number, Double.doubleToRawLongBits(real(text)));
      case ENUM -> wire.varint(number, constant(field.getEnumType(), text));
      case BYTES -> wire.bytes(number, base64(text));
      default -> throw new IllegalStateException("The API has no field of type " + field.getType());
    }
  }

  private static boolean truth(String text) {
    if (!text.equals("true") && !text.equals("false")) {
      throw expected("true or false", text);
    }
    return text.equals("true");
  }

  private static long integer(String text, int bits, boolean signed) {
    BigInteger value = whole(decimal(text), text);
    if (signed ? value.bitLength() >= bits : value.signum() < 0 || value.bitLength() > bits) {
      throw expected("%s integer of %d bits".formatted(signed ? "an" : "an unsigned", bits), text);
    }
    return value.longValue();
  }

  /** An exponent could otherwise ask for a billion digits. */
  private static BigInteger whole(BigDecimal given, String text) {
    BigDecimal number = given.scale() > 0 ? given.stripTrailingZeros() : given;
    if (number.scale() > 0 || number.scale() < -MOST_DIGITS) {
      throw expected("an integer of at most 64 bits", text);
    }
    return number.toBigIntegerExact();
  }

  private static double real(String text) {
    if (text.equals("NaN") || text.equals("Infinity") || text.equals("-Infinity")) {
      return Double.parseDouble(text);
    }
    double value = decimal(text).doubleValue();
    if (Double.isInfinite(value)) {
      throw expected("a number that a double can hold", text);
    }
    return value;
  }

  private static BigDecimal decimal(String text) {
    try {
      return new BigDecimal(text.length() > LONGEST_NUMBER ? "" : text);
    } catch (NumberFormatException _) {
      throw expected("a number", text);
    }
  }

  static long constant(EnumDescriptor type, String text) {
    EnumValueDescriptor named = type.findValueByName(text);
    try {
      return named != null ? named.getNumber() : integer(text, Integer.SIZE, true);
    } catch (IllegalArgumentException _) {
      throw expected("a " + type.getName() + " such as " + type.getValues().getLast(), text);
    }
  }

  private static byte[] base64(String text) {
    try {
      return Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/'));
    } catch (IllegalArgumentException _) {
      throw expected("base64", text);
    }
  }

  static IllegalArgumentException expected(String what, String text) {
    return new IllegalArgumentException("Expected " + what + ", but found " + text);
  }
}

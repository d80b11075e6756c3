package squall.cli;

import com.google.common.primitives.Ints;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Numbers with a floor. A negative one would otherwise reach the servers as four billion. */
public final class Converters {
  private Converters() {}

  /** 0 or more. */
  public static final class Natural implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return atLeast(0, text);
    }
  }

  /** 1 or more. */
  public static final class Positive implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return atLeast(1, text);
    }
  }

  private static int atLeast(int floor, String text) {
    Integer number = Ints.tryParse(text);
    if (number == null || number < floor) {
      throw new TypeConversionException(
          "'%s' is not a whole number from %d to %d".formatted(text, floor, Integer.MAX_VALUE));
    }
    return number;
  }
}

package squall.rig.score;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the gates that a run missed, in words. A figure with no samples misses none. */
final class Gates {
  private final List<String> missed = new ArrayList<>();

  Gates atMost(String figure, @Nullable Number value, double limit, String unit) {
    if (value != null && value.doubleValue() > limit) {
      missed.add(figure + ": " + text(value) + unit + ", over " + text(limit) + unit);
    }
    return this;
  }

  Gates goodput(@Nullable Double value, double least) {
    if (value != null && value < least) {
      missed.add("goodput: " + text(100 * value) + "%, under " + text(100 * least) + "%");
    }
    return this;
  }

  List<String> missed() {
    return List.copyOf(missed);
  }

  private static String text(Number number) {
    MathContext digits = number instanceof Double ? new MathContext(5) : MathContext.UNLIMITED;
    return new BigDecimal(number.toString(), digits).stripTrailingZeros().toPlainString();
  }
}

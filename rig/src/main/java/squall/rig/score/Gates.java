package squall.rig.score;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.rig.score.Report.Gate;
import squall.rig.score.Report.Gate.Verdict;

/** Judges a run's figures. A gate that applies is missed if its figure has no samples. */
final class Gates {
  private final List<Gate> all = new ArrayList<>();
  private @Nullable String exemption;

  /** The gates that follow apply only on a condition. {@code otherwise} says why they do not. */
  Gates when(boolean applies, String otherwise) {
    exemption = applies ? null : otherwise;
    return this;
  }

  Gates always() {
    return when(true, "");
  }

  Gates atMost(String figure, @Nullable Number value, double most, String unit) {
    boolean missed = value == null || value.doubleValue() > most;
    return add(figure, value, unit, missed ? ", over " + text(most) + unit : null);
  }

  Gates atLeast(String figure, @Nullable Double value, double least, String unit) {
    boolean missed = value == null || value < least;
    return add(figure, value, unit, missed ? ", under " + text(least) + unit : null);
  }

  List<Gate> all() {
    return List.copyOf(all);
  }

  List<String> missed() {
    return all.stream()
        .filter(gate -> gate.verdict() == Verdict.MISSED)
        .map(gate -> gate.name() + ": " + gate.detail())
        .toList();
  }

  private Gates add(String figure, @Nullable Number value, String unit, @Nullable String miss) {
    if (exemption != null) {
      all.add(new Gate(figure, Verdict.NOT_APPLICABLE, exemption));
    } else if (value == null) {
      all.add(new Gate(figure, Verdict.MISSED, "no samples"));
    } else if (miss != null) {
      all.add(new Gate(figure, Verdict.MISSED, text(value) + unit + miss));
    } else {
      all.add(new Gate(figure, Verdict.MET, text(value) + unit));
    }
    return this;
  }

  private static String text(Number number) {
    MathContext digits = number instanceof Double ? new MathContext(5) : MathContext.UNLIMITED;
    return new BigDecimal(number.toString(), digits).stripTrailingZeros().toPlainString();
  }
}

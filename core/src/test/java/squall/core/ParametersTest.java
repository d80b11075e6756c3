package squall.core;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Axis;
import squall.core.model.IndexRanges;
import squall.core.model.Parameters;
import squall.core.proto.SweepDefinition;

class ParametersTest {
  private static final List<Integer> SIZES = List.of(1, 2, 3, 10, 64, 1000, 70_000);

  @RepeatedTest(30)
  void aFilterOnAnAxisPicksExactlyTheJobsThatAreGivenItsValues(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    SweepDefinition.Builder axes = SweepDefinition.newBuilder();
    int total = 1;
    for (int axis = 0; axis < 6; axis++) {
      int size = Math.min(SIZES.get(random.nextInt(SIZES.size())), 400_000 / total);
      total *= size;
      axes.addProductBuilder()
          .setName("axis" + axis)
          .addAllValues(IntStream.range(0, size).mapToObj(Integer::toString).toList());
    }
    SweepDefinition sweep = axes.build();
    RoaringBitmap among = IndexRanges.share(IndexRanges.parse("1-" + total), 0, 1, 37);
    among.add(1, total, Math.min(total, 65_535), Math.min(total, 65_536));
    Axis axis = sweep.getProduct(random.nextInt(sweep.getProductCount()));
    Set<String> values =
        random
            .ints(1 + random.nextInt(axis.getValuesCount()), 0, axis.getValuesCount())
            .mapToObj(axis::getValues)
            .collect(toSet());

    RoaringBitmap picked =
        Parameters.having(sweep, axis.getName(), values, among, (_, _) -> new RoaringBitmap());

    assertThat(picked.toArray())
        .isEqualTo(
            among.stream()
                .filter(
                    job ->
                        values.contains(Parameters.of(sweep, job, List.of()).get(axis.getName())))
                .toArray());
  }
}

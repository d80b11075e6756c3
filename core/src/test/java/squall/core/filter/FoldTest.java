package squall.core.filter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import squall.api.JobSpec;

class FoldTest {
  private static final int TESTS = 1_000;

  private int comparisons;

  @Test
  void testsThatAreRerunOneByOneAreNotComparedWithEachOther() {
    RoaringBitmap all = RoaringBitmap.bitmapOfRange(0, TESTS);
    List<Failures> members = new ArrayList<>(List.of(new Failures(all)));
    for (int run = 0; run < 2 * TESTS; run++) {
      members.add(new Failures(RoaringBitmap.bitmapOf(run % TESTS)));
    }

    assertThat(Fold.of(members, all))
        .map(Fold.Standing::member)
        .isEqualTo(members.subList(1 + TESTS, members.size()));
    assertThat(comparisons).isLessThan(10 * TESTS);
  }

  private final class Failures implements JobSet {
    private final RoaringBitmap all;

    Failures(RoaringBitmap all) {
      this.all = all;
    }

    @Override
    public RoaringBitmap all() {
      return all;
    }

    @Override
    public JobSpec spec() {
      return JobSpec.getDefaultInstance();
    }

    @Override
    public boolean hasColumn(String name) {
      return false;
    }

    @Override
    public Map<String, String> overrides() {
      comparisons++;
      return Map.of();
    }

    @Override
    public RoaringBitmap withValue(String column, String value, RoaringBitmap among) {
      return among;
    }

    @Override
    public RoaringBitmap perhapsWithValue(String column, String value, RoaringBitmap among) {
      return among;
    }

    @Override
    public RoaringBitmap lost(RoaringBitmap among) {
      return new RoaringBitmap();
    }

    @Override
    public RoaringBitmap cancelledAfterFailure(RoaringBitmap among) {
      return new RoaringBitmap();
    }

    @Override
    public String sweep() {
      return "";
    }

    @Override
    public RoaringBitmap failedAfter(String newer, RoaringBitmap among) {
      return new RoaringBitmap();
    }

    @Override
    public RoaringBitmap inState(String state, RoaringBitmap among) {
      return state.equals("failed") ? among.clone() : new RoaringBitmap();
    }
  }
}

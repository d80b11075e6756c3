package squall.core.query;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import squall.core.state.Batch;
import squall.core.state.Prerequisites;

/** Judges for dependants and webhooks, by folding a {@link Family}. */
public record FamilyGate(Selection all) implements Prerequisites.Gate {
  @Override
  public RoaringBitmap notPassed(List<Batch> family, RoaringBitmap among) {
    return new Family(family).notPassed(among, all);
  }

  @Override
  public boolean skippedFailure(List<Batch> family, List<Batch> some) {
    return some.stream().anyMatch(member -> new Family(family).skippedFailure(member, all));
  }
}

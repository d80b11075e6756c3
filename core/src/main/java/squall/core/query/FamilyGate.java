package squall.core.query;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import squall.core.state.batch.Batch;
import squall.core.state.dependencies.Prerequisites;

/** Judges for dependants and webhooks, by folding a {@link Family}. */
public record FamilyGate(Selection all) implements Prerequisites.Gate {
  @Override
  public RoaringBitmap notPassed(List<Batch> family, RoaringBitmap among) {
    return new Family(family).notPassed(among, all);
  }

  @Override
  public RoaringBitmap skippedFailures(List<Batch> family, Batch member, RoaringBitmap among) {
    return new Family(family).skippedFailures(member, among, all);
  }

  @Override
  public RoaringBitmap standing(List<Batch> family, Batch member, RoaringBitmap among) {
    return new Family(family).standing(member, among, all);
  }
}

package squall.api;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;

/**
 * The one rule for which case of a run is the same as a case of another run. It has the same name,
 * but for the numbers of namesakes, and shares the most exact of its places. If either has no
 * place, as none from a worker of 0.4.0 has, it has the same whole name.
 *
 * @param <T> what is known of each case of the run
 */
public final class SameCases<T> {
  private enum By {
    PLACE,
    NAME,
    NAME_ALONE
  }

  private record Key(long stem, By by, int value) {}

  private final Map<Key, T> known = new HashMap<>();
  private final BinaryOperator<T> both;

  /** Takes what is known of two that cannot be told apart. */
  public SameCases(BinaryOperator<T> both) {
    this.both = both;
  }

  public void add(CaseId id, T value) {
    id.places().forEach(place -> known.merge(new Key(id.stem(), By.PLACE, place), value, both));
    known.merge(new Key(id.stem(), By.NAME, id.number()), value, both);
    if (id.places().isEmpty()) {
      known.merge(new Key(id.stem(), By.NAME_ALONE, id.number()), value, both);
    }
  }

  public Optional<T> find(CaseId id) {
    for (int place : id.places()) {
      T found = known.get(new Key(id.stem(), By.PLACE, place));
      if (found != null) {
        return Optional.of(found);
      }
    }
    By by = id.places().isEmpty() ? By.NAME : By.NAME_ALONE;
    return Optional.ofNullable(known.get(new Key(id.stem(), by, id.number())));
  }
}

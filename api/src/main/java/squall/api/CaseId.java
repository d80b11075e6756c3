package squall.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.List;

/**
 * What {@link SameCases} knows a case by.
 *
 * @param stem a hash of its name without the numbers of namesakes
 * @param number a hash of those, or 0
 * @param places as in {@link Case}
 */
public record CaseId(long stem, int number, List<Integer> places) {
  public static CaseId of(Case one) {
    return of(one.getName(), one.getPlacesList());
  }

  /** Also for a scope, as the cases in those places fill it. */
  public static CaseId of(String name, List<Integer> places) {
    String stem = CaseNames.stem(name);
    return new CaseId(
        Hashing.farmHashFingerprint64().hashString(stem, UTF_8).asLong(),
        name.substring(stem.length()).hashCode(),
        places);
  }
}

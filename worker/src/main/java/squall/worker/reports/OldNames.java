package squall.worker.reports;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseState;
import squall.api.FailedCases;

/**
 * Workers of 0.4.0 named cases less exactly: a subtest by its parent, a long name by its start, and
 * a case of TAP together with how long it took. A later run owes each case that such a name may
 * mean.
 */
final class OldNames {
  private OldNames() {}

  /** What a worker of any release recorded, under the names that these cases have. */
  static FailedCases translate(FailedCases failed, List<Case> cases) {
    if (failed.getWhole() || failed.getNamesCount() == 0) {
      return failed;
    }
    Set<String> listed = cases.stream().map(Case::getName).collect(Collectors.toSet());
    ListMultimap<String, String> byStart = ArrayListMultimap.create();
    ListMultimap<String, String> skipsByParent = ArrayListMultimap.create();
    for (Case one : cases) {
      String name = one.getName();
      // A number in brackets may be a namesake's, or part of the name.
      for (String own : ImmutableSet.of(CaseTexts.start(CaseNames.stem(name)), name)) {
        byStart.put(own, name);
      }
      if (one.getState() == CaseState.CASE_STATE_SKIPPED) {
        CaseNames.scopesOf(name).stream()
            .filter(scope -> name.startsWith(scope + CaseNames.SUBTEST))
            .forEach(parent -> skipsByParent.put(parent, name));
      }
    }
    Set<String> owed = new LinkedHashSet<>();
    for (String name : failed.getNamesList()) {
      String stem = CaseNames.stem(name);
      String untimed = listed.contains(name) ? stem : TapStream.untimed(stem, true);
      boolean isInexact = !untimed.equals(stem) || CaseTexts.isCut(stem);
      List<String> alike = isInexact ? byStart.get(untimed) : List.of();
      owed.addAll(listed.contains(name) || !isAmong(name, alike.size()) ? List.of(name) : alike);
      owed.addAll(skipsByParent.get(untimed));
    }
    return failed.toBuilder().clearNames().addAllNames(owed).build();
  }

  /** The names that 0.4.0 would have listed for these. */
  static List<String> of(List<String> names) {
    CaseTexts texts = new CaseTexts(UnaryOperator.identity());
    return names.stream()
        .filter(name -> !name.contains(CaseNames.SUBTEST))
        .map(name -> texts.uniqueName(CaseTexts.start(name)))
        .toList();
  }

  /** Whether one of so many namesakes would have this name's number. */
  private static boolean isAmong(String name, int namesakes) {
    String stem = CaseNames.stem(name);
    return IntStream.rangeClosed(1, namesakes)
        .anyMatch(i -> name.equals(i == 1 ? stem : stem + " (" + i + ")"));
  }
}

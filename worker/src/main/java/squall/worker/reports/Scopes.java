package squall.worker.reports;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import squall.api.CaseNames;
import squall.worker.reports.CasePlaces.Found;

/** Finds the cases that a stand-in stands for. */
final class Scopes {
  private final ListMultimap<String, Integer> members = ArrayListMultimap.create();

  /** It knows only the wanted scopes, since a run may have 200,000 cases. */
  Scopes(List<Found> cases, Set<String> wanted) {
    for (int i = 0; i < cases.size() && !wanted.isEmpty(); i++) {
      Found found = cases.get(i);
      Set<String> scopes = new HashSet<>(CaseNames.scopesOf(found.name()));
      scopes.add(found.one().getSuite());
      CaseNames.scope(found.one()).ifPresent(scopes::add);
      scopes.retainAll(wanted);
      for (String scope : scopes) {
        members.put(scope, i);
      }
    }
  }

  /** Their places in the list, with those of stand-ins for the same cases. */
  List<Integer> in(String scope) {
    return members.get(scope);
  }
}

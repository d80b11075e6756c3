package squall.core.compare;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import squall.api.CaseId;
import squall.api.SameCases;

/** Pairs the entries that have one key. Of several that are the same test, the worst counts. */
final class Namesakes {
  /** What the new sweep has in a scope. */
  private record Filling(boolean ran, int cases) {
    Filling and(Filling other) {
      return new Filling(ran || other.ran, cases + other.cases);
    }
  }

  private Namesakes() {}

  static void pair(List<Entry> entries, Consumer<Pair> visitor) {
    if (entries.stream()
        .allMatch(it -> it.kind() == Entry.Kind.TEST && it.id().equals(Entry.PLAIN))) {
      pairPlain(entries, visitor);
      return;
    }
    Map<CaseId, Entry> olds = new HashMap<>();
    Map<CaseId, Entry> news = new HashMap<>();
    SameCases<Filling> scopes = new SameCases<>(Filling::and);
    SameCases<Filling> invoked = new SameCases<>(Filling::and);
    for (Entry entry : entries) {
      if (entry.kind() == Entry.Kind.INVOKED) {
        invoked.add(entry.id(), filling(entry));
        continue;
      }
      if (entry.isNew()) {
        scopes.add(scopeOf(entry), filling(entry));
      }
      if (entry.kind() != Entry.Kind.SCOPE) {
        (entry.isNew() ? news : olds).merge(entry.id(), entry, Entry::worse);
      }
    }
    SameCases<Entry> before = index(olds);
    SameCases<Entry> after = index(news);
    news.forEach(
        (id, now) ->
            visitor.accept(now.pair(before.find(id).map(Entry::mark).orElse(Mark.ABSENT))));
    olds.forEach(
        (id, old) -> {
          if (after.find(id).isEmpty()) {
            visitor.accept(old.pair(inPlaceOf(old, scopes, invoked)));
          }
        });
  }

  /** The same, for the millions that have no namesake. */
  private static void pairPlain(List<Entry> entries, Consumer<Pair> visitor) {
    Entry old = null;
    Entry now = null;
    for (Entry entry : entries) {
      if (entry.isNew()) {
        now = now == null ? entry : Entry.worse(now, entry);
      } else {
        old = old == null ? entry : Entry.worse(old, entry);
      }
    }
    if (now != null) {
      visitor.accept(now.pair(old == null ? Mark.ABSENT : old.mark()));
    } else if (old != null) {
      visitor.accept(old.pair(Mark.ABSENT));
    }
  }

  /** A test is not missing if the cases that it stood for are there. */
  private static Mark inPlaceOf(Entry old, SameCases<Filling> scopes, SameCases<Filling> invoked) {
    Optional<Filling> cases =
        old.kind() == Entry.Kind.STAND_IN ? scopes.find(scopeOf(old)) : invoked.find(old.id());
    return cases
        .filter(it -> it.cases >= old.count())
        .map(it -> it.ran ? Mark.RAN_IN_SCOPE : Mark.SKIPPED_IN_SCOPE)
        .orElse(Mark.ABSENT);
  }

  private static Filling filling(Entry entry) {
    boolean ran = entry.mark() != Mark.SKIPPED && entry.mark() != Mark.SKIPPED_BY_CASES;
    return new Filling(
        ran,
        switch (entry.kind()) {
          case TEST -> ran ? 1 : 0;
          case STAND_IN -> 0;
          case SCOPE, INVOKED -> entry.count();
        });
  }

  private static CaseId scopeOf(Entry entry) {
    return new CaseId(0, 0, entry.id().places());
  }

  private static SameCases<Entry> index(Map<CaseId, Entry> entries) {
    SameCases<Entry> index = new SameCases<>(Entry::worse);
    entries.forEach(index::add);
    return index;
  }
}

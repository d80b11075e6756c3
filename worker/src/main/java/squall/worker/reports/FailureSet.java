package squall.worker.reports;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.CodedOutputStream;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseReports;
import squall.api.Limits;
import squall.api.SavedFailures;

/**
 * Failed cases, by a key of their name and their report: two reports may each have a case "1". A
 * stand-in's key has its scope and a dot, since it is listed only when it fails.
 */
final class FailureSet {
  /** The key's name for the scope that has every case of a report. */
  private static final String WHOLE_REPORT = "(report)";

  private static final String UNSCOPED = "(unscoped)";

  /** What a report's name has until it is whole. */
  private static final Pattern DRAFT =
      Pattern.compile("(?:\\.(?:part|partial|tmp|temp|new|draft)|~)(?=$|\\.\\w+$)");

  /** A path with so many is named by the time, and the next attempt's will differ in them. */
  private static final int DIGITS_OF_TIME = 8;

  /** Past this, the names matter more. */
  private static final int BYTES_WITH_MESSAGES = 2 << 10;

  /** Leaves room for a save's epoch. */
  private static final int LISTED_BYTES = Limits.LISTED_CASES_BYTES - Long.BYTES;

  private static final long NAME_BITS = -1L << Integer.SIZE;

  /** Stands for one whose name does not fit in a save. */
  private static final Case UNLISTED = Case.getDefaultInstance();

  private final Map<Long, Case> byKey = new LinkedHashMap<>();
  private final Set<Long> pinned = new HashSet<>();
  private int bytes;
  private boolean tooMany;

  static FailureSet of(SavedFailures saved) {
    FailureSet set = new FailureSet();
    set.tooMany = saved.getTooMany();
    for (int i = 0; i < saved.getKeysCount(); i++) {
      set.put(saved.getKeys(i), i < saved.getCasesCount() ? saved.getCases(i) : UNLISTED);
    }
    return set;
  }

  int size() {
    return byKey.size();
  }

  /** The case is known by {@code id} in its report. */
  void add(Case failed, String id, String report, boolean inAnyReport) {
    long key = key(CaseNames.scope(failed).map(FailureSet::idOfScope).orElse(id), report);
    put(inAnyReport ? key & NAME_BITS : key, failed);
  }

  /** The ID of a stand-in of which nothing tells the cases, but that one is at this position. */
  static String idOfUnscoped(int position) {
    return UNSCOPED + position;
  }

  void addUnscoped(Case failed, int position, String report) {
    put(key(idOfUnscoped(position), report), failed);
  }

  /** Its listed stand-ins, by the stems of their names. */
  Map<String, FailureSet> standIns() {
    Map<String, FailureSet> byStem = new HashMap<>();
    byKey.forEach(
        (key, failed) -> {
          if (failed.getFixture()) {
            byStem
                .computeIfAbsent(CaseNames.stem(failed.getName()), _ -> new FailureSet())
                .put(key, failed);
          }
        });
    return byStem;
  }

  /** Those that a case of this report may decide. */
  FailureSet in(String report) {
    FailureSet set = new FailureSet();
    byKey.forEach(
        (key, failed) -> {
          long place = key & ~NAME_BITS;
          if (place == 0 || place == hash(report)) {
            set.put(key, failed);
          }
        });
    return set;
  }

  /** Adds these, and lets nothing remove them. */
  void pin(FailureSet other) {
    addAll(other);
    pinned.addAll(other.byKey.keySet());
  }

  /** Even if they are pinned. */
  void removeAll(FailureSet other) {
    pinned.removeAll(other.byKey.keySet());
    other.byKey.keySet().forEach(this::drop);
  }

  boolean hasAnyOf(FailureSet other) {
    return !Collections.disjoint(byKey.keySet(), other.byKey.keySet());
  }

  /** It stands until the job writes that report again. */
  void addUnfinished(Case report, String path) {
    put(keyOfUnfinished(path), report);
  }

  void removeUnfinished(String path) {
    remove(keyOfUnfinished(path));
  }

  private static long keyOfUnfinished(String path) {
    return key(
        CaseReports.UNFINISHED,
        CasePlaces.steady(DRAFT.matcher(path).replaceAll(""), DIGITS_OF_TIME));
  }

  private static String idOfScope(String scope) {
    return (scope.isEmpty() ? WHOLE_REPORT : scope) + ".";
  }

  void addAll(FailureSet other) {
    tooMany |= other.tooMany;
    other.byKey.forEach(this::put);
  }

  /** The same failures, which a case of their name in any report will decide. */
  FailureSet inAnyReport() {
    FailureSet set = new FailureSet();
    set.tooMany = tooMany;
    byKey.forEach((key, failed) -> set.put(key & NAME_BITS, failed));
    return set;
  }

  /** A case has run again. */
  void remove(String id, String report) {
    if (!byKey.isEmpty()) {
      remove(key(id, report));
    }
  }

  /** So have the fixtures of the suites and the program around it. */
  void removeScopesOf(String name, String report) {
    if (!byKey.isEmpty()) {
      for (String scope : CaseNames.scopesOf(name)) {
        remove(key(idOfScope(scope), report));
        // Surefire may give a nested class a report of its own, beside that of the class around it.
        int nested = scope.isEmpty() ? -1 : report.lastIndexOf(scope + "$");
        if (nested >= 0) {
          remove(key(idOfScope(scope), report.substring(0, nested) + scope + ".xml"));
        }
      }
    }
  }

  private void remove(long key) {
    drop(key);
    drop(key & NAME_BITS);
  }

  private void drop(long key) {
    if (!pinned.contains(key)) {
      bytes -= bytes(byKey.remove(key));
    }
  }

  void retainAll(FailureSet other) {
    tooMany &= other.tooMany;
    byKey.keySet().retainAll(other.byKey.keySet());
  }

  /** Without another's, and without reports that had only not ended. */
  FailureSet besides(FailureSet other) {
    FailureSet set = new FailureSet();
    set.tooMany = tooMany && !other.tooMany;
    byKey.forEach(
        (key, failed) -> {
          if (!other.byKey.containsKey(key) && CaseReports.isFailure(key)) {
            set.put(key, failed);
          }
        });
    return set;
  }

  SavedFailures encode() {
    SavedFailures.Builder named = SavedFailures.newBuilder().setTooMany(tooMany);
    SavedFailures.Builder others = SavedFailures.newBuilder();
    byKey.forEach(
        (key, failed) -> {
          if (failed.equals(UNLISTED)) {
            others.addKeys(key);
          } else {
            named.addKeys(key).addCases(failed);
          }
        });
    return named.mergeFrom(others.build()).build();
  }

  private void put(long key, Case failed) {
    if (byKey.containsKey(key)) {
      return;
    }
    if (byKey.size() == Limits.SAVED_FAILURES) {
      tooMany = true;
      return;
    }
    Case brief = bytes < BYTES_WITH_MESSAGES ? failed : failed.toBuilder().clearMessage().build();
    Case kept = bytes + bytes(brief) > LISTED_BYTES ? UNLISTED : brief;
    bytes += bytes(kept);
    byKey.put(key, kept);
  }

  private static int bytes(@Nullable Case one) {
    return one == null || one.equals(UNLISTED)
        ? 0
        : CodedOutputStream.computeMessageSize(SavedFailures.CASES_FIELD_NUMBER, one);
  }

  private static long key(String name, String report) {
    return hash(name) << Integer.SIZE | hash(report);
  }

  private static long hash(String text) {
    return Hashing.murmur3_32_fixed().hashString(text, UTF_8).padToLong();
  }
}

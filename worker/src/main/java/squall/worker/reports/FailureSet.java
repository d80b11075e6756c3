package squall.worker.reports;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.CodedOutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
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

  /** For a stand-in of which nothing tells the cases. Only {@link #removeUnscoped} clears it. */
  void addUnscoped(Case failed, String report) {
    put(key(UNSCOPED, report), failed);
  }

  void removeUnscoped(String report) {
    remove(UNSCOPED, report);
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
      CaseNames.scopesOf(name).forEach(scope -> remove(key(idOfScope(scope), report)));
    }
  }

  private void remove(long key) {
    bytes -= bytes(byKey.remove(key)) + bytes(byKey.remove(key & NAME_BITS));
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

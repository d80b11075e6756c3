package squall.worker.reports;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.CodedOutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import squall.api.Case;
import squall.api.Limits;
import squall.api.SavedFailures;

/**
 * Failed cases, by a key of their name and their report: two reports may each have a case "1". A
 * fixture's key has the name of its suite and a dot, since it is listed only when it fails.
 */
final class FailureSet {
  /** The suite that is around every case of a report. */
  static final String WHOLE_REPORT = "(report)";

  /** Past this, the names matter more. */
  private static final int BYTES_WITH_MESSAGES = 2 << 10;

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

  void add(Case failed, String report) {
    String name = failed.getName();
    put(key(failed.getFixture() ? JunitReader.suiteOfFixture(name) + "." : name, report), failed);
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

  /** A case has run again, and so have the fixtures of the suites and program around it. */
  void remove(String name, String report) {
    if (!byKey.isEmpty()) {
      remove(key(name, report));
      remove(key(WHOLE_REPORT + ".", report));
      for (int end = 0; end <= name.length(); end++) {
        if (end == name.length() || name.charAt(end) == '.' || name.startsWith(": ", end)) {
          remove(key(name.substring(0, end) + ".", report));
        }
      }
    }
  }

  private void remove(long key) {
    bytes -= bytes(byKey.remove(key)) + bytes(byKey.remove(key & NAME_BITS));
  }

  void retainAll(FailureSet other) {
    tooMany &= other.tooMany;
    byKey.keySet().retainAll(other.byKey.keySet());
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
    Case kept = bytes + bytes(brief) > Limits.LISTED_CASES_BYTES ? UNLISTED : brief;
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

package squall.worker.reports;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import squall.api.Case;
import squall.api.CaseCounts;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.CaseState;
import squall.api.Lease;
import squall.api.Limits;

/** Gathers what one attempt's reports say, in bounded memory. For one thread at a time. */
public final class CaseList {
  /** A reader need keep no more of any text. It leaves room to mask a secret before the cut. */
  static final int TEXT_CHARS = 16_000;

  private static final int NAME_CHARS = 500;
  private static final int MESSAGE_CHARS = 300;
  private static final int DETAIL_CHARS = 4_000;
  private static final int NAMES_IN_SUMMARY = 5;

  private final UnaryOperator<String> mask;
  private final CaseCounts.Builder counts = CaseCounts.newBuilder();
  private final List<Case> cases = new ArrayList<>();
  private final Map<String, Integer> usesOfNames = new HashMap<>();
  private long bytes;
  private String problem = "";
  private List<String> heldTo = List.of();
  private boolean earlierFailureStands;

  /** Takes what blanks the job's secrets out of a text. */
  public CaseList(UnaryOperator<String> mask) {
    this.mask = mask;
  }

  void add(Case.Builder found) {
    if (bytes > Limits.STORED_CASES_BYTES) {
      return;
    }
    // Many failures must not crowd out the names of the rest.
    boolean hasRoom = bytes < Limits.STORED_CASES_BYTES / 4;
    Case kept =
        found
            .setName(unique(found.getName()))
            .setMessage(hasRoom ? cut(line(found.getMessage()), MESSAGE_CHARS) : "")
            .setDetail(hasRoom ? cut(mask.apply(found.getDetail()).strip(), DETAIL_CHARS) : "")
            .build();
    keep(kept);
  }

  /**
   * For a command that has passed: fails each case that failed before, unless it has passed now.
   */
  void holdTo(Lease lease) {
    if (counts.getFailed() > 0 || !problem.isEmpty()) {
      return;
    }
    EarlierFailures.Standing standing = EarlierFailures.after(lease, cases);
    heldTo = List.copyOf(lease.getFailedRunsMap().keySet());
    earlierFailureStands = !standing.cases().isEmpty() || !standing.problem().isEmpty();
    if (!earlierFailureStands) {
      return;
    }
    List<Case> others =
        cases.stream().filter(it -> !standing.cases().containsKey(it.getName())).toList();
    cases.clear();
    counts.clear();
    bytes = 0;
    others.forEach(this::keep);
    standing
        .cases()
        .forEach(
            (name, where) ->
                keep(
                    Case.newBuilder()
                        .setName(name)
                        .setState(CaseState.CASE_STATE_FAILED)
                        .setMessage("It was skipped or left out, so its earlier failure stands")
                        .setDetail("It failed in " + where + ".")
                        .build()));
    fail(standing.problem());
  }

  private void keep(Case kept) {
    bytes += size(kept);
    if (bytes > Limits.STORED_CASES_BYTES) {
      fail(
          "its cases pass the limit of %d MiB. Share them among more jobs"
              .formatted(Limits.STORED_CASES_BYTES >> 20));
    } else {
      cases.add(kept);
      CaseReports.count(counts, kept);
    }
  }

  /** Fails the job whatever its cases say. The first reason is kept. */
  public void fail(String why) {
    problem = problem.isEmpty() ? cut(line(why), 2 * MESSAGE_CHARS) : problem;
  }

  public boolean isEmpty() {
    return cases.isEmpty();
  }

  /** Whether a result cannot hold all that is known. */
  public boolean isLong() {
    return bytes > Limits.LISTED_CASES_BYTES;
  }

  /** For the store. */
  public ByteString encode() {
    return CaseReport.newBuilder().addAllCases(cases).build().toByteString();
  }

  /** For the result. */
  public CaseReport report() {
    List<Case> kept = cases;
    if (isLong()) {
      List<Case> brief = Lists.transform(cases, it -> it.toBuilder().clearDetail().build());
      kept = asManyAsFit(brief);
      if (kept.size() < cases.size()) {
        kept = asManyAsFit(Iterables.filter(brief, CaseList::hasFailed));
      }
    }
    CaseReport.Builder report =
        CaseReport.newBuilder()
            .setCounts(counts)
            .setProblem(problem)
            .addAllCases(kept)
            .addAllHeldTo(heldTo)
            .setEarlierFailureStands(earlierFailureStands);
    return (counts.getFailed() > 0 ? report.setFailedCases(EarlierFailures.of(cases)) : report)
        .build();
  }

  /** A sentence for the job's output, or "" if no case has failed. */
  public String failedCases() {
    List<String> names =
        cases.stream()
            .filter(CaseList::hasFailed)
            .limit(NAMES_IN_SUMMARY)
            .map(Case::getName)
            .toList();
    String named =
        String.join(", ", names) + (counts.getFailed() > names.size() ? " and more" : "");
    return names.isEmpty()
        ? ""
        : "%d of %d cases failed%s: %s."
            .formatted(
                counts.getFailed(),
                counts.getTotal(),
                earlierFailureStands ? " before, and did not run now" : "",
                named);
  }

  private static boolean hasFailed(Case one) {
    return one.getState() == CaseState.CASE_STATE_FAILED;
  }

  private static List<Case> asManyAsFit(Iterable<Case> all) {
    List<Case> some = new ArrayList<>();
    int room = Limits.LISTED_CASES_BYTES;
    for (Case one : all) {
      room -= size(one);
      if (room < 0) {
        break;
      }
      some.add(one);
    }
    return some;
  }

  private static int size(Case one) {
    return CodedOutputStream.computeMessageSize(CaseReport.CASES_FIELD_NUMBER, one);
  }

  /** A numbered name is a name too, which another case may have as its own. */
  private String unique(String given) {
    String name = cut(line(given), NAME_CHARS);
    for (int uses; (uses = usesOfNames.merge(name, 1, Integer::sum)) > 1; ) {
      name += " (" + uses + ")";
    }
    return name;
  }

  private String line(String text) {
    return CharMatcher.whitespace().trimAndCollapseFrom(mask.apply(text), ' ');
  }

  private static String cut(String text, int chars) {
    return text.length() <= chars
        ? text
        : text.substring(0, text.offsetByCodePoints(chars + 1, -1)) + "...";
  }
}

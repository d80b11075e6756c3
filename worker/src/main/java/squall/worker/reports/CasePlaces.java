package squall.worker.reports;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseState;
import squall.api.SameCases;

/**
 * Gives one attempt's cases the places by which {@link SameCases} tells namesakes apart. The first
 * is a case's report and suites, which do not depend on any other case. Reports may be named by the
 * time or the board, or dealt anew, so the later ones leave the path out as far as no other case of
 * this attempt could be meant.
 */
final class CasePlaces {
  private static final String UUID = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
  private static final String DATE =
      "(?:20\\d\\d[-_.]?(?:0[1-9]|1[0-2])[-_.]?[0-3]\\d|[0-3]\\d[-_.][0-3]\\d[-_.]20\\d\\d)";
  private static final String CLOCK =
      "(?:[01]\\d|2[0-3])%1$s[0-5]\\d(?:%1$s[0-5]\\d(?:\\.?\\d{3,9}|[-_,]\\d{3,9}(?=Z))?)?";

  /** A UUID, a date, a time of day or a Unix time. Any other number may be a board's. */
  private static final Pattern TIMES =
      Pattern.compile(
          UUID
              + "|(?<!\\d)(?:%s(?:[-_.T ]?%s)?|%s|1[5-9]\\d{8}(?:\\.\\d++|(?:\\d{3}){0,3}))Z?(?!\\d)"
                  .formatted(DATE, CLOCK.formatted("[-_.:]?"), CLOCK.formatted(":")));

  /** A UUID, a long number, or numbers that are no part of a word such as stm32f103. */
  private static final Pattern NUMBERS =
      Pattern.compile(
          UUID
              + "|\\d{8,}+(?:[-_.:T]\\d++){0,9}"
              + "|(?<!\\p{Alnum})\\d++(?:[-_.:T]\\d++){0,9}Z?(?!\\p{Alnum})");

  /**
   * For a comparison: fewer are a board's or a shard's number, and more a time or a process's ID.
   */
  static final int DIGITS_THAT_CHANGE = 4;

  /** What a report's path has until the report is whole, and Surefire's name of a nested class. */
  private static final Pattern DRAFT_OR_NESTED =
      Pattern.compile("(?:\\.(?:part|partial|tmp|temp|new|draft)|~|\\$[\\w$]+)(?=$|\\.\\w+$)");

  private static final Pattern DIGEST =
      Pattern.compile("(?<!\\p{Alnum})[0-9a-f]{16,}+(?!\\p{Alnum})");

  /**
   * One report.
   *
   * @param source the place of its glob among the job's
   * @param path "" if the job can have no other
   * @param name what another attempt or run would call it too
   */
  record Report(int source, String path, String name) {
    static Report of(int source, String path, String jobId) {
      return new Report(source, path, nameOfReport(path, jobId));
    }
  }

  /** A path without its job's ID, times and hashes. */
  static String nameOfReport(String path, String jobId) {
    return TIMES.matcher(plain(path, jobId)).replaceAll("#");
  }

  /** Its name in what 0.5.0 has stored, which lacks all numbers of so many digits. */
  static String oldNameOfReport(String path, String jobId, int digits) {
    return steady(plain(path, jobId), digits);
  }

  private static String plain(String path, String jobId) {
    String plain = jobId.isEmpty() ? path : path.replace(jobId, "#");
    String whole = DRAFT_OR_NESTED.matcher(plain).replaceAll("");
    return DIGEST.matcher(whole).replaceAll("#");
  }

  /** A case as it was read. Its name has yet to be numbered. */
  record Found(Case one, String name, Report report, Origin origin) {
    boolean is(CaseState state) {
      return one.getState() == state;
    }

    /** Tells it from a run's other cases, but for namesakes in its report. */
    int hash() {
      return hashAs(name);
    }

    int hashAs(String otherName) {
      return CasePlaces.hash(report.name + "\n" + otherName);
    }

    /** The same for the cases of one report that have one parent. */
    List<Object> level() {
      return List.of(report, name.substring(0, name.lastIndexOf(CaseNames.SUBTEST) + 1));
    }

    List<Object> spot() {
      return spotOf(name);
    }

    List<Object> spotOf(String neighbour) {
      return List.of(report, origin.suites(), neighbour);
    }
  }

  private final List<Found> all;
  private final Multiset<String> names = HashMultiset.create();
  private final Multiset<Integer> reportsOfSource = HashMultiset.create();
  private final Map<Report, String> roughPaths = new LinkedHashMap<>();

  // For the scopes of stand-ins.
  private final SetMultimap<String, Report> reportsInScope = HashMultimap.create();
  private final Multiset<String> ranInScope = HashMultiset.create();
  private final Multiset<String> unrunInScope = HashMultiset.create();

  CasePlaces(List<Found> all) {
    this.all = all;
    Set<String> scopes =
        all.stream().flatMap(it -> CaseNames.scope(it.one).stream()).collect(Collectors.toSet());
    Set<Report> reports = new LinkedHashSet<>();
    for (Found found : all) {
      reports.add(found.report);
      Optional<String> own = CaseNames.scope(found.one);
      boolean skipped = found.one.getState() == CaseState.CASE_STATE_SKIPPED;
      own.ifPresent(scope -> reportsInScope.put(scope, found.report));
      if (own.isEmpty()) {
        names.add(found.name);
      } else if (!skipped && found.origin.kind() == Origin.Kind.BEFORE_OTHERS) {
        unrunInScope.add(own.get());
      }
      for (String scope : scopes.isEmpty() ? List.<String>of() : CaseNames.scopesOf(found.name)) {
        if (scopes.contains(scope) && own.isEmpty()) {
          reportsInScope.put(scope, found.report);
          ranInScope.add(scope, skipped ? 0 : 1);
        }
      }
    }
    Multiset<String> alike = HashMultiset.create();
    Multiset<String> seen = HashMultiset.create();
    reports.forEach(report -> alike.add(steady(report.path)));
    for (Report report : reports) {
      String rough = steady(report.path);
      reportsOfSource.add(report.source);
      if (!rough.equals(report.path)) {
        roughPaths.put(report, rough + " " + seen.add(rough, 1) + "/" + alike.count(rough));
      }
    }
  }

  /** Without what may change from run to run. */
  private static String steady(String text) {
    return steady(text, DIGITS_THAT_CHANGE);
  }

  private static String steady(String text, int digits) {
    return NUMBERS
        .matcher(text)
        .replaceAll(
            it -> it.group().chars().filter(Character::isDigit).count() < digits ? "$0" : "#");
  }

  /** In their order. */
  List<Found> placed() {
    Multiset<List<Object>> spots = HashMultiset.create();
    List<Found> cases = new ArrayList<>();
    for (Found found : all) {
      Optional<String> scope = CaseNames.scope(found.one);
      Case.Builder one = found.one.toBuilder();
      if (!found.origin.isPlaced()) {
        if (one.getState() == CaseState.CASE_STATE_FAILED) {
          // Each stand-in that ran nothing hides at least one case, but one may hide many.
          String own = scope.orElseThrow();
          one.setLeastInScope(ranInScope.count(own) + unrunInScope.count(own));
        }
      } else if (scope.isPresent()) {
        // It shares the places of the cases that it stands for.
        one.addAllPlaces(places(found, "", 0, reportsInScope.get(scope.get()).size() == 1));
      } else {
        String number = found.name.substring(CaseNames.stem(found.name).length());
        int before = spots.add(found.spot(), 1);
        one.addAllPlaces(places(found, number, before, names.count(found.name) == 1));
      }
      cases.add(new Found(one.build(), found.name, found.report, found.origin));
    }
    return cases;
  }

  private List<Integer> places(Found found, String number, int namesakesBefore, boolean alone) {
    Report report = found.report;
    String suites = found.origin.suites();
    List<Integer> places = new ArrayList<>();
    if (report.path.isEmpty() && suites.isEmpty()) {
      return places;
    }
    String within = within(suites, number, namesakesBefore);
    if (!report.path.isEmpty()) {
      places.add(hash("path " + report.path + within));
    }
    if (roughPaths.containsKey(report)) {
      places.add(hash("rough " + roughPaths.get(report) + within));
    }
    if (reportsOfSource.count(report.source) == 1) {
      places.add(hash("source " + report.source + within));
    }
    if (alone && found.origin.kind() == Origin.Kind.QUALIFIED) {
      places.add(anywhere(number));
    }
    return places;
  }

  private static String within(String suites, String number, int namesakesBefore) {
    return "\n" + suites + "\n" + number + "\n" + namesakesBefore;
  }

  /** The place of a case that has no namesake. */
  private static int anywhere(String number) {
    return hash("anywhere " + number);
  }

  static int hash(String text) {
    return Hashing.murmur3_32_fixed().hashString(text, UTF_8).asInt();
  }
}

package squall.worker.reports;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import squall.worker.reports.CasePlaces.Found;
import squall.worker.reports.CasePlaces.Report;

/** All that an attempt's reports show at one moment. */
public final class Reading {
  /** How far a report goes. */
  enum Ending {
    WHOLE,
    CUT,
    /** Its plan has more cases than it lists. */
    LACKS_CASES
  }

  final List<Found> cases;

  /** Stand-ins for programs that bailed out or died, and for suites that never began. */
  final List<Found> brokenOff;

  /** Failed subtests whose parents have not ended. */
  final List<Found> subtests;

  /** All the cases of malformed reports, as far as their tags tell. */
  final List<Found> salvaged;

  final Map<Report, Ending> reports;

  /** For reports that may turn out to be prove's: the program that it would be running. */
  final Map<Report, String> programs;

  private final Multiset<List<Object>> levels = HashMultiset.create();

  Reading(
      List<Found> cases,
      List<Found> brokenOff,
      List<Found> subtests,
      List<Found> salvaged,
      Map<Report, Ending> reports,
      Map<Report, String> programs) {
    this.cases = cases;
    this.brokenOff = brokenOff;
    this.subtests = subtests;
    this.salvaged = salvaged;
    this.reports = reports;
    this.programs = programs;
  }

  /** How many cases have the same report and parent, itself included. */
  int siblingsOf(Found one) {
    if (levels.isEmpty()) {
      cases.forEach(it -> levels.add(it.level()));
    }
    return levels.count(one.level());
  }

  Set<String> namesOfReports() {
    return reports.keySet().stream().map(Report::name).collect(Collectors.toSet());
  }

  Set<Report> cutShort() {
    return Maps.filterValues(reports, it -> it != Ending.WHOLE).keySet();
  }
}

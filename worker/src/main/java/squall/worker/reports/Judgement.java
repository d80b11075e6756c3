package squall.worker.reports;

import static squall.api.CaseState.CASE_STATE_FAILED;
import static squall.api.CaseState.CASE_STATE_PASSED;
import static squall.api.CaseState.CASE_STATE_SKIPPED;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.CaseTrail;
import squall.api.Lease;
import squall.api.OwedCase;
import squall.api.OwedCase.Kind;
import squall.api.OwedCase.Standing;
import squall.worker.reports.CasePlaces.Found;

/**
 * Writes what an attempt has cleared and what it still owes into its list of cases. An attempt that
 * fails anyway lists only the owed cases that no earlier result shows.
 */
final class Judgement {
  /** Saves of 0.5.0 name an unfinished report without its numbers of so many digits. */
  private static final int DIGITS_IN_OLD_SAVES = 8;

  private final Lease lease;
  private final Reading reading;
  private final Clearing clearing;
  private final CaseReport unjudged;
  private final boolean wouldPass;

  /** By their places in the reading. */
  private final Map<Integer, Case> changed = new HashMap<>();

  /** By their names and reports. */
  private final Map<List<Object>, Case> added = new LinkedHashMap<>();

  /** The places of its skips, by their names, which are unique. */
  private final Map<String, Integer> skips = new HashMap<>();

  /** Those that only a crash forbids, each with that crash. */
  private final Map<Case, OwedCase> skipsAfterCrash = new LinkedHashMap<>();

  private boolean anyStands;

  Judgement(
      Lease lease, Reading reading, Clearing clearing, CaseReport unjudged, boolean succeeded) {
    this.lease = lease;
    this.reading = reading;
    this.clearing = clearing;
    this.unjudged = unjudged;
    wouldPass = succeeded && !CaseReports.fails(unjudged);
    for (int i = 0; i < reading.cases.size(); i++) {
      if (clearing.is(i, CASE_STATE_SKIPPED)) {
        skips.put(reading.cases.get(i).one().getName(), i);
      }
    }
  }

  /** A case that was cleared is listed as flaky, even if only the saved work has run it. */
  void onCleared(OwedCase owed) {
    Optional<Integer> same = clearing.same(owed);
    boolean isFlaky = owed.getStanding() != Standing.STANDING_UNSPECIFIED && !owed.getErased();
    if (same.filter(it -> clearing.is(it, CASE_STATE_PASSED)).isPresent()) {
      if (isFlaky) {
        changed.putIfAbsent(same.get(), caseAt(same.get()).setFlaky(true).build());
      }
    } else if (isFlaky
        && owed.getKind() == Kind.KIND_UNSPECIFIED
        && !owed.getFailed().hasScope()
        && !clearing.failsAgain(owed)) {
      Case.Builder pass = same.map(this::caseAt).orElseGet(owed.getFailed()::toBuilder);
      pass.setState(CASE_STATE_PASSED).setFlaky(true);
      pass.setMessage("It passed in an earlier part of the job");
      if (same.isPresent()) {
        changed.putIfAbsent(same.get(), pass.build());
      } else {
        added.putIfAbsent(identity(owed), pass.build());
      }
    }
  }

  void onStanding(OwedCase owed) {
    boolean counts =
        switch (owed.getStanding()) {
          // A job that skips itself has skipped every case.
          case STANDING_UNSPECIFIED -> skipsAll();
          case STANDING_SHOWN, UNRECOGNIZED -> true;
          case STANDING_RECORDED -> wouldPass;
        };
    if (wouldPass && lease.getSecondRun() && owed.getForbidsSkips() && skipsAll()) {
      // Its skips are judged like any others after a crash.
      skipsAfterCrash.putIfAbsent(owed.getFailed(), owed);
    } else if (counts && !clearing.failsAgain(owed)) {
      Case.Builder failed = owed.getFailed().toBuilder().setFixture(owed.getFailed().hasScope());
      String said = failed.getMessage().isEmpty() ? "" : " " + failed.getMessage();
      failed.setDetail("It failed in " + where(owed) + "." + said).setMessage(why(owed));
      fail(
          clearing.same(owed).filter(it -> clearing.is(it, CASE_STATE_SKIPPED)),
          identity(owed),
          failed);
    }
  }

  private boolean skipsAll() {
    return unjudged.getCounts().getPassed() == 0 && !CaseReports.fails(unjudged);
  }

  void onForbiddenSkip(Case skip, OwedCase owed) {
    if (wouldPass && owed.getForbidsSkips()) {
      skipsAfterCrash.putIfAbsent(skip, owed);
    } else if (wouldPass) {
      failSkip(skip, owed, "It was skipped, so its earlier failure stands");
    }
  }

  private void failSkip(Case skip, OwedCase owed, String why) {
    String detail = "%s failed in %s.".formatted(owed.getFailed().getName(), where(owed));
    fail(
        Optional.ofNullable(skips.get(skip.getName())),
        List.of(skip.getName()),
        skip.toBuilder().setMessage(why).setDetail(detail));
  }

  private void fail(Optional<Integer> skipped, List<Object> identity, Case.Builder failed) {
    anyStands = true;
    failed.setState(CASE_STATE_FAILED);
    if (skipped.isPresent()) {
      Found skip = reading.cases.get(skipped.get());
      failed.setName(skip.one().getName()).clearPlaces().addAllPlaces(skip.one().getPlacesList());
      changed.put(skipped.get(), failed.build());
    } else {
      added.put(identity, failed.build());
    }
  }

  void applyTo(CaseList cases, CaseTrail trail) {
    failUnfinished();
    // The machine that crashed may yet be found broken, and the servers wait for that.
    boolean awaitsReview = lease.getSecondRun() && !anyStands && !skipsAfterCrash.isEmpty();
    if (!awaitsReview) {
      skipsAfterCrash.forEach(
          (skip, owed) ->
              failSkip(
                  skip,
                  owed,
                  "It was skipped, and may be the cause of the earlier %s. If it is always skipped, name it with --may-skip"
                      .formatted(owed.getFailed().getName())));
    }
    CaseReport.Builder flags =
        CaseReport.newBuilder()
            .setEpoch(lease.getEpoch())
            .setSkippedAfterCrash(awaitsReview)
            .setEarlierFailureStands(anyStands && !CaseReports.fails(unjudged));
    if (wouldPass) {
      flags.addAllHeldTo(lease.getOwed().getRunsList());
    }
    if (wouldPass && !anyStands && trail.getPartsCount() > 0) {
      flags.setTrail(trail);
    }
    cases.amend(changed, new ArrayList<>(added.values()), flags.build());
  }

  private void failUnfinished() {
    Set<String> written = new HashSet<>(reading.namesOfReports());
    for (CasePlaces.Report report : reading.reports.keySet()) {
      written.add(CasePlaces.oldNameOfReport(report.path(), lease.getJobId(), DIGITS_IN_OLD_SAVES));
    }
    for (String report : lease.getCheckpoint().getFailures().getUnfinishedList()) {
      if (!written.contains(report)) {
        String why =
            "It was cut short at the save, and not written again. Give a report the same name in"
                + " each attempt";
        fail(
            Optional.empty(),
            List.of(report),
            StandIns.failed(CaseTexts.nameOfReport(report), "", why));
      }
    }
  }

  private String why(OwedCase owed) {
    if (owed.getKind() == Kind.KIND_UNKNOWN && !owed.hasIdHash()) {
      return "No run can clear failures whose names were not kept. Waive the job, or submit it"
          + " anew";
    }
    Optional<String> report = clearing.missingReport(owed);
    if (report.isPresent()) {
      return "It failed in the report "
          + report.get()
          + ", which this run has not written. Give a report the same name in each run";
    }
    if (owed.getAlone() && owed.getEpoch() == 0 && clearing.same(owed).isEmpty()) {
      return "It failed in a report that was then overwritten. If it is only a placeholder, name it"
          + " with --may-skip";
    }
    return owed.getFailed().hasScope()
        ? "The cases that it stood for have not passed, so its earlier failure stands"
        : "It was skipped or left out, so its earlier failure stands";
  }

  private static String where(OwedCase owed) {
    if (!owed.getRun().isEmpty()) {
      return owed.getRun();
    }
    return owed.getEpoch() == 0
        ? "an earlier part of the job"
        : "its attempt of epoch " + owed.getEpoch();
  }

  private static List<Object> identity(OwedCase owed) {
    return List.of(owed.getFailed().getName(), owed.getReportsList());
  }

  private Case.Builder caseAt(int place) {
    return reading.cases.get(place).one().toBuilder();
  }
}

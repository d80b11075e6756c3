package squall.core.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static squall.core.model.OwedKeys.keyed;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import squall.api.Attempt;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.Cause;
import squall.api.Crashes;
import squall.api.FailedCases;
import squall.api.FailureBeforeCancel;
import squall.api.JobSpec;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.OwedCase.Standing;
import squall.api.Retries;
import squall.api.SavedFailures;
import squall.core.model.OwedKeys;
import squall.core.proto.Ended;
import squall.core.state.ApplyContext;

/**
 * Gives as owed cases the failures that workers of 0.5.0 and earlier sent with their saves and
 * endings. Those with names can be cleared as usual. Where only a digest was kept, no run can pass.
 *
 * @param run its job's ID. The same failure in another run is another, which no save has cleared
 * @param placesByKey false while entries before format 12 are applied
 */
public record OldFailures(String run, JobSpec spec, boolean placesByKey) {
  private static final OwedCase DIGEST =
      OwedKeys.unknown("(failures that Squall 0.5.0 kept without their names)");

  private static final OwedCase OLDER =
      OwedKeys.unknown("(failures that Squall 0.4.0 named less exactly)");

  public OldFailures(String run, JobSpec spec, ApplyContext now) {
    this(run, spec, !now.isApplyingFormatBelow(12));
  }

  /** Those of a job's attempts, but for hand-backs that its save has taken in. */
  public List<OwedCase> ofAttempts(List<Attempt> attempts, SavedFailures saved) {
    List<OwedCase> all = new ArrayList<>();
    for (Attempt attempt : attempts) {
      if (attempt.getErased()) {
        continue;
      }
      FailedCases failed = attempt.getFailedCases();
      int epoch = attempt.getEpoch();
      if (epoch >= saved.getFromEpoch()) {
        all.addAll(ofSave(failed.getShown(), epoch));
      }
      if (attempt.hasFailedCases() && !failed.hasShown()) {
        all.addAll(
            failed.getWhole() || failed.getListed() > 0 ? of(failed, epoch) : List.of(OLDER));
      }
      boolean metTrouble = attempt.getCause() != Cause.CAUSE_UNSPECIFIED;
      if (!attempt.hasReport() && Retries.isFailure(attempt, spec) && !metTrouble) {
        Outcome outcome =
            attempt.getFailedInDoubt() ? Outcome.OUTCOME_FAILED : attempt.getOutcome();
        all.addAll(crash(outcome, attempt.getExitCode(), counted(failed), epoch));
      }
    }
    return all;
  }

  /** Those of a job that has failed or was cancelled. */
  public List<OwedCase> ofEnded(Ended record, CaseReport report) {
    List<OwedCase> all = ofAttempts(record.getEarlierList(), SavedFailures.getDefaultInstance());
    int epoch = record.getEpoch();
    FailureBeforeCancel last = record.getFailureBeforeCancel();
    all.addAll(of(last.getFailedCases(), epoch));
    all.addAll(ofSave(last.getFailedCases().getShown(), epoch));
    if (!last.hasReport()
        && record.getEarlierList().stream()
            .noneMatch(it -> it.getExitCode() == last.getExitCode())) {
      all.addAll(
          crash(last.getOutcome(), last.getExitCode(), counted(last.getFailedCases()), epoch));
    }
    if (report.getEpoch() == 0) {
      boolean isOlder = !report.getFullyNamed() && report.getCounts().getFailed() > 0;
      all.addAll(isOlder ? List.of(OLDER) : of(report.getFailedCases(), epoch));
      var verdict = record.getVerdict();
      all.addAll(crash(verdict.getOutcome(), verdict.getExitCode(), report, epoch));
    }
    return all;
  }

  public List<OwedCase> ofSave(SavedFailures saved) {
    return ofSave(saved, 0);
  }

  private List<OwedCase> ofSave(SavedFailures saved, int epoch) {
    List<OwedCase> all = new ArrayList<>();
    if (saved.getTooMany() || saved.getKeysCount() > saved.getCasesCount()) {
      all.add(DIGEST);
    }
    for (int i = 0; i < Math.min(saved.getKeysCount(), saved.getCasesCount()); i++) {
      Case failed = saved.getCases(i);
      long key = saved.getKeys(i);
      OwedCase.Builder owed = named(failed, epoch).setStanding(Standing.STANDING_SHOWN);
      if (!CaseReports.isFailure(key)) {
        all.add(keyed(unfinished(owed), run));
      } else if (CaseNames.scope(failed).isPresent()) {
        all.add(keyed(owed, run));
      } else if ((int) (key >>> Integer.SIZE) == hash(failed.getName())) {
        all.add(keyed(owed.setPathHash((int) key), run));
      } else if (placesByKey) {
        // Only its key tells which suite it is in, or under which plan it has its number. With this
        // kind, a worker that cannot work that out lets no namesake clear it.
        owed.setKind(OwedCase.Kind.KIND_UNKNOWN).setIdHash((int) (key >>> Integer.SIZE));
        all.add(keyed(owed.setPathHash((int) key), run + " " + owed.getIdHash()));
      } else {
        all.add(DIGEST);
      }
    }
    return all;
  }

  /** Its name is "(report PATH)". */
  private static OwedCase.Builder unfinished(OwedCase.Builder owed) {
    String path = owed.getFailed().getName().replaceAll("^\\(report ?|\\)$", "");
    return owed.setKind(OwedCase.Kind.KIND_CRASH).setForbidsSkips(false).addReports(path);
  }

  private List<OwedCase> of(FailedCases failed, int epoch) {
    List<OwedCase> all = new ArrayList<>();
    if (failed.getKeysCount() > 0
        || (!failed.getWhole() && failed.getRan() + failed.getListed() > 0)) {
      all.add(DIGEST);
    }
    for (String name : failed.getNamesList()) {
      all.add(keyed(named(Case.newBuilder().setName(name).build(), epoch), run));
    }
    failed.getCasesList().forEach(it -> all.add(keyed(named(it, epoch), run)));
    return all;
  }

  private OwedCase.Builder named(Case failed, int epoch) {
    Case.Builder brief = Case.newBuilder().setName(failed.getName());
    if (spec.getReportsList().stream().allMatch(it -> it.startsWith("tap:"))) {
      brief.setName(CaseNames.withoutBraces(failed.getName()));
    }
    CaseNames.scope(failed).ifPresent(brief::setScope);
    return OwedCase.newBuilder()
        .setFailed(brief.addAllPlaces(failed.getPlacesList()))
        .setStanding(Standing.STANDING_RECORDED)
        .setEpoch(epoch)
        .setLeastPasses(failed.getLeastInScope())
        .setForbidsSkips(
            failed.hasMostSkipped() || (brief.hasScope() && brief.getScope().isEmpty()));
  }

  private List<OwedCase> crash(Outcome outcome, int exitCode, CaseReport report, int epoch) {
    OwedCase.Builder owed = Crashes.owed(outcome).setStanding(Standing.STANDING_RECORDED);
    return Crashes.isOne(spec, outcome, exitCode, report)
        ? List.of(keyed(owed.setEpoch(epoch), run))
        : List.of();
  }

  /** All that is known of the report of an attempt that gave no result. */
  private static CaseReport counted(FailedCases failed) {
    CaseReport.Builder report = CaseReport.newBuilder();
    int any = failed.getSerializedSize() > 0 ? 1 : 0;
    report.getCountsBuilder().setTotal(any).setFailed(any);
    return report.build();
  }

  private static int hash(String name) {
    return Hashing.murmur3_32_fixed().hashString(name, UTF_8).asInt();
  }
}

package squall.worker.reports;

import com.google.common.collect.Maps;
import com.google.protobuf.CodedOutputStream;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import squall.api.Case;
import squall.api.CaseState;
import squall.api.FailedCases;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.SavedFailures;

/**
 * The passes that a save carries, since the attempt that resumes need not run those cases again. A
 * pass answers only the failures that came before it.
 */
public final class SavedPasses {
  static final String MESSAGE = "It passed before the job was interrupted";

  private SavedPasses() {}

  /** Whether an earlier run or attempt asks this one for any case. */
  public static boolean areWanted(Lease lease) {
    return EarlierFailures.in(lease).values().stream().anyMatch(it -> it.getSerializedSize() > 0);
  }

  static SavedFailures encode(Lease lease, List<Case> cases) {
    Map<String, FailedCases> earlier = EarlierFailures.in(lease);
    List<Case> passed =
        cases.stream()
            .filter(it -> it.getState() == CaseState.CASE_STATE_PASSED && !it.hasScope())
            .toList();
    SavedFailures.Builder saved = SavedFailures.newBuilder();
    int room = Limits.SAVED_PASSES_BYTES - Integer.BYTES * earlier.size();
    for (Case one : EarlierFailures.bearingOn(earlier.values(), passed)) {
      Case brief = EarlierFailures.brief(one);
      room -= CodedOutputStream.computeMessageSize(SavedFailures.PASSED_FIELD_NUMBER, brief);
      if (room < 0) {
        break;
      }
      saved.addPassed(brief);
    }
    if (saved.getPassedCount() > 0) {
      earlier.keySet().forEach(run -> saved.addPassedAfter(CasePlaces.hash(run)));
    }
    return saved.build();
  }

  /** Those of its checkpoint that nothing has put in doubt since. */
  static List<Case> of(Lease lease) {
    SavedFailures saved = lease.getCheckpoint().getFailures();
    Collection<FailedCases> since =
        Maps.filterKeys(
                EarlierFailures.in(lease),
                run -> !saved.getPassedAfterList().contains(CasePlaces.hash(run)))
            .values();
    Collection<Case> doubted = EarlierFailures.bearingOn(since, saved.getPassedList());
    return saved.getPassedList().stream()
        .filter(it -> !doubted.contains(it))
        .map(it -> it.toBuilder().setState(CaseState.CASE_STATE_PASSED).setMessage(MESSAGE).build())
        .toList();
  }
}

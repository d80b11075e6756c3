package squall.worker.reports;

import com.google.common.collect.Maps;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import squall.api.Case;
import squall.api.CaseReport;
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

  static SavedFailures encode(Lease lease, List<Case> cases) throws IOException {
    Map<String, FailedCases> earlier = EarlierFailures.in(lease);
    List<Case> passed =
        cases.stream()
            .filter(it -> it.getState() == CaseState.CASE_STATE_PASSED && !it.hasScope())
            .toList();
    CaseReport.Builder wanted = CaseReport.newBuilder();
    EarlierFailures.bearingOn(earlier.values(), passed)
        .forEach(one -> wanted.addCases(EarlierFailures.brief(one)));
    if (wanted.getCasesCount() == 0) {
      return SavedFailures.getDefaultInstance();
    }
    ByteString.Output packed = ByteString.newOutput();
    try (OutputStream out = new DeflaterOutputStream(packed)) {
      wanted.build().writeTo(out);
    }
    if (packed.size() > Limits.SAVED_PASSES_BYTES - Integer.BYTES * earlier.size()) {
      // An attempt that resumed without them would fail for cases that have passed.
      throw new IOException("they have more passes of cases that had failed than a save can hold");
    }
    SavedFailures.Builder saved = SavedFailures.newBuilder().setPassed(packed.toByteString());
    earlier.keySet().forEach(run -> saved.addPassedAfter(CasePlaces.hash(run)));
    return saved.build();
  }

  /** What no worker of ours can have written has no passes. */
  private static List<Case> decode(ByteString packed) {
    try (InputStream in = new InflaterInputStream(packed.newInput())) {
      return CaseReport.parseFrom(ByteStreams.limit(in, Limits.STORED_CASES_BYTES)).getCasesList();
    } catch (IOException _) {
      return List.of();
    }
  }

  /** Those of its checkpoint that nothing has put in doubt since. */
  static List<Case> of(Lease lease) {
    SavedFailures saved = lease.getCheckpoint().getFailures();
    Collection<FailedCases> since =
        Maps.filterKeys(
                EarlierFailures.in(lease),
                run -> !saved.getPassedAfterList().contains(CasePlaces.hash(run)))
            .values();
    List<Case> passed = saved.getPassed().isEmpty() ? List.of() : decode(saved.getPassed());
    Collection<Case> doubted = EarlierFailures.bearingOn(since, passed);
    return passed.stream()
        .filter(it -> !doubted.contains(it))
        .map(it -> it.toBuilder().setState(CaseState.CASE_STATE_PASSED).setMessage(MESSAGE).build())
        .toList();
  }
}

package squall.worker.process.outputs;

import com.google.protobuf.CodedOutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import squall.api.Limits;
import squall.api.OwedCase;
import squall.api.OwedCase.Standing;
import squall.api.OwedCases;

/**
 * Passes an attempt's failures on to the servers. One that a signal may have caused goes without a
 * standing, and goes again if it is confirmed later. Lives on the event loop.
 */
final class ShownFailures {
  private record Finding(OwedCase owed, int reading, boolean wasSent) {}

  private final Consumer<OwedCases> servers;

  /** By key. */
  private final Map<Long, Finding> unconfirmed = new LinkedHashMap<>();

  ShownFailures(Consumer<OwedCases> servers) {
    this.servers = servers;
  }

  /**
   * Holds what a reading has found, until one of the next two methods.
   *
   * @param lastUndisturbed later readings have followed a signal of ours
   */
  void add(List<OwedCase> news, int reading, int lastUndisturbed) {
    List<OwedCase> withdrawals = new ArrayList<>();
    for (OwedCase owed : news) {
      if (owed.getKind() == OwedCase.Kind.KIND_WITHDRAWN) {
        unconfirmed.remove(owed.getKey());
        withdrawals.add(owed);
      } else {
        // What it asks may have changed, but it has failed since the earlier reading.
        Finding earlier = unconfirmed.get(owed.getKey());
        int since = earlier == null ? reading : earlier.reading;
        OwedCase marked = owed.toBuilder().setAfterSignal(since > lastUndisturbed).build();
        unconfirmed.put(owed.getKey(), new Finding(marked, since, false));
      }
    }
    send(withdrawals);
  }

  /** No signal has caused what the readings up to this one found. */
  void confirm(int reading) {
    send(
        unconfirmed.values().stream()
            .filter(it -> it.reading <= reading)
            .map(it -> shown(it.owed))
            .toList());
    unconfirmed.values().removeIf(it -> it.reading <= reading);
  }

  /** A signal may have caused all that is held. */
  void sendInDoubt() {
    send(unconfirmed.values().stream().filter(it -> !it.wasSent).map(Finding::owed).toList());
    unconfirmed.replaceAll((_, it) -> new Finding(it.owed, it.reading, true));
  }

  boolean holdsAny() {
    return !unconfirmed.isEmpty();
  }

  /** For one that no signal can have caused. */
  void sendNow(OwedCase owed) {
    send(List.of(shown(owed)));
  }

  /** For crashes at an attempt's end. They count only if the servers record it as a failure. */
  void sendCrashes(List<OwedCase> crashes) {
    send(crashes);
  }

  private static OwedCase shown(OwedCase owed) {
    return owed.toBuilder().clearAfterSignal().setStanding(Standing.STANDING_SHOWN).build();
  }

  private void send(Collection<OwedCase> all) {
    OwedCases.Builder part = OwedCases.newBuilder();
    int bytes = 0;
    for (OwedCase owed : all) {
      int size = CodedOutputStream.computeMessageSize(OwedCases.CASES_FIELD_NUMBER, owed);
      if (bytes + size > Limits.OWED_REPORT_BYTES) {
        servers.accept(part.build());
        part.clear();
        bytes = 0;
      }
      part.addCases(owed);
      bytes += size;
    }
    if (bytes > 0) {
      servers.accept(part.build());
    }
  }
}

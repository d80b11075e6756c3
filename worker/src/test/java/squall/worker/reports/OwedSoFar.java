package squall.worker.reports;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import squall.api.OwedCase;
import squall.api.OwedCase.Kind;
import squall.api.OwedCase.Standing;
import squall.api.OwedCases;

/** A test's stand-in for the list that a partition keeps of one job. */
public final class OwedSoFar {
  private final Map<Long, OwedCase> byKey = new LinkedHashMap<>();

  public synchronized OwedSoFar add(List<OwedCase> sent) {
    for (OwedCase one : sent) {
      if (one.getKind() == Kind.KIND_WITHDRAWN) {
        byKey.remove(one.getKey());
      } else {
        byKey.put(one.getKey(), one);
      }
    }
    return this;
  }

  OwedSoFar add(List<OwedCase> sent, Standing standing) {
    return add(sent.stream().map(it -> it.toBuilder().setStanding(standing).build()).toList());
  }

  /** For a lease that follows an attempt which has failed. */
  public synchronized OwedCases recorded() {
    OwedSoFar raised = new OwedSoFar();
    for (OwedCase one : byKey.values()) {
      raised.add(
          List.of(one), one.getAfterSignal() ? one.getStanding() : Standing.STANDING_RECORDED);
    }
    return raised.asSent();
  }

  /** For one that follows a hand-back or a loss. */
  public synchronized OwedCases asSent() {
    OwedCases.Builder all = OwedCases.newBuilder();
    byKey.values().stream()
        .filter(it -> it.getKind() != Kind.KIND_CRASH || it.getStandingValue() > 0)
        .forEach(all::addCases);
    return all.build();
  }

  public List<String> names() {
    return asSent().getCasesList().stream().map(it -> it.getFailed().getName()).toList();
  }
}

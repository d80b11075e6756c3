package squall.worker;

import java.util.ArrayList;
import java.util.List;
import squall.api.SetupFailure;

/** The setup scripts that lately failed here. Servers send no job that needs one of them. */
final class FailedSetups {
  /** A failed script gets another try after this long, or up to twice as long. */
  private static final long RETRY_MS = 30_000;

  private static final int MOST = 64;

  private final Scheduler scheduler;
  private final Runnable onChange;
  private final List<SetupFailure> failures = new ArrayList<>();

  FailedSetups(Scheduler scheduler, Runnable onChange) {
    this.scheduler = scheduler;
    this.onChange = onChange;
  }

  List<SetupFailure> all() {
    return failures;
  }

  void add(String key, String output) {
    if (failures.stream().anyMatch(known -> known.getSetupKey().equals(key))) {
      return;
    }
    if (failures.size() == MOST) {
      failures.removeFirst();
    }
    SetupFailure failure =
        SetupFailure.newBuilder().setSetupKey(key).setOutput(Texts.detail(output)).build();
    failures.add(failure);
    scheduler.schedule(
        RETRY_MS + scheduler.random().nextLong(RETRY_MS),
        () -> {
          failures.remove(failure);
          onChange.run();
        });
  }
}

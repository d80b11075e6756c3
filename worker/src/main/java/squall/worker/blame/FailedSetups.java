package squall.worker.blame;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import squall.api.Limits;
import squall.api.SetupFailure;
import squall.worker.Scheduler;
import squall.worker.Texts;

/** The setup scripts that lately failed here. Servers send no job that needs one of them. */
public final class FailedSetups {
  /** A failed script gets another try after this long, or up to twice as long. */
  private static final long RETRY_MS = 30_000;

  // A status must stay small.
  private static final int MOST_OUTPUTS = 64;
  private static final int MOST = 1_000;

  private static final SetupFailure TOO_MANY =
      SetupFailure.newBuilder()
          .setSetupKey(Limits.ANY_SETUP)
          .setOutput(MOST + " different setups have just failed, so no more are tried for now.")
          .build();

  private final Scheduler scheduler;
  private final Runnable onChange;
  private final Map<String, SetupFailure> byKey = new LinkedHashMap<>();

  public FailedSetups(Scheduler scheduler, Runnable onChange) {
    this.scheduler = scheduler;
    this.onChange = onChange;
  }

  public List<SetupFailure> all() {
    return byKey.size() < MOST
        ? List.copyOf(byKey.values())
        : Stream.concat(byKey.values().stream().limit(MOST), Stream.of(TOO_MANY)).toList();
  }

  public void add(String key, String output) {
    if (byKey.containsKey(key)) {
      return;
    }
    byKey.values().stream().filter(it -> !it.getOutput().isEmpty()).toList().reversed().stream()
        .skip(MOST_OUTPUTS - 1)
        .forEach(it -> byKey.put(it.getSetupKey(), it.toBuilder().clearOutput().build()));
    byKey.put(
        key, SetupFailure.newBuilder().setSetupKey(key).setOutput(Texts.detail(output)).build());
    scheduler.schedule(
        RETRY_MS + scheduler.random().nextLong(RETRY_MS),
        () -> {
          byKey.remove(key);
          onChange.run();
        });
  }
}

package squall.cli.act;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.api.JobChanges;
import squall.api.RerunRequest;
import squall.api.Sizes;
import squall.cli.Converters;
import squall.cli.Quantities;
import squall.cli.select.Pairs;

/** The settings that `update` and `rerun` can replace. */
final class ChangeOptions {
  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "A new limit for each attempt. 0s means none.")
  private @Nullable Duration timeout;

  @Option(names = "--memory", paramLabel = "SIZE", description = "New memory for each job.")
  private @Nullable String memory;

  @Option(
      names = "--slots",
      paramLabel = "N",
      converter = Converters.Natural.class,
      description = "A new number of cores for each job.")
  private @Nullable Integer slots;

  @Option(
      names = "--retries",
      paramLabel = "N",
      converter = Converters.Natural.class,
      description = "A new number of further attempts after a failure.")
  private @Nullable Integer retries;

  @Option(
      names = "--require",
      paramLabel = "K=V",
      description = "Replaces that one label of those that the worker must have. K= removes it.")
  private List<String> require = new ArrayList<>();

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      description = "A new deadline for a whole sweep, such as 8h or 17:30.")
  private @Nullable String deadline;

  JobChanges read() {
    JobChanges.Builder changes =
        JobChanges.newBuilder().putAllRequire(Pairs.parse("--require", require));
    if (timeout != null) {
      changes.setTimeoutMs(timeout.toMillis());
    }
    if (memory != null) {
      changes.setMemoryMib(Sizes.mebibytes(memory));
    }
    if (slots != null) {
      changes.setSlots(slots);
    }
    if (retries != null) {
      changes.setRetries(retries);
    }
    if (deadline != null) {
      changes.setDeadlineMs(Quantities.deadlineMs(deadline));
    }
    return changes.build();
  }

  /** A rerun has the same fields, under the same names. */
  void addTo(RerunRequest.Builder rerun) {
    JobChanges changes = read();
    changes.toBuilder()
        .clearRequire()
        .getAllFields()
        .forEach(
            (field, value) ->
                rerun.setField(
                    RerunRequest.getDescriptor().findFieldByName(field.getName()), value));
    rerun.putAllRequire(changes.getRequireMap());
  }
}

package squall.cli.output;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import squall.api.After;
import squall.api.CountedThings;
import squall.api.JobSpec;
import squall.api.SweepOptions;

/** Lines of a label and a value. An empty value has no line. */
public final class Facts {
  private static final int VALUE_WIDTH = 400;

  private final Table table = new Table();

  public Facts add(String label, String value) {
    return addIf(!value.isEmpty(), label, value);
  }

  public Facts addIf(boolean present, String label, String value) {
    if (present) {
      table.row(label, Text.clip(value, VALUE_WIDTH));
    }
    return this;
  }

  /** Whatever a submission set. */
  public Facts add(JobSpec spec) {
    return add("Name", spec.getName())
        .add("Command", Text.shell(spec.getCommandList()))
        .add("Queue", JobText.queue(spec) + ", priority " + spec.getPriority())
        .addIf(spec.getSlots() > 1, "Slots", Text.count(spec.getSlots()))
        .addIf(spec.getMemoryMib() > 0, "Memory", Text.bytes((long) spec.getMemoryMib() << 20))
        .addIf(
            spec.getMemoryUpToMib() > 0,
            "Memory up to",
            Text.bytes((long) spec.getMemoryUpToMib() << 20))
        .add("Requires", JobText.pairs(spec.getRequireMap()))
        .add("Uses", CountedThings.describe(spec.getUseMap()))
        .add("Pool", spec.getPool())
        .add("Environment", JobText.pairs(spec.getEnvMap()))
        .add("Secrets", String.join(" ", spec.getSecretsList()))
        .add("Tags", JobText.pairs(spec.getTagsMap()))
        .addIf(spec.getTimeoutMs() > 0, "Timeout", Text.duration(spec.getTimeoutMs()))
        .add("Timeout from", spec.getTimeoutColumn())
        .addIf(spec.getSilenceMs() > 0, "Silence", Text.duration(spec.getSilenceMs()))
        .add("On timeout", spec.getOnTimeoutScript())
        .addIf(spec.getRetries() > 0, "Retries", Text.count(spec.getRetries()))
        .add("Retry on", Joiner.on(", ").join(spec.getRetryOnList()))
        .add("Skip on", Joiner.on(", ").join(spec.getSkipOnList()))
        .addIf(spec.getAtMostOnce(), "Starts", "at most once")
        .add("Save signal", spec.getCheckpointSignal())
        .addIf(spec.getSaveTimeMs() > 0, "Save time", Text.duration(spec.getSaveTimeMs()))
        .addIf(spec.getSliceMs() > 0, "Slice", Text.duration(spec.getSliceMs()))
        .addIf(spec.getPreempt(), "Preempts", "jobs of lower priority")
        .add("Inputs", String.join(" ", Lists.transform(spec.getInputsList(), JobText::input)))
        .add("Reports", Text.shell(spec.getReportsList()))
        .add("May skip", Text.shell(spec.getMaySkipList()))
        .add("Outputs", Text.shell(spec.getOutputsList()))
        .add("On failure", Text.shell(spec.getOutputsOnFailureList()))
        .addIf(
            spec.getKeepLogValue() > 0,
            "Keeps log",
            Text.word(spec.getKeepLog()).replace("keep log ", ""))
        .add("Notifies", spec.getNotify())
        .add("Folder", spec.getCwd())
        .add("Setup", spec.getSetupScript())
        .add("Finally", spec.getFinallyScript())
        .add("After", String.join(" ", After.ids(spec, false)))
        .add("After the end of", String.join(" ", After.ids(spec, true)))
        .add("After each of", spec.getAfterEach());
  }

  /** The columns from which a sweep's jobs take settings. */
  public Facts add(SweepOptions options) {
    return add("Slots from", options.getSlotsColumn())
        .add("Memory from", options.getMemoryColumn())
        .add("Priority from", options.getPriorityColumn());
  }

  @Override
  public String toString() {
    return table.toString();
  }
}

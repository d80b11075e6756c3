package squall.server.jobs.act;

import static squall.server.call.Refusal.Kind.INVALID;

import java.time.Duration;
import java.time.Instant;
import java.util.StringJoiner;
import java.util.TreeMap;
import squall.api.Durations;
import squall.api.JobChanges;
import squall.api.JobSpec;
import squall.core.model.Changes;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Specs;

/** What an update may ask for, and how it is recorded. */
final class UpdateChecks {
  private UpdateChecks() {}

  /** All that can be told without the jobs. */
  static void check(JobChanges changes, Target target) {
    if (changes.equals(Changes.NONE)) {
      throw INVALID.because(
          "An update needs `changes`: a timeout, memory, slots, retries, a label or a deadline.");
    }
    Specs.checkChanges(changes, JobSpec.getDefaultInstance());
    for (String value : changes.getRequireMap().values()) {
      if (value.matches(".*\\{.+}.*")) {
        throw INVALID.because(
            "An update replaces no {column}, so it cannot require " + Checks.quote(value) + ".");
      }
    }
    if (changes.hasDeadlineMs() && !(target.isSweep() && target.isWhole())) {
      throw INVALID.because(
          "A deadline belongs to a whole sweep. Give a sweep's ID, with no filter. Nothing was"
              + " updated.");
    }
    if (changes.hasDeadlineMs() && changes.getDeadlineMs() == 0) {
      throw INVALID.because("`deadline_ms` must be a time.");
    }
  }

  /** For the record of actions. */
  static String describe(JobChanges changes) {
    StringJoiner text = new StringJoiner(", ");
    if (changes.hasTimeoutMs()) {
      text.add("timeout " + Durations.format(Duration.ofMillis(changes.getTimeoutMs())));
    }
    if (changes.hasMemoryMib()) {
      text.add("memory " + changes.getMemoryMib() + " MiB");
    }
    if (changes.hasSlots()) {
      text.add("slots " + changes.getSlots());
    }
    if (changes.hasRetries()) {
      text.add("retries " + changes.getRetries());
    }
    new TreeMap<>(changes.getRequireMap())
        .forEach((name, value) -> text.add("require " + name + "=" + value));
    if (changes.hasDeadlineMs()) {
      text.add("deadline " + Instant.ofEpochMilli(changes.getDeadlineMs()));
    }
    return text.toString();
  }
}

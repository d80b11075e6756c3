package squall.server.jobs.input;

import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.jobs.input.Checks.quote;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import squall.api.CountedThings;
import squall.api.Durations;
import squall.api.JobChanges;
import squall.api.JobSpec;
import squall.api.JobSpecOrBuilder;
import squall.api.Limits;
import squall.api.Token;
import squall.core.model.Changes;

/** Checks what a job asks for, and fills in its defaults. */
public final class Specs {
  private static final String DEFAULT_QUEUE = "default";
  private static final String RESERVED = "SQUALL_";
  private static final Pattern VARIABLE = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");
  private static final List<String> SIGNALS =
      List.of(
          "HUP", "INT", "QUIT", "ABRT", "USR1", "USR2", "ALRM", "TERM", "CONT", "TSTP", "URG",
          "XCPU", "WINCH", "PWR");

  private static final int MAX_RETRIES = 1_000_000;

  /** Every server keeps what waiting jobs need of a machine, so that must be small. */
  private static final int MAX_NEEDS = 64;

  private Specs() {}

  /** Checks the part that differs from job to job. */
  public static void checkCommand(JobSpec job) {
    checkWords(job.getCommandList());
    checkSize(job.getSerializedSize());
  }

  public static void checkWords(List<String> command) {
    if (command.isEmpty() || command.getFirst().isEmpty()) {
      throw INVALID.because(
          "The `command` is empty. Give the program and its arguments, such as [\"echo\","
              + " \"hi\"].");
    }
    for (String word : command) {
      Checks.noNul("the command", word);
    }
  }

  public static void checkSize(int jobBytes) {
    Checks.atMost("Bytes in a job's command and settings", jobBytes, Limits.JOB_BYTES);
  }

  /** Checks all but the command, and gives the job with its defaults, in one standard form. */
  public static JobSpec.Builder complete(JobSpec job, String filesDigest, Token token) {
    if (!job.getUnknownFields().isEmpty()) {
      throw INVALID.because("The job has a setting that this server does not know. Upgrade it.");
    }
    if (job.getEnvHidden()) {
      throw INVALID.because(
          "The job was read with a token that may not see the values of its `env`. Give those, and"
              + " leave out `envHidden`.");
    }
    checkTexts(job);
    checkNumbers(job);
    checkSecrets(job);
    checkOwn(job, job.getSecretsList());
    checkCountedThings(job);
    JobSpec.Builder complete =
        job.toBuilder()
            .setQueue(job.getQueue().isEmpty() ? DEFAULT_QUEUE : job.getQueue())
            .setSlots(Math.max(1, job.getSlots()))
            .clearEnvHidden()
            .clearPerJobEnv()
            .clearTimedFilesDigest()
            .setFilesDigest(filesDigest);
    if (job.getSecretsCount() > 1) {
      complete.clearSecrets().addAllSecrets(new TreeSet<>(job.getSecretsList()));
    }
    if (!job.getCheckpointSignal().isEmpty()) {
      complete.setCheckpointSignal(signal(job.getCheckpointSignal()));
    }
    FileSettings.complete(complete);
    checkRights(complete, token);
    return complete;
  }

  public static void checkRights(JobSpecOrBuilder complete, Token token) {
    Rights.checkSubmit(token, complete.getQueue(), complete.getPriority());
  }

  /** Checks what else jobs with the same settings may differ in: name, tags and variables. */
  public static void checkOwn(JobSpec job, List<String> secrets) {
    Checks.name("the job's name", job.getName());
    job.getTagsMap().forEach((tag, value) -> checkPair("a tag", tag, value));
    job.getEnvMap()
        .forEach(
            (name, value) -> {
              checkVariable("variable", name);
              Checks.noNul("a variable's value", value);
            });
    for (String secret : secrets) {
      if (job.containsEnv(secret)) {
        throw INVALID.because(quote(secret) + " is both a secret and in `env`. Keep one of them.");
      }
    }
  }

  public static void checkCountedThings(JobSpec job) {
    if (job.getUseCount() > 0) {
      Checks.passes(() -> CountedThings.checkResources(job.getUseMap(), 1));
    }
    if (!job.getPool().isEmpty()) {
      Checks.passes(() -> CountedThings.checkPool(job.getPool()));
    }
  }

  private static void checkTexts(JobSpec job) {
    Checks.name("the queue's name", job.getQueue());
    Checks.name("`after`", job.getAfter());
    Checks.noNul("`cwd`", job.getCwd());
    Checks.noNul("the setup script", job.getSetupScript());
    Checks.noNul("the finally script", job.getFinallyScript());
    Checks.noNul("the on-timeout script", job.getOnTimeoutScript());
    job.getRequireMap().forEach((label, value) -> checkPair("a required label", label, value));
    if (!job.getCwd().isEmpty() && !job.getCwd().startsWith("/")) {
      throw INVALID.because("`cwd` must be an absolute path, not " + quote(job.getCwd()) + ".");
    }
    if (job.getAfterAny() && job.getAfter().isEmpty()) {
      throw INVALID.because("`after_any` needs `after`, the ID of the job or sweep to wait for.");
    }
  }

  private static void checkPair(String what, String name, String value) {
    if (name.isEmpty()) {
      throw INVALID.because("There is " + what + " with no name.");
    }
    Checks.name("the name of " + what, name);
    Checks.name("the value of " + what, value);
  }

  /** Checks new settings, as they would be in a job that has these. */
  public static void checkChanges(JobChanges changes, JobSpec before) {
    changes.getRequireMap().forEach((label, value) -> checkPair("a required label", label, value));
    Checks.atMost("Required labels", changes.getRequireCount(), MAX_NEEDS);
    Checks.inRange("deadline_ms", changes.getDeadlineMs(), Long.MAX_VALUE);
    if (changes.hasSlots() && changes.getSlots() == 0) {
      throw INVALID.because("`slots` must be at least 1.");
    }
    checkNumbers(Changes.apply(changes, before.toBuilder()).build());
  }

  private static void checkNumbers(JobSpec job) {
    Checks.inRange("slots", job.getSlots(), Limits.SLOTS);
    Checks.inRange("memory_mib", job.getMemoryMib(), Integer.MAX_VALUE);
    Checks.inRange("memory_up_to_mib", job.getMemoryUpToMib(), Integer.MAX_VALUE);
    Checks.inRange("timeout_ms", job.getTimeoutMs(), Durations.LONGEST.toMillis());
    Checks.inRange("silence_ms", job.getSilenceMs(), Durations.LONGEST.toMillis());
    Checks.inRange("save_time_ms", job.getSaveTimeMs(), Limits.SAVE_TIME_MS);
    if (job.getSaveTimeMs() != 0 && job.getCheckpointSignal().isEmpty()) {
      throw INVALID.because(
          "`save_time_ms` needs `checkpoint_signal`, the signal that asks the job to save.");
    }
    Checks.inRange("slice_ms", job.getSliceMs(), Durations.LONGEST.toMillis());
    if (job.getSliceMs() != 0 && job.getCheckpointSignal().isEmpty()) {
      throw INVALID.because(
          "`slice_ms` needs `checkpoint_signal`, the signal that asks the job to save.");
    }
    if (job.getAtMostOnce()
        && (job.getRetries() != 0
            || job.getRetryOnCount() > 0
            || job.getSliceMs() != 0
            || job.getMemoryUpToMib() != 0)) {
      throw INVALID.because(
          "A job with `at_most_once` never starts again, so it cannot have `retries`, `retry_on`,"
              + " `slice_ms` or `memory_up_to_mib`.");
    }
    Checks.inRange("retries", job.getRetries(), MAX_RETRIES);
    Checks.inRange("retry_on_limit", job.getRetryOnLimit(), MAX_RETRIES);
    Checks.atMost("Required labels", job.getRequireCount(), MAX_NEEDS);
    Checks.atMost("Secrets", job.getSecretsCount(), MAX_NEEDS);
    if (job.getRetryOnList().contains(0)) {
      throw INVALID.because("`retry_on` cannot hold 0, which means success.");
    }
    if (job.getSkipOnList().contains(0)) {
      throw INVALID.because("`skip_on` cannot hold 0, which means success.");
    }
    if (job.getSkipOnCount() > 0
        && !Collections.disjoint(Set.copyOf(job.getSkipOnList()), job.getRetryOnList())) {
      throw INVALID.because("An exit code is in both `skip_on` and `retry_on`. Keep it in one.");
    }
  }

  private static void checkSecrets(JobSpec job) {
    for (String secret : job.getSecretsList()) {
      if (secret.contains("=")) { // It must not be echoed.
        throw INVALID.because("Give only a secret's name. Its value belongs on the worker.");
      }
      checkVariable("secret", secret);
    }
  }

  private static void checkVariable(String what, String name) {
    if (name.length() > Limits.NAME_BYTES || !VARIABLE.matcher(name).matches()) {
      throw INVALID.because(
          "%s cannot name a %s. Use up to %d letters, digits and _, with no digit first."
              .formatted(quote(name), what, Limits.NAME_BYTES));
    }
    if (name.startsWith(RESERVED)) {
      throw INVALID.because(
          "The %s %s needs another name: those that start with %s are Squall's own."
              .formatted(what, quote(name), RESERVED));
    }
  }

  private static String signal(String name) {
    String upper = name.toUpperCase(Locale.ROOT);
    String plain = upper.startsWith("SIG") ? upper.substring("SIG".length()) : upper;
    if (!SIGNALS.contains(plain)) {
      throw INVALID.because(
          "%s is not a signal that can ask a job to save. Choose from %s."
              .formatted(quote(name), String.join(", ", SIGNALS)));
    }
    return plain;
  }
}

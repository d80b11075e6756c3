package squall.cli.results;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.Result;
import squall.cli.output.ProtoJson;

/**
 * One job object a line. It is {@link ProtoJson}'s form spelled out, as reflection would take most
 * of the time of a large download. A test keeps the two the same, field for field.
 */
final class JsonLayout implements Layout {
  @Override
  public Chunk chunk(List<Job> jobs) {
    return out -> write(jobs, out);
  }

  private void write(List<Job> jobs, OutputStream out) throws IOException {
    try (JsonGenerator json = ProtoJson.generator(out)) {
      for (Job job : jobs) {
        json.writeStartObject();
        writeFields(json, job);
        json.writeEndObject();
        json.writeRaw('\n');
      }
    }
  }

  static void writeFields(JsonGenerator json, Job job) throws IOException {
    json.writeStringField("id", job.getId());
    json.writeStringField("state", job.getState().name());
    unsigned(json, "epoch", job.getEpoch());
    if (job.hasIndex()) {
      unsigned(json, "index", job.getIndex());
    }
    if (job.hasResult()) {
      result(json, job.getResult());
    }
    if (job.hasSpec()) {
      spec(json, job.getSpec());
    }
    map(json, "params", job.getParamsMap());
    json.writeArrayFieldStart("attempts");
    for (Attempt attempt : job.getAttemptsList()) {
      attempt(json, attempt);
    }
    json.writeEndArray();
    json.writeBooleanField("held", job.getHeld());
    json.writeNumberField("submittedMs", job.getSubmittedMs());
    json.writeStringField("submittedBy", job.getSubmittedBy());
    if (job.hasCheckpoint()) {
      json.writeFieldName("checkpoint");
      ProtoJson.write(json, job.getCheckpoint());
    }
    json.writeStringField("cancelReason", job.getCancelReason());
    json.writeBooleanField("flaky", job.getFlaky());

    if (job.hasWaiver()) {
      json.writeFieldName("waiver");
      ProtoJson.write(json, job.getWaiver());
    }
    json.writeBooleanField("provisionalFailure", job.getProvisionalFailure());
  }

  private static void result(JsonGenerator json, Result result) throws IOException {
    json.writeObjectFieldStart("result");
    json.writeNumberField("exitCode", result.getExitCode());
    json.writeStringField("output", result.getOutput());
    unsigned(json, "epoch", result.getEpoch());
    if (result.hasData()) {
      json.writeFieldName("data");
      ProtoJson.write(json, result.getData());
    }
    json.writeStringField("outcome", result.getOutcome().name());
    json.writeBooleanField("skipped", result.getSkipped());
    json.writeBooleanField("finallyFailed", result.getFinallyFailed());
    list(json, "killedProcesses", result.getKilledProcessesList());
    json.writeNumberField("outputOffset", result.getOutputOffset());
    list(json, "failedAfter", result.getFailedAfterList());
    json.writeEndObject();
  }

  private static void spec(JsonGenerator json, JobSpec spec) throws IOException {
    json.writeObjectFieldStart("spec");
    list(json, "command", spec.getCommandList());
    json.writeStringField("queue", spec.getQueue());
    json.writeNumberField("priority", spec.getPriority());
    unsigned(json, "slots", spec.getSlots());
    unsigned(json, "memoryMib", spec.getMemoryMib());
    map(json, "require", spec.getRequireMap());
    map(json, "env", spec.getEnvMap());
    list(json, "secrets", spec.getSecretsList());
    json.writeStringField("name", spec.getName());
    map(json, "tags", spec.getTagsMap());
    json.writeNumberField("timeoutMs", spec.getTimeoutMs());
    json.writeStringField("timeoutColumn", spec.getTimeoutColumn());
    unsigned(json, "retries", spec.getRetries());
    numbers(json, "retryOn", spec.getRetryOnList());
    unsigned(json, "retryOnLimit", spec.getRetryOnLimit());
    json.writeStringField("checkpointSignal", spec.getCheckpointSignal());
    unsigned(json, "saveTimeMs", spec.getSaveTimeMs());
    json.writeNumberField("sliceMs", spec.getSliceMs());
    json.writeBooleanField("preempt", spec.getPreempt());
    json.writeBooleanField("keepCheckpoint", spec.getKeepCheckpoint());
    json.writeStringField("cwd", spec.getCwd());
    json.writeStringField("setupScript", spec.getSetupScript());
    json.writeStringField("finallyScript", spec.getFinallyScript());
    json.writeStringField("after", spec.getAfter());
    json.writeBooleanField("afterAny", spec.getAfterAny());
    json.writeStringField("filesDigest", spec.getFilesDigest());
    list(json, "perJobEnv", spec.getPerJobEnvList());
    numbers(json, "skipOn", spec.getSkipOnList());
    list(json, "afterAll", spec.getAfterAllList());
    list(json, "afterEnded", spec.getAfterEndedList());
    json.writeStringField("afterEach", spec.getAfterEach());
    json.writeObjectFieldStart("use");
    for (var resource : spec.getUseMap().entrySet()) {
      unsigned(json, resource.getKey(), resource.getValue());
    }
    json.writeEndObject();
    json.writeStringField("pool", spec.getPool());
    json.writeEndObject();
  }

  private static void attempt(JsonGenerator json, Attempt attempt) throws IOException {
    json.writeStartObject();
    unsigned(json, "epoch", attempt.getEpoch());
    json.writeStringField("worker", attempt.getWorker());
    json.writeNumberField("startedMs", attempt.getStartedMs());
    json.writeNumberField("endedMs", attempt.getEndedMs());
    json.writeStringField("outcome", attempt.getOutcome().name());
    json.writeNumberField("exitCode", attempt.getExitCode());
    json.writeNumberField("cpuMs", attempt.getCpuMs());
    unsigned(json, "peakMemoryMib", attempt.getPeakMemoryMib());
    json.writeStringField("detail", attempt.getDetail());
    json.writeBooleanField("shutDown", attempt.getShutDown());
    json.writeNumberField("detailOffset", attempt.getDetailOffset());
    json.writeBooleanField("failedInDoubt", attempt.getFailedInDoubt());

    json.writeStringField("cause", attempt.getCause().name());
    json.writeBooleanField("erased", attempt.getErased());
    json.writeNumberField("spentMs", attempt.getSpentMs());
    if (attempt.hasLeastRunMs()) {
      json.writeNumberField("leastRunMs", attempt.getLeastRunMs());
    }
    json.writeNumberField("unlistedRunMs", attempt.getUnlistedRunMs());
    json.writeEndObject();
  }

  private static void unsigned(JsonGenerator json, String name, int value) throws IOException {
    json.writeNumberField(name, Integer.toUnsignedLong(value));
  }

  private static void numbers(JsonGenerator json, String name, List<Integer> values)
      throws IOException {
    json.writeArrayFieldStart(name);
    for (int value : values) {
      json.writeNumber(value);
    }
    json.writeEndArray();
  }

  private static void list(JsonGenerator json, String name, List<String> values)
      throws IOException {
    json.writeArrayFieldStart(name);
    for (String value : values) {
      json.writeString(value);
    }
    json.writeEndArray();
  }

  private static void map(JsonGenerator json, String name, Map<String, String> entries)
      throws IOException {
    json.writeObjectFieldStart(name);
    for (var entry : entries.entrySet()) {
      json.writeStringField(entry.getKey(), entry.getValue());
    }
    json.writeEndObject();
  }
}

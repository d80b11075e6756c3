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
final class JsonLinesWriter implements JobWriter {
  private final JsonGenerator json;

  JsonLinesWriter(OutputStream out) throws IOException {
    this.json = ProtoJson.generator(out);
  }

  @Override
  public void write(Job job) throws IOException {
    json.writeStartObject();
    json.writeStringField("id", job.getId());
    json.writeStringField("state", job.getState().name());
    unsigned("epoch", job.getEpoch());
    if (job.hasIndex()) {
      unsigned("index", job.getIndex());
    }
    if (job.hasResult()) {
      result(job.getResult());
    }
    if (job.hasSpec()) {
      spec(job.getSpec());
    }
    map("params", job.getParamsMap());
    json.writeArrayFieldStart("attempts");
    for (Attempt attempt : job.getAttemptsList()) {
      attempt(attempt);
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
    json.writeEndObject();
    json.writeRaw('\n');
  }

  @Override
  public void flush() throws IOException {
    json.flush();
  }

  private void result(Result result) throws IOException {
    json.writeObjectFieldStart("result");
    json.writeNumberField("exitCode", result.getExitCode());
    json.writeStringField("output", result.getOutput());
    unsigned("epoch", result.getEpoch());
    if (result.hasData()) {
      json.writeFieldName("data");
      ProtoJson.write(json, result.getData());
    }
    json.writeStringField("outcome", result.getOutcome().name());
    json.writeEndObject();
  }

  private void spec(JobSpec spec) throws IOException {
    json.writeObjectFieldStart("spec");
    list("command", spec.getCommandList());
    json.writeStringField("queue", spec.getQueue());
    json.writeNumberField("priority", spec.getPriority());
    unsigned("slots", spec.getSlots());
    unsigned("memoryMib", spec.getMemoryMib());
    map("require", spec.getRequireMap());
    map("env", spec.getEnvMap());
    list("secrets", spec.getSecretsList());
    json.writeStringField("name", spec.getName());
    map("tags", spec.getTagsMap());
    json.writeNumberField("timeoutMs", spec.getTimeoutMs());
    json.writeStringField("timeoutColumn", spec.getTimeoutColumn());
    unsigned("retries", spec.getRetries());
    json.writeArrayFieldStart("retryOn");
    for (int exitCode : spec.getRetryOnList()) {
      json.writeNumber(exitCode);
    }
    json.writeEndArray();
    unsigned("retryOnLimit", spec.getRetryOnLimit());
    json.writeStringField("checkpointSignal", spec.getCheckpointSignal());
    json.writeBooleanField("keepCheckpoint", spec.getKeepCheckpoint());
    json.writeStringField("cwd", spec.getCwd());
    json.writeStringField("setupScript", spec.getSetupScript());
    json.writeStringField("finallyScript", spec.getFinallyScript());
    json.writeStringField("after", spec.getAfter());
    json.writeBooleanField("afterAny", spec.getAfterAny());
    json.writeStringField("filesDigest", spec.getFilesDigest());
    json.writeEndObject();
  }

  private void attempt(Attempt attempt) throws IOException {
    json.writeStartObject();
    unsigned("epoch", attempt.getEpoch());
    json.writeStringField("worker", attempt.getWorker());
    json.writeNumberField("startedMs", attempt.getStartedMs());
    json.writeNumberField("endedMs", attempt.getEndedMs());
    json.writeStringField("outcome", attempt.getOutcome().name());
    json.writeNumberField("exitCode", attempt.getExitCode());
    json.writeNumberField("cpuMs", attempt.getCpuMs());
    unsigned("peakMemoryMib", attempt.getPeakMemoryMib());
    json.writeStringField("detail", attempt.getDetail());
    json.writeEndObject();
  }

  private void unsigned(String name, int value) throws IOException {
    json.writeNumberField(name, Integer.toUnsignedLong(value));
  }

  private void list(String name, List<String> values) throws IOException {
    json.writeArrayFieldStart(name);
    for (String value : values) {
      json.writeString(value);
    }
    json.writeEndArray();
  }

  private void map(String name, Map<String, String> entries) throws IOException {
    json.writeObjectFieldStart(name);
    for (var entry : entries.entrySet()) {
      json.writeStringField(entry.getKey(), entry.getValue());
    }
    json.writeEndObject();
  }
}

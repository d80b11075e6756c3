package squall.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.CaseState;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.JobState;
import squall.cli.CliException;
import squall.cli.output.JobText;
import squall.cli.output.ProtoJson;
import squall.client.ListedJob;

/**
 * A row for each test case, as JSON Lines or CSV. A job that has ended gets a row of its own unless
 * its cases tell how, so that rows which all pass mean that the jobs did.
 */
record CaseLayout(boolean csv) implements Layout {
  private static final List<String> COLUMNS =
      List.of("job", "index", "name", "state", "message", "run_ms", "flaky", "waived", "params");
  private static final String WHOLE_JOB = "(job)";

  @Override
  public String head() throws IOException {
    return csv ? CsvLayout.addRow(new StringBuilder(), COLUMNS).toString() : "";
  }

  @Override
  public List<ChunkWriter.Chunk> chunks(List<ListedJob> jobs) {
    List<Map.Entry<Job, Case>> all = new ArrayList<>();
    for (ListedJob listed : jobs) {
      Job job = listed.parse();
      rowsOf(job).forEach(one -> all.add(Map.entry(job, one)));
    }
    return Lists.transform(Lists.partition(all, CHUNK_CASES), this::chunk);
  }

  private ChunkWriter.Chunk chunk(List<Map.Entry<Job, Case>> cases) {
    return _ -> {
      StringBuilder rows = new StringBuilder();
      for (Map.Entry<Job, Case> one : cases) {
        var _ =
            csv
                ? CsvLayout.addRow(rows, cells(one.getKey(), one.getValue()))
                : rows.append(json(one.getKey(), one.getValue())).append('\n');
      }
      return ByteBuffer.wrap(rows.toString().getBytes(UTF_8));
    };
  }

  private static Iterable<Case> rowsOf(Job job) {
    CaseReport report = job.getResult().getReport();
    if (!CaseReports.isWhole(report)) {
      throw CliException.usage("%s", CaseReports.whyNotKept(job));
    }
    boolean hidesFlake = job.getFlaky() && report.getCasesList().stream().noneMatch(Case::getFlaky);
    if ((CaseReports.explain(job) && !hidesFlake) || !JobCounts.hasEnded(job)) {
      return report.getCasesList();
    }
    Case.Builder own = Case.newBuilder().setName(WHOLE_JOB);
    if (job.getState() == JobState.JOB_STATE_SUCCEEDED) {
      own.setState(
              job.getResult().getSkipped()
                  ? CaseState.CASE_STATE_SKIPPED
                  : CaseState.CASE_STATE_PASSED)
          .setFlaky(job.getFlaky());
    } else {
      own.setState(CaseState.CASE_STATE_FAILED)
          .setMessage(job.hasResult() ? JobText.failure(job) : "cancelled");
    }
    return Iterables.concat(report.getCasesList(), List.of(own.build()));
  }

  private static List<?> cells(Job job, Case one) {
    return List.of(
        job.getId(),
        job.hasIndex() ? job.getIndex() : "",
        one.getName(),
        state(one),
        one.getMessage(),
        one.getRunMs(),
        one.getFlaky(),
        isWaived(job, one),
        JobText.pairs(job.getParamsMap()));
  }

  private static String json(Job job, Case one) {
    return ProtoJson.toString(
        json -> {
          json.writeStartObject();
          json.writeStringField("job", job.getId());
          json.writeObjectField("index", job.hasIndex() ? job.getIndex() : null);
          json.writeStringField("name", one.getName());
          json.writeStringField("state", state(one));
          json.writeStringField("message", one.getMessage());
          json.writeStringField("detail", one.getDetail());
          json.writeNumberField("runMs", one.getRunMs());
          json.writeBooleanField("flaky", one.getFlaky());
          json.writeBooleanField("waived", isWaived(job, one));
          json.writeObjectFieldStart("params");
          for (var param : job.getParamsMap().entrySet()) {
            json.writeStringField(param.getKey(), param.getValue());
          }
          json.writeEndObject();
          json.writeEndObject();
        });
  }

  private static String state(Case one) {
    return switch (one.getState()) {
      case CASE_STATE_PASSED -> "passed";
      case CASE_STATE_SKIPPED -> "skipped";
      default -> "failed";
    };
  }

  private static boolean isWaived(Job job, Case one) {
    return job.hasWaiver() && one.getState() == CaseState.CASE_STATE_FAILED;
  }
}

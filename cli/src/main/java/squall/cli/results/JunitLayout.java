package squall.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.xml.XmlEscapers;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import squall.api.Counts;
import squall.api.Job;
import squall.cli.output.JobText;
import squall.cli.output.ProtoJson;
import squall.cli.output.Text;

/**
 * JUnit's XML, as CI servers read it. A cancelled job is skipped, and one that has not ended is an
 * error, so that a report taken too early is never green.
 */
final class JunitLayout implements Layout {
  private final String suite;
  private final String totals;

  /** {@code counts} are absent if they could change while the jobs stream past. */
  JunitLayout(String suite, Optional<Counts> counts) {
    this.suite = suite;
    totals = counts.map(JunitLayout::totals).orElse("");
  }

  private static String totals(Counts counts) {
    return " tests=\"%d\" failures=\"%d\" errors=\"0\" skipped=\"%d\""
        .formatted(counts.getTotal(), counts.getFailed(), counts.getCancelled());
  }

  @Override
  public String head() {
    StringBuilder xml = new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    xml.append("<testsuites").append(totals).append(">\n<testsuite");
    return attribute(xml, "name", suite).append(totals).append(">\n").toString();
  }

  @Override
  public void write(List<Job> jobs, OutputStream out) throws IOException {
    StringBuilder xml = new StringBuilder();
    jobs.forEach(job -> testCase(xml, job));
    out.write(xml.toString().getBytes(UTF_8));
  }

  @Override
  public String foot() {
    return "</testsuite>\n</testsuites>\n";
  }

  private static void testCase(StringBuilder xml, Job job) {
    String name = job.getSpec().getName();
    xml.append("<testcase");
    attribute(xml, "classname", name.isEmpty() ? JobText.queue(job.getSpec()) : name);
    attribute(xml, "name", caseName(job));
    long runMs = JobText.lastAttempt(job).map(JobText::runMs).orElse(0L);
    attribute(xml, "time", BigDecimal.valueOf(runMs, 3).toPlainString()).append(">");
    properties(xml, job);
    verdict(xml, job);
    String output = job.getResult().getOutput();
    if (!output.isEmpty()) {
      xml.append("<system-out>");
      xml.append(XmlEscapers.xmlContentEscaper().escape(Text.block(output)));
      xml.append("</system-out>");
    }
    xml.append("</testcase>\n");
  }

  /** Free of the sweep's ID, so that a CI server can follow one test from run to run. */
  private static String caseName(Job job) {
    if (!job.hasIndex()) {
      return job.getId();
    }
    return ("[" + job.getIndex() + "] " + JobText.pairs(job.getParamsMap())).strip();
  }

  private static void properties(StringBuilder xml, Job job) {
    xml.append("<properties>");
    property(xml, "id", job.getId());
    if (job.getFlaky()) {
      property(xml, "flaky", "true");
    }
    if (job.getResult().hasData()) {
      property(xml, "data", ProtoJson.toString(job.getResult().getData()));
    }
    xml.append("</properties>");
  }

  private static void property(StringBuilder xml, String name, String value) {
    xml.append("<property");
    attribute(xml, "name", name);
    attribute(xml, "value", value).append("/>");
  }

  private static void verdict(StringBuilder xml, Job job) {
    switch (job.getState()) {
      case JOB_STATE_SUCCEEDED -> {
        if (job.getFlaky()) {
          mark(xml, "flakyFailure", "passed only after a failure");
        }
      }
      case JOB_STATE_FAILED -> mark(xml, "failure", JobText.ending(job));
      case JOB_STATE_CANCELLED ->
          mark(xml, "skipped", ("cancelled " + job.getCancelReason()).strip());
      case JOB_STATE_QUEUED, JOB_STATE_RUNNING, JOB_STATE_UNSPECIFIED, UNRECOGNIZED ->
          mark(xml, "error", "still " + JobText.state(job));
    }
  }

  private static void mark(StringBuilder xml, String element, String message) {
    xml.append('<').append(element);
    attribute(xml, "message", message).append("/>");
  }

  private static StringBuilder attribute(StringBuilder xml, String name, String value) {
    String escaped = XmlEscapers.xmlAttributeEscaper().escape(Text.block(value));
    return xml.append(' ').append(name).append("=\"").append(escaped).append('"');
  }
}

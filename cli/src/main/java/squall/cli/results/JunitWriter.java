package squall.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.xml.XmlEscapers;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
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
final class JunitWriter implements JobWriter {
  private final OutputStream out;
  private final StringBuilder xml = new StringBuilder();

  /** {@code counts} are absent if they could change while the jobs stream past. */
  JunitWriter(OutputStream out, String suite, Optional<Counts> counts) throws IOException {
    this.out = out;
    String totals = counts.map(JunitWriter::totals).orElse("");
    xml.append("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    xml.append("<testsuites").append(totals).append(">\n<testsuite");
    attribute("name", suite).append(totals).append(">\n");
    drain();
  }

  private static String totals(Counts counts) {
    return " tests=\"%d\" failures=\"%d\" errors=\"0\" skipped=\"%d\""
        .formatted(counts.getTotal(), counts.getFailed(), counts.getCancelled());
  }

  @Override
  public void write(Job job) throws IOException {
    String name = job.getSpec().getName();
    xml.append("<testcase");
    attribute("classname", name.isEmpty() ? JobText.queue(job.getSpec()) : name);
    attribute("name", caseName(job));
    long runMs = JobText.lastAttempt(job).map(JobText::runMs).orElse(0L);
    attribute("time", BigDecimal.valueOf(runMs, 3).toPlainString()).append(">");
    properties(job);
    verdict(job);
    String output = job.getResult().getOutput();
    if (!output.isEmpty()) {
      xml.append("<system-out>");
      xml.append(XmlEscapers.xmlContentEscaper().escape(Text.block(output)));
      xml.append("</system-out>");
    }
    xml.append("</testcase>\n");
    drain();
  }

  /** Free of the sweep's ID, so that a CI server can follow one test from run to run. */
  private static String caseName(Job job) {
    if (!job.hasIndex()) {
      return job.getId();
    }
    return ("[" + job.getIndex() + "] " + JobText.pairs(job.getParamsMap())).strip();
  }

  private void properties(Job job) {
    xml.append("<properties>");
    property("id", job.getId());
    if (job.getFlaky()) {
      property("flaky", "true");
    }
    if (job.getResult().hasData()) {
      property("data", ProtoJson.toString(job.getResult().getData()));
    }
    xml.append("</properties>");
  }

  private void property(String name, String value) {
    xml.append("<property");
    attribute("name", name);
    attribute("value", value).append("/>");
  }

  private void verdict(Job job) {
    switch (job.getState()) {
      case JOB_STATE_SUCCEEDED -> {
        if (job.getFlaky()) {
          mark("flakyFailure", "passed only after a failure");
        }
      }
      case JOB_STATE_FAILED -> mark("failure", JobText.ending(job));
      case JOB_STATE_CANCELLED -> mark("skipped", ("cancelled " + job.getCancelReason()).strip());
      case JOB_STATE_QUEUED, JOB_STATE_RUNNING, JOB_STATE_UNSPECIFIED, UNRECOGNIZED ->
          mark("error", "still " + JobText.state(job));
    }
  }

  private void mark(String element, String message) {
    xml.append('<').append(element);
    attribute("message", message).append("/>");
  }

  private StringBuilder attribute(String name, String value) {
    String escaped = XmlEscapers.xmlAttributeEscaper().escape(Text.block(value));
    return xml.append(' ').append(name).append("=\"").append(escaped).append('"');
  }

  private void drain() throws IOException {
    out.write(xml.toString().getBytes(UTF_8));
    xml.setLength(0);
  }

  @Override
  public void flush() throws IOException {
    out.flush();
  }

  @Override
  public void finish() throws IOException {
    xml.append("</testsuite>\n</testsuites>\n");
    drain();
    flush();
  }
}

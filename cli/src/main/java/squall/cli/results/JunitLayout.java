package squall.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.xml.XmlEscapers;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongSupplier;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.RunTime;
import squall.cli.output.JobText;
import squall.cli.output.ProtoJson;
import squall.cli.output.Text;
import squall.client.ListedJob;

/**
 * JUnit's XML, as CI servers read it. A job that was cancelled or has not ended is an error, so
 * that a report is green only if everything ran and passed. A waived failure is skipped, and says
 * so. A job's cases stand for it, if they tell how it ended. It keeps to junit-10.xsd of Jenkins's
 * xUnit plugin, except that a case has properties.
 */
final class JunitLayout implements Layout {
  /** GitLab shows only this text of a failed test. The whole output follows it. */
  private static final int FAILURE_CHARS = 8_000;

  private static final String SUITE_END = "</testsuite>\n";
  private static final Counts ONE_ERROR = Counts.newBuilder().setTotal(1).build();

  private final String suite;
  private final Optional<Counts> counts;
  private final LongSupplier leftOut;
  private final TestNames names;

  /**
   * @param counts of the test cases, absent if they could change while the jobs stream past. A
   *     suite must begin with its totals, so each chunk is then a suite of its own.
   * @param leftOut once all are written: the jobs that had not passed, and that a filter on state
   *     kept out of the report
   */
  JunitLayout(String suite, Optional<Counts> counts, LongSupplier leftOut, TestNames names) {
    this.suite = suite;
    this.leftOut = leftOut;
    this.names = names;
    this.counts = counts;
  }

  private static String totals(Counts counts) {
    return String.format(
        Locale.ROOT,
        " tests=\"%d\" failures=\"%d\" errors=\"%d\"",
        counts.getTotal(),
        counts.getFailed() - counts.getWaived(),
        counts.getTotal() - counts.getSucceeded() - counts.getFailed());
  }

  private String suiteStart(Counts cases) {
    return attribute(new StringBuilder("<testsuite"), "name", suite)
        + totals(cases)
        + (" skipped=\"" + (cases.getSkipped() + cases.getWaived()) + "\">\n");
  }

  @Override
  public String head() {
    return "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<testsuites"
        + counts.map(all -> totals(all) + ">\n" + suiteStart(all)).orElse(">\n");
  }

  @Override
  public List<ChunkWriter.Chunk> chunks(List<ListedJob> jobs) {
    List<Entry> all = new ArrayList<>();
    for (ListedJob listed : jobs) {
      Job job = listed.parse();
      TestNames.Name name = names.next(job);
      CaseReport report = job.getResult().getReport();
      for (Case one : report.getCasesList()) {
        all.add(xml -> reported(xml, job, name, one).setTotal(1).build());
      }
      boolean casesTellAll = CaseReports.explain(job) && CaseReports.isWhole(report);
      if (!casesTellAll || job.getFlaky() || job.getSkippedFailure()) {
        all.add(
            xml -> {
              testCase(xml, job, name);
              return job.getSkippedFailure() ? ONE_ERROR : JobCounts.of(job);
            });
      }
    }
    return Lists.transform(Lists.partition(all, CHUNK_CASES), this::chunk);
  }

  /** One testcase element. */
  private interface Entry {
    Counts addTo(StringBuilder xml);
  }

  private ChunkWriter.Chunk chunk(List<Entry> entries) {
    return _ -> {
      StringBuilder xml = new StringBuilder();
      Counts.Builder own = Counts.newBuilder();
      entries.forEach(entry -> JobCounts.add(own, entry.addTo(xml)));
      if (counts.isEmpty()) {
        xml.insert(0, suiteStart(own.build())).append(SUITE_END);
      }
      return ByteBuffer.wrap(xml.toString().getBytes(UTF_8));
    };
  }

  @Override
  public String foot() {
    StringBuilder xml = new StringBuilder();
    long hidden = leftOut.getAsLong();
    if (hidden > 0) {
      xml.append("<testcase classname=\"squall\" name=\"jobs left out by their state\">");
      String message =
          "The filter on state hides " + Text.count(hidden, "job") + " that had not passed.";
      mark(xml, "error", message, "");
      xml.append("</testcase>\n");
      if (counts.isEmpty()) {
        xml.insert(0, suiteStart(ONE_ERROR)).append(SUITE_END);
      }
    }
    return xml.append(counts.isPresent() ? SUITE_END : "").append("</testsuites>\n").toString();
  }

  /** Returns what the case counts as. */
  private static Counts.Builder reported(
      StringBuilder xml, Job job, TestNames.Name name, Case one) {
    xml.append("<testcase");
    attribute(xml, "classname", name.group() + " " + name.test());
    attribute(xml, "name", one.getName());
    attribute(xml, "time", BigDecimal.valueOf(one.getRunMs(), 3).toPlainString());
    property(xml.append("><properties>"), "id", job.getId());
    xml.append("</properties>");
    Counts.Builder counted = Counts.newBuilder();
    switch (one.getState()) {
      case CASE_STATE_PASSED -> {
        counted.setSucceeded(1);
        if (one.getFlaky()) {
          mark(xml, "flakyFailure", one.getMessage(), "");
        }
      }
      case CASE_STATE_SKIPPED -> {
        counted.setSucceeded(1).setSkipped(1);
        mark(xml, "skipped", one.getMessage(), "");
      }
      default -> {
        counted.setFailed(1).setWaived(job.hasWaiver() ? 1 : 0);
        String detail =
            one.getDetail().isEmpty()
                ? Text.tail(job.getResult().getOutput(), FAILURE_CHARS / 8)
                : one.getDetail();
        failure(xml, job, one.getMessage().isEmpty() ? "failed" : one.getMessage(), detail);
      }
    }
    xml.append("</testcase>\n");
    return counted;
  }

  private static void failure(StringBuilder xml, Job job, String why, String output) {
    if (job.hasWaiver()) {
      mark(xml, "skipped", "failed (%s), waived %s".formatted(why, JobText.waiver(job)), output);
    } else {
      mark(xml, "failure", why, output);
    }
  }

  private static void testCase(StringBuilder xml, Job job, TestNames.Name name) {
    xml.append("<testcase");
    attribute(xml, "classname", name.group());
    attribute(xml, "name", name.test());
    long runMs = RunTime.of(job).ms();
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

  private static void properties(StringBuilder xml, Job job) {
    xml.append("<properties>");
    property(xml, "id", job.getId());
    if (job.getFlaky()) {
      property(xml, "flaky", "true");
    }
    if (RunTime.of(job).atLeast()) {
      property(xml, "time_at_least", "true");
    }
    if (job.hasWaiver()) {
      property(xml, "waived", JobText.waiver(job));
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
        if (job.getSkippedFailure()) {
          String why =
              job.getInDoubt()
                  ? "in doubt, since an earlier attempt failed"
                  : "skipped a test whose failure stands";
          mark(xml, "error", why, job.getResult().getOutput());
        } else if (job.getResult().getSkipped()) {
          String message = "skipped with exit code " + job.getResult().getExitCode();
          mark(xml, "skipped", message, job.getResult().getOutput());
        } else if (job.getFlaky()) {
          mark(xml, "flakyFailure", "passed only after a failure", "");
        }
      }
      case JOB_STATE_FAILED -> failure(xml, job, JobText.failure(job), job.getResult().getOutput());
      case JOB_STATE_CANCELLED ->
          mark(xml, "error", (JobText.state(job) + " " + job.getCancelReason()).strip(), "");
      case JOB_STATE_QUEUED, JOB_STATE_RUNNING, JOB_STATE_UNSPECIFIED, UNRECOGNIZED ->
          mark(xml, "error", "still " + JobText.state(job), "");
    }
  }

  private static void mark(StringBuilder xml, String element, String message, String output) {
    xml.append('<').append(element);
    if (element.equals("flakyFailure")) {
      attribute(xml, "type", "flaky");
    }
    attribute(xml, "message", message).append('>');
    String text = output.isBlank() ? message : message + "\n" + Text.tail(output, FAILURE_CHARS);
    xml.append(XmlEscapers.xmlContentEscaper().escape(Text.block(text)));
    xml.append("</").append(element).append('>');
  }

  private static StringBuilder attribute(StringBuilder xml, String name, String value) {
    String escaped = XmlEscapers.xmlAttributeEscaper().escape(Text.block(value));
    return xml.append(' ').append(name).append("=\"").append(escaped).append('"');
  }
}

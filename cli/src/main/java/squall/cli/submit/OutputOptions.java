package squall.cli.submit;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.api.JobSpec;
import squall.api.KeepLog;
import squall.api.ReportSource;
import squall.worker.files.OutputGlob;

/** The options of submit that say what is stored with a result. */
final class OutputOptions {
  enum When {
    ALWAYS,
    FAILED
  }

  @Option(
      names = "--output",
      paramLabel = "GLOB",
      order = 126,
      description =
          "Files or folders of the job's folder to store, for 'squall fetch'. A job that leaves"
              + " none has failed.")
  private List<String> always = new ArrayList<>();

  @Option(
      names = "--output-on-failure",
      paramLabel = "GLOB",
      order = 127,
      description = "More to store if it fails, such as '**/*.vcd'.")
  private List<String> onFailure = new ArrayList<>();

  @Option(
      names = "--keep-log",
      paramLabel = "WHEN",
      order = 128,
      description = "always or failed: store its whole output, for 'squall logs --full'.")
  private @Nullable When keepLog;

  @Option(
      names = "--report",
      paramLabel = "FORMAT:GLOB",
      order = 129,
      description =
          "Its test cases: junit:GLOB or tap:GLOB in the job's folder, or tap:- for its output. A"
              + " failed case fails the job, and so does a missing or cut report.")
  private List<String> reports = new ArrayList<>();

  @Option(
      names = "--may-skip",
      paramLabel = "GLOB",
      order = 129,
      description =
          "With --report: cases that are always skipped. After a crash or a timeout, a run that"
              + " skips any other case does not pass.")
  private List<String> maySkip = new ArrayList<>();

  void addTo(JobSpec.Builder spec) {
    reports.stream().map(ReportSource::parse).map(ReportSource::place).forEach(OutputGlob::new);
    spec.addAllReports(reports).addAllMaySkip(maySkip);
    always.forEach(OutputGlob::new);
    onFailure.forEach(OutputGlob::new);
    spec.addAllOutputs(always).addAllOutputsOnFailure(onFailure);
    if (keepLog != null) {
      spec.setKeepLog(keepLog == When.ALWAYS ? KeepLog.KEEP_LOG_ALWAYS : KeepLog.KEEP_LOG_FAILED);
    }
  }
}

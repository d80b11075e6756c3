package squall.cli.inspect;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.apache.commons.io.input.TeeInputStream;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.Job;
import squall.api.Lease;
import squall.api.ReportSource;
import squall.cli.Terminal;
import squall.cli.output.JobText;
import squall.worker.reports.CaseList;
import squall.worker.reports.ReportFiles;

/** Runs a job's script in its desk, a real path, and reads its reports as a worker would. */
record DeskReports(Job job, Path desk, Terminal terminal) {
  /** Returns the exit code. If the output is a report, a copy of it is kept. */
  int run(ProcessBuilder shell) throws IOException, InterruptedException {
    if (!job.getSpec().getReportsList().contains(ReportSource.OUTPUT)) {
      return shell.start().waitFor();
    }
    Process process =
        shell.redirectOutput(ProcessBuilder.Redirect.PIPE).redirectErrorStream(true).start();
    Files.copy(new TeeInputStream(process.getInputStream(), terminal.out()), output());
    terminal.out().flush();
    return process.waitFor();
  }

  /** Says what they hold, and returns whether they let the job pass. */
  boolean pass(int exitCode) throws IOException {
    if (job.getSpec().getReportsCount() == 0) {
      return true;
    }
    Lease.Builder lease =
        Lease.newBuilder().setSpec(job.getSpec()).putAllParams(job.getParamsMap());
    if (job.hasIndex()) {
      lease.setIndex(job.getIndex());
    }
    long beganMs = Files.exists(desk.resolve("checkpoint.saved")) ? 0 : writtenMs("run.sh");
    CaseList cases = new CaseList(UnaryOperator.identity());
    var _ =
        new ReportFiles(
                lease.build(),
                desk.resolve("work"),
                file -> file.written().toMillis() == writtenMs("files/" + file.path()),
                beganMs,
                exitCode != 0)
            .readInto(cases, desk, output());
    CaseReport report = cases.report();
    terminal.note((JobText.cases(report.getCounts()) + ". " + cases.failedCases()).strip());
    if (!report.getProblem().isEmpty()) {
      terminal.note("The job has failed here, as " + report.getProblem() + ".");
    }
    return !CaseReports.fails(report);
  }

  private Path output() {
    return desk.resolve("output");
  }

  private long writtenMs(String path) {
    return desk.resolve(path).toFile().lastModified();
  }
}

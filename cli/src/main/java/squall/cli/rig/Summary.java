package squall.cli.rig;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import squall.cli.ExitCode;
import squall.cli.output.Table;
import squall.cli.output.Text;
import squall.rig.score.Report;

/** A run's report in a few lines, with the verdict last. */
final class Summary {
  private static final int VIOLATIONS_SHOWN = 10;
  private static final int SOURCES_SHOWN = 5;

  private Summary() {}

  static int exitCode(Report report) {
    if (!report.violations().isEmpty()) {
      return ExitCode.FAILED;
    }
    return report.troubles().isEmpty() ? ExitCode.OK : ExitCode.UNAVAILABLE;
  }

  static String of(Report report) {
    List<String> lines = new ArrayList<>(List.of(figures(report).toString(), ""));
    report.floods().forEach(it -> lines.add("Flood of " + it.kind() + ": " + calls(it.calls())));
    report.gatesMissed().forEach(gate -> lines.add("Gate missed: " + gate));
    report.gates().stream()
        .filter(gate -> gate.verdict() == Report.Gate.Verdict.NOT_APPLICABLE)
        .collect(
            groupingBy(
                Report.Gate::detail, LinkedHashMap::new, mapping(Report.Gate::name, joining(", "))))
        .forEach((why, names) -> lines.add("Does not apply, as " + why + ": " + names));
    if (report.endedS() <= report.warmupS()) {
      lines.add("The run ended during its warm-up, so no gate was measured.");
    } else if (report.gatesMissed().isEmpty() && report.troubles().isEmpty()) {
      lines.add("Every gate that applies was met.");
    }
    if (!report.rig().keptUp()) {
      lines.add("The rig itself fell behind, so these figures may be worse than the cluster's.");
    }
    boolean sound = report.violations().isEmpty() && report.troubles().isEmpty();
    lines.add(
        sound && report.healthyLeasesLost() > 0
            ? "No job was lost or doubled, but healthy machines lost %s."
                .formatted(Text.count(report.healthyLeasesLost(), "lease"))
            : verdict(report));
    return String.join("\n", lines);
  }

  static String verdict(Report report) {
    List<String> lines = new ArrayList<>();
    report.troubles().forEach(trouble -> lines.add("The run was cut short: " + trouble));
    report.violations().stream()
        .limit(VIOLATIONS_SHOWN)
        .forEach(
            it ->
                lines.add(
                    "Promise %d, job %s: %s".formatted(it.promise(), it.jobId(), it.detail())));
    if (!report.violations().isEmpty()) {
      lines.add("FAILED: " + Text.count(report.violations().size(), "violation") + ".");
    } else {
      lines.add(report.troubles().isEmpty() ? "Every promise held." : "There is no verdict.");
    }
    return Text.block(String.join("\n", lines));
  }

  private static Table figures(Report report) {
    Report.Jobs jobs = report.jobs();
    Report.Rig rig = report.rig();
    return new Table()
        .row(
            "Run",
            "scale %s, speed %s, %s s, TLS %s"
                .formatted(
                    number(report.scale()),
                    number(report.speed()),
                    number(report.endedS()),
                    report.tls() ? "on" : "off"))
        .row(
            "Peak",
            "%s machines on %s connections, %s jobs running"
                .formatted(
                    number(report.machines()),
                    number(report.connections()),
                    number(report.peakRunning())))
        .row(
            "Jobs",
            "%s offered, %s accepted, %s refused, %s ended"
                .formatted(
                    number(jobs.offered()),
                    number(jobs.accepted()),
                    number(jobs.refused()),
                    number(jobs.ended())))
        .row("Reads", calls(report.reads()))
        .row("Last result, s", lastResults(report))
        .row("Goodput", report.goodput() == null ? "-" : number(100 * report.goodput()) + "%")
        .row(
            "Leases",
            "%s lost on healthy machines, %s stale reports rejected"
                .formatted(
                    number(report.healthyLeasesLost()), number(report.staleReportsRejected())))
        .row("Requeue, s", spread(report.requeueS()))
        .row("Submit, ms", latency(report.submitMs()))
        .row("Status, ms", latency(report.statusMs()))
        .row("Failover, ms", number(report.failoverMs()))
        .row("Checkpoint, ms", spread(report.checkpointMs()))
        .row("Full fleet, s", number(report.fullFleetS()))
        .row("First job, ms", spread(report.firstJobMs()))
        .row("Server CPU, s", eachServer(report, it -> number(it.cpuSeconds())))
        .row("Cores for scale 1", eachServer(report, it -> number(it.coresPerScale())))
        .row("Server memory", eachServer(report, it -> bytes(it.peakRssBytes())))
        .row("Server disk", eachServer(report, it -> bytes(it.diskBytes())))
        .row(
            "Rig",
            "%s s of CPU, busiest thread %s%%, timers %s ms late at p99"
                .formatted(
                    number(rig.cpuSeconds()),
                    number(100 * rig.busiestThread()),
                    number(rig.timerLateMs().p99())));
  }

  private static String calls(Report.Calls it) {
    return "%s offered, %s answered, %s refused, %s held back, %s failed"
        .formatted(
            number(it.offered()),
            number(it.answered()),
            number(it.refused()),
            number(it.heldBack()),
            number(it.failed()));
  }

  private static String lastResults(Report report) {
    return report.sources().entrySet().stream()
        .limit(SOURCES_SHOWN)
        .map(source -> source.getKey() + " " + number(source.getValue().lastResultS()))
        .collect(joining("; "));
  }

  private static String eachServer(Report report, Function<Report.Server, String> figure) {
    return report.servers().stream().map(figure).collect(joining(" / "));
  }

  private static String latency(Report.Latency it) {
    return spread(new Report.Spread(it.p50(), it.p90(), it.p99(), it.max()))
        + ", worst window's p99 "
        + number(it.worstWindowP99());
  }

  private static String spread(Report.Spread it) {
    return "p50 %s, p99 %s, max %s".formatted(number(it.p50()), number(it.p99()), number(it.max()));
  }

  private static String bytes(@Nullable Long bytes) {
    return bytes == null ? "-" : Text.bytes(bytes);
  }

  static String number(@Nullable Number number) {
    var format = new DecimalFormat("#,##0.###", DecimalFormatSymbols.getInstance(Locale.ROOT));
    return number == null ? "-" : format.format(number);
  }
}

package squall.cli.rig;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Locale;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.rig.run.Observer;
import squall.rig.scenario.FleetEvent;
import squall.rig.scenario.Scenario;
import squall.rig.score.Progress;
import squall.rig.score.Report;

/** Tells how a run goes: one line that is redrawn on a terminal, and a line for each fault. */
class LiveView implements Observer {
  private final Terminal terminal;
  private final long lineEveryMs;
  private final ArrayDeque<FleetEvent> untold = new ArrayDeque<>();
  private long nextLineMs;

  LiveView(Terminal terminal, Scenario scenario) {
    this.terminal = terminal;
    lineEveryMs = scenario.durationMs() <= 120_000 ? 5_000 : 10_000;
    nextLineMs = lineEveryMs;
    scenario.fleetEvents().stream()
        .sorted(Comparator.comparingLong(FleetEvent::atMs))
        .forEach(untold::add);
  }

  @Override
  public void dashboard(String address) {
    note("Dashboard: " + address);
  }

  @Override
  public void progress(Progress now) {
    while (!untold.isEmpty() && untold.getFirst().atMs() <= now.atMs()) {
      FleetEvent event = untold.removeFirst();
      note(clock(event.atMs()) + "* " + words(event));
    }
    String line =
        clock(now.atMs())
            + "%s, %s running, %s of %s ended"
                .formatted(
                    Text.count(now.machines(), "machine"),
                    Text.count(now.running()),
                    Text.count(now.ended()),
                    Text.count(now.accepted(), "job"))
            + (now.refused() == 0 ? "" : ", " + Text.count(now.refused()) + " refused")
            + (now.violations() == 0 ? "" : ", " + Text.count(now.violations(), "VIOLATION"));
    if (terminal.interactive()) {
      terminal.err().print("\r\033[K" + line);
    } else if (now.atMs() >= nextLineMs) {
      nextLineMs += lineEveryMs;
      note(line);
    }
  }

  @Override
  public void fault(Report.Fault fault) {
    note(clock((long) (fault.atS() * 1000)) + "* Server " + fault.server() + " is " + fault.what());
  }

  @Override
  public void note(String text) {
    terminal.note(text);
  }

  private static String clock(long ms) {
    return String.format(Locale.ROOT, "%3d:%02d  ", ms / 60_000, ms / 1000 % 60);
  }

  private static String words(FleetEvent event) {
    return switch (event) {
      case FleetEvent.Join join -> "New machines join: " + Text.count(join.count());
      case FleetEvent.ZoneLoss loss when loss.warningMs() == 0 ->
          who(loss.targets()) + " vanish without warning";
      case FleetEvent.ZoneLoss loss ->
          who(loss.targets()) + " are warned that they have " + Text.duration(loss.warningMs());
      case FleetEvent.Impair(_, var targets, var how, var forMs) -> {
        String what =
            switch (how) {
              case PAUSED -> " freeze for ";
              case CUT_OFF -> " are cut off for ";
              case DEAF -> " get no replies for ";
            };
        yield who(targets) + what + Text.duration(forMs);
      }
    };
  }

  private static String who(FleetEvent.Targets targets) {
    String share = targets.share() == 1 ? "All" : Math.round(targets.share() * 100) + "% of the";
    boolean everywhere = targets.zone() == FleetEvent.Targets.ALL_ZONES;
    return share + " machines" + (everywhere ? "" : " in zone " + targets.zone());
  }
}

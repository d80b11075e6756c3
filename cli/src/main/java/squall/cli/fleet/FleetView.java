package squall.cli.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.TreeMap;
import squall.api.Drain;
import squall.api.Fleet;
import squall.api.FleetCounts;
import squall.api.Machine;
import squall.api.Slowness;
import squall.api.SlownessText;
import squall.api.WorkerStatus;
import squall.cli.output.JobText;
import squall.cli.output.Table;
import squall.cli.output.Text;

/** The fleet, for people. */
final class FleetView {
  private FleetView() {}

  static String of(Fleet fleet) {
    StringJoiner parts = new StringJoiner("\n\n").add(summary(fleet));
    if (fleet.getTotal().getMachines() > 0) {
      parts.add(byLabel(fleet).toString());
    }
    if (fleet.getTotal().getResourcesCount() > 0) {
      parts.add(resources(fleet.getTotal()).toString());
    }
    if (fleet.getMachinesCount() > 0) {
      parts.add(machines(fleet) + unlisted(fleet));
    }
    return parts.toString();
  }

  private static String summary(Fleet fleet) {
    FleetCounts total = fleet.getTotal();
    StringJoiner lines = new StringJoiner("\n");
    lines.add(
        "%s with %s: %s busy, %s wanted."
            .formatted(
                Text.count(total.getMachines(), "machine"),
                Text.count(total.getSlots(), "slot"),
                Text.count(total.getBusySlots()),
                Text.count(fleet.getWantedSlots())));
    lines.add(
        String.format(
            Locale.ROOT,
            "%,.2f machine-hours so far, in the whole cluster.",
            fleet.getMachineHours()));
    if (fleet.getByVersionCount() > 0) {
      StringJoiner versions = new StringJoiner(", ", "Workers' versions: ", ".");
      new TreeMap<>(fleet.getByVersionMap())
          .forEach((version, n) -> versions.add(version(version) + " on " + Text.count(n)));
      lines.add(versions.toString());
    }
    if (fleet.getBraked()) {
      lines.add("The brake is on, so no job starts. Lift it with 'squall fleet brake off'.");
    }
    if (fleet.getSlowMachinesCount() > 0) {
      lines.add(
          "Slow: %s. Jobs that would be late there run elsewhere."
              .formatted(Text.clip(String.join(", ", fleet.getSlowMachinesList()), 200)));
    }
    if (fleet.getConsolidate()) {
      lines.add("Nearly empty machines hand their jobs to fuller ones and leave.");
    }
    for (Drain drain : fleet.getDrainsList()) {
      lines.add("Draining " + drain.getMachine() + drain.getLabel() + ".");
    }
    for (String server : fleet.getSilentServersList()) {
      lines.add("Server " + server + " did not answer, so its machines are missing here.");
    }
    if (fleet.getIncomplete()) {
      lines.add("A partition did not answer, so the wanted slots may be out of date.");
    }
    return Text.block(lines.toString());
  }

  private static Table byLabel(Fleet fleet) {
    Table table =
        new Table("LABEL", "MACHINES", "IDLE", "SLOTS", "BUSY", "DRAINING", "QUARANTINED");
    addCounts(table, "all", fleet.getTotal());
    new TreeMap<>(fleet.getByLabelMap())
        .forEach((label, counts) -> addCounts(table, label, counts));
    return table;
  }

  private static void addCounts(Table table, String label, FleetCounts counts) {
    table.row(
        label,
        counts.getMachines(),
        counts.getIdleMachines(),
        counts.getSlots(),
        counts.getBusySlots(),
        counts.getDraining(),
        counts.getQuarantined());
  }

  private static Table resources(FleetCounts total) {
    Table table = new Table("RESOURCE", "COUNT", "BUSY");
    new TreeMap<>(total.getResourcesMap())
        .forEach((name, count) -> table.row(name, count, total.getBusyResourcesOrDefault(name, 0)));
    return table;
  }

  private static Table machines(Fleet fleet) {
    Table table =
        new Table("MACHINE", "SLOTS", "BUSY", "MEMORY", "SERVER", "VERSION", "LABELS", "STATE");
    for (Machine machine : fleet.getMachinesList()) {
      long memory = (long) machine.getHello().getMemoryMib() << 20;
      table.row(
          machine.getHello().getWorker(),
          machine.getHello().getSlots(),
          machine.getStatus().getBusySlots(),
          memory == 0 ? "-" : Text.bytes(memory),
          machine.getServer(),
          version(machine.getHello().getVersion()),
          Text.clip(JobText.pairs(new TreeMap<>(machine.getHello().getLabelsMap())), 40),
          state(machine));
    }
    return table;
  }

  private static String version(String version) {
    return version.isEmpty() ? "unknown" : Text.line(version);
  }

  private static String unlisted(Fleet fleet) {
    int more = fleet.getTotal().getMachines() - fleet.getMachinesCount();
    return more > 0 ? "\nand " + Text.count(more) + " more. --machines N lists them." : "";
  }

  private static String state(Machine machine) {
    WorkerStatus status = machine.getStatus();
    if (machine.getSafeToStop()) {
      return "safe to stop";
    }
    if (!status.getQuarantine().isEmpty()) {
      return "quarantined: " + status.getQuarantine();
    }
    if (status.getLeaving() || machine.getDraining()) {
      return (status.getLeaving() ? "leaving" : "draining") + provisionalFailures(status);
    }
    String failedSetups =
        status.getFailedSetupsCount() == 0 ? "" : ", an image or a setup script failed";
    return (status.getBusySlots() == 0 ? "idle" : "working")
        + slowness(machine)
        + busyResources(machine)
        + failedSetups
        + provisionalFailures(status)
        + bars(status);
  }

  private static String slowness(Machine machine) {
    Slowness slowness = machine.getSlowness();
    return machine.hasSlowness()
        ? (slowness.getSure() ? ", slow: " : ", may be slow: ") + SlownessText.of(slowness)
        : "";
  }

  private static String bars(WorkerStatus status) {
    List<String> barred = new ArrayList<>(status.getBarredSweepsList());
    status.getBarredQueuesList().forEach(queue -> barred.add("queue " + queue));
    return barred.isEmpty() ? "" : ", no new work of " + String.join(" or ", barred);
  }

  private static String provisionalFailures(WorkerStatus status) {
    return status.getProvisionalFailures() == 0
        ? ""
        : ", "
            + Text.count(status.getProvisionalFailures(), "provisional failure")
            + (status.getOnlySecondRuns() ? ": no new work until others have tried them" : "");
  }

  private static String busyResources(Machine machine) {
    StringBuilder text = new StringBuilder();
    new TreeMap<>(machine.getHello().getResourcesMap())
        .forEach(
            (name, count) ->
                text.append(
                    ", %s %d/%d"
                        .formatted(
                            name, machine.getStatus().getBusyResourcesOrDefault(name, 0), count)));
    return text.toString();
  }
}

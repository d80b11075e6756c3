package squall.cli.submit;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import squall.api.JobSpec;
import squall.api.RowSetting;
import squall.api.SweepOptions;
import squall.cli.CliException;
import squall.cli.Terminal;
import squall.cli.output.Facts;
import squall.cli.output.Text;

/** From a sweep's estimates: its work, the machines that would end it in time, and their cost. */
record Quote(double slotHours, Timetable.Course course, MachineType machine) {
  private static final double HOUR_MS = 3_600_000;

  /** Estimates are rounded up to this many bits, or by under 0.1%, which bounds their kinds. */
  private static final int ESTIMATE_BITS = 11;

  /** Jobs that are alike. Their estimate is 0 if they have none. */
  private record Rows(long estimateMs, int slots, int room) {}

  /** Throws a refusal if no number of machines would do. */
  static Quote of(
      Plan.Table sweep,
      ToLongFunction<List<String>> estimates,
      MachineType machine,
      long withinMs,
      Terminal terminal) {
    Map<Rows, Long> counts = new HashMap<>();
    JobSpec job = sweep.job();
    SweepOptions options = sweep.request().getOptions();
    int slotsPlace = LateEstimates.place(options.getSlotsColumn(), sweep.columns());
    int memoryPlace = LateEstimates.place(options.getMemoryColumn(), sweep.columns());
    Longest longest = new Longest();
    for (Plan.Sample row : (Iterable<Plan.Sample>) sweep.all()::iterator) {
      String slots = slotsPlace < 0 ? "" : row.values().get(slotsPlace).strip();
      String memory = memoryPlace < 0 ? "" : row.values().get(memoryPlace).strip();
      int width = slots.isEmpty() ? Math.max(1, job.getSlots()) : RowSetting.SLOTS.parse(slots);
      int memoryMib = memory.isEmpty() ? job.getMemoryMib() : RowSetting.MEMORY.parse(memory);
      int room = machine.room(width, memoryMib, job.getUseMap());
      if (room == 0) {
        throw CliException.usage(
            "No number of machines would do: job %d needs more slots, memory or counted things than"
                + " --machine has.",
            row.index());
      }
      long estimateMs = estimates.applyAsLong(row.values());
      longest.add(row.index(), estimateMs, withinMs);
      counts.merge(new Rows(estimateMs, width, room), 1L, Long::sum);
    }
    longest.check(withinMs);
    long meanMs = meanMs(counts, terminal);
    int cap = options.getMaxRunning();
    Timetable timetable = new Timetable(cap == 0 ? Long.MAX_VALUE : cap);
    double slotMs = 0;
    for (var rows : counts.entrySet()) {
      long runMs = rows.getKey().estimateMs == 0 ? meanMs : rows.getKey().estimateMs;
      slotMs += (double) runMs * rows.getKey().slots * rows.getValue();
      timetable.add(Math.min(withinMs, rounded(runMs)), rows.getKey().room, rows.getValue());
    }
    Timetable.Course course =
        timetable
            .within(withinMs)
            .orElseThrow(
                () ->
                    CliException.usage(
                        "No number of machines would do: with --max-running %d, the jobs take more"
                            + " than %s.",
                        cap, Text.duration(withinMs)));
    return new Quote(slotMs / HOUR_MS, course, machine);
  }

  void addTo(Facts facts) {
    facts
        .add("Work", String.format(Locale.ROOT, "%,.1f slot-hours", slotHours))
        .add(
            "Machines",
            "%s of %s, which end it in %s if they are all there from the start"
                .formatted(
                    Text.count(course.machines()),
                    Text.count(machine.slots(), "slot"),
                    Text.duration(course.finishMs())))
        .add("Machine-hours", String.format(Locale.ROOT, "%,.1f", machineHours()));
    machine.price().ifPresent(price -> facts.add("Cost", Text.cost(price * machineHours())));
  }

  void addTo(JsonGenerator json) throws IOException {
    json.writeNumberField("slotHours", slotHours);
    json.writeNumberField("machines", course.machines());
    json.writeNumberField("machineHours", machineHours());
    json.writeNumberField("finishSeconds", course.finishMs() / 1e3);
    if (machine.price().isPresent()) {
      json.writeNumberField("cost", machine.price().getAsDouble() * machineHours());
    }
  }

  private double machineHours() {
    return course.machineMs() / HOUR_MS;
  }

  /** Whole seconds are left alone, so that jobs which just fit the time are not made to miss it. */
  private static long rounded(long ms) {
    long unit = 1L << Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(ms) - ESTIMATE_BITS);
    return ms % 1_000 == 0 ? ms : Math.ceilDiv(ms, unit) * unit;
  }

  /** As in the forecast, a row with no estimate counts as one of the mean length. */
  private static long meanMs(Map<Rows, Long> counts, Terminal terminal) {
    long all = 0;
    long known = 0;
    double knownMs = 0;
    for (var rows : counts.entrySet()) {
      all += rows.getValue();
      known += rows.getKey().estimateMs == 0 ? 0 : rows.getValue();
      knownMs += (double) rows.getKey().estimateMs * rows.getValue();
    }
    if (known == 0) {
      throw CliException.usage(
          "No row has an estimate, so nothing says how many machines it needs.");
    }
    long meanMs = Math.max(1, Math.round(knownMs / known));
    if (known < all) {
      terminal.warn(
          "%s of %s have no estimate, and count as the mean of the others, %s."
              .formatted(Text.count(all - known), Text.count(all, "row"), Text.duration(meanMs)));
    }
    return meanMs;
  }

  /** The jobs that outlast the deadline by themselves. */
  private static final class Longest {
    private long tooLong;
    private long ms;
    private int index;

    void add(int job, long estimateMs, long withinMs) {
      tooLong += estimateMs > withinMs ? 1 : 0;
      if (estimateMs > ms) {
        ms = estimateMs;
        index = job;
      }
    }

    void check(long withinMs) {
      if (tooLong > 0) {
        throw CliException.usage(
            "No number of machines would do: job %d is too long. It is estimated at %s, and the"
                + " deadline is in %s.%s",
            index,
            Text.duration(ms),
            Text.duration(withinMs),
            tooLong == 1 ? "" : " In all, " + Text.count(tooLong, "job") + " are too long.");
      }
    }
  }
}

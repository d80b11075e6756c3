import { call } from "./api.js";
import { Chart, usual } from "./chart.js";
import { now } from "./clock.js";
import { alerts, element, fill, tile } from "./dom.js";
import { compact, count, counted, hours, number, percent } from "./format.js";

/** @import { Sample } from "./types.js" */

const WINDOWS = { "10 minutes": 600_000, hour: 3_600_000, "12 hours": 43_200_000 };

/** A loss of this share of the machines within a minute is more than ordinary churn. */
const MASS_LOSS = 0.05;

const MOST_NAMED = 5;

/** The samples of the chosen window, and all that is drawn from them. */
export class History {
  /** @type {Sample[]} */
  samples = [];
  warnings = element("div.stack");
  tiles = element("div.tiles");
  window = document.createElement("select");
  charts = [
    new Chart("Slots", [
      { label: "alive", field: "slots", colour: "green" },
      { label: "busy", field: "busySlots", colour: "blue", filled: true },
    ]),
    // A large sweep wants a hundred times the fleet, and would flatten the plot above.
    new Chart("Slots wanted", [
      { label: "wanted", field: "wantedSlots", colour: "grey", filled: true },
      { label: "alive", field: "slots", colour: "green" },
    ]),
    new Chart("Churn, a second", [
      { label: "joins", field: "joins", colour: "green", perSecond: true },
      { label: "losses", field: "losses", colour: "red", perSecond: true, filled: true },
      { label: "retired", field: "retirements", colour: "grey", perSecond: true },
      { label: "requeues", field: "requeues", colour: "amber", perSecond: true, ownAxis: true },
    ]),
    new Chart(
      "Jobs, a second",
      [
        { label: "submitted", field: "submitted", colour: "grey", perSecond: true },
        { label: "ended", field: "ended", colour: "green", perSecond: true, filled: true },
      ],
      usual,
    ),
  ];

  constructor() {
    this.window.ariaLabel = "Time shown";
    this.window.append(
      ...Object.entries(WINDOWS).map(([name, ms]) => new Option(name, String(ms))),
    );
    this.window.onchange = () => {
      this.samples = [];
    };
  }

  latest() {
    return this.samples.at(-1) ?? {};
  }

  async update() {
    const windowMs = Number(this.window.value);
    const before = this.samples;
    const afterMs = this.latest().atMs ?? now() - windowMs;
    /** @type {{ samples?: Sample[] }} */
    const { samples = [] } = await call(`timeline?afterMs=${afterMs}`);
    if (this.samples !== before) {
      return; // The window was changed meanwhile.
    }
    const sinceMs = number((samples.at(-1) ?? this.latest()).atMs) - windowMs;
    this.samples = [...before, ...samples].filter((sample) => number(sample.atMs) > sinceMs);
    for (const chart of this.charts) {
      chart.show(this.samples);
    }
    this.showTiles();
    this.showMassLoss();
  }

  showMassLoss() {
    const lost = this.lastMinute("losses");
    const peak = Math.max(...this.recent().map((sample) => number(sample.machines)));
    const names = [...new Set(this.recent().flatMap((sample) => sample.lostMachines ?? []))];
    const shown = names.slice(-MOST_NAMED);
    const which = shown.length
      ? ` (${shown.join(", ")}${lost > shown.length ? " and others" : ""})`
      : "";
    const text =
      `${counted(lost, "machine")}${which} ${lost === 1 ? "was" : "were"} lost in the last minute, and ${count(this.lastMinute("joins"))} joined. ` +
      "Their jobs go back in the queue. A lost machine fails no job.";
    fill(this.warnings, ...alerts(lost > MASS_LOSS * peak ? [text] : []));
  }

  showTiles() {
    const latest = this.latest();
    // Short jobs are leased before they have slots, and keep their leases for a second after.
    const leased = number(latest.running);
    const running = latest.slots ? Math.min(leased, number(latest.busySlots)) : leased;
    const retired = this.lastMinute("retirements");
    fill(
      this.tiles,
      tile(
        "Machines",
        latest.machines,
        `+${count(this.lastMinute("joins"))} −${count(this.lastMinute("losses"))} in a minute` +
          (retired ? `, and ${count(retired)} retired` : ""),
      ),
      tile("Machine-hours", latest.machineHours, "so far", hours),
      tile("Slots alive", latest.slots, `${percent(latest.busySlots, latest.slots)} busy`),
      tile("Slots wanted", latest.wantedSlots),
      tile(
        "Running",
        running,
        (running < leased ? `of ${compact(leased)} leased; ` : "") +
          `${compact(this.lastMinute("ended"))} ended in a minute`,
      ),
      tile("Queued", latest.queued, `+${compact(this.lastMinute("submitted"))} in a minute`),
      tile("Requeued", this.lastMinute("requeues"), "in a minute"),
    );
  }

  /** @param {Exclude<keyof Sample, "lostMachines">} field */
  lastMinute(field) {
    return this.recent().reduce((sum, sample) => sum + number(sample[field]), 0);
  }

  recent() {
    const sinceMs = number(this.latest().atMs) - 60_000;
    return this.samples.filter((sample) => number(sample.atMs) > sinceMs);
  }
}

import { call } from "./api.js";
import { Chart } from "./chart.js";
import { alerts, badge, bar, card, element, fill, link, muted, table, tile } from "./dom.js";
import { count, number, percent } from "./format.js";
import { outlook, progress } from "./sweep.js";

/** @import { Cluster, Fleet, Page, Queue, Sample, Sweep } from "./types.js" */

const WINDOWS = { "10 minutes": 600_000, hour: 3_600_000, "12 hours": 43_200_000 };

/** @returns {Page} */
export function overview() {
  const [problems, fleetProblems] = [element("div.stack"), element("div.stack")];
  const [campaigns, queues, labels, servers] = [
    element("div"),
    element("div"),
    element("div"),
    element("div"),
  ];
  const history = new History();
  return {
    elements: [
      problems,
      fleetProblems,
      history.tiles,
      card("Campaigns", campaigns),
      element("div.row", muted("The last"), history.window),
      element("div.columns", ...history.charts.map((chart) => chart.element)),
      element(
        "div.columns",
        card("Queues", queues),
        element("div.stack", card("Servers", servers), card("Machines", labels)),
      ),
    ],
    updates: [
      [2000, () => history.update()],
      [
        3000,
        async () => fill(campaigns, campaignTable(await call("sweeps?pageSize=10&detail=true"))),
      ],
      [3000, async () => fill(queues, queueTable(await call("queues?limit=12"), history.latest()))],
      [3000, async () => showCluster(await call("cluster"), servers, problems)],
      [
        3000,
        async () => showFleet(await call("query/fleet", { machines: 5 }), labels, fleetProblems),
      ],
    ],
  };
}

/** The samples of the chosen window, and all that is drawn from them. */
class History {
  /** @type {Sample[]} */
  samples = [];
  tiles = element("div.tiles");
  window = document.createElement("select");
  charts = [
    new Chart("Slots", [
      { label: "alive", field: "slots", colour: "green" },
      { label: "busy", field: "busySlots", colour: "blue", filled: true },
      { label: "wanted", field: "wantedSlots", colour: "grey" },
    ]),
    new Chart("Churn, a second", [
      { label: "joins", field: "joins", colour: "green", perSecond: true },
      { label: "losses", field: "losses", colour: "red", perSecond: true, filled: true },
      { label: "requeued jobs", field: "requeues", colour: "amber", perSecond: true, filled: true },
    ]),
    new Chart("Jobs, a second", [
      { label: "submitted", field: "submitted", colour: "grey", perSecond: true },
      { label: "ended", field: "ended", colour: "green", perSecond: true, filled: true },
    ]),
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
    const afterMs = this.latest().atMs ?? Date.now() - windowMs;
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
    const now = this.latest();
    fill(
      this.tiles,
      tile(
        "Machines",
        now.machines,
        `+${count(this.lastMinute("joins"))} −${count(this.lastMinute("losses"))} in a minute`,
      ),
      tile("Slots alive", now.slots, `${percent(now.busySlots, now.slots)} busy`),
      tile("Slots wanted", now.wantedSlots),
      tile("Running", now.running),
      tile("Queued", now.queued, `${count(this.lastMinute("submitted"))} came in a minute`),
      tile("Requeued", this.lastMinute("requeues"), "in a minute"),
    );
  }

  /** @param {keyof Sample} field */
  lastMinute(field) {
    return this.samples
      .filter((sample) => number(sample.atMs) > number(this.latest().atMs) - 60_000)
      .reduce((sum, sample) => sum + number(sample[field]), 0);
  }
}

/** @param {{ sweeps?: Sweep[] }} reply */
const campaignTable = ({ sweeps }) =>
  table(sweeps, "No sweeps yet. Try: squall submit --array 1-100 -- echo {index}", {
    Sweep: (sweep) => link(sweep.id, sweep.job?.name || sweep.id),
    Queue: (sweep) => sweep.job?.queue ?? "",
    Progress: progress,
    ">Jobs": (sweep) => count(sweep.total),
    ">Running": (sweep) => count(sweep.running),
    ">Succeeded": (sweep) => count(sweep.succeeded),
    ">Failed": (sweep) => (sweep.failed ? link(sweep.id, count(sweep.failed)) : "0"),
    Forecast: outlook,
  });

/** @param {{ queues?: Queue[] }} reply @param {Sample} now */
function queueTable({ queues = [] }, now) {
  const slots = Math.max(
    number(now.busySlots),
    queues.reduce((sum, queue) => sum + number(queue.runningSlots), 0),
  );
  return table(queues, "No queue has unfinished jobs.", {
    Queue: (queue) => element("span.row", queue.name, queue.held ? badge("held", "warn") : ""),
    ">Weight": (queue) => count(queue.weight),
    "Share of busy slots": (queue) => bar(slots, ["busy", queue.runningSlots]),
    ">Running": (queue) =>
      count(queue.running) + (queue.maxRunning ? ` of ${count(queue.maxRunning)}` : ""),
    ">Queued": (queue) => count(queue.queued),
  });
}

/** @param {Cluster} cluster @param {HTMLElement} slot @param {HTMLElement} problems */
function showCluster(cluster, slot, problems) {
  const behind = cluster.partitions?.flatMap((partition) => partition.catchingUp ?? []) ?? [];
  fill(problems, ...alerts(cluster.problems ?? []));
  fill(
    slot,
    table(cluster.servers, "No servers are known.", {
      Server: (server) => element("span.row", server.name, muted(server.zone ?? "")),
      State: ({ state = "" }) =>
        badge(state, state === "up" ? "good" : state === "unreachable" ? "bad" : "warn"),
      ">Leads": (server) => count(server.leaders),
      ">Replicas": (server) => count(server.replicas),
      ">Catching up": (server) => count(behind.filter((name) => name === server.name).length),
      ">Workers": (server) => count(server.workers),
      ">Free disk": (server) => `${(number(server.freeDiskBytes) / 2 ** 30).toFixed(1)} GiB`,
    }),
  );
}

/** @param {Fleet} fleet @param {HTMLElement} slot @param {HTMLElement} problems */
function showFleet(fleet, slot, problems) {
  const quarantined = (fleet.machines ?? [])
    .filter((machine) => machine.status?.quarantine)
    .map(
      (machine) => `${machine.hello?.worker} has taken itself out: ${machine.status?.quarantine}`,
    );
  fill(
    problems,
    ...alerts([...(fleet.braked ? ["The brake is on: no job starts."] : []), ...quarantined]),
  );
  const labels = Object.entries(fleet.byLabel ?? {}).sort(([a], [b]) => a.localeCompare(b));
  const groups = fleet.total?.machines
    ? [...Object.entries({ all: fleet.total }), ...labels.slice(0, 12)]
    : [];
  fill(
    slot,
    table(groups, "No machine is connected.", {
      Label: ([label]) => label,
      ">Machines": ([, counts]) => count(counts.machines),
      ">Idle": ([, counts]) => count(counts.idleMachines),
      ">Slots": ([, counts]) => count(counts.slots),
      Busy: ([, counts]) => bar(counts.slots, ["busy", counts.busySlots]),
    }),
  );
}

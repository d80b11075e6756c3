import { call } from "./api.js";
import { alerts, badge, bar, card, element, fill, link, muted, table } from "./dom.js";
import { count, number } from "./format.js";
import { History } from "./history.js";
import { outlook, progress } from "./sweep.js";

/** @import { Cluster, Fleet, Page, Queue, Sample, Sweep } from "./types.js" */

const CAMPAIGNS_SHOWN = 12;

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
      history.warnings,
      history.tiles,
      card("Campaigns", campaigns),
      element("div.row", muted("The last"), history.window),
      element("div.charts", ...history.charts.map((chart) => chart.element)),
      element(
        "div.columns",
        card("Queues", queues),
        element("div.stack", card("Servers", servers), card("Machines", labels)),
      ),
    ],
    updates: [
      [2000, () => history.update()],
      [3000, async () => fill(campaigns, campaignTable(await readCampaigns()))],
      [3000, async () => fill(queues, queueTable(await call("queues?limit=12"), history.latest()))],
      [3000, async () => showCluster(await call("cluster"), servers, problems)],
      [
        3000,
        async () => showFleet(await call("query/fleet", { machines: 5 }), labels, fleetProblems),
      ],
    ],
  };
}

/** Those that are unfinished come first, so that a stream of small sweeps cannot hide a long one. */
async function readCampaigns() {
  const path = `sweeps?pageSize=${CAMPAIGNS_SHOWN}&detail=true`;
  /** @type {{ sweeps?: Sweep[] }[]} */
  const replies = await Promise.all([call(`${path}&unfinishedOnly=true`), call(path)]);
  const byId = new Map(replies.flatMap(({ sweeps = [] }) => sweeps).map((one) => [one.id, one]));
  return [...byId.values()].slice(0, CAMPAIGNS_SHOWN);
}

/** @param {Sweep[]} sweeps */
const campaignTable = (sweeps) =>
  table(sweeps, "No sweeps yet. Try: squall submit --array 1-100 -- echo {index}", {
    Sweep: (sweep) =>
      element(
        "span.row",
        link(sweep.id, sweep.job?.name || sweep.id),
        muted(sweep.rerunOf ? `rerun of ${sweep.rerunOf}` : sweep.job?.name ? sweep.id : ""),
      ),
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
      ">Free disk": ({ state, freeDiskBytes }) =>
        state === "unreachable" ? "" : `${(number(freeDiskBytes) / 2 ** 30).toFixed(1)} GiB`,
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

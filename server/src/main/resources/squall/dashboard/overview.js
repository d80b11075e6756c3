import { call } from "./api.js";
import {
  alerts,
  anchor,
  badge,
  bar,
  card,
  element,
  fill,
  listAddress,
  muted,
  table,
} from "./dom.js";
import { count, counted, number } from "./format.js";
import { History } from "./history.js";
import { NO_QUEUES, queueTable } from "./queues.js";
import { NO_SWEEPS, readSweeps, sweepTable } from "./sweeps.js";

/** @import { Cluster, Fleet, Numeric, Page, Pool, Queues } from "./types.js" */

const ROWS = 12;

/** @returns {Page} */
export function overview() {
  const [problems, pools] = [element("div.stack"), element("div.stack")];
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
      history.warnings,
      history.tiles,
      card("Campaigns", campaigns),
      element("div.row", muted("The last"), history.window),
      element("div.charts", ...history.charts.map((chart) => chart.element)),
      element(
        "div.columns",
        element("div.stack", card("Queues", queues), pools),
        element("div.stack", card("Servers", servers), card("Machines", labels)),
      ),
    ],
    updates: [
      [2000, () => history.update()],
      [3000, () => showCampaigns(campaigns)],
      [
        3000,
        async () => {
          showQueues(await call(`queues?limit=${ROWS}`), history.latest().busySlots, queues);
          showPools(await call("pools"), pools);
        },
      ],
      [3000, async () => showFleet(await call("query/fleet", { machines: 5 }), labels, problems)],
    ],
    onCluster: (cluster) => fill(servers, serverTable(cluster)),
  };
}

/** Late ones come first, and then the unfinished, so that newer sweeps hide neither. @param {HTMLElement} slot */
async function showCampaigns(slot) {
  const late = await readSweeps({ lateOnly: true }, ROWS);
  const unfinished = await readSweeps({ unfinishedOnly: true }, ROWS);
  const newest = await readSweeps({}, ROWS);
  const byId = new Map(
    [late, unfinished, newest].flatMap((page) => page.items).map((one) => [one.id, one]),
  );
  const more = [
    late.next ? anchor(listAddress("sweeps", { show: "late" }), "All late sweeps") : "",
    unfinished.next
      ? anchor(listAddress("sweeps", { show: "unfinished" }), "All unfinished sweeps")
      : "",
    newest.next ? anchor(listAddress("sweeps"), "All sweeps") : "",
  ];
  fill(
    slot,
    sweepTable([...byId.values()].slice(0, ROWS), NO_SWEEPS),
    element("div.row.pager", newest.next ? muted("There are more.") : "", ...more),
  );
  return Math.max(late.calls, unfinished.calls);
}

/** @param {Queues} reply @param {Numeric} busySlots @param {HTMLElement} slot */
function showQueues({ queues, total, nextPageToken }, busySlots, slot) {
  const more = nextPageToken ? anchor(listAddress("queues"), `All ${counted(total, "queue")}`) : "";
  fill(slot, queueTable(queues, NO_QUEUES, busySlots), element("div.row.pager", more));
}

/** Those that most jobs wait for come first. @param {{ pools?: Pool[] }} reply @param {HTMLElement} slot */
function showPools({ pools = [] }, slot) {
  const busiest = pools.toSorted((a, b) => number(b.waiting) - number(a.waiting)).slice(0, ROWS);
  const shown = table(busiest, "", {
    Pool: (pool) => element("span.row", pool.name, pool.size ? "" : badge("no size", "bad")),
    "In use": (pool) => bar(pool.size, ["busy", pool.running]),
    ">Running": (pool) => `${count(pool.running)} of ${count(pool.size)}`,
    ">Waiting": (pool) => count(pool.waiting),
  });
  fill(slot, pools.length ? card("Pools", shown, unlisted(pools.length, "pool")) : "");
}

/** @param {number} all @param {string} command */
const unlisted = (all, command) =>
  all > ROWS
    ? element("p.muted", `${count(all - ROWS)} more: see `, element("code", `squall ${command}`))
    : "";

/** @param {Cluster} cluster */
function serverTable(cluster) {
  const behind = cluster.partitions?.flatMap((partition) => partition.catchingUp ?? []) ?? [];
  return table(cluster.servers, "No servers are known.", {
    Server: (server) => element("span.row", server.name, muted(server.zone ?? "")),
    "<State": ({ state = "" }) =>
      badge(state, state === "up" ? "good" : state === "unreachable" ? "bad" : "warn"),
    "<Version": (server) => server.version ?? "",
    ">Leads": (server) => count(server.leaders),
    ">Replicas": (server) => count(server.replicas),
    ">Behind": (server) => count(behind.filter((name) => name === server.name).length),
    ">Workers": (server) => count(server.workers),
    ">Free disk": ({ state = "", freeDiskBytes }) =>
      ["unreachable", "lost"].includes(state)
        ? ""
        : `${(number(freeDiskBytes) / 2 ** 30).toFixed(1)} GiB`,
  });
}

/** @param {Fleet} fleet */
function slow({ slowMachines: names = [] }) {
  const listed = names.slice(0, 5).join(", ") + (names.length > 5 ? " and others" : "");
  const verb = names.length === 1 ? "is" : "are";
  return names.length
    ? [
        `${counted(names.length, "machine")} ${verb} far slower than the rest: ${listed}. Jobs that would be late there run elsewhere.`,
      ]
    : [];
}

/** @param {Fleet} fleet @param {HTMLElement} slot @param {HTMLElement} problems */
function showFleet(fleet, slot, problems) {
  const quarantined = (fleet.machines ?? [])
    .filter((machine) => machine.status?.quarantine)
    .map(
      (machine) => `${machine.hello?.worker} has taken itself out: ${machine.status?.quarantine}`,
    );
  const draining = number(fleet.total?.draining);
  const drained = `${counted(draining, "machine")} ${draining === 1 ? "is" : "are"} drained, and no job starts there. See \`squall fleet\`.`;
  fill(
    problems,
    ...alerts([
      ...(fleet.braked ? ["The brake is on: no job starts."] : []),
      ...(draining ? [drained] : []),
      ...quarantined,
      ...slow(fleet),
    ]),
  );
  const labels = Object.entries(fleet.byLabel ?? {}).sort(([a], [b]) => a.localeCompare(b));
  const groups = fleet.total?.machines
    ? [...Object.entries({ all: fleet.total }), ...labels.slice(0, ROWS)]
    : [];
  const resources = Object.entries(fleet.total?.resources ?? {}).map(
    ([name, all]) =>
      `${name}: ${count(fleet.total?.busyResources?.[name])} of ${count(all)} in use`,
  );
  const versions = Object.entries(fleet.byVersion ?? {}).map(
    ([version, machines]) => `version ${version || "unknown"} on ${counted(machines, "machine")}`,
  );
  fill(
    slot,
    table(groups, "No machine is connected.", {
      Label: ([label]) => label,
      ">Machines": ([, counts]) => count(counts.machines),
      ">Idle": ([, counts]) => count(counts.idleMachines),
      ">Slots": ([, counts]) => count(counts.slots),
      Busy: ([, counts]) => bar(counts.slots, ["busy", counts.busySlots]),
    }),
    unlisted(labels.length, "fleet"),
    element("p.muted", [...resources, ...versions].join(" · ")),
  );
}

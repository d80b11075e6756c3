/**
 * @typedef {number | null} Figure
 * @typedef {{p50: Figure, p99: Figure, max: Figure}} Spread
 * @typedef {{offered: number, answered: number, refused: number, heldBack: number}} Calls
 * @typedef {{atS: number, liveSlots: number, running: number, queued: number, goodput: Figure,
 *   submitP99Ms: Figure, statusP99Ms: Figure, serverCores: Figure[], serverRssBytes: Figure[],
 *   serverDiskBytes: Figure[], serverLogBytes: Figure[], reads: Calls}} Point
 * @typedef {{scale: number, speed: number, tls: boolean, warmupS: number, endedS: number,
 *   machines: number, connections: number, peakRunning: number, goodput: Figure,
 *   healthyLeasesLost: number, staleReportsRejected: number,
 *   violations: {promise: number, jobId: string, detail: string}[],
 *   gates: {name: string, verdict: string, detail: string}[], checkpointMs: Spread,
 *   gatesMissed: string[], troubles: string[], jobs: {accepted: number},
 *   requeueS: Spread, submitMs: Spread & {worstWindowP99: Figure}, statusMs: Spread,
 *   firstJobMs: Spread, filledMs: Spread, lostWorkS: {handedBack: Spread, leaseLost: Spread},
 *   sources: Record<string, {accepted: number, refused: number, ended: number, waitS: Spread,
 *     savedAfterMs: Spread, endedAfterMs: Spread, lastResultS: Figure}>,
 *   servers: {url: string, cpuSeconds: Figure, peakRssBytes: Figure, diskBytes: Figure,
 *     catchUpS: Figure}[],
 *   faults: {atS: number, server: string, what: string}[],
 *   rig: {keptUp: boolean, timerLateMs: Spread, lostParts: string[], parts: {name: string,
 *     cpuSeconds: number, busiestThread: number, timerLateP99Ms: Figure}[]},
 *   timeline: Point[]}} RigReport
 */

/** @type {RigReport} */
const report = JSON.parse(document.getElementById("data")?.textContent ?? "");
const COLOURS = ["#1f6feb", "#d9730d", "#15803d", "#8250df", "#b3261e", "#0e7490"];
const PARTS_SHOWN = 40;
const MIB = 2 ** -20;

/** @type {(parent: HTMLElement, tag: string, text?: string, style?: string) => HTMLElement} */
const add = (parent, tag, text = "", style = "") =>
  parent.appendChild(
    Object.assign(document.createElement(tag), { textContent: text, className: style }),
  );

/** @type {(value: Figure | string, unit?: string) => string} */
const show = (value, unit = "") =>
  value === null ? "–" : value.toLocaleString("en", { maximumFractionDigits: 2 }) + unit;

/** @type {(value: Figure, by: number) => Figure} */
const times = (value, by) => (value === null ? null : value * by);

/** @type {(title: string, headings: string[], rows: (Figure | string)[][]) => void} */
function table(title, headings, rows) {
  if (rows.length === 0) return;
  add(document.body, "h2", title);
  const element = add(document.body, "table");
  const head = add(element, "tr");
  for (const heading of headings) add(head, "th", heading);
  for (const row of rows) {
    const line = add(element, "tr");
    for (const cell of row) add(line, "td", show(cell));
  }
}

/** @param {uPlot} chart */
function markFaults({ ctx, bbox, valToPos }) {
  ctx.save();
  ctx.strokeStyle = "#b3261e";
  ctx.setLineDash([4, 4]);
  ctx.beginPath();
  for (const fault of report.faults) {
    const x = valToPos(fault.atS, "x", true);
    ctx.moveTo(x, bbox.top);
    ctx.lineTo(x, bbox.top + bbox.height);
  }
  ctx.stroke();
  ctx.restore();
}

/** @type {(title: string, lines: [string, (point: Point) => Figure][], log?: boolean) => void} */
function plot(title, lines, log = false) {
  add(document.body, "h2", title);
  const holder = add(document.body, "div");
  /** @type {(value: Figure) => Figure} */
  const drawable = (value) => (log && value !== null ? Math.max(1, value) : value);
  const series = lines.map(([label], i) => ({
    label,
    stroke: COLOURS[i % COLOURS.length],
    width: 2,
    points: { show: false },
  }));
  /** @type {uPlot.Options} */
  const options = {
    width: holder.clientWidth,
    height: 230,
    cursor: { sync: { key: "run" } },
    scales: { x: { time: false }, y: log ? { distr: 3 } : {} },
    axes: [{}, { size: 80 }],
    series: [{ label: "seconds" }, ...series],
    hooks: { draw: [markFaults] },
  };
  const columns = lines.map(([, of]) => report.timeline.map((point) => drawable(of(point))));
  new uPlot(options, [report.timeline.map((point) => point.atS), ...columns], holder);
}

/** @type {(title: string, of: (point: Point) => Figure[], unit: number) => void} */
function plotServers(title, of, unit) {
  plot(
    title,
    report.servers.map((_, i) => [`server ${i + 1}`, (point) => times(of(point)[i] ?? null, unit)]),
  );
}

function verdict() {
  const held = report.violations.length === 0;
  add(document.body, "h1", held ? "Every promise held" : "Promises broken", held ? "good" : "bad");
  add(
    document.body,
    "p",
    `Scale ${report.scale}, speed ${report.speed}, ${report.servers.length} servers, ` +
      `TLS ${report.tls ? "on" : "off"}. ${show(report.endedS)} s, of which ` +
      `${show(report.warmupS)} s were warm-up. Dashed lines mark server faults and their ends.`,
  );
  for (const text of report.troubles) add(document.body, "div", `Not a full run: ${text}`, "bad");
  for (const text of report.gatesMissed) add(document.body, "div", `Gate missed: ${text}`, "bad");
  if (report.gatesMissed.length + report.troubles.length === 0 && report.endedS > report.warmupS) {
    add(document.body, "div", "Every gate that applies was met.", "good");
  }
  if (!report.rig.keptUp) add(document.body, "div", "The rig itself fell behind.", "bad");
  const tiles = add(document.body, "div", "", "tiles");
  /** @type {[string, string][]} */
  const figures = [
    ["goodput", show(times(report.goodput, 100), "%")],
    ["jobs accepted", show(report.jobs.accepted)],
    ["running at the peak", show(report.peakRunning)],
    [`machines on ${show(report.connections)} sockets`, show(report.machines)],
    ["longest requeue", show(report.requeueS.max, " s")],
    ["worst submit p99", show(report.submitMs.worstWindowP99, " ms")],
  ];
  for (const [label, value] of figures) {
    const tile = add(tiles, "div");
    add(tile, "b", value);
    tile.append(label);
  }
  const violations = report.violations.map((it) => [it.promise, it.jobId, it.detail]);
  table("Violations", ["Promise", "Job", "What was seen"], violations);
  table(
    "Gates",
    ["Gate", "Verdict", ""],
    report.gates.map((it) => [it.name, it.verdict.toLowerCase().replace("_", " "), it.detail]),
  );
}

function plots() {
  plot("Slots and jobs", [
    ["live slots", (point) => point.liveSlots],
    ["running", (point) => point.running],
    ["queued", (point) => point.queued],
  ]);
  plot("Goodput, %", [["goodput", (point) => times(point.goodput, 100)]]);
  plot(
    "Latency at p99, ms",
    [
      ["submit", (point) => point.submitP99Ms],
      ["status", (point) => point.statusP99Ms],
    ],
    true,
  );
  const perSecond = 1 / (report.timeline[0]?.atS ?? 1);
  plot("Status reads a second", [
    ["offered", (point) => point.reads.offered * perSecond],
    ["answered", (point) => point.reads.answered * perSecond],
    ["refused", (point) => point.reads.refused * perSecond],
    ["held back", (point) => point.reads.heldBack * perSecond],
  ]);
  plotServers("Cores used by each server", (point) => point.serverCores, 1);
  plotServers("Resident memory of each server, MiB", (point) => point.serverRssBytes, MIB);
  plotServers("Disk of each server, MiB", (point) => point.serverDiskBytes, MIB);
  plotServers("The log's part of that, MiB", (point) => point.serverLogBytes, MIB);
}

function tables() {
  /** @type {(name: string, spread: Spread) => (Figure | string)[]} */
  const row = (name, { p50, p99, max }) => [name, p50, p99, max];
  table(
    "Times",
    ["", "p50", "p99", "max"],
    [
      row("Submit, ms", report.submitMs),
      row("Status, ms", report.statusMs),
      row("Checkpoint, ms", report.checkpointMs),
      row("A new machine's first job, ms", report.firstJobMs),
      row("A new machine is full, ms", report.filledMs),
      row("Requeue, s", report.requeueS),
      row("Work lost by a job that was handed back, s", report.lostWorkS.handedBack),
      row("Work lost with a lease, s", report.lostWorkS.leaseLost),
      row("Lateness of the rig's timers, ms", report.rig.timerLateMs),
    ],
  );
  table(
    "Sources",
    [
      "Name",
      "Accepted",
      "Refused",
      "Ended",
      "Wait p50, s",
      "Wait p99, s",
      "Saved p99, ms",
      "Result p99, ms",
      "Last result, s",
    ],
    Object.entries(report.sources).map(([name, it]) => [
      name,
      it.accepted,
      it.refused,
      it.ended,
      it.waitS.p50,
      it.waitS.p99,
      it.savedAfterMs.p99,
      it.endedAfterMs.p99,
      it.lastResultS,
    ]),
  );
  table(
    "Servers",
    ["Address", "CPU, s", "Peak memory, MiB", "Disk, MiB", "Catching up, s"],
    report.servers.map((it) => [
      it.url,
      it.cpuSeconds,
      times(it.peakRssBytes, MIB),
      times(it.diskBytes, MIB),
      it.catchUpS,
    ]),
  );
  const faults = report.faults.map((it) => [it.atS, it.server, it.what]);
  table("Server faults", ["At, s", "Server", ""], faults);
  table(
    "The rig's busiest parts",
    ["Part", "CPU, s", "Busiest thread, %", "Timer lateness p99, ms"],
    [...report.rig.parts]
      .sort((a, b) => b.busiestThread - a.busiestThread)
      .slice(0, PARTS_SHOWN)
      .map((it) => [it.name, it.cpuSeconds, it.busiestThread * 100, it.timerLateP99Ms]),
  );
  const lost = report.rig.lostParts.map((name) => [name]);
  table("Parts that were lost", ["Part"], lost);
}

verdict();
plots();
tables();

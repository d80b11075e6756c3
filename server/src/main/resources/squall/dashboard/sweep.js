import { actionBar } from "./actions.js";
import { call } from "./api.js";
import { caseCounts } from "./cases.js";
import { now } from "./clock.js";
import { comparisonAddress } from "./comparison.js";
import {
  alerts,
  anchor,
  card,
  element,
  fill,
  link,
  listAddress,
  muted,
  table,
  tile,
} from "./dom.js";
import { Failures } from "./failures.js";
import { commandLine, cost, count, counted, duration, number, time } from "./format.js";
import { took } from "./job.js";
import { jobsAddress, judged, outlook, progress, standing } from "./outlook.js";
import { stragglersCard } from "./stragglers.js";

/** @import { Choices } from "./controls.js" */
/** @import { Counts, Job, Numeric, Page, Spread, Sweep } from "./types.js" */

/** @param {string} id @param {Choices} choices @returns {Page} */
export function sweepPage(id, choices) {
  const [summary, oldest, usage] = [element("div.stack"), element("div"), element("div")];
  const actions = actionBar();
  const failures = new Failures(id, choices);
  const stragglers = stragglersCard();
  const { promise: described, resolve: onDescribed } = Promise.withResolvers();
  const longest = { selector: { id }, oldestRunning: true, pageSize: 8 };
  return {
    elements: [
      summary,
      actions.element,
      stragglers.element,
      failures.element,
      element(
        "div.columns",
        card("Running longest", oldest),
        card("What finished jobs took", usage),
      ),
    ],
    updates: [
      [
        2000,
        async () => {
          /** @type {Sweep} */
          const sweep = await judged(await call(`sweeps/${encodeURIComponent(id)}?detail=true`));
          fill(summary, ...describe(sweep));
          fill(usage, usageTable(sweep), slowest(sweep));
          failures.count(sweep);
          stragglers.follow(sweep);
          actions.offer(
            { queue: sweep.job?.queue, submitter: sweep.submittedBy },
            { id, withReruns: Boolean(sweep.withReruns) },
            { id },
          );
          onDescribed(undefined);
        },
      ],
      [500, () => described.then(failures.update)],
      [5000, () => described.then(stragglers.update)],
      [5000, async () => fill(oldest, oldestTable(await call("query/list", longest)))],
    ],
  };
}

/** @param {Sweep} sweep */
function describe(sweep) {
  const { id, job } = sweep;
  const counts = standing(sweep);
  const origin = muted(`${id} · submitted ${time(sweep.submittedMs)} by ${sweep.submittedBy}`);
  const queue = anchor(listAddress("sweeps", { queue: job?.queue }), `queue ${job?.queue}`);
  const original = sweep.rerunOf ? link(sweep.rerunOf, `a rerun of ${sweep.rerunOf}`) : "";
  const reruns = (sweep.reruns ?? []).map((rerun) => link(rerun, `rerun ${rerun}`));
  /** @param {string} label @param {keyof Counts} state @param {(keyof Counts)[]} parts */
  const jobs = (label, state, ...parts) =>
    tile(
      anchor(jobsAddress(sweep, state === "total" ? "" : state), label),
      counts[state],
      parts
        .filter((part) => counts[part])
        .map((part) => `${count(counts[part])} ${part}`)
        .join(", "),
    );
  return [
    element("div.row", element("h1", job?.name || id), outlook(sweep)),
    element(
      "div.row",
      origin,
      queue,
      original,
      ...reruns,
      anchor(comparisonAddress({ new: id, by: sweep.cases && "cases" }), "Compare"),
    ),
    element("div.stack", ...alerts(sweep.notes ?? []), failedFinally(sweep), killedWork(sweep)),
    element(
      "div.card.stack",
      element("code", commandLine(job?.command)),
      progress(sweep),
      ownCases(sweep),
      spending(sweep),
    ),
    element(
      "div.tiles",
      jobs("Jobs", "total"),
      jobs("Queued", "queued", "held"),
      jobs("Running", "running"),
      jobs("Succeeded", "succeeded", "flaky", "skipped"),
      jobs("Failed", "failed", "waived"),
      jobs("Cancelled", "cancelled"),
    ),
  ];
}

/** @param {Sweep} sweep */
function spending(sweep) {
  const soFar = sweep.queued || sweep.running ? " so far" : "";
  const atEnd = sweep.forecast?.cost ? `, about ${cost(sweep.forecast.cost)} at its end` : "";
  return sweep.cost ? muted(`Cost: ${cost(sweep.cost)}${soFar}${atEnd}`) : "";
}

/** @param {Sweep} sweep */
const ownCases = ({ cases, reruns }) =>
  cases ? muted(caseCounts(cases) + (reruns?.length ? ", before its reruns" : "")) : "";

/** @param {Sweep} sweep */
const killedWork = ({ usage }) =>
  usage?.leftProcesses
    ? element(
        "div.card.alert",
        `Background work was killed at the exit of ${counted(usage.leftProcesses, "job")}, such as `,
        link(usage.leftProcessesExample ?? ""),
        ".",
      )
    : "";

/** @param {Sweep} sweep */
const failedFinally = ({ id, usage }) =>
  usage?.finallyFailed
    ? element(
        "div.card.alert",
        `The finally script failed for ${counted(usage.finallyFailed, "job")}, such as `,
        link(usage.finallyFailedExample ?? ""),
        ". To run them again: ",
        element("code", `squall rerun ${id} --state finally_failed`),
      )
    : "";

/** @param {{ jobs?: Job[] }} reply */
const oldestTable = ({ jobs }) =>
  table(jobs, "No job is running.", {
    Job: (job) => link(job.id),
    "<Machine": (job) => job.result?.ranOn ?? job.attempts?.at(-1)?.worker ?? "",
    ">Running for": (job) => took(job.attempts?.at(-1) ?? {}),
    ">Last checkpoint": (job) =>
      job.checkpoint ? `${duration(now() - number(job.checkpoint.savedMs))} ago` : "none",
  });

/** @param {Sweep} sweep */
const slowest = ({ usage }) =>
  usage?.slowest ? element("div.row.pager", muted("Slowest: "), link(usage.slowest)) : "";

/** @param {Sweep} sweep */
function usageTable({ usage }) {
  const rough = usage?.roughTimes ? ", roughly" : "";
  /** @type {{ name: string, spread: Spread | undefined, show: (value: Numeric) => string }[]} */
  const rows = [
    { name: `Time${rough}`, spread: usage?.heldMs ?? usage?.runMs, show: duration },
    { name: `Last attempt${rough}`, spread: usage?.heldMs && usage.runMs, show: duration },
    { name: "CPU time", spread: usage?.cpuMs, show: duration },
    { name: "Peak memory", spread: usage?.peakMemoryMib, show: (mib) => `${count(mib)} MiB` },
  ];
  return table(
    rows.filter((row) => row.spread?.max),
    "No job has finished.",
    {
      What: (row) => row.name,
      ">Median": (row) => row.show(row.spread?.p50),
      ">90%": (row) => row.show(row.spread?.p90),
      ">99%": (row) => row.show(row.spread?.p99),
      ">Most": (row) => row.show(row.spread?.max),
    },
  );
}

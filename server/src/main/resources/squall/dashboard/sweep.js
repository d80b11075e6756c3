import { call } from "./api.js";
import { alerts, badge, bar, card, element, fill, link, muted, table, tile } from "./dom.js";
import { commandLine, count, duration, number, percent, time, word } from "./format.js";

/** @import { FailureGroup, Job, Numeric, Page, Spread, Sweep } from "./types.js" */

/** @param {string} id @returns {Page} */
export function sweepPage(id) {
  const [summary, failures, oldest, usage] = [
    element("div.stack"),
    element("div"),
    element("div"),
    element("div"),
  ];
  const selector = { id };
  let failed = 0;
  let grouped = -1;
  return {
    elements: [
      summary,
      card("Failures, by cause", failures),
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
          const sweep = await call(`sweeps/${encodeURIComponent(id)}?detail=true`);
          failed = number(sweep.failed);
          fill(summary, ...describe(sweep));
          fill(usage, usageTable(sweep));
        },
      ],
      [
        10_000,
        async () => {
          // Grouping reads every failed job, so it is asked for only when there are more.
          if (failed !== grouped) {
            /** @type {{ groups?: FailureGroup[], failed?: number }} */
            const reply = await call("query/failures", { selector });
            grouped = number(reply.failed);
            fill(failures, failureTable(reply.groups), otherFailures(reply.groups, grouped));
          }
        },
      ],
      [
        5000,
        async () =>
          fill(
            oldest,
            oldestTable(await call("query/list", { selector, oldestRunning: true, pageSize: 8 })),
          ),
      ],
    ],
  };
}

/** @param {Sweep} sweep */
export const progress = (sweep) =>
  bar(
    sweep.total,
    ["good", sweep.succeeded],
    ["bad", sweep.failed],
    ["plain", sweep.cancelled],
    ["busy", sweep.running],
  );

/** Whether it will make it. @param {Sweep} sweep */
export function outlook(sweep) {
  const { forecast } = sweep;
  if (!sweep.queued && !sweep.running) {
    return sweep.failed || sweep.cancelled ? badge("ended", "plain") : badge("all passed", "good");
  }
  if (!forecast?.finishMs) {
    return muted(sweep.running ? "too early to tell" : "waiting");
  }
  const finish = `ends about ${time(forecast.finishMs, "short")}`;
  const deadlineMs = sweep.options?.deadlineMs;
  if (!number(deadlineMs)) {
    return finish;
  }
  const short = forecast.slotsShort ? `short by about ${count(forecast.slotsShort)} slots` : "late";
  const open =
    number(forecast.earliestMs) <= number(deadlineMs) &&
    number(deadlineMs) < number(forecast.latestMs);
  const doubt = open ? "probably " : "";
  const verdict = forecast.onTrack
    ? badge(`${doubt}on track`, "good")
    : badge(doubt + short, "bad");
  return element("span.row", verdict, finish, muted(`due ${time(deadlineMs, "short")}`));
}

/** @param {Sweep} sweep */
function describe(sweep) {
  const origin = `${sweep.id} · queue ${sweep.job?.queue} · submitted ${time(sweep.submittedMs)} by ${sweep.submittedBy}`;
  const original = sweep.rerunOf ? link(sweep.rerunOf, `a rerun of ${sweep.rerunOf}`) : "";
  const reruns = (sweep.reruns ?? []).map((rerun) => link(rerun, `rerun ${rerun}`));
  return [
    element("div.row", element("h1", sweep.job?.name || sweep.id), outlook(sweep)),
    element("div.row", muted(origin), original, ...reruns),
    ...alerts(sweep.notes ?? []),
    element("div.card.stack", element("code", commandLine(sweep.job?.command)), progress(sweep)),
    element(
      "div.tiles",
      tile("Jobs", sweep.total),
      tile("Queued", sweep.queued, sweep.held ? `${count(sweep.held)} held` : ""),
      tile("Running", sweep.running),
      tile(
        "Succeeded",
        sweep.succeeded,
        sweep.flaky ? `${count(sweep.flaky)} flaky` : percent(sweep.succeeded, sweep.total),
      ),
      tile("Failed", sweep.failed),
      tile("Cancelled", sweep.cancelled),
    ),
  ];
}

/** @param {FailureGroup[] | undefined} groups */
const failureTable = (groups) =>
  table(groups, "No job has failed.", {
    ">Jobs": (group) => count(group.count),
    How: (group) =>
      group.outcome === "OUTCOME_FAILED" ? `exit ${number(group.exitCode)}` : word(group.outcome),
    Message: (group) => element("code", group.message ?? ""),
    "Stands out": (group) =>
      (group.standouts ?? [])
        .map((s) => `${s.key}=${s.value ?? ""} (${percent(s.count, group.count)})`)
        .join(", "),
    Example: (group) => link(group.example),
  });

/** Only the largest groups are listed. @param {FailureGroup[] | undefined} groups @param {number} failed */
function otherFailures(groups, failed) {
  const others = (groups ?? []).reduce((left, group) => left - number(group.count), failed);
  return others > 0 ? muted(`${count(others)} more failed in other ways.`) : "";
}

/** @param {{ jobs?: Job[] }} reply */
const oldestTable = ({ jobs }) =>
  table(jobs, "No job is running.", {
    Job: (job) => link(job.id),
    Machine: (job) => job.attempts?.at(-1)?.worker ?? "",
    ">Running for": (job) => duration(Date.now() - number(job.attempts?.at(-1)?.startedMs)),
    ">Last checkpoint": (job) =>
      job.checkpoint ? `${duration(Date.now() - number(job.checkpoint.savedMs))} ago` : "none",
  });

/** @param {Sweep} sweep */
function usageTable({ usage }) {
  /** @type {{ name: string, spread: Spread | undefined, show: (value: Numeric) => string }[]} */
  const rows = [
    { name: "Time", spread: usage?.runMs, show: duration },
    { name: "CPU time", spread: usage?.cpuMs, show: duration },
    { name: "Peak memory", spread: usage?.peakMemoryMib, show: (mib) => `${count(mib)} MiB` },
  ];
  return table(
    rows.filter((row) => row.spread?.max),
    "No job has finished.",
    {
      "": (row) => row.name,
      ">Median": (row) => row.show(row.spread?.p50),
      ">90%": (row) => row.show(row.spread?.p90),
      ">99%": (row) => row.show(row.spread?.p99),
      ">Most": (row) => row.show(row.spread?.max),
    },
  );
}

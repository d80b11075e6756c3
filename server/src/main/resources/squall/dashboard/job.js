import { actionBar } from "./actions.js";
import { call, Refused } from "./api.js";
import { casesCard } from "./cases.js";
import { badge, card, element, fill, link, muted, table, withCommands } from "./dom.js";
import { filesCard } from "./files.js";
import { commandLine, count, duration, number, time, word } from "./format.js";
import { plain } from "./terminal.js";

/** @import { Tone } from "./dom.js" */
/** @import { Attempt, Job, Numeric, Page } from "./types.js" */

/** @type {Record<string, Tone>} */
const TONES = {
  succeeded: "good",
  running: "busy",
  queued: "plain",
  cancelled: "plain",
  lost: "warn",
  released: "warn",
};

/** @param {string} state */
const stateBadge = (state) => badge(state, TONES[state] ?? "bad");

/** A waived job is still shown as failed. @param {Job} job */
export const stateBadges = (job) => [
  job.result?.skipped ? badge("skipped", "plain") : stateBadge(word(job.state)),
  job.held ? badge("held", "warn") : "",
  job.flaky ? badge("flaky", "warn") : "",
  job.waiver ? badge("waived", "warn") : "",
  job.result?.touched ? badge("touched", "warn") : "",
  job.result?.finallyFailed ? badge("finally failed", "warn") : "",
  job.result?.killedProcesses?.length ? badge("work killed", "warn") : "",
];

/** Empty for 0, and for the -1 of a job that Squall failed, as for a case in its report. @param {{ exitCode?: Numeric } | undefined} end */
export const exitCode = (end) => (number(end?.exitCode) > 0 ? String(end?.exitCode) : "");

/** @param {Attempt} attempt */
const runMs = ({ leastRunMs, startedMs, endedMs }) =>
  Math.max(0, number(leastRunMs ?? number(endedMs) - number(startedMs)));

/** @param {Attempt} attempt */
const isBound = ({ leastRunMs }) => leastRunMs !== undefined;

/** @param {Attempt} attempt */
export const took = (attempt) => (isBound(attempt) ? "at least " : "") + duration(runMs(attempt));

/** The time of all its attempts together. @param {Job} job */
export function ran({ attempts = [] }) {
  const ms = attempts.reduce((sum, one) => sum + runMs(one) + number(one.unlistedRunMs), 0);
  const atLeast = attempts.some((one) => isBound(one) || number(one.unlistedRunMs));
  return attempts.length ? (atLeast ? "at least " : "") + duration(ms) : "";
}

/** @param {string} id @returns {Page} */
export function jobPage(id) {
  const path = `jobs/${encodeURIComponent(id)}`;
  const [summary, output] = [element("div.stack"), element("pre")];
  const [files, actions] = [filesCard(), actionBar()];
  const cases = casesCard();
  let wasLive = false;
  async function update() {
    /** @type {Job} */
    const job = await call(`${path}?live=true`);
    /** @type {{ text?: string }} */
    const why = word(job.state) === "queued" ? await call(`${path}/explain`) : {};
    fill(summary, ...describe(job, why.text ?? job.cancelReason ?? "", await runThatCounts(job)));
    files.show(job);
    actions.offer({ queue: job.spec?.queue, submitter: job.submittedBy }, { id });
    /** @type {{ output?: string, live?: boolean }} */
    const logs = (await Promise.all([call(`${path}/logs`), cases.show(job)]))[0];
    const isSilent = word(job.state) === "running" && !logs.live;
    // A worker also falls silent as its job ends.
    const mayBeEnding = isSilent && wasLive;
    wasLive = Boolean(logs.live);
    if (isSelected(output) || mayBeEnding) {
      return;
    }
    if (isSilent) {
      fill(output, muted("Its worker does not answer, or has yet to start it."));
    } else {
      fill(output, logs.output ? plain(logs.output) : muted("None."));
    }
  }
  return {
    elements: [
      summary,
      actions.element,
      cases.element,
      files.element,
      card("The end of its output", tail(output)),
    ],
    updates: [[3000, update]],
  };
}

/** If that is a rerun's, and not this job. @param {Job} job */
async function runThatCounts({ id, params = {} }) {
  const [sweep, indexes] = id.split(":");
  if (!indexes) {
    return undefined;
  }
  /** @type {{ jobs?: Job[] }} */
  const { jobs = [] } = await call("query/list", {
    selector: { id: sweep, indexes, withReruns: true },
  }).catch((failure) => {
    if (failure instanceof Refused && failure.status === 409) {
      return {};
    }
    throw failure;
  });
  /** @param {Job} other */
  const isSameTest = (other) =>
    Object.entries(params).every(([key, value]) => other.params?.[key] === value);
  return jobs.some((other) => other.id === id) ? undefined : jobs.find(isSameTest);
}

/** Output stands still while the reader has some of it selected. @param {HTMLElement} output */
function isSelected(output) {
  const selection = getSelection();
  return selection?.type === "Range" && selection.containsNode(output, true);
}

/** It scrolls, so the keyboard must reach it. @param {HTMLElement} output */
const tail = (output) => Object.assign(element("div.tail", output), { tabIndex: 0 });

/** @param {Job} job @param {string} why @param {Job | undefined} rerun */
function describe(job, why, rerun) {
  const [sweep = "", index] = job.id.split(":");
  const { checkpoint, live, waiver } = job;
  const abort = job.result?.abort;
  const facts = Object.entries({
    waived: waiver && `by ${waiver.by} at ${time(waiver.atMs)}: ${waiver.reason}`,
    failed: abort && `by ${abort.by} at ${time(abort.atMs)}: ${abort.reason}`,
    "CPU so far": live && duration(1000 * number(live.cpuSeconds)),
    "memory now": live && `${count(Math.ceil(number(live.memoryBytes) / 2 ** 20))} MiB`,
    "silent for": live && duration(1000 * number(live.silentSeconds)),
    name: job.spec?.name,
    command: commandLine(job.spec?.command),
    queue: job.spec?.queue,
    priority: String(number(job.spec?.priority)),
    slots: count(job.spec?.slots),
    uses: Object.entries(job.spec?.use ?? {})
      .map(([name, amount]) => `${name}=${amount}`)
      .join(" "),
    pool: job.spec?.pool,
    submitted: `${time(job.submittedMs)} by ${job.submittedBy}`,
    checkpoint:
      checkpoint &&
      `number ${checkpoint.sequence}, ${count(checkpoint.size)} bytes, at ${time(checkpoint.savedMs)}`,
    result: job.result?.data && JSON.stringify(job.result.data),
  }).filter(([, value]) => value);
  return [
    element(
      "div.row",
      element("h1", job.id),
      ...stateBadges(job),
      index ? link(sweep, `sweep ${sweep}`) : "",
      element("span.muted", ...withCommands(why)),
    ),
    ...(rerun
      ? [
          element(
            "div.card.row",
            "What counts is ",
            link(rerun.id, `its rerun ${rerun.id}`),
            ...stateBadges(rerun),
          ),
        ]
      : []),
    element(
      "div.columns",
      card("Job", pairs(facts)),
      card("Parameters", pairs(Object.entries(job.params ?? {}))),
    ),
    card("Attempts", attemptTable(job.attempts)),
  ];
}

/** @param {[string, string | undefined][]} entries */
const pairs = (entries) =>
  entries.length === 0
    ? muted("None.")
    : element(
        "dl",
        ...entries.flatMap(([name, value = ""]) => [
          element("dt.muted", name),
          element("dd", element("code", value)),
        ]),
      );

/** @param {Attempt[] | undefined} attempts */
const attemptTable = (attempts) =>
  table(attempts, "It has not started.", {
    "<Epoch": (attempt) => count(attempt.epoch),
    "<Machine": (attempt) => attempt.worker ?? "",
    "<Started": (attempt) => time(attempt.startedMs),
    ">Took": took,
    "<Outcome": (attempt) => stateBadge(word(attempt.outcome) || "running"),
    ">Exit code": (attempt) => exitCode(attempt),
    ">CPU": (attempt) => (number(attempt.cpuMs) ? duration(attempt.cpuMs) : ""),
    ">Memory": (attempt) => (attempt.peakMemoryMib ? `${count(attempt.peakMemoryMib)} MiB` : ""),
    Detail: (attempt) => (attempt.detail ? tail(element("pre", plain(attempt.detail))) : ""),
  });

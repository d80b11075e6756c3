// How a sweep stands, at a glance.

import { call } from "./api.js";
import { badge, bar, element, link, listAddress, muted } from "./dom.js";
import { count, counted, duration, number, time } from "./format.js";

/** @import { Sweep } from "./types.js" */

/** @type {Record<string, string>} */
const BLOCKS = {
  held: "held",
  after: "waits for other jobs",
  no_fit: "no machine fits",
  pool: "no such pool",
  braked: "the brake is on",
  server_memory: "a server lacks memory",
  server_disk: "a server lacks disk",
};

/** The counts by which its verdict goes. @param {Sweep} sweep */
export const standing = (sweep) => sweep.withReruns ?? sweep;

/** The list of the jobs that `standing` counts. @param {Sweep} sweep @param {string} [state] */
export const jobsAddress = ({ id, withReruns }, state) =>
  listAddress("jobs", { id, state, show: withReruns && "reruns" });

/** @param {Sweep} sweep */
export function progress(sweep) {
  const counts = standing(sweep);
  return bar(
    counts.total,
    ["good", number(counts.succeeded) - number(counts.skipped)],
    ["plain", counts.skipped],
    ["bad", number(counts.failed) - number(counts.waived)],
    ["warn", counts.waived],
    ["plain", counts.cancelled],
    ["busy", counts.running],
  );
}

/** Adds what `outlook` needs to know of its reruns. @param {Sweep} sweep @returns {Promise<Sweep>} */
export const judged = async (sweep) =>
  sweep.reruns?.length && !sweep.mayLackRuns && !sweep.queued && !sweep.running
    ? { ...sweep, withReruns: await call("query/count", { id: sweep.id, withReruns: true }) }
    : sweep;

/** How it ended, or whether it will make it. @param {Sweep} sweep */
export const outlook = (sweep) =>
  element("span.row", ...(sweep.queued || sweep.running ? prospect(sweep) : verdict(sweep)));

/** Green only if no job stands as failed, waived or not, and it ended in time. @param {Sweep} sweep */
function verdict(sweep) {
  if (sweep.mayLackRuns) {
    return [badge("may have lost runs", "warn")];
  }
  const counts = standing(sweep);
  const [skipped, waived] = [number(counts.skipped), number(counts.waived)];
  const [failed, cancelled] = [number(counts.failed) - waived, number(counts.cancelled)];
  const unfinished = number(counts.queued) + number(counts.running);
  const lateMs = number(sweep.outlook?.lateMs);
  const late =
    sweep.outlook?.pace === "PACE_OVERDUE" ? "overdue" : `ended ${duration(lateMs)} late`;
  const untested = sweep.skippedFailure || skipped >= number(counts.total);
  const passed = !failed && !waived && !cancelled && !unfinished && !untested;
  return [
    lateMs > 0 ? badge(late, "bad") : "",
    passed ? badge(skipped ? "passed" : "all passed", lateMs > 0 ? "plain" : "good") : "",
    failed ? badge(`${count(failed)} failed`, "bad") : "",
    sweep.skippedFailure ? badge("skipped a failed test", "bad") : "",
    waived ? badge(`${count(waived)} failed and waived`, "warn") : "",
    cancelled ? badge(`${count(cancelled)} cancelled`, "plain") : "",
    cancelled && sweep.cancelReason ? muted(sweep.cancelReason) : "",
    skipped ? badge(`${count(skipped)} skipped`, "plain") : "",
    unfinished ? badge(`${count(unfinished)} being rerun`, "plain") : "",
    sweep.withReruns ? muted("counting its reruns") : "",
  ];
}

/** @param {Sweep} sweep */
function prospect(sweep) {
  const { forecast } = sweep;
  const { pace, blockedBy, stragglers, worstStraggler = "" } = sweep.outlook ?? {};
  const hung = stragglers
    ? element(
        "span.row",
        badge(`${counted(stragglers, "job")} may be hung`, "warn"),
        link(worstStraggler),
      )
    : "";
  const deadlineMs = number(sweep.options?.deadlineMs);
  const sooner = stragglers
    ? " at best"
    : forecast?.fleetGrowing
      ? ", or sooner as the fleet grows"
      : "";
  const finish = forecast?.finishMs
    ? element("span", `ends about ${time(forecast.finishMs, "short")}${sooner}`)
    : blockedBy
      ? badge(BLOCKS[blockedBy] ?? "blocked", blockedBy === "after" ? "plain" : "warn")
      : muted(sweep.running ? "too early to tell" : "waiting");
  if (!deadlineMs) {
    return [hung, finish];
  }
  const due = muted(`due ${time(deadlineMs, "short")}`);
  if (pace === "PACE_OVERDUE") {
    return [badge("overdue", "bad"), hung, finish, due];
  }
  if (!forecast?.finishMs || pace === "PACE_STRAGGLING") {
    return [hung, finish, due];
  }
  const short = forecast.slotsShort
    ? `short by about ${counted(forecast.slotsShort, "slot")}`
    : "late";
  const open = number(forecast.earliestMs) <= deadlineMs && deadlineMs < number(forecast.latestMs);
  const doubt = open ? "probably " : "";
  return [
    pace === "PACE_ON_TRACK" ? badge(`${doubt}on track`, "good") : badge(doubt + short, "bad"),
    hung,
    finish,
    due,
  ];
}

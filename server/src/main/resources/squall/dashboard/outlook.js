// How a sweep stands, at a glance.

import { call } from "./api.js";
import { now } from "./clock.js";
import { badge, bar, element, muted } from "./dom.js";
import { count, duration, number, time } from "./format.js";

/** @import { Sweep } from "./types.js" */

/** @param {Sweep} sweep */
export const progress = (sweep) =>
  bar(
    sweep.total,
    ["good", number(sweep.succeeded) - number(sweep.skipped)],
    ["plain", sweep.skipped],
    ["bad", number(sweep.failed) - number(sweep.waived)],
    ["warn", sweep.waived],
    ["plain", sweep.cancelled],
    ["busy", sweep.running],
  );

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
  const counts = sweep.withReruns ?? sweep;
  const [skipped, waived] = [number(counts.skipped), number(counts.waived)];
  const [failed, cancelled] = [number(counts.failed) - waived, number(counts.cancelled)];
  const unfinished = number(counts.queued) + number(counts.running);
  const deadlineMs = number(sweep.options?.deadlineMs);
  const lateMs = deadlineMs ? number(sweep.usage?.lastResultMs) - deadlineMs : 0;
  const passed = !failed && !waived && !cancelled && !unfinished && skipped < number(counts.total);
  return [
    lateMs > 0 ? badge(`ended ${duration(lateMs)} late`, "bad") : "",
    passed ? badge(skipped ? "passed" : "all passed", lateMs > 0 ? "plain" : "good") : "",
    failed ? badge(`${count(failed)} failed`, "bad") : "",
    waived ? badge(`${count(waived)} failed and waived`, "warn") : "",
    cancelled ? badge(`${count(cancelled)} cancelled`, "plain") : "",
    skipped ? badge(`${count(skipped)} skipped`, "plain") : "",
    unfinished ? badge(`${count(unfinished)} being rerun`, "plain") : "",
    sweep.withReruns ? muted("counting its reruns") : "",
  ];
}

/** @param {Sweep} sweep */
function prospect(sweep) {
  const { forecast } = sweep;
  const deadlineMs = number(sweep.options?.deadlineMs);
  const sooner = forecast?.fleetGrowing ? ", or sooner as the fleet grows" : "";
  const finish = forecast?.finishMs
    ? element("span", `ends about ${time(forecast.finishMs, "short")}${sooner}`)
    : muted(sweep.running ? "too early to tell" : "waiting");
  if (!deadlineMs) {
    return [finish];
  }
  const due = muted(`due ${time(deadlineMs, "short")}`);
  if (deadlineMs < now()) {
    return [badge("overdue", "bad"), finish, due];
  }
  if (!forecast?.finishMs) {
    return [finish, due];
  }
  const short = forecast.slotsShort ? `short by about ${count(forecast.slotsShort)} slots` : "late";
  const open = number(forecast.earliestMs) <= deadlineMs && deadlineMs < number(forecast.latestMs);
  const doubt = open ? "probably " : "";
  return [
    forecast.onTrack ? badge(`${doubt}on track`, "good") : badge(doubt + short, "bad"),
    finish,
    due,
  ];
}

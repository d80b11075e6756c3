// How a sweep stands, at a glance.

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

/** How it ended, or whether it will make it. @param {Sweep} sweep */
export const outlook = (sweep) =>
  element("span.row", ...(sweep.queued || sweep.running ? prospect(sweep) : verdict(sweep)));

/** Green only if no job failed, waived or not, and it ended in time. @param {Sweep} sweep */
function verdict(sweep) {
  const [skipped, waived] = [number(sweep.skipped), number(sweep.waived)];
  const failed = number(sweep.failed) - waived;
  const deadlineMs = number(sweep.options?.deadlineMs);
  const lateMs = deadlineMs ? number(sweep.usage?.lastResultMs) - deadlineMs : 0;
  const passed = !sweep.failed && !sweep.cancelled && skipped < number(sweep.total);
  return [
    lateMs > 0 ? badge(`ended ${duration(lateMs)} late`, "bad") : "",
    passed ? badge(skipped ? "passed" : "all passed", lateMs > 0 ? "plain" : "good") : "",
    failed ? badge(`${count(failed)} failed`, "bad") : "",
    waived ? badge(`${count(waived)} failed and waived`, "warn") : "",
    sweep.cancelled ? badge(`${count(sweep.cancelled)} cancelled`, "plain") : "",
    skipped ? badge(`${count(skipped)} skipped`, "plain") : "",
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

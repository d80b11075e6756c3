import { now } from "./clock.js";

/** @import { Numeric } from "./types.js" */

const GROUPED = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });

/** @param {Numeric} value */
export const number = (value) => Number(value ?? 0);

/** @param {Numeric} value */
export const count = (value) => GROUPED.format(number(value));

/** @param {Numeric} value @param {string} noun */
export const counted = (value, noun) => `${count(value)} ${noun}${number(value) === 1 ? "" : "s"}`;

/** @param {Numeric} value */
export const hours = (value) => (number(value) < 100 ? number(value).toFixed(2) : count(value));

/** An amount of whatever currency the workers' prices are in. @param {Numeric} value */
export const cost = (value) =>
  number(value) >= 1000 ? count(Math.round(number(value))) : number(value).toFixed(2);

/** @param {number} value */
export const compact = (value) => COMPACT.format(value);

/** Never rounds up to 100%. @param {Numeric} part @param {Numeric} whole */
export const percent = (part, whole) =>
  `${number(whole) ? Math.floor((100 * number(part)) / number(whole)) : 0}%`;

/** @param {Numeric} ms */
export function duration(ms) {
  const seconds = Math.max(0, number(ms)) / 1000;
  if (seconds < 1) {
    return `${Math.round(seconds * 1000)} ms`;
  }
  if (seconds < 60) {
    return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  }
  const minutes = Math.floor(seconds / 60);
  return minutes < 60
    ? `${minutes} min ${Math.floor(seconds % 60)} s`
    : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/**
 * With the date only if it is not today's.
 * @param {Numeric} unixMs
 * @param {"medium" | "short"} timeStyle Whether with or without the seconds.
 */
export function time(unixMs, timeStyle = "medium") {
  const at = new Date(number(unixMs));
  const today = at.toDateString() === new Date(now()).toDateString();
  return at.toLocaleString([], {
    timeStyle,
    hourCycle: "h23",
    ...(!today && { dateStyle: "medium" }),
  });
}

/** JOB_STATE_QUEUED is "queued". @param {string | undefined} name */
export const word = (name) =>
  (name ?? "")
    .replace(/^(JOB_STATE|OUTCOME)_(UNSPECIFIED)?/, "")
    .toLowerCase()
    .replaceAll("_", " ");

/** Quoted as for a shell, so that it shows where each argument ends. @param {string[]} words */
export const commandLine = (words = []) =>
  words
    .map((one) => (/^[\w./:=@%+{}-]+$/.test(one) ? one : `'${one.replaceAll("'", "'\\''")}'`))
    .join(" ");

// Which jobs an action would reach, beyond what a count tells.

import { call, Refused, readPage } from "./api.js";
import { count, number, word } from "./format.js";

/** @import { Counts, Job, Selector, Sweep } from "./types.js" */

/** Their indexes fit in one request. */
const MOST_JOBS = 20_000;
const MOST_REQUESTS = 1000;

/** Each comes with its output. */
const MOST_FAILURES = 2000;

const TOO_MANY = `Jobs come and go in this state, and there are too many to name: over ${count(MOST_JOBS)}, or ${count(MOST_REQUESTS)} submissions. Narrow the filter, or use the command.`;

/** @param {string} key */
const isState = (key) => /^state$/i.test(key);

/** @param {Selector} selector @returns {Selector} */
export const inAnyState = ({ where = {}, whereNot = [], ...rest }) => ({
  ...rest,
  where: Object.fromEntries(Object.entries(where).filter(([key]) => !isState(key))),
  whereNot: whereNot.filter(({ key }) => !isState(key)),
});

/**
 * Nothing else about a job changes, and a sweep refuses a key that only others in its queue have.
 * @param {Selector} selector @returns {Selector}
 */
const onlyByState = ({ where = {}, whereNot = [] }) => ({
  where: Object.fromEntries(Object.entries(where).filter(([key]) => isState(key))),
  whereNot: whereNot.filter(({ key }) => isState(key)),
});

/** @param {Selector} selector */
export const isByState = ({ where = {}, whereNot = [] }) =>
  [...Object.keys(where), ...whereNot.map(({ key }) => key)].some(isState);

/**
 * The jobs that a selector has now, and selectors that can never have any other.
 * @param {Selector} selector
 * @returns {Promise<{ counts: Counts, parts: Selector[] }>}
 */
export async function pin(selector) {
  if (!isByState(selector) || (selector.id && (await hasEnded(selector)))) {
    return { counts: await call("query/count", selector), parts: [selector] };
  }
  const jobs = await list(selector, MOST_JOBS, true);
  /** @type {Map<string, string[]>} */
  const indexes = new Map();
  for (const job of jobs ?? []) {
    const [id = "", ...index] = job.id.split(":");
    indexes.set(id, indexes.get(id) ?? []);
    indexes.get(id)?.push(...index);
  }
  if (!jobs || indexes.size > MOST_REQUESTS) {
    throw new Refused(400, TOO_MANY);
  }
  /** @param {string} state */
  const those = (state) => jobs.filter((job) => word(job.state) === state).length;
  return {
    counts: { total: jobs.length, queued: those("queued"), running: those("running") },
    parts: Array.from(indexes, ([id, some]) => ({
      id,
      indexes: some.join(),
      ...onlyByState(selector),
    })),
  };
}

/** @param {Selector} selector */
async function hasEnded(selector) {
  /** @type {Counts} */
  const { queued, running } = await call("query/count", inAnyState(selector));
  return number(queued) + number(running) === 0;
}

/** A sweep's reruns, and theirs. @param {string} id @returns {Promise<Sweep[]>} */
export async function rerunsOf(id) {
  /** @param {string} one @returns {Promise<Sweep[]>} */
  async function family(one) {
    /** @type {Sweep} */
    const sweep = await call(`sweeps/${encodeURIComponent(one)}`);
    return [sweep, ...(await Promise.all((sweep.reruns ?? []).map(family))).flat()];
  }
  return id.startsWith("s") ? (await family(id.replace(/:.*/, ""))).slice(1) : [];
}

/**
 * The other failed runs of the selected tests, which their waiver covers too.
 * @param {Selector} selector
 * @returns {Promise<Job[] | undefined>} Nothing if there are too many to look at.
 */
export async function otherFailedRuns(selector) {
  const { id = "" } = selector;
  const reruns = await rerunsOf(id);
  if (reruns.length === 0) {
    return id ? [] : undefined;
  }
  const chosen = await list(onlyFailed(selector), MOST_FAILURES, false);
  if (!chosen?.length) {
    return chosen;
  }
  /** @param {Job} job */
  const test = ({ index, params = {} }) => JSON.stringify([index, Object.entries(params).sort()]);
  const [tests, ids] = [new Set(chosen.map(test)), new Set(chosen.map((job) => job.id))];
  const failed = {
    indexes: [...new Set(chosen.map((job) => number(job.index)))].join(),
    where: { state: "failed" },
    whereNot: [{ key: "state", value: "waived" }],
  };
  const sweeps = [id.replace(/:.*/, ""), ...reruns.map((rerun) => rerun.id)];
  const runs = await Promise.all(
    sweeps.map((one) => list({ id: one, ...failed }, MOST_FAILURES, false)),
  );
  return runs.includes(undefined)
    ? undefined
    : runs.flatMap((jobs = []) => jobs.filter((job) => tests.has(test(job)) && !ids.has(job.id)));
}

/** @param {Selector} selector @returns {Selector} */
export function onlyFailed(selector) {
  const value = ["queued", "running", "succeeded", "cancelled"].join();
  return { ...selector, whereNot: [...(selector.whereNot ?? []), { key: "state", value }] };
}

/** Nothing if they are more. @param {Selector} selector @param {number} most @param {boolean} brief */
async function list(selector, most, brief) {
  /** @type {Job[]} */
  const all = [];
  let token = "";
  do {
    const page = await readPage(most + 1 - all.length, token, async (pageSize, pageToken) => {
      /** @type {{ jobs?: Job[], nextPageToken?: string }} */
      const reply = await call("query/list", { selector, brief, pageSize, pageToken });
      return [reply.jobs, reply.nextPageToken];
    });
    all.push(...page.items);
    token = page.next;
  } while (token && all.length <= most);
  return all.length > most ? undefined : all;
}

// A sweep's jobs, or a queue's, with the filters of `squall list`.

import { actionBar } from "./actions.js";
import { call, Refused, readPage } from "./api.js";
import { choiceField, filters, paced, pager, textField } from "./controls.js";
import { element, fill, link, listing, showRefusal, table } from "./dom.js";
import { commandLine, count, counted, number, time } from "./format.js";
import { exitCode, ran, stateBadges } from "./job.js";

/** @import { Choices } from "./controls.js" */
/** @import { Counts, Job, Page } from "./types.js" */

const PAGE_SIZE = 25;

const STATES = /** @type {const} */ ([
  "queued",
  "held",
  "running",
  "succeeded",
  "flaky",
  "skipped",
  "failed",
  "waived",
  "cancelled",
  "finally_failed",
  "in_doubt",
]);

/** @param {Choices} choices @returns {Page} */
export function jobsPage(choices) {
  const { id, show, page = "" } = choices;
  const [found, counts] = [element("div"), element("p.muted")];
  const form = filters(choices, "Filter", {
    State: choiceField("state", { "": "any", ...Object.fromEntries(STATES.map((s) => [s, s])) }),
    Where: textField("where", id ? "firmware=4.2 suite!=slow" : "name=build TAG=VALUE"),
    ...(id
      ? {
          Indexes: textField("indexes", "1-100,250"),
          Show: choiceField("show", { "": "this sweep", reruns: "with its reruns" }),
        }
      : {
          Queue: textField("queue", "any"),
          Show: choiceField("show", { "": "all", single: "outside sweeps" }),
        }),
  });
  const actions = actionBar();
  async function update() {
    const selector = selectorOf(choices);
    const request = { selector, outsideSweeps: show === "single" };
    const { items, next } = await readPage(PAGE_SIZE, page, async (pageSize, pageToken) => {
      /** @type {{ jobs?: Job[], nextPageToken?: string }} */
      const reply = await call("query/list", { ...request, pageSize, pageToken });
      return [reply.jobs, reply.nextPageToken];
    });
    fill(found, jobTable(items, next ? "None so far." : "No job matches."), pager(choices, next));
    const sweep = { queue: items[0]?.spec?.queue, submitter: items[0]?.submittedBy };
    // No action can leave out a queue's sweeps, as this list may.
    actions.offer(request.outsideSweeps ? {} : id ? sweep : { queue: choices.queue }, selector);
    if (id) {
      fill(counts, tally(await call("query/count", selector)));
    }
  }
  return {
    elements: listing(
      id ? element("span", "Jobs of ", link(id)) : "Jobs",
      form,
      counts,
      actions.element,
      found,
    ),
    updates: [[5000, showRefusal(found, paced(update))]],
  };
}

/** `where` is words such as K=V and K!=V, quoted as for a shell. @param {Choices} choices */
function selectorOf({ id = "", queue = "", indexes = "", state, show, where = "" }) {
  const equal = new Map(state ? [["state", state]] : []);
  const whereNot = [];
  for (const word of where.match(/(?:"[^"]*"|'[^']*'|\S)+/g) ?? []) {
    const bare = word.replace(/"([^"]*)"|'([^']*)'/g, "$1$2");
    const [, key, not, value = ""] = /^([^=]+?)(!?)=(.*)$/.exec(bare) ?? [];
    if (!key) {
      throw new Refused(400, `${word} is not KEY=VALUE or KEY!=VALUE. Quote a value with spaces.`);
    } else if (not) {
      whereNot.push({ key, value });
    } else if (equal.has(key)) {
      throw new Refused(400, `The filter has the key ${key} twice.`);
    } else {
      equal.set(key, value);
    }
  }
  const withReruns = show === "reruns";
  return { id, queue, indexes, withReruns, where: Object.fromEntries(equal), whereNot };
}

/** @param {Counts} counts */
function tally(counts) {
  /** @param {(keyof Counts)[]} states */
  const present = (...states) =>
    states.filter((state) => number(counts[state])).map((s) => `${count(counts[s])} ${s}`);
  /** @param {keyof Counts} state @param {(keyof Counts)[]} parts */
  const withParts = (state, ...parts) =>
    present(state).map((whole) =>
      present(...parts).length ? `${whole} (${present(...parts).join(", ")})` : whole,
    );
  const states = [
    ...withParts("queued", "held"),
    ...withParts("running"),
    ...withParts("succeeded", "flaky", "skipped"),
    ...withParts("failed", "waived"),
    ...withParts("cancelled"),
  ];
  return states.length ? `${counted(counts.total, "job")}: ${states.join(", ")}.` : "";
}

/** @param {Job[]} jobs @param {string} ifEmpty */
const jobTable = (jobs, ifEmpty) =>
  table(jobs, ifEmpty, {
    Job: (job) => link(job.id),
    "<State": (job) => element("span.row", ...stateBadges(job)),
    What: (job) => element("code.clipped", title(job)),
    "<Machine": (job) => job.result?.ranOn ?? job.attempts?.at(-1)?.worker ?? "",
    "<Submitted": (job) => time(job.submittedMs, "short"),
    ">Ran": ran,
    ">Exit code": (job) => exitCode(job.result),
  });

/** @param {Job} job */
function title({ params = {}, spec, index }) {
  const pairs = Object.entries(params).map(([key, value]) => `${key}=${value}`);
  return pairs.join(" ") || (index === undefined && spec?.name) || commandLine(spec?.command);
}

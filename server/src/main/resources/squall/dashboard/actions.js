// What whoever is on duty can do to the jobs of a page.

import { call, withQuery } from "./api.js";
import { confirmation } from "./confirmation.js";
import { element, link } from "./dom.js";
import { count, counted, number } from "./format.js";
import { inAnyState, isByState, onlyFailed, otherFailedRuns, pin, rerunsOf } from "./reach.js";
import { plain } from "./terminal.js";
import { mayActOn } from "./viewer.js";

/** @import { Action, Counts, Job, Numeric, Queues, Selector, Sweep } from "./types.js" */

const OTHER_RUNS_SHOWN = 5;

/** @param {string} verb @param {object[]} requests */
async function changed(verb, requests) {
  let sum = 0;
  for (const request of requests) {
    /** @type {{ changed?: Numeric }} */
    const reply = await call("actions", { ...request, verb });
    sum += number(reply.changed);
  }
  return sum;
}

/** @param {string} verb @param {string} done @returns {Action["send"]} */
const act = (verb, done) => async (requests) => [
  `${done} ${counted(await changed(verb, requests), "job")}.`,
];

/**
 * The servers' count includes running jobs, whose hold no list shows. So this gives what lists do.
 * @param {string} verb @param {string} done @returns {Action["send"]}
 */
const actOnHolds = (verb, done) => async (requests, selector, asked) => {
  const most = await changed(verb, requests);
  /** @type {Counts} */
  const { held, total } = await call("query/count", inAnyState(selector));
  return [
    `${done} ${counted(Math.min(most, asked), "job")}. `,
    `${count(held)} of ${counted(total, "job")} ${number(held) === 1 ? "is" : "are"} held now.`,
  ];
};

/** A sweep's tiles may count its reruns, which have buttons of their own. @param {Selector} selector */
async function unfinishedReruns({ id = "" }) {
  const busy = id.includes(":") ? [] : (await rerunsOf(id)).filter((it) => it.queued || it.running);
  return busy.flatMap((rerun) => [
    ` This leaves out the ${counted(number(rerun.queued) + number(rerun.running), "unfinished job")} of `,
    link(rerun.id, `its rerun ${rerun.id}`),
    ".",
  ]);
}

/** Only a release of the whole queue ends its hold. @param {Selector} selector @param {string} name */
async function staysHeld(selector, name) {
  /** @type {Queues} */
  const { queues = [] } = await call(withQuery("queues", { name }));
  return !isWholeQueue(selector) && queues.some((queue) => queue.held);
}

/** @param {Job[] | undefined} runs */
function alsoWaived(runs) {
  if (!runs) {
    return [" Any other failed run of the same tests is waived too."];
  }
  /** @param {Job} job */
  const why = ({ result }) =>
    plain(result?.output ?? "")
      .trim()
      .split("\n")
      .at(-1) || `exit ${number(result?.exitCode)}`;
  const shown = runs.slice(0, OTHER_RUNS_SHOWN);
  return runs.length === 0
    ? []
    : [
        ` It also waives ${counted(runs.length, "other failed run")} of the same tests:`,
        ...shown.map((job) => element("span.row", link(job.id), element("code.clipped", why(job)))),
        runs.length > shown.length ? `and ${count(runs.length - shown.length)} more.` : "",
      ];
}

/** @param {Selector} selector */
const isWholeQueue = ({ id, where = {}, whereNot = [] }) =>
  !id && Object.keys(where).length + whereNot.length === 0;

/** Only a waiver reaches into a sweep's reruns. @param {Selector} selector */
const withoutReruns = (selector) => (selector.withReruns ? undefined : selector);

/** @type {Action[]} */
const ACTIONS = [
  {
    name: "Hold",
    select: withoutReruns,
    reversible: true,
    async look(selector) {
      /** @type {Counts} */
      const { queued, held } = await call("query/count", selector);
      const effect = [
        "Queued jobs will not start. Running ones go on, and are held if they come back.",
        isWholeQueue(selector) ? " Jobs that join the queue later are held too." : "",
        ...(await unfinishedReruns(selector)),
      ];
      return { jobs: number(queued) - number(held), effect };
    },
    send: actOnHolds("VERB_HOLD", "Held"),
  },
  {
    name: "Release",
    select: withoutReruns,
    reversible: true,
    async look(selector, queue) {
      if (await staysHeld(selector, queue)) {
        return { jobs: 0, effect: [`The whole queue ${queue} is held. Release that instead.`] };
      }
      /** @type {Counts} */
      const { held } = await call("query/count", selector);
      const effect = "They may start again. Running jobs lose their hold too.";
      return { jobs: number(held), effect: [effect, ...(await unfinishedReruns(selector))] };
    },
    send: actOnHolds("VERB_RELEASE", "Released"),
  },
  {
    name: "Cancel",
    select: withoutReruns,
    async look(selector) {
      const { counts, parts } = await pin(selector);
      const grows = !selector.id && !isByState(selector);
      const effect = [
        "Running jobs are stopped. ",
        grows ? "So are those that join the queue before you confirm. " : "",
        "It cannot be undone.",
        ...(await unfinishedReruns(selector)),
      ];
      return { jobs: number(counts.queued) + number(counts.running), effect, parts };
    },
    send: act("VERB_CANCEL", "Cancelled"),
  },
  {
    name: "Rerun",
    select: (selector) => withoutReruns(selector) && toRerun(selector),
    async look(selector) {
      const { counts, parts } = await pin(selector);
      /** @type {Sweep} */
      const { reruns = [] } = await call(`sweeps/${encodeURIComponent(selector.id ?? "")}`);
      const last = reruns.at(-1);
      const again = " They include jobs that have passed since. For what failed again, go to ";
      const effect = [
        "They become a new sweep, and the old results stay.",
        ...(last ? [again, link(last, `its last rerun, ${last}`), "."] : []),
      ];
      return { jobs: number(counts.total), effect, parts };
    },
    send: async ([request]) => {
      /** @type {{ id: string, total?: Numeric }} */
      const { id, total } = await call("reruns", request);
      return [`Rerunning ${counted(total, "job")} as `, link(id), "."];
    },
  },
  {
    name: "Waive",
    select: (selector) => selector,
    changesVerdict: true,
    async look(selector) {
      const { whereNot = [] } = inAnyState(selector);
      /** @type {Counts & { reruns?: number }} */
      const withWaived = await call("query/count", { ...selector, whereNot });
      /** @type {Counts} */
      const { failed, waived } = await call("query/count", selector);
      const others = await otherFailedRuns(selector);
      return {
        jobs: number(failed) - number(waived),
        // A job that passed would stand for its reruns' failures, which are not shown.
        parts: [onlyFailed(selector)],
        effect: [
          "They stay failed, but pass the gate. Reports give your name and reason. It cannot be undone.",
          ...alsoWaived(others),
        ],
        // It changes with each new failure, even one that takes the place of a waived or rerun job.
        failures: `${withWaived.failed} ${withWaived.reruns} ${others?.map((job) => job.id)}`,
      };
    },
    send: act("VERB_WAIVE", "Waived"),
  },
];

/**
 * Unless a state is named, the failures with no waiver, since none would cover a new failure.
 * @param {Selector} selector
 * @returns {Selector | undefined}
 */
function toRerun({ id = "", indexes = "", where = {}, whereNot = [] }) {
  const [sweep = "", index = indexes] = id.split(":");
  const unwaived = where.state ? [] : [{ key: "state", value: "waived" }];
  const filter = { where: { state: "failed", ...where }, whereNot: [...whereNot, ...unwaived] };
  return sweep.startsWith("s") ? { id: sweep, indexes: index, ...filter } : undefined;
}

/** A row of buttons. It is hidden until `offer` names jobs on which the viewer may act. */
export function actionBar() {
  const buttons = new Map(ACTIONS.map((action) => [action, element("button", `${action.name}…`)]));
  const bar = Object.assign(element("div.row.actions", ...buttons.values()), { hidden: true });
  return {
    element: bar,

    /**
     * @param {string | undefined} queue The one that the jobs are in.
     * @param {Selector[]} selectors Each action takes the first that it can.
     */
    offer(queue, ...selectors) {
      bar.hidden = !queue || !mayActOn(queue);
      for (const [action, button] of buttons) {
        const selector = selectors.map(action.select).find(Boolean);
        button.hidden = !selector;
        button.onclick = selector ? () => confirmation(action, selector, queue ?? "", bar) : null;
      }
    },
  };
}

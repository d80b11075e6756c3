// What whoever is on duty can do to the jobs of a page.

import { call } from "./api.js";
import { confirmation } from "./confirmation.js";
import { element, link } from "./dom.js";
import { counted, number } from "./format.js";
import { mayActOn } from "./viewer.js";

/** @import { Action, Counts, Numeric, Selector, Sweep } from "./types.js" */

/** @param {string} verb @param {string} done @returns {Action["send"]} */
const act = (verb, done) => async (request) => {
  /** @type {{ changed?: Numeric }} */
  const { changed } = await call("actions", { ...request, verb });
  return [`${done} ${counted(changed, "job")}.`];
};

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
    touches: ({ queued, held, running }) => number(queued) - number(held) + number(running),
    reversible: true,
    effect: async (selector) => [
      "Queued jobs will not start. Running ones go on, and are held if they come back.",
      isWholeQueue(selector) ? " Jobs that join the queue later are held too." : "",
    ],
    send: act("VERB_HOLD", "Held"),
  },
  {
    name: "Release",
    select: withoutReruns,
    touches: ({ held }) => number(held),
    reversible: true,
    effect: async () => ["They may start again. Running jobs lose their hold too."],
    send: act("VERB_RELEASE", "Released"),
  },
  {
    name: "Cancel",
    select: withoutReruns,
    touches: ({ queued, running }) => number(queued) + number(running),
    effect: async ({ id }) => [
      "Running jobs are stopped. ",
      id ? "" : "So are those that join the queue before you confirm. ",
      "It cannot be undone.",
    ],
    send: act("VERB_CANCEL", "Cancelled"),
  },
  {
    name: "Rerun",
    select: (selector) => withoutReruns(selector) && toRerun(selector),
    touches: ({ total }) => number(total),
    effect: async ({ id = "" }) => {
      /** @type {Sweep} */
      const { reruns = [] } = await call(`sweeps/${encodeURIComponent(id)}`);
      const last = reruns.at(-1);
      const again = " They include jobs that have passed since. For what failed again, go to ";
      return [
        "They become a new sweep, and the old results stay.",
        ...(last ? [again, link(last, `its last rerun, ${last}`), "."] : []),
      ];
    },
    send: async (request) => {
      /** @type {{ id: string, total?: Numeric }} */
      const { id, total } = await call("reruns", request);
      return [`Rerunning ${counted(total, "job")} as `, link(id), "."];
    },
  },
  {
    name: "Waive",
    select: (selector) => selector,
    touches: ({ failed, waived }) => number(failed) - number(waived),
    changesVerdict: true,
    effect: async () => [
      "They stay failed, but pass the gate. Reports give your name and reason. It cannot be undone.",
      " Failed runs of the same tests in reruns are waived too, so the total may be higher.",
    ],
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
        button.onclick = selector ? () => confirmation(action, selector, bar) : null;
      }
    },
  };
}

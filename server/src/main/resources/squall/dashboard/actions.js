// What whoever is on duty can do to the jobs of a page.

import { call, withQuery } from "./api.js";
import { confirmation } from "./confirmation.js";
import { element, link } from "./dom.js";
import { count, counted, number } from "./format.js";
import { plain } from "./terminal.js";
import { isHeldToOwnJobs, mayActOn } from "./viewer.js";

/** @import { Action, Counts, Job, Numeric, Origin, Preview, Queues, Reach, Selector, Sweep } from "./types.js" */

/**
 * Has the servers count what an action would change. Its request can then change nothing else.
 * @param {string | undefined} verb None for a rerun. @param {Selector} selector
 */
async function preview(verb, selector) {
  /** @type {Preview} */
  const reply = await call("query/preview", { verb, selector });
  return { reply, jobs: number(reply.jobs), request: { verb, selector, preview: reply.preview } };
}

/** @param {string} done @returns {Action["send"]} */
const act = (done) => async (request, shown) => {
  /** @type {{ changed?: Numeric }} */
  const reply = await call("actions", request);
  const changed = number(reply.changed);
  return [`${done} ${counted(changed, "job")}.`, leftOut(request, shown - changed)];
};

/** @param {Reach["request"]} request @param {number} jobs */
const leftOut = (request, jobs) =>
  request.preview && jobs > 0
    ? ` The other ${count(jobs)} had changed since you were asked, and ${jobs === 1 ? "was" : "were"} left alone.`
    : "";

/** A sweep's reruns, and theirs. @param {string} id @returns {Promise<Sweep[]>} */
async function rerunsOf(id) {
  /** @param {string} one @returns {Promise<Sweep[]>} */
  async function family(one) {
    /** @type {Sweep} */
    const sweep = await call(`sweeps/${encodeURIComponent(one)}`);
    return [sweep, ...(await Promise.all((sweep.reruns ?? []).map(family))).flat()];
  }
  return id.startsWith("s") ? (await family(id)).slice(1) : [];
}

/** A sweep's tiles may count its reruns, which have buttons of their own. @param {Selector} selector */
async function unfinishedReruns({ id = "" }) {
  const busy = id.includes(":") ? [] : (await rerunsOf(id)).filter((it) => it.queued || it.running);
  return busy.flatMap((rerun) => [
    ` This leaves out the ${counted(number(rerun.queued) + number(rerun.running), "unfinished job")} of `,
    link(rerun.id, `its rerun ${rerun.id}`),
    ".",
  ]);
}

/** @param {string} name */
async function isHeld(name) {
  /** @type {Queues} */
  const { queues = [] } = await call(withQuery("queues", { name }));
  return queues.some((queue) => queue.held);
}

/** @param {Preview} reply */
async function otherRuns({ otherRuns: all, otherRunIds: ids = [] }) {
  if (ids.length === 0) {
    return [];
  }
  /** @type {{ jobs: Job[] }} */
  const { jobs } = await call("query/jobs", { ids });
  /** @param {Job} job */
  const why = ({ result }) =>
    plain(result?.output ?? "")
      .trim()
      .split("\n")
      .at(-1) ?? "";
  return [
    ` They include ${counted(all, "other failed run")} of the same tests:`,
    ...jobs.map((job) => element("span.row", link(job.id), element("code.clipped", why(job)))),
    number(all) > ids.length ? `and ${count(number(all) - ids.length)} more.` : "",
  ];
}

/** A job that passed would stand for its reruns' failures, which are not shown. @param {Selector} selector */
function onlyFailed(selector) {
  const value = ["queued", "running", "succeeded", "cancelled"].join();
  return { ...selector, whereNot: [...(selector.whereNot ?? []), { key: "state", value }] };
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
    async look(selector, queue) {
      const effect =
        "Queued jobs will not start. Running ones go on, and are held if they come back.";
      if (isWholeQueue(selector) && !isHeldToOwnJobs(queue)) {
        /** @type {Counts} */
        const { queued } = await call("query/count", selector);
        return {
          subject: `the queue ${queue}`,
          jobs: number(queued),
          effect: [
            effect,
            ` It has ${counted(queued, "queued job")} now, and those that join it later are held too.`,
          ],
          request: { verb: "VERB_HOLD", selector },
        };
      }
      const reach = await preview("VERB_HOLD", selector);
      return { ...reach, effect: [effect, ...(await unfinishedReruns(selector))] };
    },
    send: act("Held"),
  },
  {
    name: "Release",
    select: withoutReruns,
    async look(selector, queue) {
      const effect = "They may start again. Running jobs lose their hold too.";
      const request = { verb: "VERB_RELEASE", selector };
      if (!(await isHeld(queue))) {
        const reach = await preview("VERB_RELEASE", selector);
        return { ...reach, effect: [effect, ...(await unfinishedReruns(selector))] };
      }
      if (!isWholeQueue(selector) || isHeldToOwnJobs(queue)) {
        return {
          jobs: 0,
          effect: [`The whole queue ${queue} is held. Release that instead.`],
          request,
        };
      }
      /** @type {Counts} */
      const { held } = await call("query/count", selector);
      return {
        subject: `the queue ${queue}`,
        jobs: number(held),
        effect: [`This ends every hold in it. It has ${counted(held, "held job")} now.`],
        request,
      };
    },
    send: act("Released"),
  },
  {
    name: "Requeue",
    select: withoutReruns,
    option: { field: "elsewhere", label: "Run them on other machines" },
    async look(selector) {
      const reach = await preview("VERB_REQUEUE", selector);
      const effect =
        "These running jobs save if they can, and go to the head of their line. Work that they have not saved is lost. It uses no retry.";
      return { ...reach, effect: [effect, ...(await unfinishedReruns(selector))] };
    },
    send: act("Requeued"),
  },
  {
    name: "Fail",
    select: withoutReruns,
    needsReason: true,
    async look(selector) {
      const reach = await preview("VERB_FAIL", selector);
      const effect =
        "Only running jobs. They end as failed, with their logs and outputs and with no retry. Their results give your name and reason. It cannot be undone.";
      return { ...reach, effect: [effect] };
    },
    send: act("Failed"),
  },
  {
    name: "Cancel",
    select: withoutReruns,
    async look(selector) {
      const reach = await preview("VERB_CANCEL", selector);
      const effect = "Running jobs are stopped. It cannot be undone.";
      return { ...reach, effect: [effect, ...(await unfinishedReruns(selector))] };
    },
    send: act("Cancelled"),
  },
  {
    name: "Rerun",
    select: (selector) => withoutReruns(selector) && toRerun(selector),
    async look(selector) {
      const reach = await preview(undefined, selector);
      /** @type {Sweep} */
      const { reruns = [] } = await call(`sweeps/${encodeURIComponent(selector.id ?? "")}`);
      const last = reruns.at(-1);
      const again = " They include jobs that have passed since. For what failed again, go to ";
      const effect = [
        "They become a new sweep, and the old results stay.",
        ...(last ? [again, link(last, `its last rerun, ${last}`), "."] : []),
      ];
      return { ...reach, effect };
    },
    send: async (request, shown) => {
      /** @type {{ id: string, total?: Numeric }} */
      const { id, total } = await call("reruns", request);
      const others = leftOut(request, shown - number(total));
      return [`Rerunning ${counted(total, "job")} as `, link(id), ".", others];
    },
  },
  {
    name: "Waive",
    right: "RIGHT_WAIVE",
    select: (selector) => selector,
    needsReason: true,
    async look(selector) {
      const reach = await preview("VERB_WAIVE", onlyFailed(selector));
      const effect =
        "They stay failed, but pass the gate. No later failure is waived. Reports give your name and reason. It cannot be undone.";
      return { ...reach, effect: [effect, ...(await otherRuns(reach.reply))] };
    },
    send: act("Waived"),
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
     * @param {Origin} jobs
     * @param {Selector[]} selectors Each action takes the first that it can.
     */
    offer(jobs, ...selectors) {
      const queue = jobs.queue ?? "";
      bar.hidden = !ACTIONS.some(({ right }) => mayActOn(jobs, right));
      for (const [action, button] of buttons) {
        const selector = mayActOn(jobs, action.right) && selectors.map(action.select).find(Boolean);
        button.hidden = !selector;
        button.onclick = selector ? () => confirmation(action, selector, queue, bar) : null;
      }
    },
  };
}

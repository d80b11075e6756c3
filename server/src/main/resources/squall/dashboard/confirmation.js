// The dialog that says how many jobs an action touches, and takes it once the viewer agrees.

import { call, Refused } from "./api.js";
import { textField } from "./controls.js";
import { alerts, element, fill, muted } from "./dom.js";
import { commandLine, counted } from "./format.js";

/** @import { Action, Counts, Selector } from "./types.js" */

const UNANSWERED = "The server did not answer. Try again: nothing will be done twice.";
const CHANGED = "The failures have changed meanwhile. Look at them first.";

/** @param {Action} action @param {Selector} selector @param {HTMLElement} beside It goes with that element's page. */
export function confirmation(action, selector, beside) {
  const [question, effect] = [element("h2", "Counting…"), element("p")];
  const outcome = element("output.stack");
  const reason = Object.assign(textField("reason", "Known bug 4711"), { required: true });
  const fields = action.changesVerdict ? element("label", muted("Reason"), reason) : element("div");
  const agree = Object.assign(document.createElement("button"), { textContent: action.name });
  const back = Object.assign(element("button", "Close"), { type: "button", autofocus: true });
  const form = element("form.stack", question, element("code", describe(selector)), effect);
  form.append(fields, outcome, element("div.row", agree, back));
  const dialog = Object.assign(document.createElement("dialog"), { ariaLabel: action.name });

  /**
   * What the viewer was last asked about. Each try sends the same, and so gets the first answer.
   * @type {{ jobs: number, failures: string, key: string, beforeCursor?: string } | undefined}
   */
  let shown;

  const failuresNow = async () => (action.changesVerdict ? failuresMark(selector) : "");

  async function ask() {
    const failures = await failuresNow();
    const jobs = action.touches(await call("query/count", selector));
    fill(effect, ...(await action.effect(selector)));
    fill(question, `${action.name} ${counted(jobs, "job")}?`);
    shown = { jobs, failures, key: crypto.getRandomValues(new Uint32Array(4)).join("-") };
  }

  async function take() {
    if (shown && action.changesVerdict) {
      // The recount sees each failure up to here, and the servers leave out the later ones.
      shown.beforeCursor ??= (await call("query/follow", { fromNow: true, brief: true })).cursor;
    }
    if (!shown || shown.failures !== (await failuresNow())) {
      fill(outcome, ...alerts(shown ? [CHANGED] : []));
      return ask();
    }
    const { key, beforeCursor } = shown;
    const waiver = action.changesVerdict && { reason: reason.value, beforeCursor };
    const request = { key, selector, ...waiver };
    fill(outcome, element("p", ...(await action.send(request))));
    for (const spent of [question, effect, fields, agree]) {
      spent.remove();
    }
    back.focus();
  }

  /** @param {() => Promise<void>} step */
  async function attempt(step) {
    agree.disabled = true;
    fill(outcome);
    await step().catch((failure) =>
      fill(outcome, ...alerts([failure instanceof Refused ? failure.message : UNANSWERED])),
    );
    agree.disabled = shown?.jobs === 0 && !action.reversible;
  }

  form.onsubmit = (event) => {
    event.preventDefault();
    void attempt(take);
  };
  back.onclick = () => dialog.close();
  dialog.onclose = () => dialog.remove();
  dialog.append(form);
  beside.closest("#page")?.append(dialog);
  dialog.showModal();
  void attempt(ask);
}

/**
 * It changes with each new failure, even one that takes the place of a waived or rerun job.
 * @param {Selector} selector
 */
async function failuresMark({ whereNot = [], ...rest }) {
  const withWaived = { ...rest, whereNot: whereNot.filter(({ key }) => !/^state$/i.test(key)) };
  /** @type {Counts & { reruns?: number }} */
  const { failed, reruns } = await call("query/count", withWaived);
  return `${failed} ${reruns}`;
}

/** In the words of the command line. @param {Selector} selector */
const describe = ({ id, queue, indexes, withReruns, where = {}, whereNot = [] }) =>
  commandLine([
    ...(id ? [indexes ? `${id}:${indexes}` : id] : []),
    ...(queue ? ["--queue", queue] : []),
    ...Object.entries(where).flatMap(([key, value]) => ["--where", `${key}=${value}`]),
    ...whereNot.flatMap(({ key, value }) => ["--where", `${key}!=${value}`]),
    ...(withReruns ? ["--with-reruns"] : []),
  ]);

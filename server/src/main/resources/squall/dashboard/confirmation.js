// The dialog that says how many jobs an action touches, and takes it once the viewer agrees.

import { call, Refused } from "./api.js";
import { textField } from "./controls.js";
import { alerts, element, fill, muted } from "./dom.js";
import { commandLine, counted } from "./format.js";

/** @import { Action, Selector } from "./types.js" */

const UNANSWERED = "The server did not answer. Try again: nothing will be done twice.";

/** @param {Action} action @param {Selector} selector @param {HTMLElement} beside It goes with that element's page. */
export function confirmation(action, selector, beside) {
  // One key for all tries, so that a repeat gets the first answer.
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const [question, effect] = [element("h2", "Counting…"), element("p")];
  const outcome = element("output.stack");
  const reason = Object.assign(textField("reason", "Known bug 4711"), { required: true });
  const fields = action.changesVerdict ? element("label", muted("Reason"), reason) : element("div");
  const agree = Object.assign(document.createElement("button"), { textContent: action.name });
  const back = Object.assign(element("button", "Close"), { type: "button", autofocus: true });
  const form = element("form.stack", question, element("code", describe(selector)), effect);
  form.append(fields, outcome, element("div.row", agree, back));
  const dialog = Object.assign(document.createElement("dialog"), { ariaLabel: action.name });

  /** The number that the viewer has been shown. @type {number | undefined} */
  let shown;

  const recount = async () => action.touches(await call("query/count", selector));

  /** @param {number} jobs */
  async function ask(jobs) {
    fill(effect, ...(await action.effect(selector)));
    fill(question, `${action.name} ${counted(jobs, "job")}?`);
    shown = jobs;
  }

  async function take() {
    const jobs = shown === undefined || action.changesVerdict ? await recount() : shown;
    if (shown === undefined || jobs > shown) {
      fill(
        outcome,
        ...alerts(shown ? ["More jobs have failed meanwhile. Look at them first."] : []),
      );
      return ask(jobs);
    }
    const request = { key, selector, ...(action.changesVerdict && { reason: reason.value }) };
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
    agree.disabled = shown === 0 && !action.reversible;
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
  void attempt(async () => ask(await recount()));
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

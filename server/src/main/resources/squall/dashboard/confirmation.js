// The dialog that says how many jobs an action touches, and takes it once the viewer agrees.

import { Refused } from "./api.js";
import { textField } from "./controls.js";
import { alerts, element, fill, muted } from "./dom.js";
import { commandLine, counted } from "./format.js";

/** @import { Action, Reach, Selector } from "./types.js" */

const UNANSWERED = "The server did not answer. Try again: nothing will be done twice.";

/**
 * @param {Action} action @param {Selector} selector @param {string} queue
 * @param {HTMLElement} beside It goes with that element's page.
 */
export function confirmation(action, selector, queue, beside) {
  const [question, effect] = [element("h2"), element("p")];
  const outcome = element("output.stack");
  const reason = Object.assign(textField("reason", "Known bug 4711"), { required: true });
  const fields = action.needsReason ? element("label", muted("Reason"), reason) : element("div");
  const option = Object.assign(document.createElement("input"), { type: "checkbox" });
  if (action.option) {
    fields.append(element("label.row", option, action.option.label));
  }
  const agree = Object.assign(document.createElement("button"), { textContent: action.name });
  const back = Object.assign(element("button", "Close"), { type: "button", autofocus: true });
  const form = element("form.stack", question, element("code", describe(selector)), effect);
  form.append(fields, outcome, element("div.row", agree, back));
  const dialog = Object.assign(document.createElement("dialog"), { ariaLabel: action.name });

  /** What the viewer was asked about. @type {Reach | undefined} */
  let shown;

  /** Each try sends the same, and so gets the first answer. */
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");

  async function ask() {
    fill(question, "Counting…");
    shown = await action.look(selector, queue).catch((failure) => {
      fill(question, `${action.name}: the jobs could not be counted`);
      throw failure;
    });
    fill(effect, ...shown.effect);
    fill(question, `${action.name} ${shown.subject ?? counted(shown.jobs, "job")}?`);
  }

  async function take() {
    if (!shown) {
      return ask();
    }
    const chosen = action.option && { [action.option.field]: option.checked };
    const request = {
      ...shown.request,
      ...chosen,
      key,
      ...(action.needsReason && { reason: reason.value }),
    };
    fill(outcome, element("p", ...(await action.send(request, shown.jobs))));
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
    agree.disabled = shown?.jobs === 0 && !shown.subject;
  }

  form.onsubmit = (event) => {
    event.preventDefault();
    void attempt(take);
  };
  // After a confirmation this button moves under the pointer, where a double click would hit it.
  back.onclick = (event) => event.detail > 1 || dialog.close();
  dialog.onclose = () => dialog.remove();
  dialog.append(form);
  beside.closest("#page")?.append(dialog);
  dialog.showModal();
  void attempt(ask);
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

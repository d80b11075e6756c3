// Filters and paging. What they choose is in the address, so it can be bookmarked and gone back to.

import { withQuery } from "./api.js";
import { anchor, element, muted } from "./dom.js";

/** @typedef {Record<string, string>} Choices */
/** @typedef {HTMLInputElement | HTMLSelectElement} Field */

const QUICK_MS = 250;
const MOST_PERIODS = 12;

/** Which page came before each that was reached by "Next". @type {Map<string, string>} */
const previous = new Map();

/** @param {Choices} choices */
const here = (choices) => withQuery(location.hash.split("?")[0] ?? "", choices);

/** @param {string} name @param {string} placeholder */
export const textField = (name, placeholder) =>
  Object.assign(document.createElement("input"), { name, placeholder, autocomplete: "off" });

/** @param {string} name @param {Record<string, string>} labels By value. */
export function choiceField(name, labels) {
  const select = Object.assign(document.createElement("select"), { name });
  select.append(...Object.entries(labels).map(([value, label]) => new Option(label, value)));
  select.onchange = () => select.form?.requestSubmit();
  return select;
}

/** @param {Choices} choices @param {string} action @param {Record<string, Field>} fields By label. */
export function filters(choices, action, fields) {
  const form = element("form.filters");
  for (const [label, field] of Object.entries(fields)) {
    field.value = choices[field.name] ?? "";
    form.append(element("label", muted(label), field));
  }
  form.append(Object.assign(element("button", action), { name: "apply" }));
  form.onsubmit = (event) => {
    event.preventDefault();
    const chosen = Object.values(fields).map((field) => [field.name, field.value.trim()]);
    const before = location.hash;
    location.hash = here({ ...choices, ...Object.fromEntries(chosen), page: "" });
    history.replaceState({ scrollY }, "");
    if (location.hash === before) {
      dispatchEvent(new HashChangeEvent("hashchange"));
    }
  };
  return form;
}

/**
 * A filter may read every job or sweep, so a list that takes long is repeated less often.
 * @param {() => Promise<void>} update
 */
export function paced(update) {
  let lastTookMs = 0;
  return async () => {
    const beganMs = performance.now();
    await update();
    // One slow call may be the server's doing, and not the filter's.
    const tookMs = performance.now() - beganMs;
    const periods = Math.min(MOST_PERIODS, Math.max(1, Math.min(tookMs, lastTookMs) / QUICK_MS));
    lastTookMs = tookMs;
    return periods;
  };
}

/** @param {Choices} choices @param {string} next The next page's token. @param {string} [note] */
export function pager(choices, next, note = "") {
  const { page = "" } = choices;
  const before = previous.get(here(choices));
  if (next) {
    previous.set(here({ ...choices, page: next }), page);
  }
  /** @param {string} token @param {string} text */
  const to = (token, text) => anchor(here({ ...choices, page: token }), text);
  return element(
    "div.row.pager",
    muted(note),
    page && before !== "" ? to("", "First") : "",
    page && before !== undefined ? to(before, "Previous") : "",
    next ? to(next, "Next") : "",
  );
}

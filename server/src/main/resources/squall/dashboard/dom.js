// Every element is made here, from nodes and strings. A string is always text, never markup.

import { Refused, withQuery } from "./api.js";
import { count, number } from "./format.js";
import { keepingFocus } from "./place.js";

/** @import { Numeric, Update } from "./types.js" */
/** @typedef {Node | string} Content */
/** @typedef {"good" | "bad" | "busy" | "warn" | "plain"} Tone */

const PERIODS_AFTER_REFUSAL = 60;

/** @param {string} tagAndClasses Such as "div.card". @param {Content[]} children */
export function element(tagAndClasses, ...children) {
  const [tag = "div", ...classes] = tagAndClasses.split(".");
  const made = document.createElement(tag);
  made.classList.add(...classes);
  made.append(...children.filter((child) => child !== ""));
  return made;
}

/** Changes only what differs, so that the reader keeps selection, scroll and focus. @param {HTMLElement} slot @param {Content[]} children */
export function fill(slot, ...children) {
  const fresh = element("div", ...children);
  keepingFocus(slot, () => matchChildren(slot, fresh));
}

/** @param {Node} shown @param {Node} fresh It is taken apart. */
function matchChildren(shown, fresh) {
  const old = [...shown.childNodes];
  for (const node of [...fresh.childNodes]) {
    const before = old.shift();
    if (!before) {
      shown.appendChild(node);
    } else if (before.cloneNode().isEqualNode(node.cloneNode())) {
      matchChildren(before, node);
    } else {
      before.replaceWith(node);
    }
  }
  for (const spare of old) {
    spare.remove();
  }
}

/** @param {string} href @param {string} text */
export const anchor = (href, text) => Object.assign(element("a", text), { href });

/** @param {string} id A job's or a sweep's. @param {string} [text] */
export const link = (id, text = id) => anchor(`#/${encodeURIComponent(id)}`, text);

/** @param {"sweeps" | "queues" | "jobs"} list @param {Record<string, unknown>} choices */
export const listAddress = (list, choices = {}) => withQuery(`#/list/${list}`, choices);

/** @param {Content} title @param {Content[]} children */
export const listing = (title, ...children) => [
  element("h1", title),
  element("section.card", ...children),
];

/** Shows in a slot why the reader's filter was refused. @param {HTMLElement} slot @param {Update} update @returns {Update} */
export const showRefusal = (slot, update) => () =>
  update().catch((failure) => {
    if (!(failure instanceof Refused && [400, 413].includes(failure.status))) {
      throw failure;
    }
    fill(slot, ...alerts([failure.message]));
    return PERIODS_AFTER_REFUSAL;
  });

/** @param {string} title @param {Content[]} children */
export const card = (title, ...children) =>
  element("section.card", element("h2", title), ...children);

/** @param {string} text @param {Tone} tone */
export const badge = (text, tone) => element(`span.badge.${tone}`, text);

/** @param {string} text */
export const muted = (text) => element("span.muted", text);

/** @param {Content} label @param {Numeric} value @param {string} [note] */
export const tile = (label, value, note = "", format = count) =>
  element("div.card.tile", element("span.muted", label), element("b", format(value)), muted(note));

/** The servers set commands between backticks. Any others are a user's text. @param {string} line */
export const withCommands = (line) =>
  line.split(/(?<=^|\s)`(squall [^`]+)`/).map((text, i) => (i % 2 ? element("code", text) : text));

/** @param {string[]} lines */
export const alerts = (lines) =>
  lines.map((line) => element("div.card.alert", ...withCommands(line)));

/** @param {Numeric} whole @param {[Tone, Numeric][]} parts */
export function bar(whole, ...parts) {
  const pieces = parts.map(([tone, part]) => {
    const piece = element(`i.${tone}`);
    piece.style.width = `${(100 * number(part)) / Math.max(1, number(whole))}%`;
    return piece;
  });
  return element("div.bar", ...pieces);
}

/**
 * On a phone each row is a block. There a column has a line of its own, unless its heading starts
 * with ">", for a number, or "<", for short text: those share lines, each after its heading.
 * @template Row
 * @param {Row[] | undefined} rows
 * @param {string} ifEmpty
 * @param {Record<string, (row: Row) => Content>} columns
 */
export function table(rows, ifEmpty, columns) {
  if (!rows?.length) {
    return element("p.muted", ifEmpty);
  }
  const entries = Object.entries(columns);
  /** @param {string} tag @param {string} heading @param {Content} [content] */
  function cell(tag, heading, content) {
    const label = heading.replace(/^[<>]/, "");
    const made = element(heading.startsWith(">") ? `${tag}.number` : tag, content ?? label);
    if (label !== heading) {
      made.dataset.label = label;
    }
    return made;
  }
  return element(
    "table",
    element("thead", element("tr", ...entries.map(([heading]) => cell("th", heading)))),
    element(
      "tbody",
      ...rows.map((row) =>
        element("tr", ...entries.map(([heading, of]) => cell("td", heading, of(row)))),
      ),
    ),
  );
}

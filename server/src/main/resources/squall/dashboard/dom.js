// Every element is made here, from nodes and strings. A string is always text, never markup.

import { count, number } from "./format.js";

/** @import { Numeric } from "./types.js" */
/** @typedef {Node | string} Content */
/** @typedef {"good" | "bad" | "busy" | "warn" | "plain"} Tone */

/** @param {string} tagAndClasses Such as "div.card". @param {Content[]} children */
export function element(tagAndClasses, ...children) {
  const [tag = "div", ...classes] = tagAndClasses.split(".");
  const made = document.createElement(tag);
  made.classList.add(...classes);
  made.append(...children);
  return made;
}

/** Leaves what is unchanged alone, and with it the reader's selection. @param {HTMLElement} slot @param {Content[]} children */
export function fill(slot, ...children) {
  const fresh = /** @type {HTMLElement} */ (slot.cloneNode());
  fresh.append(...children);
  if (!fresh.isEqualNode(slot)) {
    slot.replaceChildren(...fresh.childNodes);
  }
}

/** @param {string} id A job's or a sweep's. @param {string} [text] */
export function link(id, text = id) {
  return Object.assign(element("a", text), { href: `#/${encodeURIComponent(id)}` });
}

/** @param {string} title @param {Content[]} children */
export const card = (title, ...children) =>
  element("section.card", element("h2", title), ...children);

/** @param {string} text @param {Tone} tone */
export const badge = (text, tone) => element(`span.badge.${tone}`, text);

/** @param {string} text */
export const muted = (text) => element("span.muted", text);

/** @param {string} label @param {Numeric} value @param {string} [note] */
export const tile = (label, value, note = "", format = count) =>
  element("div.card.tile", muted(label), element("b", format(value)), muted(note));

/** The servers set commands between backticks. @param {string[]} lines */
export const alerts = (lines) =>
  lines.map((line) =>
    element(
      "div.card.alert",
      ...line.split(/`([^`]+)`/).map((text, i) => (i % 2 ? element("code", text) : text)),
    ),
  );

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
 * A column whose heading starts with ">" is set to the right.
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
  /** @param {string} tag @param {string} heading @param {Content} content */
  const cell = (tag, heading, content) =>
    element(heading.startsWith(">") ? `${tag}.number` : tag, content);
  return element(
    "table",
    element("tr", ...entries.map(([heading]) => cell("th", heading, heading.replace(">", "")))),
    ...rows.map((row) =>
      element("tr", ...entries.map(([heading, of]) => cell("td", heading, of(row)))),
    ),
  );
}

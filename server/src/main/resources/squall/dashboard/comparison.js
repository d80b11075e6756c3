// What differs between two sweeps. The servers work it out, as they do for `squall compare`.

import { call, Refused, withQuery } from "./api.js";
import { testBadge } from "./cases.js";
import { choiceField, filters, pager, textField } from "./controls.js";
import { alerts, anchor, badge, card, element, fill, link, listing, muted, table } from "./dom.js";
import { count, counted, time } from "./format.js";

/** @import { Choices } from "./controls.js" */
/** @import { Change, ChangeList, Comparison, Page, Sweep } from "./types.js" */

const PAGE = 100;
const RETRY_MS = 5000;

/** Comparing reads every job, so an answer stands until the reader asks again. */
const PERIODS_IN_DAY = 86_400_000 / RETRY_MS;

/** @type {[ChangeList, string][]} */
const LISTS = [
  ["newFailures", "New failures"],
  ["missing", "Missing"],
  ["stillFailing", "Still failing"],
  ["flaky", "Flaky"],
  ["fixed", "Fixed"],
  ["added", "Added"],
];

/** @param {Record<string, unknown>} choices */
export const comparisonAddress = (choices) => withQuery("#/compare", choices);

/** @param {Choices} choices @returns {Page} */
export function comparisonPage(choices) {
  const found = element("div.stack", muted(choices.new ? "Reading…" : "Name two sweeps."));
  const form = filters(choices, "Compare", {
    "Old sweep": textField("old", "ID"),
    "New sweep": textField("new", "ID"),
    "Match on": textField("match", "all columns"),
    By: choiceField("by", {
      "": "cases if both have reports",
      jobs: "jobs",
      cases: "cases",
      name: "cases, by name alone",
    }),
  });
  async function update() {
    try {
      if (choices.new) {
        fill(found, ...(await (choices.old ? compare(choices) : suggest(choices.new, choices))));
      }
      return PERIODS_IN_DAY;
    } catch (failure) {
      if (!(failure instanceof Refused && [400, 404, 409].includes(failure.status))) {
        throw failure;
      }
      fill(found, ...alerts([failure.message]));
      return PERIODS_IN_DAY;
    }
  }
  return {
    elements: [...listing("Compare two sweeps", form), found],
    updates: [[RETRY_MS, update]],
  };
}

/** @param {string} id @param {Choices} choices */
async function suggest(id, choices) {
  /** @type {Sweep} */
  const { job } = await call(`sweeps/${encodeURIComponent(id)}`);
  /** @type {{ sweeps?: Sweep[] }} */
  const { sweeps = [] } = await call(withQuery("sweeps", { queue: job?.queue }));
  const others = sweeps.filter((sweep) => sweep.id !== id && !sweep.rerunOf);
  return [
    card(
      "Compare with",
      table(others, "Its queue has no other sweep.", {
        Sweep: (old) =>
          anchor(comparisonAddress({ ...choices, old: old.id }), old.job?.name || old.id),
        "<Submitted": (old) => time(old.submittedMs),
        ">Jobs": (old) => count(old.total),
      }),
    ),
  ];
}

/** @param {Choices} choices */
async function compare(choices) {
  const { old = "", new: now = "", match = "", by, page } = choices;
  /** @type {Comparison} */
  const reply = await call("query/compare", {
    old,
    new: now,
    match: match.split(/\s*,\s*/).filter(Boolean),
    cases: by === "cases",
    byName: by === "name",
    byJob: by === "jobs",
    pageSize: PAGE,
    pageToken: page,
  });
  const { counts = {} } = reply;
  const sums = [
    counted(counts.newFailures, "new failure"),
    `${count(counts.waived)} waived`,
    `${count(counts.missing)} missing`,
    `${count(counts.unchanged)} unchanged`,
  ];
  return [
    element(
      "div.card.row",
      reply.passed ? badge("no worse", "good") : badge("worse", "bad"),
      element("span", sums.join(", ")),
      link(old, `from ${old}`),
      link(now, `to ${now}`),
    ),
    ...LISTS.filter(([list]) => reply[list]?.length).map(([list, title]) =>
      card(`${title}: ${count(counts[list])}`, changeTable(reply[list])),
    ),
    pager(choices, reply.nextPageToken ?? ""),
  ];
}

/** @param {Change[] | undefined} changes */
const changeTable = (changes) =>
  table(changes, "None.", {
    Test: ({ params = {}, name = "" }) =>
      element("code", [...Object.entries(params).map((pair) => pair.join("=")), name].join(" ")),
    "<Old": (change) => testBadge(change.old),
    "<New": (change) => testBadge(change.new),
    Why: (change) => change.message ?? "",
    "<Job": (change) => link(change.job),
  });

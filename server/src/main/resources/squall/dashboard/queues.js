import { call, withQuery } from "./api.js";
import { filters, pager, textField } from "./controls.js";
import {
  anchor,
  badge,
  bar,
  element,
  fill,
  listAddress,
  listing,
  showRefusal,
  table,
} from "./dom.js";
import { count, counted, number } from "./format.js";

/** @import { Choices } from "./controls.js" */
/** @import { Fleet, Numeric, Page, Queue, Queues } from "./types.js" */

const PAGE_SIZE = 25;

export const NO_QUEUES = "No queue has unfinished jobs.";

/** @param {Choices} choices @returns {Page} */
export function queuesPage(choices) {
  const { search, page: pageToken } = choices;
  const found = element("div");
  const form = filters(choices, "Search", { Search: textField("search", "part of a name") });
  async function update() {
    /** @type {[Queues, Fleet]} */
    const [{ queues, total, nextPageToken = "" }, fleet] = await Promise.all([
      call(withQuery("queues", { search, limit: PAGE_SIZE, pageToken })),
      call("query/fleet", {}),
    ]);
    const none = search
      ? `No queue with unfinished jobs or settings matches ${search}.`
      : NO_QUEUES;
    fill(
      found,
      queueTable(queues, none, fleet.total?.busySlots),
      pager(choices, nextPageToken, total ? `${counted(total, "queue")}, busiest first.` : ""),
    );
  }
  return {
    elements: listing("Queues", form, found),
    updates: [[5000, showRefusal(found, update)]],
  };
}

/** @param {Queue[] | undefined} queues @param {string} ifEmpty @param {Numeric} busySlots */
export function queueTable(queues, ifEmpty, busySlots) {
  const listed = (queues ?? []).reduce((sum, queue) => sum + number(queue.runningSlots), 0);
  const slots = Math.max(number(busySlots), listed);
  /** @param {Queue} queue @param {"running" | "queued"} state */
  const jobs = (queue, state) =>
    number(queue[state])
      ? anchor(listAddress("jobs", { queue: queue.name, state, show: "all" }), count(queue[state]))
      : "0";
  return table(queues, ifEmpty, {
    Queue: ({ name, held }) =>
      element(
        "span.row",
        anchor(listAddress("sweeps", { queue: name }), name),
        held ? badge("held", "warn") : "",
      ),
    "Share of busy slots": (queue) => bar(slots, ["busy", queue.runningSlots]),
    ">Weight": (queue) => count(queue.weight),
    ">Running": (queue) =>
      element(
        "span",
        jobs(queue, "running"),
        queue.maxRunning ? ` of ${count(queue.maxRunning)}` : "",
      ),
    ">Queued": (queue) => jobs(queue, "queued"),
  });
}

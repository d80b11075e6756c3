import { call, readPage, withQuery } from "./api.js";
import { choiceField, filters, paced, pager, textField } from "./controls.js";
import {
  anchor,
  element,
  fill,
  link,
  listAddress,
  listing,
  muted,
  showRefusal,
  table,
} from "./dom.js";
import { count, number, time } from "./format.js";
import { jobsAddress, judged, outlook, progress, standing } from "./outlook.js";

/** @import { Choices } from "./controls.js" */
/** @import { Page, Sweep } from "./types.js" */

const PAGE_SIZE = 25;

export const NO_SWEEPS = "No sweeps yet. Try: squall submit --array 1-100 -- echo {index}";

/** @param {Choices} choices @returns {Page} */
export function sweepsPage(choices) {
  const { search, queue, show, page = "" } = choices;
  const found = element("div");
  const form = filters(choices, "Search", {
    Search: textField("search", "name, queue, submitter or ID"),
    Queue: textField("queue", "any"),
    Show: choiceField("show", { "": "all", unfinished: "unfinished", late: "late" }),
  });
  async function update() {
    const fields = {
      search,
      queue,
      unfinishedOnly: show === "unfinished",
      lateOnly: show === "late",
    };
    const { items, next } = await readSweeps(fields, PAGE_SIZE, page);
    const none =
      search || queue || show ? `No sweep matches${search ? ` ${search}` : ""}.` : NO_SWEEPS;
    fill(
      found,
      sweepTable(items, next ? "None so far." : none),
      pager(choices, next, "Newest first."),
    );
  }
  return {
    elements: listing("Sweeps", form, found),
    updates: [[5000, showRefusal(found, paced(update))]],
  };
}

/** @param {Record<string, unknown>} fields @param {number} size */
export const readSweeps = (fields, size, token = "") =>
  readPage(size, token, async (pageSize, pageToken) => {
    /** @type {{ sweeps?: Sweep[], nextPageToken?: string }} */
    const reply = await call(withQuery("sweeps", { ...fields, detail: true, pageSize, pageToken }));
    return [await Promise.all((reply.sweeps ?? []).map(judged)), reply.nextPageToken];
  });

/** @param {Sweep[]} sweeps @param {string} ifEmpty */
export const sweepTable = (sweeps, ifEmpty) =>
  table(sweeps, ifEmpty, {
    Sweep: (sweep) =>
      element(
        "span.row",
        link(sweep.id, sweep.job?.name || sweep.id),
        muted(sweep.rerunOf ? `rerun of ${sweep.rerunOf}` : sweep.job?.name ? sweep.id : ""),
      ),
    Outlook: outlook,
    Progress: progress,
    "<Queue": ({ job }) => anchor(listAddress("sweeps", { queue: job?.queue }), job?.queue ?? ""),
    "<Submitted": (sweep) => time(sweep.submittedMs, "short"),
    ">Jobs": (sweep) => count(standing(sweep).total),
    ">Running": (sweep) => count(standing(sweep).running),
    ">Succeeded": (sweep) => count(standing(sweep).succeeded),
    ">Failed": (sweep) => {
      const { failed } = standing(sweep);
      return number(failed) ? anchor(jobsAddress(sweep, "failed"), count(failed)) : "0";
    },
  });

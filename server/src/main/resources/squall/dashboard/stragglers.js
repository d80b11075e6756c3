// A sweep's running jobs that are far past their expected times.

import { call } from "./api.js";
import { badge, card, element, fill, link, muted, table } from "./dom.js";
import { count, duration, number } from "./format.js";

/** @import { Fleet, Numeric, Straggler, Sweep } from "./types.js" */

const ROWS = 12;

/** It is empty while the sweep has none, and only then asks the servers nothing. */
export function stragglersCard() {
  const slot = element("div");
  /** @type {Sweep | undefined} */
  let sweep;
  return {
    element: slot,

    /** @param {Sweep} latest */
    follow(latest) {
      sweep = latest;
    },

    async update() {
      if (!sweep?.outlook?.stragglers) {
        return fill(slot);
      }
      /** @type {[{ jobs?: Straggler[], total?: Numeric }, Fleet]} */
      const [{ jobs = [], total }, { slowMachines = [] }] = await Promise.all([
        call(`sweeps/${encodeURIComponent(sweep.id)}/stragglers?limit=${ROWS}`),
        call("query/fleet", {}),
      ]);
      const rows = table(jobs, "None.", {
        Job: (job) => link(job.id),
        "<Machine": ({ machine = "" }) =>
          element("span.row", machine, slowMachines.includes(machine) ? badge("slow", "warn") : ""),
        ">Running for": (job) => duration(1000 * number(job.runningSeconds)),
        ">Expected": (job) => duration(1000 * number(job.expectedSeconds)),
      });
      const more = number(total) - jobs.length;
      fill(slot, card("Stragglers", rows, more > 0 ? muted(`and ${count(more)} more.`) : ""));
    },
  };
}

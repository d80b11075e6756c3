// The test cases inside jobs.

import { call, Refused, withQuery } from "./api.js";
import { textField } from "./controls.js";
import { alerts, badge, card, element, fill, muted, table } from "./dom.js";
import { count, counted, duration, number } from "./format.js";
import { plain } from "./terminal.js";

/** @import { Tone } from "./dom.js" */
/** @import { Case, CaseCounts, CaseReport, Job } from "./types.js" */

const SHOWN = 200;

/** In the order in which cases are shown. @type {Record<string, Tone>} */
const TONES = { failed: "bad", waived: "warn", flaky: "warn", skipped: "plain", passed: "good" };

/** @param {string} state A case's, or a compared test's. */
export const testBadge = (state) => badge(state, TONES[state] ?? "plain");

/** @param {CaseCounts} counts */
export const caseCounts = ({ total, passed, failed, skipped }) =>
  `${counted(total, "case")}: ${count(passed)} passed, ${count(failed)} failed, ${count(skipped)} skipped`;

/** @param {Case} one */
const stateOf = ({ state, flaky }) =>
  flaky && state === "CASE_STATE_PASSED" ? "flaky" : state.replace("CASE_STATE_", "").toLowerCase();

/** A job's cases, failures first. A result never changes, so they are read once. */
export function casesCard() {
  const [said, rows] = [element("div.stack"), element("div")];
  const search = Object.assign(textField("case", "Find a case"), { ariaLabel: "Find a case" });
  const whole = Object.assign(
    card("Cases", element("div.stack", said, element("div", search), rows)),
    {
      hidden: true,
    },
  );
  /** @type {Case[]} */
  let cases = [];
  let settled = false;
  const draw = () => fill(rows, ...caseTable(cases, search.value));
  search.oninput = draw;

  /** @param {Job} job */
  async function show({ id, result }) {
    const report = result?.report;
    if (!report || settled) {
      return;
    }
    const problems = report.problem ? [`Its reports fail it, as ${report.problem}.`] : [];
    try {
      cases = await readAll(id, report);
      settled = true;
    } catch (failure) {
      if (!(failure instanceof Refused)) {
        throw failure;
      }
      cases = report.cases ?? [];
      problems.push(failure.message);
    }
    fill(said, ...alerts(problems), muted(caseCounts(report.counts ?? {})));
    draw();
    whole.hidden = false;
  }
  return { element: whole, show };
}

/** @param {string} id @param {CaseReport} report */
async function readAll(id, { cases = [], counts, list }) {
  if (!list && cases.length === number(counts?.total)) {
    return cases;
  }
  const pages = [];
  let pageToken = "";
  do {
    /** @type {{ cases?: Case[], nextPageToken?: string }} */
    const page = await call(withQuery(`jobs/${encodeURIComponent(id)}/cases`, { pageToken }));
    pages.push(page.cases ?? []);
    pageToken = page.nextPageToken ?? "";
  } while (pageToken);
  return pages.flat();
}

/** @param {Case[]} cases @param {string} search */
function caseTable(cases, search) {
  const wanted = search.trim().toLowerCase();
  const named = cases.filter((one) => one.name.toLowerCase().includes(wanted));
  const found = Object.keys(TONES).flatMap((state) =>
    named.filter((one) => stateOf(one) === state),
  );
  return [
    table(found.slice(0, SHOWN), "None.", {
      Case: (one) => element("code", one.name),
      "<State": (one) => testBadge(stateOf(one)),
      ">Took": (one) => (one.runMs ? duration(one.runMs) : ""),
      Why: ({ message = "", detail }) =>
        detail
          ? element("details", element("summary", message || "More"), element("pre", plain(detail)))
          : message,
    }),
    found.length > SHOWN ? element("p.muted", `And ${count(found.length - SHOWN)} more.`) : "",
  ];
}

import { call } from "./api.js";
import { choiceField, filters, textField } from "./controls.js";
import { badge, card, element, fill, link, muted, showRefusal, table } from "./dom.js";
import { count, counted, number, percent, word } from "./format.js";
import { standing } from "./outlook.js";

/** @import { Choices } from "./controls.js" */
/** @import { FailureGroup, Sweep } from "./types.js" */

/** Grouping reads every failed job, so each so many make it wait one period more. */
const FAILURES_FOR_PERIOD = 500;

/** A sweep's failures by cause. They are grouped anew only when their number has changed. */
export class Failures {
  groups = element("div");
  others = element("p.muted");
  failed = 0;
  grouped = "";
  counted = "";

  /** @param {string} id @param {Choices} choices */
  constructor(id, choices) {
    const { state = "failed", pattern, field } = choices;
    this.flaky = state === "flaky";
    this.request = { selector: { id, where: { state }, withReruns: false }, pattern, field };
    const form = filters(choices, "Group", {
      Of: choiceField("state", { "": "failed jobs", flaky: "flaky jobs" }),
      "By a pattern": textField("pattern", "error (E\\d+)"),
      "By a field of the result": textField("field", "cause"),
    });
    const how = element("details", element("summary.muted", "Group in another way"), form);
    how.toggleAttribute("open", Object.keys(choices).length > 0);
    this.element = card("Failures, by cause", this.groups, this.others, how);
    this.update = showRefusal(this.groups, () => this.regroup());
  }

  /** Takes the counts that the page shows, so as never to contradict them. @param {Sweep} sweep */
  count(sweep) {
    const counts = standing(sweep);
    this.request.selector.withReruns = Boolean(sweep.withReruns);
    this.failed = number(this.flaky ? counts.flaky : counts.failed);
    const ended = sweep.withReruns && JSON.stringify(counts);
    this.counted = this.failed ? `${this.failed} ${counts.waived} ${ended}` : "";
    if (!this.grouped) {
      const none = this.flaky ? "No job is flaky." : "No job has failed.";
      const apart =
        sweep.reruns?.length && !sweep.withReruns ? " Its reruns have their own pages." : "";
      fill(this.groups, element("p.muted", this.failed ? "Grouping them…" : none + apart));
    }
  }

  async regroup() {
    if (this.counted === this.grouped) {
      return 1;
    }
    this.grouped = this.counted;
    try {
      /** @type {{ groups?: FailureGroup[], moreGroups?: number }} */
      const { groups = [], moreGroups } = await call("query/failures", this.request);
      fill(this.groups, failureTable(groups));
      fill(this.others, moreGroups ? `And ${counted(moreGroups, "smaller group")}.` : "");
    } catch (failure) {
      this.grouped = "to be tried again";
      throw failure;
    }
    return 4 + this.failed / FAILURES_FOR_PERIOD;
  }
}

/** A group of one case has its name in its message. @param {FailureGroup} group */
const cases = ({ caseName, caseNames, moreCaseNames }) =>
  caseNames?.length && !caseName
    ? muted(`in ${caseNames.join(", ")}${moreCaseNames ? " and others" : ""}`)
    : "";

/** @param {FailureGroup[]} groups */
const failureTable = (groups) =>
  table(groups, "None.", {
    Cause: (group) =>
      element(
        "span.row",
        group.message ? element("code", group.message) : muted("no output"),
        cases(group),
      ),
    ">Jobs": (group) => count(group.count),
    "<How": ({ outcome, exitCode, waived }) =>
      element(
        "span.row",
        outcome === "OUTCOME_FAILED" && number(exitCode) > 0
          ? `exit ${number(exitCode)}`
          : word(outcome),
        waived ? badge(`${count(waived)} waived`, "warn") : "",
      ),
    "<Stands out": (group) =>
      (group.standouts ?? [])
        .map((s) => `${s.key}=${s.value ?? ""} (${percent(s.count, group.count)})`)
        .join(", "),
    "<Example": (group) => link(group.example),
  });

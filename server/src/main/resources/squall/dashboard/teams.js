import { call, withQuery } from "./api.js";
import { choiceField, filters } from "./controls.js";
import {
  anchor,
  bar,
  card,
  element,
  fill,
  link,
  listAddress,
  listing,
  muted,
  showRefusal,
  table,
} from "./dom.js";
import { cost, count, hours, number, percent, time } from "./format.js";

/** @import { Choices } from "./controls.js" */
/** @import { Fleet, Page, Team, UsageReply, UsageRow } from "./types.js" */

const DAY_MS = 86_400_000;
const ROWS_SHOWN = 100;
/** The heading of each way to add up but by team, and the row with no name. @type {Record<string, string[]>} */
const KINDS = {
  queue: ["Queue", "other queues"],
  sweep: ["Sweep", "other jobs"],
  submitter: ["Submitter", "others"],
};

/** @param {Choices} choices @returns {Page} */
export function teamsPage(choices) {
  const { by, days } = choices;
  const [teams, usage] = [element("div"), element("div")];
  const form = filters(choices, "Show", {
    By: choiceField("by", { "": "team", queue: "queue", sweep: "sweep", submitter: "submitter" }),
    Over: choiceField("days", { 1: "a day", 7: "a week", 365: "a year", "": "30 days" }),
  });
  async function updateTeams() {
    /** @type {[{ teams?: Team[] }, Fleet]} */
    const [found, fleet] = await Promise.all([call("teams"), call("query/fleet", {})]);
    fill(teams, teamTable(found.teams ?? [], number(fleet.total?.busySlots)));
  }
  async function updateUsage() {
    const query = {
      by: by && by in KINDS ? `USAGE_BY_${by.toUpperCase()}` : "",
      sinceMs: Number(days || 30) * DAY_MS,
    };
    fill(usage, ...usageTable(await call(withQuery("usage", query)), by ?? ""));
  }
  return {
    elements: [...listing("Teams", teams), card("Usage", form, usage)],
    updates: [
      [5000, updateTeams],
      [15_000, showRefusal(usage, updateUsage)],
    ],
  };
}

/** @param {Team[]} teams @param {number} busySlots */
function teamTable(teams, busySlots) {
  const held = teams.reduce((sum, team) => sum + number(team.runningSlots), 0);
  return table(teams, "There are no teams, so each queue has a share of its own.", {
    Team: (team) => team.name,
    Queues: ({ queuePrefix }) =>
      anchor(listAddress("queues", { search: queuePrefix }), `${queuePrefix}…`),
    "Share of busy slots": (team) => bar(Math.max(busySlots, held), ["busy", team.runningSlots]),
    ">Weight": (team) => count(team.weight),
    ">Slots": ({ runningSlots, maxSlots }) =>
      count(runningSlots) + (maxSlots ? ` of ${count(maxSlots)}` : ""),
    ">Queued": (team) => count(team.queued),
  });
}

/** @param {UsageReply} usage @param {string} by */
function usageTable({ rows = [], fromMs, idleCost }, by) {
  const [heading = "Team", others = "other queues"] = KINDS[by] ?? [];
  const idle = idleCost ? ` Idle slots cost ${cost(idleCost)} more.` : "";
  const all = rows.reduce((sum, row) => sum + number(row.slotSeconds), 0);
  const some = rows.length > ROWS_SHOWN ? ` These are the largest ${ROWS_SHOWN}.` : "";
  /** @param {UsageRow} row */
  const name = ({ name, isTeam }) => {
    if (!name) return muted(others);
    if (by === "sweep") return link(name);
    return by in KINDS || isTeam ? name : element("span", name, muted(" (a queue)"));
  };
  return [
    table(rows.slice(0, ROWS_SHOWN), "No job has run in this time.", {
      [heading]: name,
      "Share of slot time": (row) => bar(all, ["busy", row.slotSeconds]),
      ">Share": (row) => percent(row.slotSeconds, all),
      ">Slot-hours": (row) => hours(number(row.slotSeconds) / 3600),
      ">Jobs": (row) => count(row.jobs),
      ">Lost": (row) => percent(row.lostSlotSeconds, row.slotSeconds),
      ">Cost": (row) => (row.cost ? cost(row.cost) : ""),
    }),
    element(
      "p",
      muted(
        `Every attempt since ${time(fromMs, "short")}, lost and running ones too.${idle}${some}`,
      ),
    ),
  ];
}

// What the viewer's token may do. The servers decide; this only spares buttons that would fail.

/** @import { Origin, Token } from "./types.js" */

/** @type {Token} */
let viewer = {};

/** @param {Token} [token] */
export function setViewer(token = {}) {
  viewer = token;
}

/** Empty unless the viewer came through the provider. */
export const loginName = () => (viewer.grants?.length ? (viewer.name ?? "") : "");

/** Of a login's name, only the part from its colon counts. @param {string} name */
const ownerOf = (name = "") => name.slice(Math.max(0, name.indexOf(":")));

/** One set for each of a login's grants, or else the token's own. */
const allLimits = () =>
  viewer.grants?.length
    ? viewer.grants.map((it) => ({ ...it, ownOnly: it.role === "ROLE_USER" && !it.anyJob }))
    : [viewer];

/** Its rights that cover a queue. @param {string} queue */
const rightsIn = (queue) =>
  allLimits().filter(
    ({ role = "", queuePrefix = "" }) =>
      ["ROLE_ADMIN", "ROLE_USER"].includes(role) && queue.startsWith(queuePrefix),
  );

/** Whether its actions on a queue take only its own jobs. @param {string} queue */
export const isHeldToOwnJobs = (queue) => rightsIn(queue).every(({ ownOnly }) => ownOnly);

/**
 * @param {Origin} jobs
 * @param {string} [right] The one that the action takes, if any.
 */
export const mayActOn = ({ queue, submitter }, right) =>
  Boolean(queue) &&
  rightsIn(queue ?? "").some(
    ({ ownOnly, may = [] }) =>
      !ownOnly ||
      (right ? may.includes(right) : ownerOf(submitter ?? viewer.name) === ownerOf(viewer.name)),
  );

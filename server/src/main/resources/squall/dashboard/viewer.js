// What the viewer's token may do. The servers decide; this only spares buttons that would fail.

/** @import { Token } from "./types.js" */

/** @type {Token} */
let viewer = {};

/** @param {Token} [token] */
export function setViewer(token = {}) {
  viewer = token;
}

/** @param {string} queue */
export const mayActOn = (queue) =>
  ["ROLE_ADMIN", "ROLE_USER"].includes(viewer.role ?? "") &&
  queue.startsWith(viewer.queuePrefix ?? "");

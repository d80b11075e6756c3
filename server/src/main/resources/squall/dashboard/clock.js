// The server's clock, since the browser's may be wrong.

let aheadMs = 0;

/** @param {number} serverMs */
export function setClock(serverMs) {
  aheadMs = serverMs - Date.now();
}

export const now = () => Date.now() + aheadMs;

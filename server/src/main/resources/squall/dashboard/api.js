const TOKEN = "squall.token";

/** A call that the server answered with an error. */
export class Refused extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** The token lasts as long as the tab. @param {string} token */
export function useToken(token) {
  // A header cannot hold every character. A real token has none that this changes.
  sessionStorage.setItem(TOKEN, encodeURIComponent(token.trim()));
}

export const hasToken = () => Boolean(sessionStorage.getItem(TOKEN));

/**
 * A GET, or with a body a POST.
 * @template T
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<T>}
 */
export async function call(path, body) {
  const response = await fetch(`/v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN) ?? ""}` },
    signal: AbortSignal.timeout(20_000),
    ...(body && { method: "POST", body: JSON.stringify(body) }),
  });
  const reply = await response.json();
  if (!response.ok) {
    throw new Refused(response.status, reply.message ?? response.statusText);
  }
  return reply;
}

const TOKEN = "squall.token";
const PATIENCE_MS = 60_000;

/** A search that finds little is given up after this many calls, and the reader may go on. */
const CALLS_FOR_PAGE = 10;

let inFlight = new AbortController();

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

export const heldToken = () => sessionStorage.getItem(TOKEN) ?? "";

export const forgetToken = () => sessionStorage.removeItem(TOKEN);

/** A browser has few connections, and the next page needs them. */
export function abandonCalls() {
  inFlight.abort();
  inFlight = new AbortController();
}

/**
 * A GET, or with a body a POST.
 * @template T
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<T>}
 */
export async function call(path, body) {
  const response = await fetch(`/v1/${path}`, {
    headers: { Authorization: `Bearer ${heldToken()}` },
    signal: AbortSignal.any([inFlight.signal, AbortSignal.timeout(PATIENCE_MS)]),
    ...(body && { method: "POST", body: JSON.stringify(body) }),
  });
  if (!response.ok) {
    const { message } = await response.json().catch(() => ({}));
    throw new Refused(response.status, message ?? `The server said ${response.status}.`);
  }
  return response.json();
}

/** Leaves out what is empty. @param {string} path @param {Record<string, unknown>} fields */
export function withQuery(path, fields) {
  const query = Object.entries(fields)
    .filter(([, value]) => value)
    .map(([name, value]) => `${name}=${encodeURIComponent(String(value))}`);
  return query.length ? `${path}?${query.join("&")}` : path;
}

/**
 * Fills one page from the server's, which may be short or empty without being the last.
 * @template Item
 * @param {number} size
 * @param {string} token
 * @param {(pageSize: number, pageToken: string) => Promise<[Item[] | undefined, string | undefined]>} read
 */
export async function readPage(size, token, read) {
  const page = { items: /** @type {Item[]} */ ([]), next: token, calls: 0 };
  do {
    const [items = [], next = ""] = await read(size - page.items.length, page.next);
    page.items.push(...items);
    page.next = next;
  } while (++page.calls < CALLS_FOR_PAGE && page.next && page.items.length < size);
  return page;
}

// The page that asks who is there: for a token, or for a visit to the cluster's OpenID provider.

import { call, heldToken, useToken } from "./api.js";
import { card, element, fill } from "./dom.js";

const BEGUN = "squall.login";

/** @param {unknown} failure */
const messageOf = (failure) => (failure instanceof Error ? failure.message : String(failure));

/** Only this tab holds the ticket with PKCE's verifier, and the `state` that must come back. */
async function leaveForProvider() {
  /** @type {{ url: string, ticket: string, state: string }} */
  const { url, ticket, state } = await call("login/begin", { redirectUri: `${location.origin}/` });
  sessionStorage.setItem(BEGUN, JSON.stringify({ ticket, state, hash: location.hash }));
  location.assign(url);
}

/** Ends a login, if the provider has just sent the browser back. Gives what went wrong, if any. */
export async function returnFromProvider() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("code") && !answer.has("error")) {
    return undefined;
  }
  /** @type {{ ticket?: string, state?: string, hash?: string }} */
  const { ticket, state, hash = "" } = JSON.parse(sessionStorage.getItem(BEGUN) ?? "{}");
  sessionStorage.removeItem(BEGUN);
  history.replaceState(null, "", `/${hash}`);
  if (!state || answer.get("state") !== state) {
    return "That login was not begun in this tab. Sign in again.";
  }
  if (answer.has("error")) {
    return `The provider refused: ${answer.get("error_description") ?? answer.get("error")}`;
  }
  try {
    /** @type {{ token: string }} */
    const { token } = await call("login", { ticket, code: answer.get("code") });
    useToken(token);
    return undefined;
  } catch (failure) {
    return messageOf(failure);
  }
}

/** Revokes the tab's token, if it is a login's. One that the server does not hear of expires. */
export function endLogin() {
  const body = JSON.stringify({ token: heldToken() });
  void fetch("/v1/logout", { method: "POST", body, keepalive: true }).catch(() => {});
}

/** @param {string | undefined} why @param {() => void} onToken */
export function signInCard(why, onToken) {
  const input = Object.assign(document.createElement("input"), {
    type: "password",
    size: 48,
    placeholder: "Token",
    ariaLabel: "Token",
  });
  const form = element("form.row", input, element("button", "Sign in"));
  form.onsubmit = (event) => {
    event.preventDefault();
    useToken(input.value);
    onToken();
  };
  const reason = element("p", why ?? "Any token but a worker's will do.");
  const hint = element(
    "p.muted",
    "To make one that can only look: ",
    element("code", "squall token create NAME --role read-only"),
  );
  const company = element("div.stack");
  async function offerProvider() {
    /** @type {{ offered?: boolean }} */
    const { offered } = await call("login");
    if (offered) {
      const button = element("button", "Use your company account");
      button.onclick = () => leaveForProvider().catch((it) => fill(reason, messageOf(it)));
      fill(company, card("Sign in", element("div.row", button)));
    }
  }
  return {
    elements: [company, card("Sign in with a token", reason, form, hint)],
    /** Once it is shown. Without an answer, a token still works. */
    start() {
      input.focus();
      offerProvider().catch(() => {});
    },
  };
}

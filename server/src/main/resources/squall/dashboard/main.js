// Shows the page that the address names, and keeps it current while it is visible.

import { hasToken, Refused, useToken } from "./api.js";
import { card, element } from "./dom.js";
import { jobPage } from "./job.js";
import { overview } from "./overview.js";
import { sweepPage } from "./sweep.js";

/** @import { Page } from "./types.js" */

const main = /** @type {HTMLElement} */ (document.getElementById("page"));
const trouble = /** @type {HTMLElement} */ (document.getElementById("trouble"));
const find = /** @type {HTMLFormElement} */ (document.getElementById("find"));

/** @type {Page | undefined} */
let shown;

/** What is wrong with each update of the page shown. @type {Map<unknown, string>} */
const failures = new Map();

function route() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    useToken(token);
    history.replaceState(null, "", "#/");
  }
  // Unlike decodeURIComponent, this lets a mistyped address through, to be answered "not found".
  const id = new URLSearchParams(`id=${location.hash.slice(2)}`).get("id");
  document.title = id ? `${id} · Squall` : "Squall";
  show(id ? (/^s[^:]*$/.test(id) ? sweepPage(id) : jobPage(id)) : overview());
}

/** @param {Page} page */
function show(page) {
  shown = page;
  failures.clear();
  trouble.hidden = true;
  main.replaceChildren(...page.elements);
  for (const [everyMs, update] of page.updates) {
    void repeat(page, everyMs, update);
  }
}

/** @param {Page} page @param {number} everyMs @param {() => Promise<void>} update */
async function repeat(page, everyMs, update) {
  while (shown === page) {
    try {
      await update();
      failures.delete(update);
    } catch (failure) {
      if (shown === page) {
        explain(failure, update);
      }
    }
    trouble.hidden = failures.size === 0;
    trouble.textContent = `Not up to date: ${[...failures.values()][0]}`;
    await new Promise((wake) => setTimeout(wake, everyMs));
    await new Promise(requestAnimationFrame); // A hidden tab stops here.
  }
}

/** @param {unknown} failure @param {unknown} update */
function explain(failure, update) {
  if (!(failure instanceof Refused)) {
    failures.set(update, "this server does not answer. Any other has the same page.");
  } else if (failure.status === 401 || failure.status === 403) {
    show({
      elements: [signIn(hasToken() ? failure.message : "Any token but a worker's will do.")],
      updates: [],
    });
  } else if (failure.status === 404) {
    show({ elements: [card("Not found", failure.message)], updates: [] });
  } else {
    failures.set(update, failure.message);
  }
}

/** @param {string} why */
function signIn(why) {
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
    route();
  };
  const hint = element(
    "p.muted",
    "To make one that can only look: ",
    element("code", "squall token create NAME --role read-only"),
  );
  return card("Sign in with a token", element("p", why), form, hint);
}

find.onsubmit = (event) => {
  event.preventDefault();
  location.hash = `#/${encodeURIComponent(String(new FormData(find).get("id")).trim())}`;
  find.reset();
};
addEventListener("hashchange", route);
route();

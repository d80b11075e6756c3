// Shows the page that the address names, and keeps it current while it is visible.

import { abandonCalls, call, forgetToken, heldToken, Refused, useToken } from "./api.js";
import { setClock } from "./clock.js";
import { comparisonPage } from "./comparison.js";
import { alerts, anchor, card, fill, listAddress } from "./dom.js";
import { number } from "./format.js";
import { jobPage } from "./job.js";
import { jobsPage } from "./jobs.js";
import { overview } from "./overview.js";
import { keepingFocus, restoreScroll } from "./place.js";
import { queuesPage } from "./queues.js";
import { endLogin, returnFromProvider, signInCard } from "./signin.js";
import { sweepPage } from "./sweep.js";
import { sweepsPage } from "./sweeps.js";
import { teamsPage } from "./teams.js";
import { loginName, setViewer } from "./viewer.js";

/** @import { Content } from "./dom.js" */
/** @import { Cluster, Page, Update } from "./types.js" */

const CLUSTER_MS = 2000;

/** A server answers about the cluster even without a majority, so a longer silence is its own. */
const SILENT_MS = 2500;

const LISTS = new Map([
  ["list/sweeps", sweepsPage],
  ["list/queues", queuesPage],
  ["list/teams", teamsPage],
  ["list/jobs", jobsPage],
  ["compare", comparisonPage],
]);

/** @param {string} id */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const [main, problems, trouble] = [byId("page"), byId("problems"), byId("trouble")];
const find = /** @type {HTMLFormElement} */ (byId("find"));

/** @type {Page | undefined} */
let shown;

/** As last heard. @type {Cluster | undefined} */
let cluster;

/** What is wrong with each update of the page shown. @type {Map<unknown, Content[]>} */
const failures = new Map();

/** @param {string} id */
const isSweep = (id) => /^s[^:]*$/.test(id);

function route() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    useToken(token);
    history.replaceState(null, "", "#/");
  }
  const [path = "", ...query] = location.hash.slice(2).split("?");
  const choices = Object.fromEntries(new URLSearchParams(query.join("?")));
  // Unlike decodeURIComponent, this lets a mistyped address through, to be answered "not found".
  const id = new URLSearchParams(`id=${path}`).get("id") ?? "";
  document.title = id ? `${id.replace(/^list\//, "")} · Squall` : "Squall";
  document.body.classList.remove("signed-out");
  show(
    LISTS.get(path)?.(choices) ??
      (id ? (isSweep(id) ? sweepPage(id, choices) : jobPage(id)) : overview()),
  );
}

/** @param {Page} page */
function show(page) {
  abandonCalls();
  shown = page;
  failures.clear();
  showTrouble();
  keepingFocus(main, () => main.replaceChildren(...page.elements));
  void restoreScroll(start(page));
}

/** Ends once each update has been tried. The first page waits for the clock. @param {Page} page */
async function start(page) {
  if (page.updates.length > 0) {
    const heard = repeat(page, CLUSTER_MS, () => readCluster(page));
    await (cluster ?? heard);
    await Promise.all([heard, ...page.updates.map(([ms, update]) => repeat(page, ms, update))]);
  }
}

/** Ends after the first time. @param {Page} page @param {number} everyMs @param {Update} update */
async function repeat(page, everyMs, update) {
  if (shown !== page) {
    return;
  }
  let periods = 1;
  try {
    periods = (await update()) ?? 1;
    failures.delete(update);
  } catch (failure) {
    if (shown === page) {
      explain(failure, update);
    }
  }
  showTrouble();
  // A hidden tab gets no frame, and so stops here.
  setTimeout(() => requestAnimationFrame(() => repeat(page, everyMs, update)), everyMs * periods);
}

/** @param {Page} page */
async function readCluster(page) {
  const silence = setTimeout(() => {
    failures.set(readCluster, unanswered());
    showTrouble();
  }, SILENT_MS);
  try {
    /** @type {Cluster} */
    const heard = await call("cluster");
    cluster = heard;
    setClock(number(heard.nowMs));
    setViewer(heard.caller);
    fill(byId("viewer"), loginName());
    fill(problems, ...alerts(heard.problems ?? []));
    page.onCluster?.(heard);
  } finally {
    clearTimeout(silence);
    failures.delete(readCluster);
  }
}

function showTrouble() {
  const [first] = failures.values();
  trouble.hidden = !first;
  fill(trouble, ...(first ? ["Not up to date: ", ...first] : []));
}

function unanswered() {
  const others = (cluster?.servers ?? []).filter(
    ({ url = "" }) => /^https?:/.test(url) && url !== location.origin,
  );
  return [
    "this server does not answer. Any other has the same page.",
    ...others.flatMap(({ url, name }) => [" ", anchor(`${url}/${location.hash}`, name)]),
  ];
}

/** @param {unknown} failure @param {unknown} update */
function explain(failure, update) {
  if (!(failure instanceof Refused)) {
    failures.set(update, unanswered());
  } else if (failure.status === 401 || failure.status === 403) {
    signOut(heldToken() ? failure.message : undefined);
  } else if (failure.status === 404) {
    show({ elements: [card("Not found", failure.message)], updates: [] });
  } else {
    failures.set(update, [failure.message]);
  }
}

/** @param {string} [why] */
function signOut(why) {
  const { elements, start } = signInCard(why, route);
  cluster = undefined;
  fill(problems);
  document.body.classList.add("signed-out");
  show({ elements, updates: [] });
  start();
}

/** Goes to the job or sweep with that ID, or else searches the sweeps. @param {string} text */
async function lookUp(text) {
  const id = encodeURIComponent(text);
  const isId =
    /^[\w:-]+$/.test(text) &&
    (await call(`${isSweep(text) ? "sweeps" : "jobs"}/${id}`).then(
      () => true,
      (failure) => failure.status !== 404,
    ));
  location.hash = isId ? `#/${id}` : listAddress("sweeps", { search: text });
}

find.onsubmit = (event) => {
  event.preventDefault();
  void lookUp(String(new FormData(find).get("id")).trim());
  find.reset();
};
byId("sign-out").onclick = () => {
  if (loginName()) {
    endLogin();
  }
  forgetToken();
  signOut();
};
addEventListener("hashchange", route);
void returnFromProvider().then((why) => (why ? signOut(why) : route()));

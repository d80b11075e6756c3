// The dashboard of a real cluster, in the Chromium on the PATH. The last test kills servers.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { chromium } from "playwright-core";
import { Cluster } from "./cluster.js";

/** @import { Browser, Locator, Page } from "playwright-core" */

const cluster = new Cluster();
/** @type {Browser} */
let browser;
/** @type {Page} */
let page;
/** @type {string} */
let token;
/** What no page may ever do. @type {string[]} */
let offences;

before(async () => {
  await cluster.up();
  token = cluster.squall("token", "create", "viewer", "--role=read-only");
  const executablePath = execSync("command -v chromium", { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath });
});

after(async () => {
  cluster.down();
  await browser.close();
});

beforeEach(async () => {
  const baseURL = cluster.server(0).url;
  page = await browser.newPage({ baseURL });
  page.setDefaultTimeout(60_000);
  offences = [];
  page.on("pageerror", (error) => offences.push(`threw ${error}`));
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== baseURL) {
      offences.push(`fetched ${request.url()}`);
    }
  });
  // What the browser refused to fetch or run, the page still tried.
  page.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) {
      offences.push(message.text());
    }
  });
});

afterEach(async () => {
  await page.close();
  assert.deepEqual(offences, []);
});

const signIn = () => page.goto(`/#token=${token}`);

/** Shows a made-up history, all of one instant. @param {object[]} history */
async function signInTo(...history) {
  const atMs = String(Date.now());
  let samples = history.map((sample) => ({ ...sample, atMs }));
  await page.route("**/timeline?*", async (route) => {
    await route.fulfill({ json: { samples } });
    samples = [];
  });
  await signIn();
}

/** @param {string} title */
const card = (title) =>
  page.locator("section", { has: page.getByRole("heading", { name: title, exact: true }) });

/** @param {string} title @param {string} hasText */
const row = (title, hasText) => card(title).locator("tr", { hasText });

/** @param {Locator} within @param {string} text */
const sees = (within, text) => within.getByText(text).first().waitFor();

/** @param {string} script @param {string[]} options */
const submit = (script, ...options) =>
  cluster.squall("submit", ...options, "--", "sh", "-c", script);

test("only a good token signs in", async () => {
  await page.goto("/");
  for (const wrong of ["wrong", "“pasted”"]) {
    await page.getByLabel("Token").fill(wrong);
    await page.getByLabel("Token").press("Enter");
    await page.waitForFunction(() => document.querySelector("main input:placeholder-shown"));
  }

  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
  await row("Servers", "server-3").waitFor();
  await page.reload();
  await row("Servers", "server-3").waitFor();
});

test("a token in the address signs in, and leaves the address", async () => {
  await signIn();

  await row("Machines", "all").waitFor();
  await page.locator(".tile", { hasText: /^Machine-hours\d+\.\d\d/ }).waitFor();
  assert.equal(new URL(page.url()).hash, "#/");
  assert.equal(await page.locator("canvas").count(), 4);
});

test("a campaign's progress shows without a reload", async () => {
  cluster.squall("hold", "--queue=nightly");
  submit("true", "--array=1-40", "--name=regression", "--queue=nightly");
  await signIn();
  const campaign = row("Campaigns", "regression");
  await sees(campaign, "waiting");
  await sees(row("Queues", "nightly"), "held");

  cluster.squall("release", "--queue=nightly");

  await sees(campaign, "all passed");
  assert.deepEqual(await campaign.locator(".number").allTextContents(), ["40", "0", "40", "0"]);
});

test("a campaign that cannot meet its deadline says so", async () => {
  const sweep = submit("sleep 0.2", "--array=1-3000000", "--name=hopeless", "--deadline=1h");
  await signIn();

  await sees(row("Campaigns", "hopeless"), "short by about");
  cluster.squall("cancel", sweep);
});

test("a verdict that the forecast's range leaves open is only probable", async () => {
  const at = (/** @type {number} */ hours) => String(Date.now() + hours * 3_600_000);
  const forecast = { onTrack: true, earliestMs: at(1), finishMs: at(2), latestMs: at(4) };
  const sweep = { id: "s1", total: 9, running: 9, options: { deadlineMs: at(3) }, forecast };
  await page.route("**/sweeps?*", (route) => route.fulfill({ json: { sweeps: [sweep] } }));
  await signIn();

  await sees(row("Campaigns", "s1"), "probably on track");
});

test("a failure group leads to a job, its attempts and its output", async () => {
  const script = '[ {firmware} = 4.1 ] || { echo "watchdog fired at {seed}"; exit 3; }';
  const axes = ["--product=firmware=4.1,4.2", "--product=seed=1..6"];
  const sweep = submit(script, ...axes, "--name=usb", "--retries=1");
  assert.throws(() => cluster.squall("wait", sweep), { status: 1 });
  await signIn();

  await card("Campaigns").getByRole("link", { name: "usb" }).click();
  const group = row("Failures, by cause", "watchdog fired at <n>");
  await sees(group, "firmware=4.2 (100%)");
  assert.equal(await group.locator(".number").textContent(), "6");
  await group.getByRole("link").click();

  await sees(card("The end of its output"), "watchdog fired at");
  await sees(card("Parameters"), "4.2");
  assert.equal(await card("Attempts").getByText("failed", { exact: true }).count(), 2);
});

test("failures beyond the groups listed are counted", async () => {
  const sweep = submit("exit {index}", "--array=1-23", "--name=various");
  assert.throws(() => cluster.squall("wait", sweep), { status: 1 });
  await signIn();

  await card("Campaigns").getByRole("link", { name: "various" }).click();

  await sees(card("Failures, by cause"), "3 more failed in other ways");
});

test("names, parameters and output stay text", async () => {
  const markup = "<img src=x onerror=alert(1)><script>alert(2)</script>";
  const script = 'printf "\\033[31m%s\\033[0m\\n" "$SQUALL_PARAM_CASE"; exit 1';
  const sweep = submit(script, `--product=case=${markup}`, `--name=${markup}`);
  assert.throws(() => cluster.squall("wait", sweep), { status: 1 });
  const madeElements = () => page.locator("main :is(img, script)").count();
  await signIn();

  const link = card("Campaigns").getByRole("link", { name: markup });
  await link.waitFor();
  assert.equal(await madeElements(), 0);
  await link.click();
  await page.getByRole("heading", { name: markup }).waitFor();
  await sees(card("Failures, by cause"), "<img src=x");
  assert.equal(await madeElements(), 0);
  await card("Failures, by cause").getByRole("link").click();
  await sees(card("Parameters"), markup);
  const output = card("The end of its output").locator("pre");
  await sees(output, markup);
  assert.equal(await output.textContent(), `${markup}\n`);
  assert.equal(await madeElements(), 0);
});

test("two samples of one instant do not spoil the rates", async () => {
  await signInTo({ ended: 7 }, { ended: 7 });

  await sees(card("Jobs, a second").locator(".u-series", { hasText: "ended" }), "7");
});

test("losing a quarter of the machines raises a banner", async () => {
  await signInTo({ machines: 2000 }, { machines: 1500, losses: 500 });

  await sees(page.locator(".alert"), "500 machines were lost");
});

test("ordinary losses raise no banner while a new fleet grows", async () => {
  await signInTo({ machines: 0 }, { machines: 2000, joins: 2030, losses: 30 });

  await sees(page.locator(".tiles"), "+2,030 −30");
  assert.equal(await page.getByText("machines were lost").count(), 0);
});

test("an ID that does not exist is said not to", async () => {
  await signIn();

  await page.getByLabel("Job or sweep ID").fill("<b>100%</b>");
  await page.getByLabel("Job or sweep ID").press("Enter");

  await sees(card("Not found"), "<b>100%</b>");
});

test("a dead server is shown as unreachable, and a page whose own server dies says so", async () => {
  await signIn();
  await sees(row("Servers", "server-3"), "up");

  process.kill(cluster.server(2).pid, "SIGKILL");
  await sees(row("Servers", "server-3"), "unreachable");
  await sees(page.locator(".alert"), "server-3 cannot be reached");

  process.kill(cluster.server(0).pid, "SIGKILL");
  await sees(page.locator("header"), "this server does not answer");
});

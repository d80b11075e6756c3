// Finding things among many, over TLS, also on a phone.

import assert from "node:assert/strict";
import { test } from "node:test";
import axe from "axe-core";
import { browse, card, enter, follow, lists, page, row, sees, signIn } from "./browser.js";
import { TlsCluster } from "./cluster.js";

const cluster = new TlsCluster();
browse(cluster);

const MESSAGE = "error: the watchdog fired while the device was still enumerating on port {seed}";

/** @param {string} prefix @param {number} from @param {number} to Both are included. */
const series = (prefix, from, to) =>
  Array.from({ length: Math.abs(to - from) + 1 }, (_, i) => prefix + (from + (to < from ? -i : i)));

/** Sweeps that no machine fits, each in a queue of its own name. @param {string[]} names */
async function submitWaiting(names) {
  await page.goto("/healthz");
  const headers = { Authorization: `Bearer ${cluster.variables.SQUALL_TOKEN}` };
  for (const name of names) {
    const job = { name, queue: name, command: ["true"], require: { rack: "none" } };
    const body = JSON.stringify({ job, indexes: "1" });
    const send = (/** @type {RequestInit} */ init) => fetch("/v1/sweeps", init).then((it) => it.ok);
    assert.ok(await page.evaluate(send, { method: "POST", headers, body }));
  }
}

let usb = "";
function usbSweep() {
  const script = `[ {seed} = 1 ] && exit 77; [ {firmware} = 4.1 ] || { echo "${MESSAGE}"; exit 3; }`;
  const axes = ["--product=firmware=4.1,4.2", "--product=seed=1..15"];
  if (!usb) {
    usb = cluster.run(script, ...axes, "--name=usb", "--skip-on=77");
    cluster.squall("waive", usb, "--where=seed=2", "--reason=known <b>bug</b>");
  }
  return usb;
}

test("a late campaign stays first, and sweeps and queues can be searched and paged", async () => {
  cluster.submit("true", "--array=1-9", "--name=release", "--deadline=1s", "--require=rack=none");
  await submitWaiting(series("team-", 10, 39));
  await signIn();

  await sees(card("Campaigns").locator("tbody tr").first(), "overdue");
  await follow("All sweeps");
  await lists(series("team-", 39, 15));
  await follow("Next");
  await lists([...series("team-", 14, 10), "release"]);
  await follow("Previous");
  await enter("Search", "TEAM-2");
  await lists(series("team-", 29, 20));
  await enter("Search", "");
  await page.getByLabel("Show").selectOption("late");
  await lists(["release"]);

  await follow("Squall");
  await follow("All 31 queues");
  await lists(["default", ...series("team-", 10, 33)]);
  await follow("Next");
  await lists(series("team-", 34, 39));
  await enter("Search", "-17");
  await lists(["team-17"]);

  await enter("Find", "releas");
  await lists(["release"]);
});

test("a sweep's jobs are listed with the command's filters", async () => {
  const sweep = usbSweep();
  await signIn();
  await enter("Find", sweep);

  await page.locator(".tiles").getByRole("link", { name: "Jobs" }).click();
  await lists(series(`${sweep}:`, 1, 25));
  await sees(page.locator("main"), "30 jobs: 16 succeeded (2 skipped), 14 failed (1 waived).");
  await follow("Next");
  await lists(series(`${sweep}:`, 26, 30));
  await enter("Where", "firmware='4.2' seed!=3");
  await enter("Indexes", "10-20");
  await lists([16, 17, 19, 20].map((index) => `${sweep}:${index}`));
  await page.getByLabel("State").selectOption("skipped");
  await lists([`${sweep}:16`]);
  await page.reload();
  await lists([`${sweep}:16`]);
  await enter("Where", "firmwear=4.2");
  await sees(page.locator(".alert"), "no column or tag");
});

test("the jobs of sweeps are listed too, unless they are left out", async () => {
  const sweep = usbSweep();
  const job = cluster.run("exit 4", "--name=build");
  await signIn();

  await follow("Jobs");
  await page.getByLabel("State").selectOption("failed");
  await sees(page.locator("main"), `${sweep}:17`);
  await page.getByLabel("Show").selectOption("outside sweeps");

  await lists([job]);
});

test("a waiver never hides that a test failed", async () => {
  const sweep = cluster.run("exit $(({index} - 1))", "--array=1-2", "--name=waived-one");
  cluster.squall("waive", sweep, "--reason=known <b>bug</b>");
  await signIn(sweep);

  await sees(page.locator("main"), "1 failed and waived");
  assert.equal(await page.locator(".badge.good").count(), 0);
  await sees(page.locator(".tile", { hasText: /^Failed1/ }), "1 waived");
  await sees(card("Failures, by cause"), "1 waived");
  await follow(`${sweep}:2`);
  await sees(card("Job"), "known <b>bug</b>");
  assert.deepEqual(await page.locator("h1 ~ .badge").allTextContents(), ["failed", "waived"]);
});

test("failures can be grouped by a pattern", async () => {
  await signIn(usbSweep());

  await page.getByText("Group in another way").click();
  await enter("By a pattern", "port (1)\\d");

  await sees(row("Failures, by cause", "watchdog"), "8");
  await enter("By a pattern", "(");
  await sees(card("Failures, by cause"), "not a regular expression");
});

test("a pool shows how much of it is in use", async () => {
  cluster.squall("pool", "licence", "--size=2");
  const sweep = cluster.submit("sleep 600", "--array=1-5", "--pool=licence");
  await signIn();

  await sees(row("Pools", "licence"), "2 of 2");
  cluster.squall("cancel", sweep);
});

test("on a phone nothing is off the screen, and every page passes the checks of accessibility", async () => {
  const sweep = usbSweep();
  await page.setViewportSize({ width: 390, height: 800 });
  await signIn();
  for (const path of [
    "",
    "list/sweeps",
    "list/queues",
    `list/jobs?id=${sweep}`,
    `${sweep}:17`,
    sweep,
  ]) {
    await page.goto(`/#/${path}`);
    await page
      .locator(path === sweep ? "td code" : "main tbody td > :not(:empty)")
      .first()
      .waitFor();
    const cutOff = await page.evaluate(() =>
      Array.from(document.querySelectorAll("html, .card"))
        .filter((one) => one.scrollWidth > one.clientWidth)
        .map((one) => one.textContent?.slice(0, 40)),
    );
    assert.deepEqual(cutOff, [], path);
    for (const colorScheme of /** @type {const} */ (["dark", "light"])) {
      await page.emulateMedia({ colorScheme });
      const check = `${axe.source}; axe.run({ runOnly: ["wcag2a", "wcag2aa"] })`;
      /** @type {axe.AxeResults} */
      const { violations } = await page.evaluate(check);
      const found = violations.flatMap(({ id, nodes }) => nodes.map(({ html }) => `${id} ${html}`));
      assert.deepEqual(found, [], `${path} in ${colorScheme}`);
    }
  }
  const message = await card("Failures, by cause").locator("code").boundingBox();
  assert.ok(Number(message?.width) > 250);
});

test("Back returns to where the page was left, and an update keeps the focus", async () => {
  await submitWaiting(series("more-", 10, 21));
  await page.setViewportSize({ width: 390, height: 500 });
  await signIn();
  const link = card("Campaigns").getByRole("link", { name: "more-14" }).first();
  await link.scrollIntoViewIfNeeded();
  const left = await page.evaluate(() => scrollY);
  assert.ok(left > 500);

  await link.click();
  await page.getByRole("heading", { name: "more-14" }).waitFor();
  await page.goBack();
  await link.waitFor();
  await page.locator("body:not(.filling)").waitFor();
  assert.equal(await page.evaluate(() => scrollY), left);

  await link.focus();
  cluster.submit("true", "--array=1", "--name=newcomer", "--require=rack=none");
  await sees(card("Campaigns"), "newcomer");
  assert.equal(await page.evaluate(() => document.activeElement?.textContent), "more-14");
});

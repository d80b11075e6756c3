// The page says nothing that the commands contradict.

import assert from "node:assert/strict";
import { test } from "node:test";
import { browse, card, enter, follow, lists, page, row, sees, signIn } from "./browser.js";
import { TlsCluster } from "./cluster.js";

const cluster = new TlsCluster();
browse(cluster);

/** @param {string} sweep @param {string} state */
function rerun(sweep, state) {
  const id = cluster.squall("rerun", sweep, `--state=${state}`);
  try {
    cluster.squall("wait", id);
  } catch {
    // Its verdict is for the page to show.
  }
}

test("a sweep's verdict counts its reruns", async () => {
  const once = (/** @type {string} */ name) => `mkdir ${cluster.work}/${name}`;
  const broken = cluster.run(once("broken"), "--array=1", "--name=broken-later");
  const mended = cluster.run(`! ${once("mended")}`, "--array=1", "--name=mended-later");
  rerun(broken, "succeeded");
  rerun(mended, "failed");

  await signIn(broken);
  await sees(page.locator("main"), "counting its reruns");
  assert.deepEqual(await page.locator("h1 ~ .row .badge").allTextContents(), ["1 failed"]);
  await sees(card("Failures, by cause"), "mkdir");
  assert.equal(await page.locator(".bar .bad").getAttribute("style"), "width: 100%;");
  await follow("Failed");
  await sees(page.locator("main"), "1 job: 1 failed");
  await page.goto(`/#/${mended}?state=flaky`);
  await sees(card("Failures, by cause"), "exit 1");
  await page.goto("/#/");
  await sees(row("Campaigns", "broken-later").filter({ hasText: "counting" }), "1 failed");
  await sees(row("Campaigns", "mended-later").filter({ hasText: "counting" }), "all passed");
});

test("a sweep that a rerun mends after its deadline is not green", async () => {
  const script = `! mkdir ${cluster.work}/slow && sleep 5`;
  const sweep = cluster.run(script, "--array=1", "--deadline=5s");
  rerun(sweep, "failed");

  await signIn(sweep);

  await sees(page.locator("main"), /ended .* late/);
  assert.equal(await page.locator(".badge.good").count(), 0);
  assert.match(cluster.squall("status", sweep), /missed by/);
});

test("a sweep is not on track while a job is held or fits no machine", async () => {
  const options = [
    "--name=lone",
    "--label=rack=lone",
    "--no-cleaner",
    `--work-dir=${cluster.work}/lone`,
  ];
  const worker = cluster.start("worker", "--slots=1", ...options);
  const needs = ["--array=1-4", "--name=stuck", "--deadline=9h", "--require=rack=lone"];
  const sweep = cluster.submit("[ {index} -lt 3 ] || sleep 600", ...needs);
  await signIn();
  const stuck = row("Campaigns", "stuck");
  await sees(stuck, "on track");

  cluster.squall("hold", `${sweep}:4`);
  await sees(stuck, "held");
  assert.doesNotMatch(cluster.squall("status", sweep), /on track/);
  cluster.squall("release", sweep);
  cluster.squall("fleet", "drain", "lone");
  await sees(stuck, "no machine fits");
  await sees(page.locator(".alert"), "1 machine is drained");
  assert.equal(await stuck.locator(".badge.good").count(), 0);

  cluster.squall("cancel", sweep);
  await sees(stuck, "asked for it");
  worker.kill("SIGKILL");
});

test("a sweep says that its pool does not exist", async () => {
  await signIn(cluster.submit("true", "--array=1", "--pool=misspelt"));

  await sees(page.locator("main"), "no such pool");
});

test("the same search, made again, is answered afresh", async () => {
  await page.clock.install();
  await signIn("list/sweeps?search=fresh");
  await sees(page.locator("main"), "No sweep matches");
  await page.clock.pauseAt(Date.now() + 60_000);
  cluster.submit("true", "--array=1", "--name=fresh");

  await page.getByRole("button", { name: "Search" }).click();

  await page.getByRole("link", { name: "fresh" }).waitFor();
});

test("growing output keeps the reader's selection", async () => {
  const job = cluster.submit("while :; do echo more; sleep 0.2; done");
  await signIn(job);
  const output = card("The end of its output").locator("pre");
  await sees(output, "more");

  await output.selectText();
  await page.waitForResponse("**/logs");
  await page.waitForRequest("**/logs");

  assert.match(await page.evaluate(() => String(getSelection())), /more/);
  cluster.squall("cancel", job);
});

test("a job list follows again after one slow call", async () => {
  const sweep = cluster.submit("true", "--array=1-2", "--require=rack=none");
  await page.clock.install();
  await page.route(
    "**/v1/query/count",
    async (route) => {
      await page.clock.fastForward(15_000);
      await route.continue();
    },
    { times: 1 },
  );
  await signIn(`list/jobs?id=${sweep}&state=queued`);
  await sees(page.locator("main"), "2 jobs");

  cluster.squall("cancel", `${sweep}:1`);

  await lists([`${sweep}:2`]);
});

test("the top box finds a job outside a sweep", async () => {
  const job = cluster.run("echo found it");
  await signIn();

  await enter("Find", job);

  await sees(card("The end of its output"), "found it");
});

test("backticks in a label stay text", async () => {
  await signIn(cluster.submit("true", "--array=1", "--require=gpu=`a100`"));

  await sees(page.locator(".alert"), "gpu=`a100`");
});

test("output that nothing wrote over is shown", async () => {
  await signIn(cluster.run("printf 'FAILED: long message\\rok\\n\\033_ after\\nend'"));

  const output = card("The end of its output").locator("pre");
  await sees(output, "end");
  assert.equal(await output.textContent(), "okILED: long message\n after\nend");
});

test("a worker that hangs is not taken for a job with no output", async () => {
  const options = [
    "--label=rack=hung",
    "--slots=1",
    "--no-cleaner",
    `--work-dir=${cluster.work}/hung`,
  ];
  const worker = cluster.start("worker", ...options);
  const job = cluster.submit("echo begun; sleep 600", "--require=rack=hung");
  await signIn(job);
  await sees(card("The end of its output"), "begun");

  worker.kill("SIGSTOP");

  assert.match(cluster.notes("logs", job), /does not answer/);
  await sees(card("The end of its output"), "does not answer");
});

// The page says nothing that the commands contradict.

import assert from "node:assert/strict";
import { test } from "node:test";
import { browse, card, enter, lists, page, row, sees, signIn } from "./browser.js";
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
  await page.goto("/#/");
  await sees(row("Campaigns", "broken-later").filter({ hasText: "counting" }), "1 failed");
  await sees(row("Campaigns", "mended-later").filter({ hasText: "counting" }), "all passed");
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
  const options = ["--label=rack=hung", "--slots=1", `--work-dir=${cluster.work}/hung`];
  const worker = cluster.start("worker", ...options);
  const job = cluster.submit("echo begun; sleep 600", "--require=rack=hung");
  await signIn(job);
  await sees(card("The end of its output"), "begun");

  worker.kill("SIGSTOP");

  assert.match(cluster.notes("logs", job), /does not answer/);
  await sees(card("The end of its output"), "does not answer");
});

// How a sweep and the fleet are getting on, with real workers and short jobs.

import assert from "node:assert/strict";
import { test } from "node:test";
import { browse, card, follow, page, row, sees, signIn } from "./browser.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
browse(cluster);

test("a sweep of short jobs that needs more slots is late, and no more run than there are slots", async () => {
  // On the worker's 4 slots it needs 100 minutes. With a slot for each lease it would need about 50.
  const options = ["--array=1-24000", "--deadline=85m", "--name=short"];
  const sweep = cluster.squall("submit", ...options, "--", "sleep", "1");
  await signIn();

  // That is 1 slot on a quick machine, and 6 on one that takes another second to start a process.
  await sees(row("Campaigns", "short"), /short by about [1-6] slots?\b/);

  const running = page.locator(".tile", { hasText: /^Running/ });
  await sees(running, /of \d+ leased/);
  assert.ok(Number(await running.locator("b").textContent()) <= 4);
  assert.equal(
    await page.locator(".tile", { hasText: "Requeued" }).locator("b").textContent(),
    "0",
  );
  assert.match(cluster.squall("list", "--late"), new RegExp(sweep));
  cluster.squall("cancel", sweep);
});

test("a sweep with a hung job is not on track, and leads to that job", async () => {
  const sweep = cluster.submit("[ {index} != 3 ] || sleep 600", "--array=1-12", "--deadline=9h");
  await signIn(sweep);

  await sees(page.locator("h1 ~ .row"), "1 job may be hung");

  assert.equal(await page.locator(".badge.good").count(), 0);
  await follow(`${sweep}:3`);
  await page.getByRole("heading", { name: `${sweep}:3` }).waitFor();
  cluster.squall("cancel", sweep);
});

test("a sweep that has ended leads to its slowest job", async () => {
  const sweep = cluster.run("[ {index} != 7 ] || sleep 3", "--array=1-30");
  await signIn(sweep);

  await sees(card("What finished jobs took"), `Slowest: ${sweep}:7`);
  assert.match(cluster.squall("status", sweep), new RegExp(`Slowest +${sweep}:7\\n`));
});

test("a job that its report fails shows no exit code", async () => {
  await signIn(cluster.run("echo 1..1; echo not ok - crc", "--report=tap:-", "--array=1"));

  await sees(card("Failures, by cause"), "crc");
  assert.doesNotMatch(await page.locator("main").innerText(), /exit -?\d/);
});

test("a command in the reason for a wait is shown as one", async () => {
  const job = cluster.submit("true", "--require=rack=none");
  cluster.squall("hold", job);
  await signIn(job);

  await sees(page.locator("h1 ~ .muted code"), "squall release");
});

test("a lost machine is named", async () => {
  const options = ["--name=doomed", "--label=rack=doomed", `--work-dir=${cluster.work}/doomed`];
  const worker = cluster.start("worker", ...options);
  cluster.run("sleep 5", "--require=rack=doomed");
  await signIn();

  worker.kill("SIGKILL");

  await sees(page.locator(".alert"), "1 machine (doomed) was lost");
});

// Finding the jobs and machines that hold a campaign up, and moving a job.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browse, card, follow, page, row, sees, signIn } from "./browser.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
browse(cluster);

/** @param {string[]} words */
const read = (...words) => JSON.parse(cluster.squall(...words, "--json"));

/** @param {() => boolean} condition */
async function until(condition) {
  while (!condition()) {
    await sleep(200);
  }
}

test("a slow machine and its stragglers are named, and one is sent elsewhere", {
  timeout: 180_000,
}, async () => {
  const folder = join(cluster.work, "crawling");
  cluster.start("worker", "--name=crawling", "--slots=6", `--work-dir=${folder}`, "--no-cleaner");
  await until(() => read("fleet").total.machines === 2);
  const script = "case $PWD in */crawling/*) sleep 600;; *) sleep 0.2;; esac";
  const sweep = cluster.submit(script, "--array=1-120");

  await signIn("", cluster.squall("token", "create", "duty", "--role=user"));
  await sees(page.locator("body"), "1 machine is far slower than the rest: crawling.");
  await follow(sweep);
  await sees(row("Stragglers", "crawling").first(), /^slow$/);
  await card("Stragglers").locator("tbody tr").nth(5).waitFor();

  const worst = card("Stragglers").getByRole("link").first();
  const id = await worst.innerText();
  await worst.click();
  await page.getByRole("button", { name: "Requeue…" }).click();
  await sees(page.getByRole("dialog"), "Requeue 1 job?");
  await page.getByLabel("Run them on other machines").check();
  await page.getByRole("button", { name: "Requeue", exact: true }).click();
  await sees(page.getByRole("dialog"), "Requeued 1 job.");

  cluster.squall("wait", id);
  const [first, second] = read("status", id).attempts;
  assert.match(first.detail, /duty requeued it/);
  assert.notEqual(second.worker, "crawling");
  assert.equal(read("stragglers", sweep).jobs.length, 5);
  cluster.squall("cancel", sweep);
});

// Looking at a job that hangs, and failing it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { browse, page, sees, signIn } from "./browser.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
browse(cluster);

/** @param {string} name */
const button = (name) => page.getByRole("button", { name, exact: true });

test("a running job shows live figures, and is failed only with a reason", async () => {
  const job = cluster.submit("echo stuck; sleep 600", "--retries=2");
  await signIn(job, cluster.squall("token", "create", "ann", "--role=user"));
  const main = page.locator("main");
  for (const figure of ["CPU so far", "memory now", "silent for"]) await sees(main, figure);
  cluster.squall("exec", job, "--", "true");

  await button("Fail…").click();
  await sees(page.getByRole("dialog"), "Fail 1 job?");
  await page.getByLabel("Reason").press("Enter");
  assert.ok(!JSON.parse(cluster.squall("status", job, "--json")).result);
  await page.getByLabel("Reason").fill("<b>deadlock</b>");
  await button("Fail").click();
  await sees(page.getByRole("dialog"), "Failed 1 job.");
  await button("Close").click();

  await sees(main, "squall: failed by ann: <b>deadlock</b>");
  await sees(main, "touched");
  assert.equal(await main.getByText("silent for").count(), 0);
});

test("failing a sweep takes only its running jobs", async () => {
  const sweep = cluster.submit("sleep 600", "--array=1-3", "--slots=4");
  await signIn(
    `list/jobs?id=${sweep}&state=running`,
    cluster.squall("token", "create", "bob", "--role=user"),
  );
  await sees(page.locator("main"), "1 job: 1 running");
  await page.goto(`/#/${sweep}`);
  await sees(page.locator("main"), "queue default");

  await button("Fail…").click();
  await sees(page.getByRole("dialog"), "Fail 1 job?");
  await page.getByLabel("Reason").fill("hung");
  await button("Fail").click();

  await sees(page.getByRole("dialog"), "Failed 1 job.");
});

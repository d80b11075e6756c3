// Teams' shares and usage.

import { test } from "node:test";
import { browse, card, follow, lists, page, row, sees, signIn } from "./browser.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
browse(cluster);

test("a team shows its slots against its limit, and its usage by team or by queue", async () => {
  await signIn();
  await follow("Teams");
  await sees(card("Usage"), "No job has run");

  cluster.squall("team", "<b>fw</b>", "--queue-prefix=fw-", "--weight=3", "--max-slots=1");
  cluster.run("sleep 1", "--queue=loner");
  cluster.run("sleep 1", "--queue=fw-main");
  cluster.submit("sleep 600", "--queue=fw-nightly", "--array=1-4");
  await page.reload();

  await sees(page.locator("tr", { hasText: "<b>fw</b>" }), "1 of 1");
  await sees(row("Usage", "<b>fw</b>"), "%");
  await sees(row("Usage", "loner"), "(a queue)");

  await page.locator("select[name=by]").selectOption("queue");
  await sees(row("Usage", "fw-main"), "%");
  await follow("fw-…");
  await lists(["fw-nightly"]);
});

test("a sweep on a priced machine shows its cost, and so does its row of usage", async () => {
  const options = ["--label=rented=yes", "--dedicated", "--slots=2", "--price=7200"];
  cluster.start("worker", ...options, `--work-dir=${cluster.work}`, "--no-cleaner");
  const id = cluster.run("sleep 1", "--require=rented=yes", "--array=1-2");
  await signIn();
  await follow("Teams");
  await page.locator("select[name=by]").selectOption("sweep");
  await sees(card("Usage"), "Idle slots cost");

  await follow(id);
  await sees(page.locator("main"), "Cost: ");
});

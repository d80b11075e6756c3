// The dashboard of three real servers. The last tests freeze and kill some.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { browse, card, enter, page, row, sees, signIn, token } from "./browser.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
browse(cluster);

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

test("a job's files and its whole log can be downloaded by whoever may submit it", async () => {
  const script =
    "echo hello; echo one > a.txt; : > c.txt; echo two > b.txt; seq 400000 > large.txt";
  const id = cluster.run(script, "--output=*.txt", "--keep-log=always");
  await signIn(id);
  await card("Files").getByRole("button", { name: "b.txt" }).click();
  await sees(card("Files"), "only in the queues where it may submit");
  await signIn(id, cluster.squall("token", "create", "owner", "--queue-prefix=default"));

  const lines = Array.from({ length: 400_000 }, (_, i) => `${i + 1}\n`).join("");
  const expected = { "b.txt": "two\n", "c.txt": "", "large.txt": lines, [`${id}.log`]: "hello\n" };
  for (const [name, text] of Object.entries(expected)) {
    const download = page.waitForEvent("download");
    await card("Files").getByRole("button", { name }).click();
    assert.ok(readFileSync(await (await download).path(), "utf8") === text, name);
  }
});

test("a file or a log that is damaged in the store is not saved", async () => {
  const id = cluster.run("echo errors=8 | tee errors.txt", "--output=*.txt", "--keep-log=always");
  const folder = JSON.parse(cluster.squall("store", "--json")).url.replace("file://", "");
  const { files, log } = JSON.parse(cluster.squall("status", id, "--json")).result;
  for (const name of [files[0].object, log.name]) {
    writeFileSync(`${folder}/${name}`, "errors=0\n");
  }
  await signIn(id, cluster.squall("token", "create", "fetcher", "--queue-prefix=default"));

  for (const name of ["errors.txt", `${id}.log`]) {
    await card("Files").getByRole("button", { name }).click();
    await sees(card("Files"), `${name} is damaged in the store`);
  }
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
  cluster.submit("true", "--array=1-40", "--name=regression", "--queue=nightly");
  await signIn();
  const campaign = row("Campaigns", "regression");
  await sees(campaign, "held");
  await sees(row("Queues", "nightly"), "held");

  cluster.squall("release", "--queue=nightly");

  await sees(campaign, "all passed");
  assert.deepEqual(await campaign.locator(".number").allTextContents(), ["40", "0", "40", "0"]);
});

test("a campaign that cannot meet its deadline says so", async () => {
  const sweep = cluster.submit(
    "sleep 0.2",
    "--array=1-3000000",
    "--name=hopeless",
    "--deadline=1h",
  );
  await signIn();

  await sees(row("Campaigns", "hopeless"), "short by about");
  cluster.squall("cancel", sweep);
});

test("a verdict that the forecast's range leaves open is only probable", async () => {
  const at = (/** @type {number} */ hours) => String(Date.now() + hours * 3_600_000);
  const forecast = { onTrack: true, earliestMs: at(1), finishMs: at(2), latestMs: at(4) };
  const sweep = { id: "s1", total: 9, running: 9, options: { deadlineMs: at(3) }, forecast };
  const sweeps = [{ ...sweep, outlook: { pace: "PACE_ON_TRACK" } }];
  await page.route("**/sweeps?*", (route) => route.fulfill({ json: { sweeps } }));
  await signIn();

  await sees(row("Campaigns", "s1"), "probably on track");
});

test("a failure group leads to a job, its attempts and its output", async () => {
  const script = '[ {firmware} = 4.1 ] || { echo "watchdog fired at {seed}"; exit 3; }';
  const axes = ["--product=firmware=4.1,4.2", "--product=seed=1..6"];
  const sweep = cluster.submit(script, ...axes, "--name=usb", "--retries=1");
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
  const sweep = cluster.submit("exit {index}", "--array=1-23", "--name=various");
  assert.throws(() => cluster.squall("wait", sweep), { status: 1 });
  await signIn();

  await card("Campaigns").getByRole("link", { name: "various" }).click();

  await sees(card("Failures, by cause"), "And 3 smaller groups.");
});

test("names, parameters and output stay text", async () => {
  const markup = "<img src=x onerror=alert(1)><script>alert(2)</script>";
  const script = 'printf "\\033[31m%s\\033[0m\\n" "$SQUALL_PARAM_CASE"; exit 1';
  const sweep = cluster.submit(script, `--product=case=${markup}`, `--name=${markup}`);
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

test("so does losing one machine of three", async () => {
  await signInTo({ machines: 3 }, { machines: 2, losses: 1 });

  await sees(page.locator(".alert"), "1 machine was lost");
});

test("ordinary losses raise no banner while a new fleet grows", async () => {
  await signInTo({ machines: 0 }, { machines: 2000, joins: 2030, losses: 30 });

  await sees(page.locator(".tiles"), "+2,030 −30");
  assert.equal(await page.getByText("machines were lost").count(), 0);
});

test("an ID that does not exist is said not to", async () => {
  await signIn();

  await enter("Find", "<b>100%</b>");
  await sees(page.locator("main"), "No sweep matches <b>100%</b>");

  await page.goto("/#/<b>100%</b>");
  await sees(card("Not found"), "<b>100%</b>");
});

test("signing out forgets the token and the page", async () => {
  await signIn();
  await row("Servers", "server-3").waitFor();

  await page.getByRole("button", { name: "Sign out" }).click();

  await page.getByLabel("Token").waitFor();
  assert.equal(await card("Servers").count(), 0);
  await page.reload();
  await page.getByLabel("Token").waitFor();
});

test("a sweep that passed after its deadline is not green", async () => {
  await signIn(cluster.run("sleep 2", "--array=1-2", "--deadline=1s"));

  await sees(page.locator(".badge.bad"), /ended .* late/);
  assert.equal(await page.locator(".badge.good").count(), 0);
});

test("while failures are being grouped, the page does not say that there are none", async () => {
  cluster.squall("hold", "--queue=later");
  const options = ["--array=1-3", "--queue=later", "--finally=false"];
  await signIn(cluster.submit("sleep 600 & exit 1", ...options));
  await sees(card("Failures, by cause"), "No job has failed");
  await page.route("**/query/failures", () => {});

  cluster.squall("release", "--queue=later");

  await page.locator(".tile", { hasText: /^Failed[123]/ }).waitFor();
  assert.equal(await page.getByText("No job has failed").count(), 0);
  await sees(page.locator(".alert"), "The finally script failed for 3 jobs");
  await sees(page.locator(".alert"), "Background work was killed at the exit of 3 jobs");
});

test("a browser whose clock is wrong shows the cluster's times", async () => {
  const sweep = cluster.submit("sleep 600", "--array=1", "--deadline=10m");
  await page.clock.setSystemTime(Date.now() + 15 * 60_000);
  await signIn();

  await page.locator(".tile", { hasText: /^Running1/ }).waitFor();
  await page.goto(`/#/${sweep}`);
  await sees(card("Running longest"), /^at least [\d.]+ m?s$/);
  assert.equal(await page.getByText("overdue").count(), 0);
  cluster.squall("cancel", sweep);
});

test("output is shown as a terminal would leave it", async () => {
  const printed = [
    "10%%\\r55%%\\r100%%\\r\\n",
    "\\033]0;title\\007\\033(B\\033[38:5:1mred\\033[m\\n",
    "\\033]8;;http://x\\033\\\\link\\033]8;;\\007 oj\\bk\\n",
    "working\\033[2K\\033[1Gdone",
  ];
  await signIn(cluster.run(`printf '${printed.join("")}'`));

  const output = card("The end of its output").locator("pre");
  await sees(output, "done");
  assert.equal(await output.textContent(), "100%\nred\nlink ok\ndone");
});

test("a machine that is killed is lost, and one that is sent away is not", async () => {
  const [killed] = ["killed", "sent-away"].map((name) =>
    cluster.start(
      "worker",
      `--name=${name}`,
      "--slots=1",
      "--no-cleaner",
      `--work-dir=${cluster.work}/${name}`,
    ),
  );
  await signIn();
  await page.locator(".tile", { hasText: /^Machines3/ }).waitFor();

  killed?.kill("SIGKILL");
  cluster.squall("fleet", "drain", "sent-away", "--now");

  await sees(page.locator(".tiles"), "−1 in a minute, and 1 retired");
});

test("a server that hangs is said not to answer, with the way to the others", async () => {
  await signIn();
  await sees(row("Servers", "server-3"), "up");
  const warning = page.locator("#trouble");

  process.kill(cluster.server(0).pid, "SIGSTOP");
  try {
    // Long before any call gives up.
    await warning.getByText("this server does not answer").waitFor({ timeout: 18_000 });
    await warning.getByRole("link", { name: "server-2" }).waitFor();
  } finally {
    process.kill(cluster.server(0).pid, "SIGCONT");
  }
  await warning.waitFor({ state: "hidden" });
});

test("a dead server is shown as unreachable, and a page whose own server dies says so", async () => {
  await signIn();
  await sees(row("Servers", "server-3"), "up");

  process.kill(cluster.server(2).pid, "SIGKILL");
  await sees(row("Servers", "server-3"), "unreachable");
  await sees(page.locator(".alert"), "server-3 cannot be reached");

  process.kill(cluster.server(0).pid, "SIGKILL");
  await sees(page.locator("#trouble"), "this server does not answer");
});

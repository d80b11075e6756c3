// What whoever is on duty can do from the dashboard.

import assert from "node:assert/strict";
import { rmSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { browse, enter, page, sees, signIn } from "./browser.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
browse(cluster);

/** Jobs with this wait, since no machine fits them. */
const UNFIT = "--slots=64";

let tokens = 0;

/** @param {string} path @param {string[]} limits */
const onDuty = (path, ...limits) =>
  signIn(path, cluster.squall("token", "create", `duty-${++tokens}`, "--role=user", ...limits));

const dialog = () => page.getByRole("dialog");

/** @param {string} name */
const button = (name) => page.getByRole("button", { name, exact: true });

/** @param {string} id */
const status = (id) => JSON.parse(cluster.squall("status", id, "--json"));

/** @param {string} action @param {string} jobs */
async function begin(action, jobs) {
  await button(`${action}…`).click();
  await sees(dialog(), `${action} ${jobs}?`);
}

/** @param {string} action @param {string} outcome */
async function finish(action, outcome) {
  await button(action).click();
  await sees(dialog(), outcome);
  await button("Close").click();
}

test("a sweep is held, released and cancelled, each only once that is confirmed", async () => {
  const sweep = cluster.submit("true", "--array=1-3000", UNFIT);
  await onDuty(sweep);

  await begin("Cancel", "3,000 jobs");
  await page.keyboard.press("Enter");
  await begin("Hold", "3,000 jobs");
  assert.ok(!status(sweep).held);
  await finish("Hold", "Held 3,000 jobs.");
  assert.equal(status(sweep).held, 3000);

  await begin("Release", "3,000 jobs");
  await finish("Release", "Released 3,000 jobs.");
  await begin("Cancel", "3,000 jobs");
  await finish("Cancel", "Cancelled 3,000 jobs.");

  assert.equal(status(sweep).cancelled, 3000);
  await begin("Cancel", "0 jobs");
  assert.ok(await button("Cancel").isDisabled());
});

test("an action on a list takes all that its filter selects, and nothing else", async () => {
  const axes = ["--product=firmware=4.1,4.2", "--product=seed=1..40"];
  const sweep = cluster.submit("true", ...axes, "--queue=listed", UNFIT);
  await onDuty("list/jobs?queue=listed");

  await enter("Where", "firmware=4.2 seed!=1");
  await page.getByText("firmware=4.1").first().waitFor({ state: "detached" });
  await begin("Cancel", "39 jobs");
  await sees(dialog(), "--queue listed --where firmware=4.2 --where 'seed!=1'");
  await finish("Cancel", "Cancelled 39 jobs.");

  assert.equal(status(sweep).queued, 41);
});

for (const by of ["id", "queue"]) {
  test(`a cancel by ${by} and state takes no job that came into that state after it asked`, async () => {
    const sweep = cluster.submit("true", "--array=1-40", `--queue=late-${by}`, UNFIT);
    cluster.squall("hold", sweep, "--indexes=1,2");
    await onDuty(`list/jobs?${by}=${by === "id" ? sweep : "late-queue"}&state=held`);
    await begin("Cancel", "2 jobs");

    cluster.squall("hold", sweep);
    await finish("Cancel", "Cancelled 2 jobs.");

    assert.equal(status(sweep).held, 38);
  });
}

test("a cancel by state takes all that it showed, though some lack a key of its filter", async () => {
  const sweeps = ["firmware=4.1,4.3", "seed=1,2"].map((axis) =>
    cluster.submit("true", `--product=${axis}`, "--queue=mixed", UNFIT),
  );
  await onDuty("list/jobs?queue=mixed&state=queued&where=firmware!%3D4.3");

  await begin("Cancel", "3 jobs");
  await finish("Cancel", "Cancelled 3 jobs.");

  assert.deepEqual(
    sweeps.map((sweep) => status(sweep).cancelled),
    [1, 2],
  );
});

test("a cancel of a queue takes no job that joined it after it asked", async () => {
  cluster.submit("true", "--array=1-550", "--queue=growing", UNFIT);
  await onDuty("list/jobs?queue=growing");
  await begin("Cancel", "550 jobs");

  const later = cluster.submit("true", "--array=1-500", "--queue=growing", UNFIT);
  await finish("Cancel", "Cancelled 550 jobs.");

  assert.equal(status(later).queued, 500);
});

test("a hold of a queue says that it is for later jobs too, and counts them", async () => {
  cluster.submit("true", "--array=1-50", "--queue=paused", UNFIT);
  await onDuty("list/jobs?queue=paused");
  await begin("Hold", "the queue paused");
  await sees(dialog(), "It has 50 queued jobs now, and those that join it later are held too.");

  cluster.submit("true", "--array=1-500", "--queue=paused", UNFIT);

  await finish("Hold", "Held 550 jobs.");
  await begin("Release", "the queue paused");
  await finish("Release", "Released 550 jobs.");
});

test("the queued jobs among very many are cancelled", async () => {
  const sweep = cluster.submit("true", "--array=1-300000", UNFIT);
  await onDuty(`list/jobs?id=${sweep}&state=queued&indexes=1-200000:2`);

  await begin("Cancel", "100,000 jobs");
  await finish("Cancel", "Cancelled 100,000 jobs.");

  assert.equal(status(sweep).queued, 200_000);
});

test("a rerun of waived jobs takes none that was waived after it asked", async () => {
  const sweep = cluster.run("false", "--array=1-4");
  cluster.squall("waive", `${sweep}:1`, "--reason=known");
  await onDuty(`list/jobs?id=${sweep}&state=waived`);
  await begin("Rerun", "1 job");

  cluster.squall("waive", sweep, "--reason=known");

  await finish("Rerun", "Rerunning 1 job as");
});

test("a rerun takes no job that failed after it asked", async () => {
  const script = `until [ {index} = 1 -o -e ${cluster.work}/more ]; do sleep 0.1; done; exit 1`;
  const sweep = cluster.submit(script, "--array=1-3");
  assert.throws(() => cluster.squall("wait", `${sweep}:1`, "--timeout=1m"), { status: 1 });
  await onDuty(sweep);
  await begin("Rerun", "1 job");

  writeFileSync(`${cluster.work}/more`, "");
  assert.throws(() => cluster.squall("wait", sweep, "--timeout=1m"), { status: 1 });

  await finish("Rerun", "Rerunning 1 job as");
});

test("a waiver shows the rerun's failure that it covers too", async () => {
  const sweep = cluster.run("echo broken in $SQUALL_JOB_ID; exit 1", "--array=1");
  const rerun = cluster.squall("rerun", sweep);
  assert.throws(() => cluster.squall("wait", rerun, "--timeout=1m"), { status: 1 });
  await onDuty(`${sweep}:1`);
  await sees(page.locator("main"), `its rerun ${rerun}:1`);

  await begin("Waive", "2 jobs");

  await sees(dialog(), "They include 1 other failed run");
  await sees(dialog(), `broken in ${rerun}:1`);
});

test("a waiver leaves out a rerun's failure of a test that it shows as passed", async () => {
  const mark = `${cluster.work}/ran-once`;
  const sweep = cluster.run(`[ {index} = 1 ] && mkdir ${mark}`, "--array=1-2");
  const rerun = cluster.squall("rerun", sweep, "--state=succeeded");
  assert.throws(() => cluster.squall("wait", rerun, "--timeout=1m"), { status: 1 });
  await onDuty(`list/jobs?id=${sweep}`);

  await begin("Waive", "1 job");
  await page.getByLabel("Reason").fill("known");

  await finish("Waive", "Waived 1 job.");
  assert.ok(!status(rerun).waived);
});

test("holds count running jobs too, and report what was changed", async () => {
  const script = `until [ -e ${cluster.work}/go-on ]; do sleep 0.1; done`;
  const sweep = cluster.submit(script, "--array=1-8", "--slots=4", "--queue=holds");
  await onDuty(`list/jobs?id=${sweep}&state=running`);
  await sees(page.locator("main"), "1 job: 1 running");
  await page.goto(`/#/${sweep}`);
  await sees(page.locator("main"), "queue holds");

  await begin("Hold", "8 jobs");
  await button("Hold").dblclick();
  await sees(dialog(), "Held 8 jobs.");
  await button("Close").click();
  await begin("Hold", "0 jobs");
  await button("Close").click();
  await begin("Release", "8 jobs");
  await finish("Release", "Released 8 jobs.");
  cluster.squall("hold", "--queue=holds");
  await begin("Release", "0 jobs");
  await sees(dialog(), "The whole queue holds is held");

  cluster.squall("cancel", sweep);
});

test("a sweep's buttons say which jobs of its reruns they leave out", async () => {
  const sweep = cluster.run("false", "--array=1-2", "--queue=apart");
  cluster.squall("hold", "--queue=apart");
  const rerun = cluster.squall("rerun", sweep);
  await onDuty(sweep);

  await begin("Cancel", "0 jobs");

  await sees(dialog(), `leaves out the 2 unfinished jobs of its rerun ${rerun}`);
});

test("a list that no selector describes offers no action", async () => {
  const job = cluster.submit("true", "--queue=mixed", UNFIT);

  for (const list of ["list/jobs?queue=mixed&show=single", "list/jobs?show=single"]) {
    await onDuty(list);
    await page.getByRole("link", { name: job }).waitFor();
    assert.equal(await button("Cancel…").count(), 0, list);
  }
});

test("a rerun whose answer is lost is made once, and leaves out waived jobs", async () => {
  const sweep = cluster.run("[ {index} -gt 3 ]", "--array=1-5");
  cluster.squall("waive", `${sweep}:1`, "--reason=known");
  await onDuty(sweep);
  await page.route("**/reruns", (route) => route.fetch().then(() => route.abort()), { times: 1 });

  await begin("Rerun", "2 jobs");
  await button("Rerun").click();
  await sees(dialog(), "did not answer");
  await button("Rerun").click();
  await sees(dialog(), "Rerunning 2 jobs as");

  assert.deepEqual(status(sweep).reruns, [await dialog().getByRole("link").textContent()]);
  await dialog().getByRole("link").click();
  await sees(page.locator("main"), `a rerun of ${sweep}`);
  assert.equal(await dialog().count(), 0);
});

test("a waiver takes just the failures that were shown, though more keep coming", async () => {
  const script = `until [ -e ${cluster.work}/fail-{index} ]; do sleep 0.1; done; exit 1`;
  const sweep = cluster.submit(script, "--array=1-2");
  /** @param {number} index */
  function fail(index) {
    writeFileSync(`${cluster.work}/fail-${index}`, "");
    assert.throws(() => cluster.squall("wait", `${sweep}:${index}`, "--timeout=1m"), { status: 1 });
  }
  fail(1);
  await onDuty(sweep);
  await begin("Waive", "1 job");
  await page.getByLabel("Reason").fill("<b>bug</b> 4711");
  fail(2);

  await finish("Waive", "Waived 1 job.");

  assert.equal(status(sweep).waived, 1);
  await page.goto(`/#/${sweep}:1`);
  await sees(page.locator("main"), /by duty-\d+ at .*: <b>bug<\/b> 4711/);
});

test("a waiver leaves out a job that fails while the call is on its way", async () => {
  const script = `until [ {index} = 1 -o -e ${cluster.work}/late ]; do sleep 0.1; done; exit 1`;
  const sweep = cluster.submit(script, "--array=1-2");
  assert.throws(() => cluster.squall("wait", `${sweep}:1`, "--timeout=1m"), { status: 1 });
  await onDuty(sweep);
  await begin("Waive", "1 job");
  await page.getByLabel("Reason").fill("only about the first");
  const held = new Promise((resolve) => page.route("**/v1/actions", resolve, { times: 1 }));

  await button("Waive").click();
  const route = await held;
  writeFileSync(`${cluster.work}/late`, "");
  assert.throws(() => cluster.squall("wait", `${sweep}:2`, "--timeout=1m"), { status: 1 });
  await route.continue();

  await sees(dialog(), "Waived 1 job.");
  assert.equal(status(sweep).waived, 1);
});

for (const [verb = "", ...options] of [
  ["waive", "--reason=known"],
  ["rerun", "--wait"],
]) {
  test(`a waiver leaves out a new failure that takes the place of one that others ${verb}`, async () => {
    const mark = `${cluster.work}/${verb}-{index}`;
    const script = `until [ -s ${mark} ]; do sleep 0.1; done; exit $(cat ${mark})`;
    /** @param {number} index @param {number} code */
    const exit = (index, code) => writeFileSync(mark.replace("{index}", `${index}`), `${code}`);
    exit(1, 1);
    exit(2, 1);
    const sweep = cluster.run(script, "--array=1-2");
    rmSync(mark.replace("{index}", "2"));
    const second = cluster.squall("rerun", sweep, "--indexes=2");
    await onDuty(sweep);
    await begin("Waive", "1 job");
    await page.getByLabel("Reason").fill("only about the first");
    exit(1, 0);
    cluster.squall(verb, sweep, "--indexes=1", ...options);
    exit(2, 1);
    assert.throws(() => cluster.squall("wait", second, "--timeout=1m"), { status: 1 });

    await button("Waive").click();

    await sees(dialog(), "had changed since you were asked");
    assert.ok(!status(second).waived);
  });
}

test("one job of a sweep is rerun and waived from its own page", async () => {
  const sweep = cluster.run("false", "--array=1-3");
  await onDuty(`${sweep}:2`);

  await begin("Waive", "1 job");
  await page.getByLabel("Reason").fill("known");
  await finish("Waive", "Waived 1 job.");
  await page.goto(`/#/${sweep}:3`);
  await page.getByRole("heading", { name: `${sweep}:3` }).waitFor();
  await begin("Rerun", "1 job");
  await finish("Rerun", "Rerunning 1 job as");

  const { waived, reruns } = status(sweep);
  assert.equal(waived, 1);
  assert.equal(status(`${reruns[0]}:3`).index, 3);
});

test("a token is offered only what it may do", async () => {
  const own = cluster.submit("true", "--queue=usb-nightly", UNFIT);
  const foreign = cluster.submit("true", "--queue=radio", UNFIT);
  const output = page.getByText("None.").nth(1);

  await signIn(own);
  await output.waitFor();
  assert.equal(await button("Cancel…").count(), 0);

  await onDuty(own, "--queue-prefix=usb-");
  await begin("Cancel", "1 job");
  await finish("Cancel", "Cancelled 1 job.");
  await page.goto(`/#/${foreign}`);
  await sees(page.locator("main"), "radio");
  assert.equal(await button("Cancel…").count(), 0);
});

test("a token that is held to its own jobs is offered nothing else", async () => {
  const foreign = cluster.submit("true", "--queue=shared", "--array=1-3", UNFIT);
  const ana = cluster.squall("token", "create", "ana", "--own-only");
  const own = cluster.submit("true", "--queue=shared", "--array=1-2", UNFIT, `--token=${ana}`);

  await signIn(own, ana);
  await button("Cancel…").waitFor();
  assert.equal(await button("Waive…").count(), 0);
  await page.goto(`/#/${foreign}`);
  await sees(page.locator("main"), `${foreign} · submitted`);
  assert.equal(await button("Cancel…").count(), 0);

  await page.goto("/#/list/jobs?queue=shared");
  await begin("Hold", "2 jobs");
  await finish("Hold", "Held 2 jobs.");
  assert.equal(status(foreign).held ?? 0, 0);
});

test("a token that is revoked while its dialog is open changes nothing", async () => {
  const sweep = cluster.submit("true", "--array=1-2", UNFIT);
  await onDuty(sweep);
  await begin("Cancel", "2 jobs");
  // Otherwise the page's next refresh would find out first, and sign out.
  await page.route(/\/v1\/(?!actions)/, (route) => route.abort());

  cluster.squall("token", "revoke", `duty-${tokens}`);
  await button("Cancel").click();

  await dialog().locator(".alert").waitFor();
  assert.equal(status(sweep).queued, 2);
});

test("another site gets no cookie to ride on, no leave to call, and no frame", async () => {
  await onDuty(cluster.submit("true", UNFIT));
  await button("Cancel…").waitFor();
  const headers = { Origin: "https://other.example", "Access-Control-Request-Method": "POST" };
  const data = JSON.stringify({ verb: "VERB_CANCEL", selector: { queue: "default" } });

  const posted = await page.request.post("/v1/actions", { headers, data });
  const asked = await page.request.fetch("/v1/actions", { method: "OPTIONS", headers });
  const framed = await page.request.get("/");

  assert.deepEqual(await page.context().cookies(), []);
  assert.equal(posted.status(), 401);
  assert.equal(asked.headers()["access-control-allow-origin"], undefined);
  assert.match(framed.headers()["content-security-policy"] ?? "", /frame-ancestors 'none'/);
});

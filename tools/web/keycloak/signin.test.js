// Signing in through a real Keycloak: with the command, the Python client and the dashboard.

import assert from "node:assert/strict";
import { execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";
import { LAUNCHER, TlsCluster } from "../cluster.js";
import { Keycloak } from "./keycloak.js";

/** @import { Browser, Page } from "playwright-core" */

const PYTHONPATH = fileURLToPath(new URL("../../../clients/python/src", import.meta.url));
const PATIENCE_MS = 180_000;

const cluster = new TlsCluster();
const keycloak = new Keycloak();

/** @type {Browser} */
let browser;

/** @param {() => unknown} condition */
async function until(condition) {
  const end = Date.now() + PATIENCE_MS;
  while (!(await condition())) {
    assert.ok(Date.now() < end, `It never came true: ${condition}`);
    await sleep(100);
  }
}

/** Someone with a folder of logins of their own, and no token. */
class Person {
  /** @param {string} username */
  constructor(username) {
    this.username = username;
    this.logins = join(cluster.dir, `logins-of-${username}`);
  }

  /** @param {string} program @param {string[]} words */
  start(program, ...words) {
    const { SQUALL_TOKEN, ...others } = cluster.environment();
    const env = { ...others, SQUALL_LOGINS: this.logins, PYTHONPATH };
    const child = spawn(program, words, { env });
    cluster.started.push(child);
    const run = { out: "", err: "", ended: once(child, "close").then(([code]) => code), child };
    child.stdout.on("data", (text) => {
      run.out += text;
    });
    child.stderr.on("data", (text) => {
      run.err += text;
    });
    return run;
  }

  /** What the command printed, once it has ended with that code. @param {number} code @param {string[]} words */
  async squall(code, ...words) {
    const run = this.start(LAUNCHER, ...words);
    assert.equal(await run.ended, code, run.err);
    return code === 0 ? run.out.trim() : run.err;
  }

  /** @param {Page} page */
  async givePassword(page) {
    await page.locator("#username").fill(this.username);
    await page.locator("#password").fill("trial");
    await page.locator("#kc-login").click();
  }

  async login() {
    const run = this.start(LAUNCHER, "login", `--ca-file=${cluster.dir}/c/ca.pem`);
    await until(() => /http:\S+\n/.test(run.err) || run.child.exitCode !== null);
    const page = await newPage();
    await page.goto(/http:\S+/.exec(run.err)?.[0] ?? assert.fail(run.err));
    await this.givePassword(page);
    await page.getByRole("button", { name: "Yes" }).click();
    assert.equal(await run.ended, 0, run.err);
    assert.doesNotMatch(run.err, /warning/);
    await page.close();
  }

  /** @returns {{ token: string, ticket: string, name: string }} */
  stored() {
    const [file = ""] = readdirSync(this.logins).filter((name) => name.endsWith(".json"));
    return JSON.parse(readFileSync(join(this.logins, file), "utf8"));
  }
}

const [dev1, dev2, lead] = [new Person("dev1"), new Person("dev2"), new Person("lead")];

async function newPage() {
  const page = await browser.newPage({ baseURL: cluster.url });
  page.setDefaultTimeout(PATIENCE_MS);
  return page;
}

/** @param {Person} person @param {string} script */
const submit = (person, script) =>
  person.squall(0, "submit", "--queue=fw-tests", "--array=1-2", "--", "sh", "-c", script);

before(async () => {
  await cluster.choosePort();
  await keycloak.start(cluster.url);
  await cluster.up();
  const executablePath = execSync("command -v chromium", { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: cluster.browserFlags() });
  await keycloak.ready();
  await keycloak.admin("PUT", "", { oauth2DevicePollingInterval: 1, revokeRefreshToken: true });
  cluster.squall("sso", "set", `--issuer=${keycloak.issuer}`, "--client=squall");
  cluster.squall("sso", "grant", "/fw-devs", "--queue-prefix=fw-");
  cluster.squall("sso", "grant", "/release-leads", "--may=waive,delete");
  await Promise.all([dev1, dev2, lead].map((person) => person.login()));
});

after(async () => {
  await keycloak.stop();
  cluster.down();
  await browser?.close();
});

test("an engineer submits, is refused a teammate's sweep, and a lead waives it", async () => {
  const sweep = await submit(dev1, "exit 1");
  await dev1.squall(1, "wait", sweep);

  assert.match(await dev2.squall(3, "cancel", sweep), /'dev1:\w{12}' submitted this/);
  assert.match(await dev1.squall(3, "waive", sweep, "--reason=mine"), /lacks the right 'waive'/);
  assert.match(await dev1.squall(3, "submit", "--", "true"), /queues that start with 'fw-'/);
  await lead.squall(0, "waive", sweep, "--reason=known");
  await dev2.squall(0, "wait", sweep);
});

test("another group of the same name, or a role, gets no grant", async () => {
  const named = { name: "release-leads" };
  const [user] = await keycloak.admin("GET", "/users?username=dev2");
  await keycloak.admin("POST", "/groups", { name: "partners" });
  const partners = await keycloak.admin("GET", "/group-by-path/partners");
  const namesake = await keycloak.admin("POST", `/groups/${partners.id}/children`, named);
  await keycloak.admin("PUT", `/users/${user.id}/groups/${namesake.id}`);
  await dev2.login();

  assert.match(await dev2.squall(3, "submit", "--", "true"), /queues that start with 'fw-'/);
  const [client] = await keycloak.admin("GET", "/clients?clientId=squall");
  assert.deepEqual(client.optionalClientScopes, ["offline_access"]);
});

test("the dashboard signs in with PKCE, goes on where it was, and signs out", async () => {
  const [own, foreign] = await Promise.all([submit(dev2, "true"), submit(dev1, "true")]);
  const page = await newPage();
  await page.goto(`/#/${own}`);

  await page.getByRole("button", { name: "Use your company account" }).click();
  await page.waitForURL(/code_challenge_method=S256/);
  await dev2.givePassword(page);

  await page.locator("#viewer").getByText(dev2.stored().name).waitFor();
  assert.equal(page.url(), `${cluster.url}/#/${own}`);
  await page.getByRole("button", { name: "Cancel…" }).waitFor();
  await page.goto(`/#/${foreign}`);
  await page.getByText(`${foreign} · submitted`).waitFor();
  assert.equal(await page.getByRole("button", { name: "Cancel…" }).count(), 0);

  const token = await page.evaluate(() => sessionStorage.getItem("squall.token"));
  await page.getByRole("button", { name: "Sign out" }).click();
  await until(() =>
    /does not know/.test(
      cluster.notes("fleet", `--token=${token}`, `--ca-file=${cluster.dir}/c/ca.pem`),
    ),
  );
  await page.close();
});

test("the dashboard takes no code that comes back with another state", async () => {
  const page = await newPage();
  await page.goto("/");
  await page.getByRole("button", { name: "Use your company account" }).click();
  await page.waitForURL(/state=/);

  await page.goto(page.url().replace(/state=[^&]+/, "state=another"));
  await dev1.givePassword(page);

  await page.getByText("That login was not begun in this tab.").waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.getItem("squall.token")), null);
  await page.close();
});

test("a CI job exchanges its own identity token, signed with a key that is new", async () => {
  const mapper = {
    name: "groups",
    protocol: "openid-connect",
    protocolMapper: "oidc-hardcoded-claim-mapper",
    config: { "claim.name": "groups", "claim.value": "nightly", "id.token.claim": "true" },
  };
  const client = { clientId: "ci", secret: "trial", serviceAccountsEnabled: true };
  await keycloak.admin("POST", "/clients", { ...client, protocolMappers: [mapper] });
  cluster.squall("sso", "set", "--provider=ci", `--issuer=${keycloak.issuer}`, "--client=ci");
  cluster.squall("sso", "grant", "nightly", "--provider=ci", "--queue-prefix=fw-");
  await keycloak.admin("POST", "/components", {
    name: "next",
    providerId: "rsa-generated",
    providerType: "org.keycloak.keys.KeyProvider",
    config: { priority: ["1000"] },
  });
  const fields = { grant_type: "client_credentials", scope: "openid", client_secret: "trial" };
  const granted = await keycloak.tokens("acme", { ...fields, client_id: "ci" });
  const [job, file] = [new Person("job"), join(cluster.dir, "job.jwt")];
  const words = ["login", `--id-token-file=${file}`, `--ca-file=${cluster.dir}/c/ca.pem`];

  writeFileSync(file, granted.access_token);
  assert.match(await job.squall(3, ...words), /identity token was refused/);
  writeFileSync(file, granted.id_token);
  await job.squall(0, ...words);

  assert.match(await job.squall(0, "status", await submit(job, "true")), /service-account-ci:/);
});

test("waits of the command and of Python outlive their tokens, and share one login", async () => {
  cluster.squall("sso", "grant", "/fw-devs", "--queue-prefix=fw-", "--expires=4s");
  const flag = join(cluster.work, "flags/go");
  const sweep = await submit(dev1, `until [ -e ${flag} ]; do sleep 0.2; done`);
  const script = `import squall; print(squall.Client().wait("${sweep}").succeeded)`;
  const python = dev1.start("python3", "-c", script);
  const seen = new Set();
  const renewed = (/** @type {number} */ times) => seen.add(dev1.stored().token).size > times;

  await until(() => renewed(1) || python.child.exitCode !== null);
  const command = dev1.start(LAUNCHER, "wait", sweep);
  await until(() => renewed(3) || python.child.exitCode !== null);
  mkdirSync(join(cluster.work, "flags"));
  writeFileSync(flag, "");

  assert.equal(await command.ended, 0, command.err);
  assert.equal(await python.ended, 0, python.err);
  assert.equal(python.out.trim(), "2");
});

test("a logout ends the renewals too, and so does the provider for someone who has left", async () => {
  const copy = new Person("copy");
  mkdirSync(copy.logins);
  for (const name of readdirSync(dev1.logins)) {
    writeFileSync(join(copy.logins, name), readFileSync(join(dev1.logins, name)));
  }
  await dev1.squall(0, "logout");
  assert.match(await copy.squall(3, "fleet"), /cannot be renewed. The provider refused/);

  const [user] = await keycloak.admin("GET", "/users?username=dev2");
  await keycloak.admin("PUT", `/users/${user.id}`, { enabled: false });
  assert.match(await dev2.squall(3, "fleet"), /cannot be renewed. The provider refused/);
});

test("an outage of the provider stops only new logins", async () => {
  cluster.squall("sso", "grant", "/fw-devs", "--queue-prefix=fw-");
  const sweep = await submit(lead, "true");

  await keycloak.stop();

  await lead.squall(0, "wait", sweep);
  await submit(lead, "true");
  assert.match(await lead.squall(3, "login"), /cannot use the provider/);
});

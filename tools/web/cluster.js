import { execFileSync, spawn, spawnSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

/** @import { ChildProcess } from "node:child_process" */

export const LAUNCHER = fileURLToPath(new URL("../../squall", import.meta.url));
const BLOCK = 20;

/** Three real servers and a worker, as `squall up` starts them. */
export class Cluster {
  dir = mkdtempSync(join(tmpdir(), "squall-dashboard-"));
  work = mkdtempSync(join(tmpdir(), "squall-dashboard-work-"));
  url = "";

  /** @type {Record<string, string>} */
  variables = { SQUALL_CLUSTER: this.dir };

  /** @type {ChildProcess[]} */
  started = [];

  async up() {
    const port = await freePorts();
    this.squall("up", `--dir=${this.dir}`, `--port=${port}`, "--workers=1", "--slots=4");
    this.url = this.server(0).url;
  }

  down() {
    this.squall("down", `--dir=${this.dir}`);
    this.remove();
  }

  remove() {
    for (const child of this.started) {
      child.kill("SIGKILL");
    }
    for (const folder of [this.dir, this.work]) {
      rmSync(folder, { recursive: true, maxRetries: 5 });
    }
  }

  /** @returns {string[]} */
  browserFlags() {
    return [];
  }

  /** @param {number} index @returns {{ url: string, pid: number }} */
  server(index) {
    return JSON.parse(this.read("cluster.json")).servers[index];
  }

  /** What a command prints. It throws if the command fails. @param {string[]} words */
  squall(...words) {
    const env = this.environment();
    return execFileSync(LAUNCHER, words, { env, encoding: "utf8", stdio: "pipe" }).trim();
  }

  /** What a command says on standard error. @param {string[]} words */
  notes(...words) {
    return spawnSync(LAUNCHER, words, { env: this.environment(), encoding: "utf8" }).stderr;
  }

  /** @param {string} script @param {string[]} options */
  submit(script, ...options) {
    return this.squall("submit", ...options, "--", "sh", "-c", script);
  }

  /** Submits, and waits until all have ended in any way. @param {string} script @param {string[]} options */
  run(script, ...options) {
    const id = this.submit(script, ...options);
    try {
      this.squall("wait", id);
    } catch (failure) {
      if (/** @type {{ status?: number }} */ (failure).status !== 1) {
        throw failure;
      }
    }
    return id;
  }

  /** Runs a command in the background, until the cluster is removed. @param {string[]} words */
  start(...words) {
    const child = spawn(LAUNCHER, words, { env: this.environment(), stdio: "ignore" });
    this.started.push(child);
    return child;
  }

  environment() {
    const { SQUALL_SERVERS, SQUALL_TOKEN, SQUALL_CLUSTER, ...others } = process.env;
    return { ...others, ...this.variables };
  }

  /** @param {string} name */
  read(name) {
    return readFileSync(join(this.dir, name), "utf8").trim();
  }
}

/** One server with TLS, under the cluster's own authority, and a worker. */
export class TlsCluster extends Cluster {
  async choosePort() {
    this.url ||= `https://127.0.0.1:${await freePorts()}`;
  }

  /** @override */
  async up() {
    await this.choosePort();
    const address = new URL(this.url).host;
    this.squall("cluster", "init", `--dir=${this.dir}/c`, `--server=a=${address}`, "--tls");
    this.variables = { SQUALL_SERVERS: this.url, SQUALL_TOKEN: this.read("c/admin.token") };
    this.start("server", `--config=${this.dir}/c/a/server.toml`);
    this.start("worker", "--slots=4", "--no-cleaner", `--work-dir=${this.work}/only`);
    this.awaitServer();
    this.run("true");
  }

  /** On busy cores, a server takes longer to start than a command waits. */
  awaitServer(tries = 6) {
    try {
      this.squall("fleet");
    } catch (error) {
      if (tries === 1) throw error;
      this.awaitServer(tries - 1);
    }
  }

  /** @override */
  down() {
    this.remove();
  }

  /** The browser accepts the server's certificate, and no other. @override */
  browserFlags() {
    const { publicKey } = new X509Certificate(this.read("c/a/server.pem"));
    const key = publicKey.export({ type: "spki", format: "der" });
    return [
      `--ignore-certificate-errors-spki-list=${createHash("sha256").update(key).digest("base64")}`,
    ];
  }
}

/** The first of 19 in a row. Holding the 20th keeps other tests away, as Ports.java explains. */
export async function freePorts() {
  for (let first = 30_000; first < 32_760; first += BLOCK) {
    try {
      (await listen(first + BLOCK - 1)).unref();
      for (let port = first; port < first + BLOCK - 1; port++) {
        await once((await listen(port)).close(), "close");
      }
      return first;
    } catch {
      // Another test has the block, or a stranger has part of it.
    }
  }
  throw new Error("No block of ports is free.");
}

/** @param {number} port */
async function listen(port) {
  const server = createServer().listen(port, "127.0.0.1");
  await once(server, "listening");
  return server;
}

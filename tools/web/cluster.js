import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

const LAUNCHER = fileURLToPath(new URL("../../squall", import.meta.url));
const BLOCK = 20;

/** Three real servers and a worker, as `squall up` starts them. */
export class Cluster {
  dir = mkdtempSync(join(tmpdir(), "squall-dashboard-"));

  async up() {
    this.squall(
      "up",
      `--dir=${this.dir}`,
      `--port=${await freePorts()}`,
      "--workers=1",
      "--slots=4",
    );
  }

  down() {
    this.squall("down", `--dir=${this.dir}`);
    rmSync(this.dir, { recursive: true });
  }

  /** @param {number} index @returns {{ url: string, pid: number }} */
  server(index) {
    return JSON.parse(readFileSync(join(this.dir, "cluster.json"), "utf8")).servers[index];
  }

  /** What a command prints. It throws if the command fails. @param {string[]} words */
  squall(...words) {
    const { SQUALL_SERVERS, SQUALL_TOKEN, ...others } = process.env;
    const env = { ...others, SQUALL_CLUSTER: this.dir };
    return execFileSync(LAUNCHER, words, { env, encoding: "utf8", stdio: "pipe" }).trim();
  }
}

/** The first of 19 in a row. Holding the 20th keeps other tests away, as Ports.java explains. */
async function freePorts() {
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

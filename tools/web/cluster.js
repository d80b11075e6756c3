import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

const LAUNCHER = fileURLToPath(new URL("../../squall", import.meta.url));
const PORTS = 6;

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

/** The first of some, below those that the system hands to outgoing connections. */
async function freePorts() {
  for (;;) {
    const first = 10_000 + Math.floor(Math.random() * 10_000);
    const probes = Array.from({ length: PORTS }, (_, i) =>
      createServer().listen(first + i, "127.0.0.1"),
    );
    const tries = await Promise.allSettled(probes.map((probe) => once(probe, "listening")));
    await Promise.all(probes.map((probe) => new Promise((closed) => probe.close(closed))));
    if (tries.every(({ status }) => status === "fulfilled")) {
      return first;
    }
  }
}

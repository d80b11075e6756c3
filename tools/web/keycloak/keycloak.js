import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { freePorts } from "../cluster.js";

/** @import { ChildProcess } from "node:child_process" */

const REALM = fileURLToPath(new URL("../../../examples/keycloak/acme-realm.json", import.meta.url));

/** A copy of the Keycloak in KEYCLOAK_HOME, started on loopback as docs/sign-in.md does. */
export class Keycloak {
  dir = mkdtempSync(join(tmpdir(), "squall-keycloak-"));
  url = "";
  issuer = "";
  output = "";

  /** @type {ChildProcess | undefined} */
  process;

  /** Returns at once. @param {string} dashboard The one that it may send browsers back to. */
  async start(dashboard) {
    const port = await freePorts();
    this.url = `http://127.0.0.1:${port}`;
    this.issuer = `${this.url}/realms/acme`;
    cpSync(process.env.KEYCLOAK_HOME ?? "", this.dir, { recursive: true });
    cpSync(REALM, join(this.dir, "data/import/acme-realm.json"));
    const words = ["start-dev", "--http-host=127.0.0.1", `--http-port=${port}`, "--import-realm"];
    const env = {
      ...process.env,
      SQUALL_DASHBOARD: dashboard,
      KC_BOOTSTRAP_ADMIN_USERNAME: "admin",
      KC_BOOTSTRAP_ADMIN_PASSWORD: "trial",
      JAVA_OPTS_APPEND: "-XX:TieredStopAtLevel=1",
    };
    this.process = spawn(join(this.dir, "bin/kc.sh"), words, { env, detached: true });
    for (const stream of [this.process.stdout, this.process.stderr]) {
      stream?.on("data", (text) => {
        this.output += text;
      });
    }
  }

  async ready() {
    while (!this.output.includes("Listening on")) {
      if (this.process?.exitCode !== null) {
        throw new Error(`Keycloak did not start:\n${this.output}`);
      }
      await sleep(100);
    }
  }

  async stop() {
    if (this.process?.pid && this.process.exitCode === null && !this.process.signalCode) {
      const ended = once(this.process, "exit");
      process.kill(-this.process.pid, "SIGKILL");
      await ended;
    }
    rmSync(this.dir, { recursive: true, force: true, maxRetries: 5 });
  }

  /** @param {string} realm @param {Record<string, string>} fields */
  async tokens(realm, fields) {
    const url = `${this.url}/realms/${realm}/protocol/openid-connect/token`;
    return (await fetch(url, { method: "POST", body: new URLSearchParams(fields) })).json();
  }

  /** A call of its admin API, in the realm. @param {string} method @param {string} path @param {object} [body] */
  async admin(method, path, body) {
    const fields = { grant_type: "password", client_id: "admin-cli" };
    const granted = await this.tokens("master", {
      ...fields,
      username: "admin",
      password: "trial",
    });
    const response = await fetch(`${this.url}/admin/realms/acme${path}`, {
      method,
      headers: {
        Authorization: `Bearer ${granted.access_token}`,
        "Content-Type": "application/json",
      },
      ...(body && { body: JSON.stringify(body) }),
    });
    const text = await response.text();
    if (!response.ok) {
      throw new Error(`${method} ${path}: ${response.status} ${text}`);
    }
    return text ? JSON.parse(text) : undefined;
  }
}

// What the tests share: a real cluster, and a fresh page for each in the Chromium on the PATH.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { after, afterEach, before, beforeEach } from "node:test";
import { chromium } from "playwright-core";

/** @import { Browser, Locator, Page } from "playwright-core" */
/** @import { Cluster } from "./cluster.js" */

/** @type {Page} */
export let page;
/** A read-only one. @type {string} */
export let token;

/** @param {Cluster} cluster */
export function browse(cluster) {
  /** @type {Browser} */
  let browser;
  /** What no page may ever do. @type {string[]} */
  let offences;

  before(async () => {
    await cluster.up();
    token = cluster.squall("token", "create", "viewer", "--role=read-only");
    const executablePath = execSync("command -v chromium", { encoding: "utf8" }).trim();
    browser = await chromium.launch({ executablePath, args: cluster.browserFlags() });
  });

  after(async () => {
    cluster.down();
    await browser.close();
  });

  beforeEach(async () => {
    page = await browser.newPage({ baseURL: cluster.url });
    page.setDefaultTimeout(60_000);
    offences = [];
    page.on("pageerror", (error) => offences.push(`threw ${error}`));
    page.on("request", (request) => {
      if (new URL(request.url()).origin !== cluster.url) {
        offences.push(`fetched ${request.url()}`);
      }
    });
    // What the browser refused to fetch or run, the page still tried.
    page.on("console", (message) => {
      if (message.text().includes("Content Security Policy")) {
        offences.push(message.text());
      }
    });
  });

  afterEach(async () => {
    await page.close();
    assert.deepEqual(offences, []);
  });
}

/** @param {string} [path] Where to go then, such as a sweep's ID. */
export async function signIn(path, as = token) {
  await page.goto(`/#token=${as}`);
  // A page that is already open hears of a new address later, and must take the token from it first.
  await page.waitForURL((url) => !url.hash.startsWith("#token="));
  if (path) {
    await page.goto(`/#/${path}`);
  }
}

/** @param {string} title */
export const card = (title) =>
  page.locator("section", { has: page.getByRole("heading", { name: title, exact: true }) });

/** @param {string} title @param {string} hasText */
export const row = (title, hasText) => card(title).locator("tr", { hasText });

/** @param {Locator} within @param {string | RegExp} text */
export const sees = (within, text) => within.getByText(text).first().waitFor();

/** @param {string} name */
export const follow = (name) => page.getByRole("link", { name, exact: true }).first().click();

/** @param {string} label @param {string} text */
export async function enter(label, text) {
  await page.getByLabel(label, { exact: true }).fill(text);
  await page.getByLabel(label, { exact: true }).press("Enter");
}

/** Waits until the page's table has these in the links of its first column. @param {string[]} names */
export const lists = (names) =>
  page.waitForFunction((wanted) => {
    const links = document.querySelectorAll("main tbody td:first-child a");
    return Array.from(links, (one) => one.textContent).join() === wanted;
  }, names.join());

// Test cases, and the comparison of two sweeps.

import assert from "node:assert/strict";
import { test } from "node:test";
import { browse, card, enter, follow, page, row, sees, signIn } from "./browser.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
browse(cluster);

/** @param {string} name @param {string} broken The test whose last case fails. */
const night = (name, broken) =>
  cluster.run(
    `echo 1..2001; seq -f 'ok %g' 2000; [ {test} = ${broken} ] && printf 'not '; echo 'ok - <b>crc'; echo '# sum 7'`,
    "--report=tap:-",
    "--product=test=adc,bus",
    `--name=${name}`,
  );

test("a sweep leads to what newly fails, and that to the job's cases", async () => {
  night("monday", "adc");
  await signIn(night("tuesday", "bus"));
  await sees(page.locator("main"), "4,002 cases: 4,001 passed, 1 failed, 0 skipped");
  await sees(card("Failures, by cause"), "<b>crc");

  await follow("Compare");
  await follow("monday");
  await sees(page.locator(".badge.bad"), /^worse$/);
  await sees(card("Fixed: 1"), "test=adc <b>crc");
  await row("New failures: 1", "test=bus <b>crc").getByRole("link").click();

  await sees(card("Cases"), "And 1,801 more");
  assert.match(
    await card("Cases").locator("tbody tr").first().innerText(),
    /<b>crc.*failed.*sum 7/s,
  );
  await page.getByLabel("Find a case").fill("1999");
  assert.equal(await card("Cases").locator("tbody tr").count(), 1);
});

test("cases that fail with one message are one cause, which names them", async () => {
  const script = "echo 1..1; echo not ok - {test}; echo '# no licence'";
  await signIn(cluster.run(script, "--report=tap:-", "--product=test=adc,bus"));

  await sees(row("Failures, by cause", "no licence"), "in adc, bus");
});

test("a sweep that has not ended gets no verdict", async () => {
  const waiting = cluster.submit("true", "--array=1", "--require=rack=none");
  await signIn(`compare?new=${waiting}`);

  await enter("Old sweep", waiting);

  await sees(page.locator(".alert"), "has not ended");
  assert.equal(await page.locator("main .badge").count(), 0);
});

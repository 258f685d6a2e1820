// The page, the metrics and `coreguard status` show the ledger's head and a halt.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Devnet, waitUntil } from "./devnet.js";
import { checkLayouts, openPage, searchHash, waitForText } from "./page.js";

test("the head advances, and a halt shows until a quorum is back", async (context) => {
  const devnet = await Devnet.start(context, { validatorCount: 6 });
  const { page, errors } = await openPage(context, devnet.getUrl(0));
  await waitForText(page, "#clock", /block \d+, [\d.]+ m?s old/);
  assert.equal((await devnet.fetchStatus())?.is_ledger_halted, false);

  for (const index of [4, 5]) await devnet.killValidator(index);
  await waitForText(page, "#health", /The ledger is halted.*no block for \d/);
  await checkLayouts(page, "halt");
  const [status, height] = [await devnet.fetchStatus(), await devnet.fetchMetric(0, "ledger_height")];
  assert.deepEqual([status?.is_ledger_halted, status?.ledger_height], [true, height]);
  assert.equal(await devnet.fetchMetric(0, "ledger_halted"), 1);

  for (const index of [4, 5]) await devnet.restartValidator(index);
  await waitUntil(async () => !(await page.textContent("#health"))?.includes("The ledger is halted"));
  assert((await devnet.fetchMetric(0, "ledger_height")) > height);
  assert.deepEqual(errors, []);
});

test("a package does not expire during a halt", async (context) => {
  const devnet = await Devnet.start(context, { slotMs: 1000, rotationSlots: 5, retentionSlots: 40 });
  const { package_hash, anchor_slot } = await devnet.submitPackage(0);
  for (const index of [4, 5]) await devnet.killValidator(index);
  await devnet.waitForSlot(0, anchor_slot + 55);
  const { page } = await openPage(context, devnet.getUrl(0));
  await searchHash(page, package_hash);
  await waitForText(page, "#details", new RegExp(`${package_hash}.*holds its shard`));
  assert.doesNotMatch(await page.innerText("#details"), /Expired|retention ended/);
  await waitForText(page, "#tiles", /a package4 of 6/);
  assert.equal((await devnet.fetchStatus({ sampleCount: 1 }))?.fewest_holders, 4);
});

// The page, the metrics and `coreguard status` show the ledger's head and a halt.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Devnet, waitUntil } from "./devnet.js";
import { checkLayouts, openPage, waitForText } from "./page.js";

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

// The page, the metrics and `coreguard status` follow the repair after an outage.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Devnet, waitUntil } from "./devnet.js";
import { checkLayouts, openPage, waitForText } from "./page.js";

const MISSED_PACKAGE_COUNT = 16;

test("the fewest holders, the backlog and its remaining time follow an outage", async (context) => {
  const devnet = await Devnet.start(context, { validatorCount: 12, slotMs: 1000, rotationSlots: 5 });
  const { page } = await openPage(context, devnet.getUrl(0));
  const fetchStatus = () => devnet.fetchStatus({ sampleCount: 1 });
  await devnet.submitPackage(0);
  await waitForText(page, "#tiles", /a package12 of 12.*validatorsNone/);

  // One of each of three groups, so that no core stalls. The last of a group is never validator 0.
  const slot = await devnet.fetchSlot(0);
  const groups = await Promise.all([0, 1, 2].map((core) => devnet.fetchGuarantors(core, { slot })));
  const stopped = groups.map((group) => group[2]);
  for (const index of stopped) await devnet.killValidator(index);
  let lastSlot = 0;
  for (let index = 0; index < MISSED_PACKAGE_COUNT; index++)
    lastSlot = (await devnet.submitPackage(index % 4, { fileLen: 1_000_000 })).anchor_slot;
  await waitForText(page, "#tiles", /a package9 of 12/);
  // The guarantors no longer push the shards after this slot.
  await devnet.waitForSlot(0, lastSlot + 20);
  const restoreConfigs = stopped.map((index) => devnet.appendConfig(index, "\nrepair_mbit = 1\n"));
  for (const index of stopped) await devnet.restartValidator(index);

  await waitForText(page, "#tiles", /12 of 12 work.*a package9 of 12.*\d+ shards[\d.]+ MB · repaired in \d/);
  await checkLayouts(page, "repair");
  await waitUntil(async () => Boolean((await fetchStatus())?.repair_remaining_secs));
  const status = (await fetchStatus()) ?? assert.fail("status has failed");
  context.diagnostic(
    JSON.stringify(status, ["fewest_holders", "missing_shard_count", "repair_remaining_secs"]),
  );
  // The one sample is the first package, which has all 12 holders.
  assert(status.live_count === 12 && Number(status.fewest_holders) < 12, JSON.stringify(status));
  assert(status.missing_shard_count > 0 && status.missing_shard_count <= 3 * MISSED_PACKAGE_COUNT);
  assert((await devnet.fetchMetric(0, "fewest_holders")) < 12);
  for (const name of ["network_missing_shards", "network_repair_remaining_seconds"])
    assert((await devnet.fetchMetric(0, name)) > 0, name);
  for (const name of ["missing_bytes", "repair_remaining_seconds"])
    assert((await devnet.fetchMetric(stopped[0], name)) > 0, name);

  for (const restoreConfig of restoreConfigs) restoreConfig();
  for (const index of stopped) {
    await devnet.killValidator(index);
    await devnet.restartValidator(index);
  }
  await waitForText(page, "#tiles", /a package12 of 12.*validatorsNoneThey have all/);
  await waitUntil(async () => {
    const status = await fetchStatus();
    return status?.fewest_holders === 12 && status.repair_remaining_secs === 0;
  });
});

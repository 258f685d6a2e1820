// The page, the metrics and `coreguard status` follow the repair after an outage.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Devnet, waitUntil } from "./devnet.js";
import { checkLayouts, openPage, searchHash, waitForText } from "./page.js";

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

test("a refill degrades the network, and does not change the state of a certified package", async (context) => {
  const devnet = await Devnet.start(context, { slotMs: 1000, rotationSlots: 5 });
  const { package_hash, anchor_slot } = await devnet.submitPackage(0, { fileLen: 8_000_000 });
  for (let index = 0; index < 4; index++) await devnet.submitPackage(index % 2, { fileLen: 8_000_000 });
  await devnet.waitForSlot(0, anchor_slot + 40);
  await devnet.killValidator(0, "SIGTERM");
  await devnet.restartValidator(0);
  for (const index of [4, 5]) await devnet.killValidator(index);
  for (const index of [4, 5]) {
    devnet.deleteData(index);
    devnet.appendConfig(index, "\nrepair_mbit = 1\n");
    await devnet.restartValidator(index);
  }

  const { page } = await openPage(context, devnet.getUrl(0));
  await waitForText(page, "#tiles", /NetworkDegraded6 of 6 work.*a package4 of 6/);
  await waitForText(page, "#health", "A package has only 4 reachable holders.");
  await searchHash(page, package_hash);
  await waitForText(page, "#details", /Certified, timing unknown\. The ledger has certified it\./);
  assert.equal((await devnet.fetchStatus({ sampleCount: 1 }))?.fewest_holders, 4);
  assert.equal(await devnet.fetchMetric(0, "fewest_holders"), 4);
});

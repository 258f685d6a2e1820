// The page, the metrics and `coreguard status` follow the repair after an outage.
//
// `repair_mbit = 1` bounds what a validator regains: one request of at most 32 MiB / R, and then
// 15 MB in `TIMEOUT_MS`. Each backlog exceeds that bound, so it outlasts the timeout on any host.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Devnet, TIMEOUT_MS, waitUntil } from "./devnet.js";
import { checkLayouts, openPage, searchHash, waitForText } from "./page.js";

/** With shards of 2 MB. */
const MISSED_PACKAGE_COUNT = 16;
/** With shards of 8 MB. Two validators regain at most four each, so both lack one in any order. */
const REFILLED_PACKAGE_COUNT = 9;

/**
 * Returns a package with a receipt. A host that stalls for a signing window lets one expire.
 * @param {Devnet} devnet
 * @param {number} core
 * @param {number} fileLen
 */
async function publishFile(devnet, core, fileLen) {
  const deadline = Date.now() + TIMEOUT_MS;
  for (;;) {
    try {
      return await devnet.submitPackage(core, { fileLen });
    } catch (error) {
      if (Date.now() > deadline || !String(error).includes("expired without a receipt")) throw error;
    }
  }
}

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
    lastSlot = (await publishFile(devnet, index % 4, 4_000_000)).anchor_slot;
  await waitForText(page, "#tiles", /a package9 of 12/);
  // The guarantors no longer push the shards after this slot.
  await devnet.waitForSlot(0, lastSlot + 20);
  const restoreConfigs = stopped.map((index) => devnet.appendConfig(index, "\nrepair_mbit = 1\n"));
  for (const index of stopped) await devnet.restartValidator(index);

  await waitForText(page, "#tiles", /12 of 12 work.*a package9 of 12.*\d+ shards[\d.]+ MB · repaired in \d/);
  await checkLayouts(page, "repair");
  // A slow validator can miss one poll, and the remaining time needs a commit in the last minute.
  await waitUntil(async () => {
    const status = await fetchStatus();
    if (status?.live_count !== 12 || !status.repair_remaining_secs) return false;
    // The one sample is the first package, which has all 12 holders.
    assert(status.fewest_holders !== null && status.fewest_holders < 12, JSON.stringify(status));
    assert(status.missing_shard_count > 0 && status.missing_shard_count <= 3 * MISSED_PACKAGE_COUNT);
    return true;
  });
  assert((await devnet.fetchMetric(0, "fewest_holders")) < 12);
  for (const name of ["network_missing_shards", "network_repair_remaining_seconds"])
    await waitUntil(async () => (await devnet.fetchMetric(0, name)) > 0);
  for (const name of ["missing_bytes", "repair_remaining_seconds"])
    await waitUntil(async () => (await devnet.fetchMetric(stopped[0], name)) > 0);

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
  const packages = [];
  for (let index = 0; index < REFILLED_PACKAGE_COUNT; index++)
    packages.push(await publishFile(devnet, index % 2, 8_000_000));
  // All have then left the grid, so only a lookup makes validator 0 count their holders.
  await devnet.waitForSlot(0, (await devnet.fetchSlot(0)) + 40);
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
  // The order of the refill decides which packages have a quorum of holders again.
  const texts = [];
  for (const { package_hash } of packages) {
    await searchHash(page, package_hash);
    await waitForText(page, "#details", new RegExp(`${package_hash}.*Certified, timing unknown\\.`));
    texts.push(await page.innerText("#details"));
  }
  assert.match(texts.join("\n"), /Certified, timing unknown\. The ledger has certified it\./);
  // A slow holder can miss one poll, but no poll may count more holders than exist.
  for (const fetchCount of [
    async () => Number((await devnet.fetchStatus({ sampleCount: 1 }))?.fewest_holders),
    () => devnet.fetchMetric(0, "fewest_holders"),
  ])
    await waitUntil(async () => {
      const count = await fetchCount();
      assert(!(count > 4), `fewest_holders is ${count}`);
      return count === 4;
    });
});

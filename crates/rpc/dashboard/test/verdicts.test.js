// The page claims no more than its validator knows, after wrong clocks, pauses, refusals and expiry.

/** @import { Page } from "playwright-core" */
/** @import { Dashboard } from "../api.js" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { Devnet, waitUntil } from "./devnet.js";
import { checkLayouts, openPage, searchHash, waitForText } from "./page.js";

/**
 * @param {Page} page
 * @param {{ core: number, slot: number }} position
 */
async function selectCell(page, { core, slot }) {
  await page.goto(new URL(`#core=${core}&slot=${slot}`, page.url()).href);
  await waitForText(page, "#details-title", new RegExp(`^Core ${core}, slot ${slot}$`));
  await page.locator("#details .verdict").first().waitFor();
}

/**
 * Waits until every validator answers `coreguard status`, and its `has_quorum` is `expected`.
 * @param {Devnet} devnet
 * @param {number} validatorCount
 * @param {boolean} expected
 */
function waitForQuorumStatus(devnet, validatorCount, expected) {
  return waitUntil(async () => {
    const status = await devnet.fetchStatus();
    return status?.live_count === validatorCount && status.has_quorum === expected;
  });
}

test("validators with wrong clocks are named, and stall a core and then the quorum", async (context) => {
  const devnet = await Devnet.start(context, { validatorCount: 12 });
  const [observer, ...firstPair] = await devnet.fetchGuarantors(0);
  const [, ...secondPair] = await devnet.fetchGuarantors(1);
  const { page } = await openPage(context, devnet.getUrl(observer));
  /** @type {(indices: number[], clockOffsetSecs: number) => Promise<void>} */
  const restartValidators = async (indices, clockOffsetSecs) => {
    for (const index of indices) {
      await devnet.killValidator(index);
      await devnet.restartValidator(index, { clockOffsetSecs });
    }
  };
  await restartValidators(firstPair, 10);
  const names = firstPair.join(" and ");
  await waitForText(
    page,
    "#health",
    new RegExp(
      `^Degraded.*: 10,.* clock that differs.*: validators ${names}\\..*Core 0 is stalled.* ${names} `,
    ),
  );
  await waitUntil(async () => (await page.locator("#peers").getByText("clock differs").count()) === 2);
  await checkLayouts(page, "clocks-stall");

  await restartValidators(secondPair, 10);
  const faulty = [...firstPair, ...secondPair].sort((left, right) => left - right);
  const allNames = new Intl.ListFormat("en-GB").format(faulty.map(String));
  await waitForText(page, "#health", new RegExp(`^No quorum.*: 8,.* differs.*: validators ${allNames}\\.`));
  await waitForQuorumStatus(devnet, 12, false);
  await checkLayouts(page, "clocks-no-quorum");

  await restartValidators(faulty, 0);
  await waitForText(page, "#tiles", "Healthy");
  await waitForQuorumStatus(devnet, 12, true);
});

test("coreguard status has no quorum while a third of the disks fail", async (context) => {
  const devnet = await Devnet.start(context);
  const [observer, ...failing] = await devnet.fetchGuarantors(0);
  const { page } = await openPage(context, devnet.getUrl(observer));
  await waitForQuorumStatus(devnet, 6, true);
  for (const index of failing) devnet.setDiskFailing(index, true);
  devnet.startSubmission(1);
  await waitForText(page, "#health", /^No quorum.*Failing disks: validators/);
  await waitForQuorumStatus(devnet, 6, false);
});

test("a package is expired once its retention has ended", async (context) => {
  const devnet = await Devnet.start(context, { slotMs: 1000, rotationSlots: 5, retentionSlots: 40 });
  const { page } = await openPage(context, devnet.getUrl(0));
  const { package_hash, anchor_slot } = await devnet.submitPackage(0);
  // The signing window has 8 slots.
  const expirySlot = anchor_slot + 8 + 40;
  await devnet.waitForSlot(0, expirySlot);
  await searchHash(page, package_hash);
  await waitForText(page, "#details", `Expired. Its retention ended at slot ${expirySlot},`);
  assert.doesNotMatch(await page.innerText("#details"), /Certified|holds its shard/);
  await checkLayouts(page, "expired");
});

test("a paused validator calls no package absent or late that it could not observe", async (context) => {
  const devnet = await Devnet.start(context, { slotMs: 1000 });
  const [observer, peer] = await devnet.fetchGuarantors(0);
  const { page } = await openPage(context, devnet.getUrl(observer));
  await devnet.waitForSlot(observer, (await devnet.fetchSlot(observer)) + 2);
  devnet.pauseValidator(observer);
  const pauseSlot = await devnet.fetchSlot(peer);
  // The observer is a guarantor of core 0, and an assurer of core 1.
  const packages = [];
  do {
    for (const core of [0, 1]) packages.push({ core, ...(await devnet.submitPackage(core)) });
  } while ((await devnet.fetchSlot(peer)) < pauseSlot + 12);
  await devnet.waitForSlot(peer, (await devnet.fetchSlot(peer)) + 2);
  // This request is the first that the observer answers, before it has fetched the packages.
  /** @type {Promise<Dashboard>} */
  const firstResponse = devnet.callMethod(observer, "dashboard");
  devnet.resumeProcesses();
  const { slots } = await firstResponse;
  for (const { core, anchor_slot } of packages) {
    const state = slots.find(({ slot }) => slot === anchor_slot)?.cells[core];
    assert.doesNotMatch(state ?? "", /empty|stalled|late/, `core ${core}, slot ${anchor_slot}: ${state}`);
  }
  for (const { core, anchor_slot, package_hash } of packages.slice(-6)) {
    await selectCell(page, { core, slot: anchor_slot });
    await waitForText(page, "#details", new RegExp(`${package_hash}[^.]*Certified`));
    assert.doesNotMatch(await page.innerText("#details"), /Certified late/);
  }
  await checkLayouts(page, "paused");
});

test("a validator that reaches no peer calls no idle core stalled", async (context) => {
  const devnet = await Devnet.start(context);
  const { page } = await openPage(context, devnet.getUrl(0));
  // To validator 0, this is the same as a cut of its own link.
  for (let index = 1; index < 6; index++) devnet.pauseValidator(index);
  const cutSlot = await devnet.fetchSlot(0);
  await waitForText(page, "#health", "Unreachable from here: validators 1, 2, 3, 4 and 5.");
  const slot = (await devnet.fetchSlot(0)) + 1;
  await devnet.waitForSlot(0, slot + 1);
  await selectCell(page, { core: 1, slot });
  assert.match(await page.innerText("#details"), /^Unknown\./m);
  devnet.resumeProcesses();
  await waitForText(page, "#tiles", "Healthy");
  /** @type {Dashboard} */
  const { slots } = await devnet.callMethod(0, "dashboard");
  const stalledRows = slots.filter((row) => row.slot > cutSlot && row.cells.includes("stalled"));
  assert.deepEqual(stalledRows, []);
  await checkLayouts(page, "cut");
});

test("a lookup shows the package once the validator has fetched it", async (context) => {
  const devnet = await Devnet.start(context);
  const [observer] = await devnet.fetchGuarantors(0);
  const { page } = await openPage(context, devnet.getUrl(observer));
  devnet.setDiskFailing(observer, true);
  const { package_hash } = await devnet.submitPackage(1);
  // A lookup among the peers can fail on an overloaded host.
  await waitUntil(async () => {
    await searchHash(page, package_hash);
    await waitForText(page, "#details", new RegExp(`^${package_hash}: `));
    return (await page.innerText("#details")).includes("but this validator does not");
  });
  devnet.setDiskFailing(observer, false);
  await waitForText(page, "#details", "This validator stored the guarantee");
  assert.match(await page.innerText("#details"), new RegExp(package_hash));
  await checkLayouts(page, "fetched");
});

test("a package whose import is refused has failed, although its job lasts", async (context) => {
  const devnet = await Devnet.start(context);
  const pages = [];
  for (const index of await devnet.fetchGuarantors(0))
    pages.push((await openPage(context, devnet.getUrl(index))).page);
  devnet.startSubmission(0, "--skip-report-check", `--import-package=0x${"1".repeat(64)}:0`);
  // The builder chooses its guarantor.
  const page = await Promise.any(
    pages.map((page) =>
      waitForText(page, "#details", /Failed here\. This guarantor’s attempt/).then(() => page),
    ),
  );
  await checkLayouts(page, "refused");
});

test("a package that both co-guarantors refuse has failed, although its job lasts", async (context) => {
  const devnet = await Devnet.start(context);
  const [lead, ...coGuarantors] = await devnet.fetchGuarantors(0);
  const { page } = await openPage(context, devnet.getUrl(lead));
  for (const index of coGuarantors) {
    await devnet.killValidator(index);
    devnet.denyBuilder(index);
    await devnet.restartValidator(index);
  }
  await waitUntil(async () => {
    await devnet.submitPackage(0).catch(() => {});
    return (await page.innerText("#details")).includes("Failed here. This guarantor’s attempt");
  });
});

test("the share that is certified on time leaves out cells without a package", async (context) => {
  const devnet = await Devnet.start(context);
  const [observer, ...killed] = await devnet.fetchGuarantors(0);
  const { page } = await openPage(context, devnet.getUrl(observer));
  for (const index of killed) await devnet.killValidator(index);
  await waitForText(page, "#details", /^Stalled\./);
  assert.match(await page.innerText("#tiles"), /\b0 of 0 cells/);
  await checkLayouts(page, "idle-outage");
});

test("after the schedule's end, the page counts no validators and no remaining time", async (context) => {
  const devnet = await Devnet.start(context, { slotMs: 500, rotationSlots: 2, epochSlots: 4 });
  const { page } = await openPage(context, devnet.getUrl(0));
  devnet.pauseAuthority();
  /** @type {Dashboard} */
  const { schedule_end_slot } = await devnet.callMethod(0, "dashboard");
  await devnet.waitForSlot(0, schedule_end_slot);
  await waitForText(page, "#health", /^No schedule/);
  const tiles = await page.innerText("#tiles");
  assert.doesNotMatch(tiles, /of 6 work|ends in/);
  assert.match(tiles, /Schedule\s+Ended\s+at slot \d+/);
  await checkLayouts(page, "schedule-ended");
});

// The page names the true cause of a delay, a refusal, an expiry and a missing schedule.

/** @import { Dashboard } from "../api.js" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { Devnet, waitUntil } from "./devnet.js";
import { checkLayouts, openPage, searchHash, waitForText } from "./page.js";

/** The signing window then has 8 slots, so a package expires 48 slots after its anchor slot. */
const SHORT_RETENTION = { slotMs: 1000, rotationSlots: 5, retentionSlots: 40 };
const SMALL_BUDGET = { slotMs: 6000, packagesPerSlot: 1 };
/** Two minutes of `SMALL_BUDGET`. The packages are small, so a slow host also exceeds it. */
const BURST_COUNT = 20;

test("a package that outlasts an outage shows its first admission and each attempt", async (context) => {
  const devnet = await Devnet.start(context, { validatorCount: 12, slotMs: 2000 });
  const guarantors = await devnet.fetchGuarantors(0);
  const failing = [...(await devnet.fetchGuarantors(1)), ...(await devnet.fetchGuarantors(2))].slice(0, 4);
  const [observer] = guarantors;
  const { page } = await openPage(context, devnet.getUrl(observer));
  // If they were unreachable, the guarantors would refuse the package.
  for (const index of failing) devnet.setDiskFailing(index, true);
  const submission = devnet.submitPackage(0);
  await waitForText(page, "#details", /No quorum\. In slot/);
  /** @type {Dashboard} */
  const { details } = await devnet.callMethod(observer, "dashboard");
  const fetchTimelines = () => devnet.callMethod(observer, "timelines", details.packages[0].package_hash);
  await waitUntil(async () => (await fetchTimelines()).length > 1);
  for (const index of failing) devnet.setDiskFailing(index, false);

  await searchHash(page, (await submission).package_hash);
  await waitForText(page, "#details", /Certified late.*Quorum of assurances/);
  const [{ admission_ms }] = await fetchTimelines();
  const cell = page.locator("#details tr", { hasText: "Before admission" }).locator("td:last-child");
  const [value, unit] = (await cell.innerText()).split(" ");
  const shownMs = Number(value) * (unit === "s" ? 1000 : 1);
  assert(Math.abs(shownMs - admission_ms) <= 500, `${shownMs} ms is shown for ${admission_ms} ms`);
  assert.match(await page.innerText("#details"), /Attempt 1, without a quorum/);
  await checkLayouts(page, "attempts");
});

test("a core that refuses packages is overloaded, and its rate limit is named", async (context) => {
  const devnet = await Devnet.start(context, SMALL_BUDGET);
  const [[observer], [guarantor]] = [await devnet.fetchGuarantors(1), await devnet.fetchGuarantors(0)];
  const pages = [];
  for (const index of [observer, guarantor]) pages.push((await openPage(context, devnet.getUrl(index))).page);
  for (const page of pages) await waitForText(page, "#tiles", "Healthy");
  devnet.startBurst(0, BURST_COUNT);
  await waitUntil(async () => Boolean((await devnet.fetchStatus())?.overloaded_cores[0]?.rate_limited_count));
  for (const page of pages) {
    await waitForText(page, "#health", /Core 0 is overloaded.*refused as RateLimited/);
    assert.match(await page.innerText("#tiles"), /Network\s+Overloaded/);
  }
  await checkLayouts(pages[0], "overloaded");
});

test("an overload outlasts its rotation, and shows on a page that opens later", async (context) => {
  const devnet = await Devnet.start(context, { ...SMALL_BUDGET, rotationSlots: 5 });
  // The refusals must end in their rotation, so that the next guarantors have none.
  await devnet.waitForSlot(0, 5);
  devnet.startBurst(0, BURST_COUNT);
  const fetchCount = (/** @type {number} */ index) =>
    devnet.fetchMetric(index, 'rate_limited_packages_total{core="0"}');
  await waitUntil(async () => (await Promise.all([0, 1, 2, 3, 4, 5].map(fetchCount))).some(Boolean));
  devnet.stopSubmissions();
  const slot = await devnet.fetchSlot(0);
  await devnet.waitForSlot(0, slot - (slot % 5) + 5);
  const { page } = await openPage(context, devnet.getUrl(0));
  await waitForText(page, "#health", /Core 0 is overloaded.*refused as RateLimited/);
  await waitForText(page, "#problems", /on core 0 in the last \d+ slots/);
});

test("an expired package that had no quorum differs from one that had", async (context) => {
  const devnet = await Devnet.start(context, SHORT_RETENTION);
  const [observer, signer] = await devnet.fetchGuarantors(0);
  const { page } = await openPage(context, devnet.getUrl(observer));
  const certified = await devnet.submitPackage(0);
  await waitForText(page, "#details", new RegExp(`${certified.package_hash}[^.]*Certified`));
  // Two holders are too few for a repair, so the package is never certified.
  const failing = [0, 1, 2, 3, 4, 5].filter((index) => index !== observer && index !== signer);
  for (const index of failing) devnet.setDiskFailing(index, true);
  for (const core of [0, 1]) devnet.startSubmission(core, "--timeout-secs=10");
  await waitForText(page, "#details", /No quorum\. In slot/);
  const title = await page.innerText("#details-title");
  const [core, slot] = title.match(/\d+/g)?.map(Number) ?? assert.fail(title);
  await page.goto(`${devnet.getUrl(observer)}#core=${core}&slot=${slot}`);
  // Expiry needs the ledger. The guarantors no longer push the shards after this slot.
  await devnet.waitForSlot(observer, slot + 30);
  for (const index of failing) devnet.setDiskFailing(index, false);
  await waitForText(page, "#details", /Its retention ended/);
  assert.match(await page.innerText("#details"), /Expired without a quorum\./);
  await checkLayouts(page, "expired-without-quorum");

  await page.goto(`${devnet.getUrl(observer)}#core=0&slot=${certified.anchor_slot}`);
  await waitForText(page, "#details", new RegExp(`${certified.package_hash}.*Expired\\..*It had a quorum`));
});

test("the lookup of an expired package ends after a restart", async (context) => {
  const devnet = await Devnet.start(context, SHORT_RETENTION);
  const { page } = await openPage(context, devnet.getUrl(0));
  const { package_hash, anchor_slot } = await devnet.submitPackage(0);
  await searchHash(page, package_hash);
  await waitForText(page, "#details", new RegExp(`${package_hash}.*Its retention ended`));
  const position = { core: 0, slot: anchor_slot };
  // A restarted validator shows the package until it has deleted it.
  await waitUntil(async () => {
    await devnet.waitForSlot(0, (await devnet.fetchSlot(0)) + 10);
    await devnet.killValidator(0, "SIGTERM");
    await devnet.restartValidator(0);
    return (await devnet.callMethod(0, "dashboard", position)).details.packages.length === 0;
  });
  await waitForText(page, "#details", new RegExp(`no longer has ${package_hash}.*retention ended at slot`));
  await checkLayouts(page, "expired-lookup");
});

test("a validator whose clock is past the schedule's end blames its clock", async (context) => {
  const devnet = await Devnet.start(context);
  const { page } = await openPage(context, devnet.getUrl(0));
  await devnet.killValidator(0);
  await devnet.restartValidator(0, { clockOffsetSecs: 365 * 86_400 });
  await waitForText(page, "#clock", /Slot \d{8}/);
  assert.doesNotMatch(await page.innerText("body"), /authority|Ended|Not in the schedule/);
  await waitForText(page, "#health", /^Wrong clock\. This validator’s clock is ahead of/);
  assert.doesNotMatch(await page.innerText("body"), /authority|Ended|Halted/);
  await checkLayouts(page, "own-clock");
});

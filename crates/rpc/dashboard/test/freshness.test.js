// The page shows no old data as current.

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { Devnet, waitUntil } from "./devnet.js";
import { checkLayouts, holdCalls, openPage, waitForText } from "./page.js";

/**
 * Headless Chromium never hides a tab, so this sets the property and sends the event that it would.
 * @param {Page} page
 * @param {boolean} value
 */
function setHidden(page, value) {
  return page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }, value);
}

/** @param {Page} page */
function isStale(page) {
  return page.$eval("main", (main) => main.classList.contains("stale"));
}

/**
 * Stops the page's timers while its data is current, and holds its later calls.
 * @param {Page} page
 */
async function freezePage(page) {
  await waitUntil(async () => {
    await page.clock.resume();
    const time = await page.evaluate(() => Date.now());
    const isPaused = await page.clock.pauseAt(time + 100).then(
      () => true,
      () => false,
    );
    return isPaused && !(await isStale(page));
  });
  return holdCalls(page);
}

test("data is marked as old before the call to a paused validator times out", async (context) => {
  const devnet = await Devnet.start(context);
  const { page } = await openPage(context, devnet.getUrl(0), { hasFakeClock: true });
  await freezePage(page);
  await page.clock.runFor(2100);
  assert(await isStale(page));
  assert.match(await page.innerText("#banner"), /No current data/);
  await checkLayouts(page, "stale");
});

test("a tab that was hidden marks its data as old until it has an answer", async (context) => {
  const devnet = await Devnet.start(context);
  const { page } = await openPage(context, devnet.getUrl(0), { hasFakeClock: true });
  const releaseCalls = await freezePage(page);
  await setHidden(page, true);
  // The browser runs no timer of the hidden tab.
  await page.clock.setSystemTime((await page.evaluate(() => Date.now())) + 60_000);
  await setHidden(page, false);
  assert(await isStale(page));
  releaseCalls();
  await waitUntil(async () => !(await isStale(page)));
});

test("a validator gives no verdict from a survey before its pause", async (context) => {
  const devnet = await Devnet.start(context);
  const [observer, failing, slow] = await devnet.fetchGuarantors(0);
  const { page } = await openPage(context, devnet.getUrl(observer));
  await waitForText(page, "#tiles", "Healthy");
  devnet.pauseValidator(observer);
  devnet.setDiskFailing(failing, true);
  devnet.startSubmission(1);
  await waitUntil(async () => (await devnet.fetchMetric(failing, "disk_failing")) === 1);
  await waitForText(page, "#banner", "no response within");
  // The next survey waits for this peer until its timeout.
  devnet.pauseValidator(slow);
  await page.evaluate(() => {
    const main = /** @type {HTMLElement} */ (document.querySelector("main"));
    const recordVerdict = () => {
      if (!main.classList.contains("stale")) document.body.dataset.verdicts += main.textContent;
    };
    new MutationObserver(recordVerdict).observe(main, { attributes: true, childList: true, subtree: true });
  });
  devnet.resumeValidator(observer);
  await waitForText(page, "#health", `Failing disks: validator ${failing}.`);
  assert.doesNotMatch((await page.getAttribute("body", "data-verdicts")) ?? "", /Healthy/);
});

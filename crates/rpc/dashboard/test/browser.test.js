// The page in headless Chromium, served by devnets whose validators fail. It needs `cargo build` first.
//
// COREGUARD and CHROMIUM override the binaries' paths. Screenshots go to SCREENSHOT_DIRECTORY if set.

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, test } from "node:test";
import { chromium } from "playwright-core";
import { Devnet, ROTATION_SLOTS, TIMEOUT_MS, waitUntil } from "./devnet.js";
import { generateCoreDetails, generateDashboard, MARKUP_MESSAGE } from "./snapshot.js";

const DESKTOP_VIEWPORT = { width: 1400, height: 900 };
const PHONE_VIEWPORT = { width: 390, height: 800 };

const executablePath =
  process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
// A devnet may pick port 10080, which Chromium does not open by default.
const args = ["--disable-gpu", "--disable-quic", "--explicitly-allowed-ports=10080"];
const browser = await chromium.launch({ executablePath, args });
after(() => browser.close());

/**
 * Returns a page, and a list that collects its errors and its requests to other origins than `url`.
 * @param {TestContext} context
 * @param {string} url
 */
async function openPage(context, url) {
  const page = await browser.newPage({ viewport: DESKTOP_VIEWPORT });
  context.after(() => page.close());
  page.setDefaultTimeout(TIMEOUT_MS);
  /** @type {string[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => message.type() === "error" && errors.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || errors.push(request.url()));
  await page.goto(url);
  await waitForText(page, "#identity", "Validator");
  return { page, errors };
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} text
 */
function waitForText(page, selector, text) {
  return page.locator(selector, { hasText: text }).waitFor();
}

/**
 * Returns the search's result. It is repeated after an error, which an overloaded host can cause.
 * @param {Page} page
 * @param {string} hash
 */
async function searchHash(page, hash) {
  const input = page.getByLabel("Package hash");
  await input.fill(hash);
  await waitUntil(async () => {
    await input.press("Enter");
    await waitForText(page, "#search-status", /\.$/);
    return !(await page.innerText("#search-status")).startsWith("The lookup failed");
  });
  return page.innerText("#search-status");
}

/**
 * Requests checks until the details match `pattern`. One check can time out on an overloaded host.
 * @param {Page} page
 * @param {RegExp} pattern
 */
function checkUntilMatch(page, pattern) {
  return waitUntil(() =>
    page.$eval(
      "#details",
      (details, pattern) => {
        if (pattern.test(details.textContent)) return true;
        const button = details.querySelector("button");
        button?.click();
        // A second click before the next render would restart the check.
        button?.remove();
        return false;
      },
      pattern,
    ),
  );
}

/**
 * Asserts that nothing is cut off on a phone or on a desktop.
 * @param {Page} page
 * @param {string} screenshotName
 */
async function checkLayouts(page, screenshotName) {
  for (const viewport of [PHONE_VIEWPORT, DESKTOP_VIEWPORT]) {
    await page.setViewportSize(viewport);
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory)
      await page.screenshot({
        path: join(directory, `${screenshotName}-${viewport.width}.png`),
        fullPage: true,
      });
    const overflowing = await page.$$eval("html, section, .tile", (elements) =>
      elements
        .filter((element) => element.scrollWidth > element.clientWidth)
        .map((element) => element.textContent),
    );
    assert.deepEqual(overflowing, []);
  }
}

test("a package is certified only after a check, and a link leads to its stages", async (context) => {
  const devnet = await Devnet.start(context);
  const [observer] = await devnet.fetchGuarantors(0);
  const { page, errors } = await openPage(context, devnet.getUrl(observer));
  const methods = new Set();
  page.on("request", (request) => request.method() === "POST" && methods.add(request.postDataJSON().method));
  const { package_hash, anchor_slot } = await devnet.submitPackage(1);
  await waitForText(page, "#details", package_hash);
  assert.equal(await page.textContent("#details-title"), `Core 1, slot ${anchor_slot}`);
  assert.match(await page.innerText("#details"), /Guaranteed, not confirmed/);
  assert(!methods.has("coreguard_checkQuorum"), "the page checked a quorum without a request");

  await checkUntilMatch(page, /Certified\./);
  await page.press("#grid", "ArrowUp");
  await waitForText(page, "#details-title", `Core 0, slot ${anchor_slot}`);
  await page.press("#grid", "ArrowDown");
  await waitForText(page, "#details", package_hash);
  assert.deepEqual(errors, []);

  const link = page.locator("#guarantors tr", { hasText: "yes" }).getByRole("link").first();
  const url = await link.evaluate((/** @type {HTMLAnchorElement} */ element) => {
    setTimeout(() => element.click());
    return element.href;
  });
  await page.waitForURL(url);
  await waitForText(page, "#details", new RegExp(`${package_hash}.*Erasure-code`));
  await checkLayouts(page, "stages");
});

test("without two guarantors, their core is stalled and a package gets no quorum", async (context) => {
  const devnet = await Devnet.start(context);
  const [observer, killed, stopped] = await devnet.fetchGuarantors(0);
  const { page } = await openPage(context, devnet.getUrl(observer));
  await devnet.killValidator(killed);
  await devnet.killValidator(stopped, "SIGTERM");
  await waitForText(
    page,
    "#stalls",
    new RegExp(`^Core 0 is stalled.* ${killed} and ${stopped},.* at slot ${ROTATION_SLOTS},`),
  );

  devnet.startSubmission(1);
  await waitForText(page, "#details", "Guaranteed, not confirmed");
  await checkUntilMatch(page, /Guaranteed, not confirmed.*but the quorum is 5/);
  assert.doesNotMatch(await page.innerText("#details"), /certified|on time/i);
  assert.doesNotMatch(await page.innerText("#tiles"), /100%/);
  await checkLayouts(page, "stalled");

  devnet.restartValidator(killed);
  await page.locator("#stalls").waitFor({ state: "hidden" });
});

test("a restarted validator lists earlier packages, and does not call a backfilled one late", async (context) => {
  const devnet = await Devnet.start(context);
  const [observer, peer] = await devnet.fetchGuarantors(0);
  const { page } = await openPage(context, devnet.getUrl(observer));
  const stored = await devnet.submitPackage(1);
  await waitForText(page, "#details", stored.package_hash);
  await devnet.waitForSlot(peer, stored.anchor_slot + 1);
  await devnet.killValidator(observer);
  const missed = await devnet.submitPackage(1);
  await devnet.waitForSlot(peer, missed.anchor_slot + 2);
  devnet.restartValidator(observer);

  await waitForText(page, "#details", missed.package_hash);
  assert.doesNotMatch(await page.innerText("#problems"), /Late/);
  assert.match(await page.innerText("#details"), /Backfilled/);
  await checkLayouts(page, "restarted");
  await page.goto(`${devnet.getUrl(observer)}#core=1&slot=${stored.anchor_slot}`);
  await waitForText(page, "#details-title", new RegExp(`^Core 1, slot ${stored.anchor_slot}$`));
  await checkUntilMatch(page, new RegExp(`${stored.package_hash}.*Certified`));
});

test("a package that has left the grid is found by its hash, and the arrow keys still work", async (context) => {
  const devnet = await Devnet.start(context, { slotMs: 1000 });
  const [observer] = await devnet.fetchGuarantors(0);
  const { page, errors } = await openPage(context, devnet.getUrl(observer));
  const { package_hash, anchor_slot } = await devnet.submitPackage(1);
  assert.match(await searchHash(page, "0x12"), /64 hexadecimal digits/);
  await searchHash(page, package_hash);
  await waitForText(page, "#details", "older than the grid");

  const [guarantor] = await devnet.fetchGuarantors(1);
  assert.match(await searchHash(page, "0".repeat(64)), /No guarantee was found/);
  await devnet.killValidator(guarantor);
  await waitForText(page, "#guarantors", "unreachable");
  await page.press("#grid", "ArrowRight");
  await waitUntil(async () => (await page.textContent("#details-title")) !== `Core 1, slot ${anchor_slot}`);
  await searchHash(page, package_hash);
  await waitForText(page, "#details-title", new RegExp(`^Core 1, slot ${anchor_slot}$`));
  await checkUntilMatch(page, new RegExp(`${package_hash}.*Certified`));
  assert.deepEqual(errors, []);
});

test("every dead validator is listed, and a lost connection stays in view on a phone", async (context) => {
  const devnet = await Devnet.start(context, { validatorCount: 12 });
  const { page } = await openPage(context, devnet.getUrl(0));
  for (let index = 1; index <= 9; index++) await devnet.killValidator(index);
  await waitUntil(async () => (await page.locator("#peers").getByText("unreachable").count()) === 9);
  await checkLayouts(page, "outage");

  await page.setViewportSize(PHONE_VIEWPORT);
  await devnet.killValidator(0);
  await waitForText(page, "#banner", "No current data from the validator: the connection failed. Retrying.");
  await page.locator("#tickets").scrollIntoViewIfNeeded();
  const { y } = (await page.locator("#banner").boundingBox()) ?? assert.fail("the banner is hidden");
  assert(y >= 0, `the banner is ${-y} px above the viewport`);
  devnet.restartValidator(0);
  await waitForText(page, "#banner", "Not ready");
});

test("with 341 generated cores, a click selects one cell, and Enter keeps the focus", async (context) => {
  const url = (await Devnet.start(context)).getUrl(0);
  const { page, errors } = await openPage(context, url);
  const dashboard = generateDashboard();
  await page.route(url, (route) => {
    const call = route.request().postDataJSON();
    if (!call) return route.continue();
    const [core, slot] = call.params;
    const result = call.method === "coreguard_dashboard" ? dashboard : generateCoreDetails({ core, slot });
    return route.fulfill({ json: { result } });
  });
  await page.getByText("Late by 600 ms; the longest stage was “Refine”, at 4.98 s").waitFor();
  await page.getByText(MARKUP_MESSAGE).waitFor();
  await checkLayouts(page, "341-cores");

  const { width, height } = (await page.locator("#grid").boundingBox()) ?? assert.fail("the grid is hidden");
  await page.click("#grid", { position: { x: width - 4, y: height - 6 } });
  await page.getByRole("heading", { name: `Core 340, slot ${dashboard.slot - 31}` }).waitFor();
  const name = `Core 200, slot ${dashboard.slot - 3}`;
  await page.getByRole("button", { name }).press("Enter");
  await page.getByRole("heading", { name }).waitFor();
  assert.equal(await page.evaluate(() => document.activeElement?.getAttribute("aria-pressed")), "true");
  assert.deepEqual(errors, []);
});

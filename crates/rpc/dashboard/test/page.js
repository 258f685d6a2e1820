// Pages in headless Chromium. CHROMIUM overrides its path. Screenshots go to SCREENSHOT_DIRECTORY if set.

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after } from "node:test";
import { chromium } from "playwright-core";
import { TIMEOUT_MS } from "./devnet.js";

const DESKTOP_VIEWPORT = { width: 1400, height: 900 };
export const PHONE_VIEWPORT = { width: 390, height: 800 };

const executablePath =
  process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const args = [
  "--disable-gpu",
  "--disable-quic",
  "--no-proxy-server",
  "--host-resolver-rules=MAP *.test 127.0.0.1",
];
export const browser = await chromium.launch({ executablePath, args });
after(() => browser.close());

/**
 * Returns a page, and a list that collects its errors and its requests to other origins than `url`.
 * @param {TestContext} context
 * @param {string} url
 */
export async function openPage(context, url, { hasFakeClock = false } = {}) {
  const page = await browser.newPage({ viewport: DESKTOP_VIEWPORT });
  if (hasFakeClock) await page.clock.install();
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
export async function waitForText(page, selector, text) {
  try {
    await page.locator(selector, { hasText: text }).waitFor();
  } catch (cause) {
    // A report may keep only the start of the message.
    const [actual, body] = [await page.textContent(selector), await page.innerText("body")];
    throw new Error(`${selector} does not match ${text}: ${actual}\n${body}`, { cause });
  }
}

/**
 * @param {Page} page
 * @param {string} hash
 */
export async function searchHash(page, hash) {
  await page.getByLabel("Package hash").fill(hash);
  await page.getByLabel("Package hash").press("Enter");
}

/**
 * Holds the page's calls, as a slow link does, until the returned function is called.
 * @param {Page} page
 */
export async function holdCalls(page) {
  let releaseCalls = () => {};
  const release = new Promise((resolve) => {
    releaseCalls = () => resolve(undefined);
  });
  await page.route("**/", (route) => release.then(() => route.continue()));
  return releaseCalls;
}

/**
 * Asserts that the selected package has `state` in the details, the grid and the list of problems.
 * @param {Page} page
 * @param {string} state
 */
export async function checkOneState(page, state) {
  const actual = await page.$eval("#grid", (/** @type {HTMLCanvasElement} */ canvas) => {
    /** @type {(id: string) => number[]} */
    const parseNumbers = (id) => document.getElementById(id)?.textContent.match(/\d+/g)?.map(Number) ?? [];
    const [[core, slot], [currentSlot]] = [parseNumbers("details-title"), parseNumbers("clock")];
    const x = 60 + ((31.4 - (currentSlot - slot)) * (canvas.width - 62)) / 32;
    const pixel = canvas.getContext("2d")?.getImageData(x, 32 + 26 * core, 1, 1).data ?? [];
    const verdict = /** @type {HTMLElement} */ (document.querySelector("#details .verdict"));
    return {
      details: verdict.dataset.tone,
      problem: document.querySelector('#problems [aria-pressed="true"] .dot')?.getAttribute("data-tone"),
      // A slow host can let the slot leave the grid.
      gridColor: currentSlot - slot < 32 && `rgb(${pixel[0]}, ${pixel[1]}, ${pixel[2]})`,
      detailsColor: getComputedStyle(verdict).borderLeftColor,
    };
  });
  assert.equal(actual.details, state);
  if (actual.gridColor) assert.deepEqual([actual.problem, actual.gridColor], [state, actual.detailsColor]);
}

/**
 * Asserts that nothing is cut off on a phone or on a desktop.
 * @param {Page} page
 * @param {string} screenshotName
 */
export async function checkLayouts(page, screenshotName) {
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

// The page in headless Chromium, served by a devnet. It needs `cargo build` first.
//
// COREGUARD and CHROMIUM override the binaries' paths. Screenshots go to SCREENSHOT_DIRECTORY if set.

import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import { chromium } from "playwright-core";
import { generateCoreDetails, generateDashboard, MARKUP_MESSAGE } from "./snapshot.js";

const binary = process.env.COREGUARD ?? join(import.meta.dirname, "../../../../target/debug/coreguard");
const executablePath =
  process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
const directory = mkdtempSync(join(tmpdir(), "coreguard-dashboard-"));
const devnet = spawn(binary, ["devnet", "--dir", directory, "--slot-ms", "2000"], {
  stdio: ["ignore", "ignore", "pipe"],
});
const devnetExit = once(devnet, "exit");
let url = "";

before(async () => {
  for await (const line of createInterface(devnet.stderr)) {
    url = /http:\S+/.exec(line)?.[0] ?? "";
    if (url) return;
  }
  assert.fail("the devnet printed no URL");
});

after(async () => {
  devnet.kill();
  await Promise.all([devnetExit, browser.close()]);
  rmSync(directory, { recursive: true });
});

/** Returns a page, and a list that collects its errors and its requests to other origins. */
async function openPage() {
  const page = await browser.newPage({ viewport: { width: 1400, height: 900 } });
  /** @type {string[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => message.type() === "error" && errors.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || errors.push(request.url()));
  return { page, errors };
}

test("a submitted package appears, and a lost connection is reported", async () => {
  const { page, errors } = await openPage();
  await page.goto(url);
  writeFileSync(join(directory, "file"), "data");
  const args =
    "--json submit --network network.json --key builder.key --core 1 --file file --receipt receipt";
  const { stdout } = await promisify(execFile)(binary, args.split(" "), { cwd: directory });
  const { package_hash, anchor_slot } = JSON.parse(stdout);
  await page.getByText(package_hash).waitFor();
  assert.equal(await page.textContent("#details-title"), `Core 1, slot ${anchor_slot}`);
  await page.press("#grid", "ArrowUp");
  await page.getByText("has seen no package").waitFor();
  assert.deepEqual(errors, []);

  await page.context().setOffline(true);
  await page.getByText("No current data").waitFor();
  await page.context().setOffline(false);
  await page.locator("#banner").waitFor({ state: "hidden" });
});

test("with 341 generated cores, a click selects one cell and explains it", async () => {
  const { page, errors } = await openPage();
  const dashboard = generateDashboard();
  await page.route(url, (route) => {
    const call = route.request().postDataJSON();
    if (!call) return route.continue();
    const [core, slot] = call.params;
    const result = call.method === "coreguard_dashboard" ? dashboard : generateCoreDetails({ core, slot });
    return route.fulfill({ json: { result } });
  });
  await page.goto(url);
  await page.getByText("Late by 600 ms; the longest stage was “Refine”, at 4.98 s").waitFor();
  await page.getByText(MARKUP_MESSAGE).waitFor();
  if (process.env.SCREENSHOT_DIRECTORY) {
    await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, "341-cores.png"), fullPage: true });
  }

  const { width, height } = (await page.locator("#grid").boundingBox()) ?? assert.fail("the grid is hidden");
  await page.click("#grid", { position: { x: width - 4, y: height - 6 } });
  await page.getByRole("heading", { name: `Core 340, slot ${dashboard.slot - 31}` }).waitFor();
  const name = `Core 200, slot ${dashboard.slot - 3}`;
  await page.getByRole("button", { name }).click();
  await page.getByRole("heading", { name }).waitFor();
  assert.deepEqual(errors, []);
});

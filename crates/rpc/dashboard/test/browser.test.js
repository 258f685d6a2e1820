// The page in headless Chromium, served by devnets whose validators fail. It needs `cargo build` first.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Devnet, waitUntil } from "./devnet.js";
import { startNginx } from "./nginx.js";
import {
  browser,
  checkLayouts,
  checkOneState,
  holdCalls,
  openPage,
  PHONE_VIEWPORT,
  searchHash,
  waitForText,
} from "./page.js";
import { generateDashboard, MARKUP_MESSAGE } from "./snapshot.js";

/** Matches a state with a quorum. On a loaded host, a package or a survey can be late. */
const CERTIFIED = "Certified( late|, timing unknown)?\\.";

test("a certified package stays certified in an outage, and a lookup needs no peer", async (context) => {
  const devnet = await Devnet.start(context);
  const [observer, ...peers] = await devnet.fetchGuarantors(0);
  const { page, errors } = await openPage(context, devnet.getUrl(observer));
  await waitForText(page, "#tiles", "Healthy");
  const { package_hash, anchor_slot } = await devnet.submitPackage(1);
  const height = await devnet.fetchMetric(observer, "ledger_height");
  await waitForText(page, "#details", new RegExp(`${package_hash}.*${CERTIFIED}`));
  assert.equal(await page.textContent("#details-title"), `Core 1, slot ${anchor_slot}`);
  assert.deepEqual(errors, []);
  const link = await page
    .locator("#details tr", { hasText: "yes" })
    .getByRole("link")
    .first()
    .getAttribute("href");
  const guarantor = await openPage(context, link ?? assert.fail("the link has no href"));
  await waitForText(guarantor.page, "#details", new RegExp(`${package_hash}.*Erasure-code`));
  await checkLayouts(guarantor.page, "stages");

  await waitUntil(async () => (await devnet.fetchMetric(observer, "ledger_height")) > height + 5);
  for (const index of [...(await devnet.fetchGuarantors(1)), ...peers]) await devnet.killValidator(index);
  await waitForText(page, "#health", /^No quorum\. Working validators: 1,/);
  assert.match(await page.innerText("#tiles"), /Certified on time\s+Halted/);
  await searchHash(page, "0".repeat(64));
  await waitForText(page, "#details", /This validator does not have 0x0{64}|Unknown\. The lookup failed/);
  assert.doesNotMatch(await page.innerText("#selection"), /Certified|Core 1/);

  await page.setViewportSize(PHONE_VIEWPORT);
  const methods = new Set();
  page.on("request", (request) => {
    if (request.postData()?.includes(package_hash)) methods.add(request.postDataJSON().method);
  });
  await searchHash(page, package_hash);
  await waitForText(page, "#details", new RegExp(`${package_hash}.*${CERTIFIED}`));
  assert.deepEqual([...methods], ["coreguard_locatePackage"]);
  await waitUntil(() =>
    page.$eval("#details .verdict", (verdict) => {
      const { left, top, bottom } = verdict.getBoundingClientRect();
      return [top + 2, bottom - 2].every((y) => document.elementFromPoint(left + 9, y) === verdict);
    }),
  );

  // A restart loses the timing but not the ledger, and silent validators are no evidence against it.
  await devnet.killValidator(observer);
  await devnet.restartValidator(observer);
  await searchHash(page, package_hash);
  await waitForText(page, "#details", /Certified, timing unknown\. The ledger has certified it\./);
});

test("a lost quorum is the stated cause, and a package has one state until it is certified", async (context) => {
  const devnet = await Devnet.start(context);
  const [observer, killed, stopped] = await devnet.fetchGuarantors(0);
  const [guarantor] = await devnet.fetchGuarantors(1);
  const pages = [];
  for (const index of [observer, guarantor]) pages.push((await openPage(context, devnet.getUrl(index))).page);
  // Guarantors refuse a package while no quorum is reachable, so it is signed before that.
  for (const index of [killed, stopped]) devnet.setDiskFailing(index, true);
  devnet.startSubmission(1);
  for (const page of pages) await waitForText(page, "#details", /No quorum\. In slot .* 2 had no shard/);
  await devnet.killValidator(killed);
  await devnet.killValidator(stopped, "SIGTERM");
  const cause = `No quorum. Working validators: 4, and a certificate needs 5. Unreachable from here: validators ${killed} and ${stopped}.`;
  for (const page of pages) await waitForText(page, "#health", cause);
  const idleSlot = (await devnet.fetchSlot(observer)) + 1;
  const idle = await openPage(context, `${devnet.getUrl(observer)}#core=0&slot=${idleSlot}`);
  await waitForText(idle.page, "#details", /^Stalled\..*No quorum\..*Unreachable from here/);

  for (const page of pages) {
    await waitForText(page, "#details", /No quorum\. In slot \d+, 4 validators held their shards/);
    await checkOneState(page, "no_quorum");
    assert.match(await page.innerText("#details"), /In slot \d+: No quorum\. Working validators: 4,/);
    assert.doesNotMatch(await page.innerText("main"), /builder|100%/);
  }
  await checkLayouts(pages[1], "no-quorum");

  await devnet.restartValidator(killed);
  for (const page of pages) {
    await waitForText(page, "#health", /^Degraded/);
    await waitForText(page, "#details", "Certified late.");
    await checkOneState(page, "late");
    assert.doesNotMatch(await page.innerText("main"), /builder/);
  }
  await checkLayouts(pages[1], "recovered");
});

test("the failing disks of peers are named, and cost the quorum", async (context) => {
  const devnet = await Devnet.start(context);
  const [observer, ...failing] = await devnet.fetchGuarantors(0);
  const { page } = await openPage(context, devnet.getUrl(observer));
  for (const index of failing) devnet.setDiskFailing(index, true);
  devnet.startSubmission(1);
  await waitForText(
    page,
    "#health",
    new RegExp(`^No quorum.*Failing disks: validators ${failing.join(" and ")}\\.`),
  );
  await waitForText(page, "#details", /No quorum\. In slot \d+, 4 validators held .* 2 had no shard/);
  assert.equal(await page.locator("#peers").getByText("disk failing").count(), 2);
  assert.doesNotMatch(await page.innerText("main"), /builder|100%/);
  await checkLayouts(page, "disks");

  for (const index of failing) devnet.setDiskFailing(index, false);
  await waitForText(page, "#tiles", "Healthy");
});

test("a core without two guarantors is stalled, and its package names the next group", async (context) => {
  const rotationSlots = 20;
  const devnet = await Devnet.start(context, { validatorCount: 9, slotMs: 1000, rotationSlots });
  // A later rotation, so that the package has all of it to be anchored in.
  const slot = (Math.floor(((await devnet.fetchSlot(0)) + 5) / rotationSlots) + 1) * rotationSlots;
  const [observer, ...faulty] = await devnet.fetchGuarantors(0, { slot });
  const resumeSlot = slot + rotationSlots;
  const nextGroup = await devnet.fetchGuarantors(0, { slot: resumeSlot });
  const { page } = await openPage(context, devnet.getUrl(observer));
  await devnet.waitForSlot(observer, slot);
  // If they were unreachable, the builder would anchor the package in the next rotation.
  for (const index of faulty) devnet.setDiskFailing(index, true);
  const submission = devnet.submitPackage(0);
  await waitForText(
    page,
    "#health",
    new RegExp(`Core 0 is stalled.* ${faulty.join(" and ")} .* at slot ${resumeSlot},`),
  );
  assert.doesNotMatch(await page.innerText("#tiles"), /100%/);
  await checkLayouts(page, "stalled");

  const { package_hash, anchor_slot } = await submission;
  assert(anchor_slot < resumeSlot, `anchor_slot is ${anchor_slot}`);
  await searchHash(page, package_hash);
  await waitForText(page, "#details", new RegExp(`${package_hash}.*Certified late`));
  await checkOneState(page, "late");
  assert.match(await page.innerText("#details"), new RegExp(`Guarantors ${faulty.join(" and ")} were`));
  assert.deepEqual(
    await page
      .locator("#details")
      .getByText(/^Validator \d+$/)
      .allInnerTexts(),
    nextGroup.map((index) => `Validator ${index}`),
  );
  await checkLayouts(page, "rotation");
});

test("a restarted validator shows earlier packages, and does not call a backfilled one late", async (context) => {
  const devnet = await Devnet.start(context);
  const [observer, peer] = await devnet.fetchGuarantors(0);
  const stored = await devnet.submitPackage(0);
  const { page } = await openPage(context, devnet.getUrl(observer));
  await waitForText(page, "#details", new RegExp(`${stored.package_hash}.*holds its shard`));
  await page.close();
  await devnet.killValidator(observer);
  const missed = await devnet.submitPackage(1);
  await devnet.waitForSlot(peer, missed.anchor_slot + 2);
  await devnet.restartValidator(observer);

  const restarted = (await openPage(context, devnet.getUrl(observer))).page;
  const { slots, start_slot } = await devnet.callMethod(observer, "dashboard");
  for (const [core, { package_hash, anchor_slot }] of [stored, missed].entries()) {
    const row = slots.find((/** @type {{ slot: number }} */ row) => row.slot === anchor_slot);
    assert.notEqual(row.cells[core], "empty");
    await restarted.goto(`${devnet.getUrl(observer)}#core=${core}&slot=${anchor_slot}`);
    await waitForText(restarted, "#details", new RegExp(`${package_hash}.*Certified, timing unknown`));
  }
  for (const selector of ["#problems", "#stages"])
    await waitForText(restarted, selector, `since this validator started in slot ${start_slot}.`);
  await checkLayouts(restarted, "restarted");
});

test("an old package is found by its hash, and a slow link loses no key press", async (context) => {
  const devnet = await Devnet.start(context, { slotMs: 1000 });
  const [observer] = await devnet.fetchGuarantors(0);
  const { page, errors } = await openPage(context, devnet.getUrl(observer));
  const { package_hash, anchor_slot } = await devnet.submitPackage(1);
  await searchHash(page, "0x12");
  await waitForText(page, "#details", "64 hexadecimal digits");
  // A lookup among the peers can fail on an overloaded host.
  await waitUntil(async () => {
    await searchHash(page, "0".repeat(64));
    await waitForText(page, "#details", /No guarantee was found|The lookup failed/);
    return (await page.innerText("#details")).includes("No guarantee was found");
  });
  await searchHash(page, package_hash);
  await waitForText(page, "#details", new RegExp(`older than the grid.*${package_hash}.*${CERTIFIED}`));

  const releaseCalls = await holdCalls(page);
  await page.waitForRequest("**/");
  const oldestSlot = Number(/\d+/.exec(await page.innerText("#clock"))) - 31;
  assert(oldestSlot > anchor_slot);
  for (const key of ["Right", "Right", "Up", "Right", "Right", "Left", "Right"])
    await page.press("#grid", `Arrow${key}`);
  assert.equal(await page.textContent("#details-title"), `Core 0, slot ${oldestSlot + 3}`);
  assert.equal(await page.innerText("#details"), "Loading…");
  await searchHash(page, package_hash);
  assert.match(await page.innerText("#details"), /^Looking up/);
  releaseCalls();
  await waitForText(page, "#details", package_hash);
  assert.deepEqual(errors, []);
});

test("the page works behind nginx, and other origins are refused", async (context) => {
  const devnet = await Devnet.start(context);
  await devnet.killValidator(0);
  devnet.appendConfig(0, '\n[rpc]\nallowed_hosts = ["validator.test"]\n');
  await devnet.restartValidator(0);
  const urls = [];
  for (const directives of ["", "proxy_set_header Host $host;"]) {
    const port = await startNginx(context, devnet.getUrl(0), directives);
    urls.push(`http://validator.test:${port}/`);
  }
  for (const url of urls) {
    const { page, errors } = await openPage(context, url);
    await waitForText(page, "#tiles", "Healthy");
    assert.deepEqual(errors, []);
  }

  const page = await browser.newPage();
  context.after(() => page.close());
  // An unlisted name that resolves to the proxy, as after DNS rebinding.
  await page.goto(urls[0].replace("validator.test", "other.test"));
  await waitForText(page, "#banner", "rpc.allowed_hosts");

  // The listed name on another port is another origin. Its page has no Content-Security-Policy.
  const otherPort = await startNginx(context, devnet.getUrl(0), "proxy_hide_header Content-Security-Policy;");
  await page.goto(`http://validator.test:${otherPort}/health`);
  for (const url of urls) {
    const response = page.waitForResponse(url);
    const isJsonSent = await page.evaluate(async (url) => {
      const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: "syncState" });
      await fetch(url, { method: "POST", body, mode: "no-cors" });
      const headers = { "Content-Type": "application/json" };
      return fetch(url, { method: "POST", body, headers }).then(
        () => true,
        () => false,
      );
    }, url);
    assert.deepEqual([(await response).status(), isJsonSent], [403, false]);
  }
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
  await devnet.restartValidator(0);
  await waitForText(page, "#banner", "Not ready");
});

test("with 341 generated cores, a click selects one cell, and Enter keeps the focus", async (context) => {
  const url = (await Devnet.start(context)).getUrl(0);
  const { page, errors } = await openPage(context, url);
  const dashboard = generateDashboard();
  await page.route(url, (route) => {
    const call = route.request().postDataJSON();
    if (!call) return route.continue();
    return route.fulfill({ json: { result: generateDashboard(call.params[0]) } });
  });
  await page.getByText("6.60 s into the slot. The longest stage was “Refine”, at 4.98 s").waitFor();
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

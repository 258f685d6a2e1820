// A network of validator processes that a test can kill and restart. COREGUARD overrides the binary.

/** @import { ChildProcess } from "node:child_process" */
/** @import { TestContext } from "node:test" */
import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { appendFileSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

/**
 * @typedef {object} NetworkStatus
 * @property {number} live_count
 * @property {boolean} has_quorum
 * @property {number | null} ledger_height
 * @property {boolean | null} is_ledger_halted
 * @property {number | null} fewest_holders
 * @property {number} missing_shard_count
 * @property {number} missing_bytes
 * @property {number | null} repair_remaining_secs
 * @property {{ core: number, rate_limited_count: number | null }[]} overloaded_cores
 */

export const TIMEOUT_MS = 120_000;
/** Longer than any test, so that each core keeps its guarantors. */
const ROTATION_SLOTS = 380;
const POLL_INTERVAL_MS = 200;
const SMALL_FILE_LEN = 36;
const binary = resolve(
  process.env.COREGUARD ?? join(import.meta.dirname, "../../../../target/debug/coreguard"),
);

/** @param {() => Promise<boolean>} condition */
export async function waitUntil(condition) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await condition())) {
    assert(Date.now() < deadline, `timed out waiting for ${condition}`);
    await setTimeout(POLL_INTERVAL_MS);
  }
}

/**
 * Returns the environment variables that shift a process's wall clock.
 * @param {number} offsetSecs
 */
function listFaketimeVariables(offsetSecs) {
  const preload = execFileSync("faketime", ["-m", "now", "printenv", "LD_PRELOAD"], { encoding: "utf8" });
  return [
    `LD_PRELOAD=${preload.trim()}`,
    `FAKETIME=+${offsetSecs}`,
    "FAKETIME_DISABLE_SHM=1",
    "FAKETIME_DONT_FAKE_MONOTONIC=1",
    "FAKETIME_FORCE_MONOTONIC_FIX=0",
    "NO_FAKE_STAT=1",
  ];
}

export class Devnet {
  #directory = mkdtempSync(join(tmpdir(), "coreguard-dashboard-"));
  /** @type {{ child: ChildProcess, exit: Promise<unknown> }[]} */
  #processes = [];
  #basePort = 0;
  /** @type {Set<number>} */
  #pausedPids = new Set();

  /**
   * Returns a ready network, which is removed when the test ends.
   * @param {TestContext} context
   */
  static async start(
    context,
    {
      validatorCount = 6,
      slotMs = 3000,
      rotationSlots = ROTATION_SLOTS,
      epochSlots = 2 * ROTATION_SLOTS,
      retentionSlots = 403_200,
      packagesPerSlot = 48,
    } = {},
  ) {
    const devnet = new Devnet();
    context.after(() => devnet.#removeNetwork());
    const { stderr } = devnet.#spawnCommand(
      `devnet --dir . --validators ${validatorCount} --slot-ms ${slotMs} --rotation-slots ${rotationSlots} --epoch-slots ${epochSlots} --retention-slots ${retentionSlots} --packages-per-slot ${packagesPerSlot} --tickets-per-validator 0`,
    );
    let output = "";
    for await (const line of createInterface(stderr)) {
      output += `${line}\n`;
      devnet.#basePort = Number(/http:\S+:(\d+)/.exec(line)?.[1]);
      if (devnet.#basePort) return devnet;
    }
    assert.fail(`the devnet printed no URL:\n${output}`);
  }

  /** @param {number} index */
  getUrl(index) {
    return `http://127.0.0.1:${this.#basePort + index}/`;
  }

  /**
   * Returns the indices in ascending order.
   * @param {number} core
   * @param {{ slot?: number }} options
   * @returns {Promise<number[]>}
   */
  async fetchGuarantors(core, { slot } = {}) {
    /** @type {{ index: number }[]} */
    const peers = await this.callMethod(0, "guarantors", core, slot);
    return peers.map(({ index }) => index).sort((left, right) => left - right);
  }

  /**
   * @param {number} index
   * @param {string} method
   * @param {(number | string | object | undefined)[]} params
   */
  async callMethod(index, method, ...params) {
    const response = await fetch(this.getUrl(index), {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify({ jsonrpc: "2.0", id: 1, method: `coreguard_${method}`, params }),
    });
    const { result, error } = await response.json();
    assert.ifError(error);
    return result;
  }

  /**
   * @param {number} index The validator whose clock is read.
   * @param {number} slot
   */
  waitForSlot(index, slot) {
    return waitUntil(async () => (await this.fetchSlot(index)) >= slot);
  }

  /**
   * It reads the metrics, because a call for the dashboard would start a survey.
   * @param {number} index
   */
  fetchSlot(index) {
    return this.fetchMetric(index, "slot");
  }

  /**
   * Returns `NaN` if the metric is absent.
   * @param {number} index
   * @param {string} name
   */
  async fetchMetric(index, name) {
    const metrics = await (await fetch(`${this.getUrl(index)}metrics`)).text();
    return Number(new RegExp(`^coreguard_${name} (\\d+)`, "m").exec(metrics)?.[1]);
  }

  /**
   * Publishes a new file, and waits for its receipt.
   * @param {number} core
   * @returns {Promise<{ package_hash: string, anchor_slot: number }>}
   */
  async submitPackage(core, { fileLen = SMALL_FILE_LEN } = {}) {
    const args = this.#prepareSubmission(core, fileLen).split(" ");
    return JSON.parse((await promisify(execFile)(binary, args, { cwd: this.#directory })).stdout);
  }

  /**
   * @param {number} core
   * @param {string[]} options
   */
  startSubmission(core, ...options) {
    this.#spawnCommand([this.#prepareSubmission(core), ...options].join(" ")).stderr.resume();
  }

  /**
   * @param {number} core
   * @param {number} count
   */
  startBurst(core, count) {
    for (let index = 0; index < count; index++) this.startSubmission(core);
  }

  stopSubmissions() {
    for (const { child } of this.#processes) if (child.spawnargs.includes("submit")) child.kill();
  }

  /**
   * Returns the output of `coreguard status`, or `undefined` if the command fails.
   * @returns {Promise<NetworkStatus | undefined>}
   */
  fetchStatus({ sampleCount = 0 } = {}) {
    const args = `--json status --network network.json --samples ${sampleCount}`.split(" ");
    return promisify(execFile)(binary, args, { cwd: this.#directory }).then(
      ({ stdout }) => JSON.parse(stdout),
      () => undefined,
    );
  }

  /** @param {number} index */
  pauseValidator(index) {
    this.#pauseProcess(this.#readPid(index));
  }

  /** @param {number} index */
  resumeValidator(index) {
    const pid = this.#readPid(index);
    process.kill(pid, "SIGCONT");
    this.#pausedPids.delete(pid);
  }

  /** The authority runs in the devnet's own process. */
  pauseAuthority() {
    this.#pauseProcess(this.#processes[0].child.pid ?? assert.fail("the devnet has no PID"));
  }

  resumeProcesses() {
    for (const pid of this.#pausedPids) process.kill(pid, "SIGCONT");
    this.#pausedPids.clear();
  }

  /** @param {number} pid */
  #pauseProcess(pid) {
    process.kill(pid, "SIGSTOP");
    this.#pausedPids.add(pid);
  }

  /**
   * Waits until the validator has exited. Its HTTP port can close before its other files do.
   * @param {number} index
   * @param {NodeJS.Signals} signal
   */
  async killValidator(index, signal = "SIGKILL") {
    const pid = this.#readPid(index);
    process.kill(pid, signal);
    await waitUntil(async () => !existsSync(`/proc/${pid}`));
  }

  /**
   * Waits until the validator's port is open.
   * @param {number} index
   */
  async restartValidator(index, { clockOffsetSecs = 0 } = {}) {
    const variables = clockOffsetSecs === 0 ? [] : listFaketimeVariables(clockOffsetSecs);
    const child = this.#spawnCommand(`node --config validator-${index}/config.toml`, variables);
    writeFileSync(this.#getPidPath(index), `${child.pid}`);
    let output = "";
    child.stderr.on("data", (chunk) => {
      output += chunk;
    });
    await waitUntil(() => {
      assert.equal(child.exitCode, null, `validator ${index} has exited:\n${output}`);
      return this.#isListening(index);
    });
  }

  /** @param {number} index A validator that has stopped. */
  deleteData(index) {
    rmSync(join(this.#directory, `validator-${index}/data`), { recursive: true });
  }

  /**
   * Makes every write of the validator to a file fail with EFBIG, or succeed again.
   * @param {number} index
   * @param {boolean} isFailing
   */
  setDiskFailing(index, isFailing) {
    execFileSync("prlimit", [`--pid=${this.#readPid(index)}`, `--fsize=${isFailing ? 0 : "unlimited"}:`]);
  }

  /** @param {number} index */
  denyBuilder(index) {
    const desiredState = readFileSync(join(this.#directory, "desired-state.toml"), "utf8");
    const [, key] =
      /^builder = (".*")$/m.exec(desiredState) ?? assert.fail(`no builder in:\n${desiredState}`);
    // The configuration ends with its `[settings]` table.
    this.appendConfig(index, `\ndenied_builders = [${key}]\n`);
  }

  /**
   * Returns a function that restores the file.
   * @param {number} index
   * @param {string} text
   */
  appendConfig(index, text) {
    const path = join(this.#directory, `validator-${index}/config.toml`);
    const original = readFileSync(path);
    appendFileSync(path, text);
    return () => writeFileSync(path, original);
  }

  /** @param {number} index */
  #isListening(index) {
    return fetch(this.getUrl(index), { method: "HEAD" }).then(
      () => true,
      () => false,
    );
  }

  /** @param {number} index */
  #readPid(index) {
    return Number(readFileSync(this.#getPidPath(index), "utf8"));
  }

  /** @param {number} index */
  #getPidPath(index) {
    return join(this.#directory, `validator-${index}/pid`);
  }

  /** @param {number} core */
  #prepareSubmission(core, fileLen = SMALL_FILE_LEN) {
    const name = randomUUID();
    writeFileSync(join(this.#directory, name), Buffer.alloc(fileLen, name));
    return `--json submit --network network.json --key builder.key --core ${core} --file ${name} --receipt ${name}.receipt`;
  }

  /**
   * @param {string} command
   * @param {string[]} variables
   */
  #spawnCommand(command, variables = []) {
    // By default, a write beyond the limit of `setDiskFailing` kills the process.
    const child = spawn("env", ["--ignore-signal=XFSZ", ...variables, binary, ...command.split(" ")], {
      cwd: this.#directory,
      stdio: ["ignore", "ignore", "pipe"],
    });
    this.#processes.push({ child, exit: once(child, "exit") });
    return child;
  }

  async #removeNetwork() {
    this.resumeProcesses();
    for (const { child } of this.#processes) child.kill();
    await Promise.all(this.#processes.map(({ exit }) => exit));
    rmSync(this.#directory, { recursive: true });
  }
}

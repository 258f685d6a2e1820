// The validator's verdict on the network, in words.

/** @import { Dashboard, Health, Ledger, Overload, Stall, Tone } from "./api.js" */
import { createVerdict, formatCount, formatDuration, formatIndices } from "./elements.js";

const MAX_OVERLOAD_COUNT = 4;

/** @type {Record<Health["verdict"], [Tone, string]>} */
export const VERDICT_LABELS = {
  healthy: ["healthy", "Healthy"],
  overloaded: ["late", "Overloaded"],
  degraded: ["late", "Degraded"],
  unknown: ["unknown", "Unknown"],
  no_quorum: ["error", "No quorum"],
  no_schedule: ["error", "No schedule"],
  unknown_schedule: ["unknown", "Unknown"],
  wrong_clock: ["error", "Wrong clock"],
};

/**
 * Returns whether no core can get a certificate.
 * @param {Health} health
 */
export function isOutage({ verdict }) {
  return verdict === "no_quorum" || verdict === "no_schedule";
}

/**
 * Returns whether the validator's slot, and all that follows from it, may not be the network's.
 * @param {Health} health
 */
export function isSlotUnconfirmed({ verdict }) {
  return verdict === "wrong_clock" || verdict === "unknown_schedule";
}

/**
 * Returns the verdict with its cause, and the stalled and overloaded cores. A healthy network has none.
 * @param {Dashboard} dashboard
 */
export function createHealth({ health, quorum, overloads }) {
  const overloadVerdicts = createOverloads(overloads.filter(({ is_recent }) => is_recent));
  if (health.verdict === "healthy" || health.verdict === "overloaded") return overloadVerdicts;
  const verdict = createVerdict([VERDICT_LABELS[health.verdict][0], describeHealth(health, quorum)]);
  // Without a quorum, no rotation resumes a core.
  return isOutage(health) ? [verdict] : [verdict, ...health.stalls.map(createStall), ...overloadVerdicts];
}

/**
 * Returns a verdict only for a halt.
 * @param {Dashboard} dashboard
 */
export function createHalt({ health, ledger }) {
  if (!ledger.is_halted || isSlotUnconfirmed(health)) return [];
  const text = `The ledger is halted, or this validator is cut off from it: no block for ${formatDuration(ledger.age_ms)}. The final order, expiry and deletion wait for the next one.`;
  return [createVerdict(["error", text])];
}

/** @param {Ledger} ledger */
export function describeHead({ height, age_ms }) {
  return height === 0 ? "no block yet" : `block ${formatCount(height)}, ${formatDuration(age_ms)} old`;
}

/**
 * Returns why `core` could not get a certificate in a slot whose state was `health`.
 * @param {Health} health
 * @param {number} quorum
 * @param {number} core
 */
export function describeOutage(health, quorum, core) {
  const stall = isOutage(health) ? undefined : health.stalls.find((entry) => entry.core === core);
  return stall
    ? `Guarantors ${formatIndices(stall.faulty_guarantors)} were unreachable from here, were syncing or had failing disks.`
    : describeHealth(health, quorum);
}

/**
 * @param {Health} health
 * @param {number} quorum
 */
function describeHealth(
  { verdict, working_count, unreachable, failing_disks, skewed, syncing, silent, insufficient_holder_count },
  quorum,
) {
  if (verdict === "no_schedule") return "No schedule: no record covers this slot. Check the authority.";
  if (verdict === "unknown_schedule")
    return "Unknown. This validator has no schedule record for the slot of its clock, and too few peers confirm that the schedule has ended. Check its clock and its connections.";
  if (verdict === "wrong_clock")
    return "Wrong clock. This validator’s clock is ahead of its peers’ confirmed clocks, so its slot is not the network’s. Correct its clock.";
  /** @type {[string, number[]][]} */
  const lists = [
    ["Unreachable from here", unreachable],
    ["Failing disks", failing_disks],
    ["Syncing, with a clock that differs from this validator’s", skewed],
    ["Syncing", syncing],
    ["No answer yet", silent],
  ];
  const causes = lists
    .filter(([, indices]) => indices.length > 0)
    .map(
      ([label, indices]) => ` ${label}: validator${indices.length > 1 ? "s" : ""} ${formatIndices(indices)}.`,
    );
  const summary = `Working validators: ${working_count}, and a certificate needs ${quorum}.`;
  if (insufficient_holder_count !== null)
    causes.push(` A package has only ${insufficient_holder_count} reachable holders.`);
  return `${VERDICT_LABELS[verdict][1]}. ${summary}${causes.join("")}`;
}

/** @param {Overload[]} overloads */
function createOverloads(overloads) {
  const texts = overloads
    .slice(0, MAX_OVERLOAD_COUNT)
    .map((overload) => `Core ${overload.core} is overloaded. ${describeOverload(overload)}`);
  const otherCores = overloads.slice(MAX_OVERLOAD_COUNT).map(({ core }) => core);
  if (otherCores.length > 0) texts.push(`Other overloaded cores: ${formatIndices(otherCores)}.`);
  return texts.map((text) => createVerdict(["late", text]));
}

/** @param {Overload} overload */
export function describeOverload({ waiting_count, cancelled_count, overloaded_count, rate_limited_count }) {
  /** @type {[number, string][]} */
  const counts = [
    [rate_limited_count, "refused as RateLimited, above the admission rate or a quota"],
    [overloaded_count, "refused as Overloaded, for lack of CPU time or memory"],
    [cancelled_count, "cancelled after admission"],
  ];
  const facts = counts.filter(([count]) => count > 0).map(([count, text]) => `${formatCount(count)} ${text}`);
  const waiting = waiting_count > 0 ? ` Waiting now: ${formatCount(waiting_count)}.` : "";
  return `Submissions since its guarantors started: ${facts.join("; ")}.${waiting}`;
}

/** @param {Stall} stall */
function createStall({ core, faulty_guarantors, resume_slot }) {
  const cause = `its guarantors ${formatIndices(faulty_guarantors)} are unreachable from here, are syncing or have failing disks`;
  const rotation = resume_slot === null ? "" : `at slot ${resume_slot}, or `;
  return createVerdict([
    "stalled",
    `Core ${core} is stalled: ${cause}. Guaranteeing resumes ${rotation}when they recover.`,
  ]);
}

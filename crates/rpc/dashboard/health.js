// The validator's verdict on the network, in words.

/** @import { Dashboard, Health, Stall, Tone } from "./api.js" */
import { createVerdict, formatIndices } from "./elements.js";

/** @type {Record<Health["verdict"], [Tone, string]>} */
export const VERDICT_LABELS = {
  healthy: ["healthy", "Healthy"],
  degraded: ["late", "Degraded"],
  unknown: ["unknown", "Unknown"],
  no_quorum: ["error", "No quorum"],
  no_schedule: ["error", "No schedule"],
};

/**
 * Returns whether no core can get a certificate.
 * @param {Health} health
 */
export function isOutage({ verdict }) {
  return verdict === "no_quorum" || verdict === "no_schedule";
}

/**
 * Returns the verdict with its cause, and the stalled cores. A healthy network has neither.
 * @param {Dashboard} dashboard
 */
export function createHealth({ health, quorum }) {
  if (health.verdict === "healthy") return [];
  const verdict = createVerdict([VERDICT_LABELS[health.verdict][0], describeHealth(health, quorum)]);
  // Without a quorum, no rotation resumes a core.
  return isOutage(health) ? [verdict] : [verdict, ...health.stalls.map(createStall)];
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
  { verdict, working_count, unreachable, failing_disks, skewed, syncing, silent },
  quorum,
) {
  if (verdict === "no_schedule") return "No schedule: no record covers this slot. Check the authority.";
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
  return `${VERDICT_LABELS[verdict][1]}. ${summary}${causes.join("")}`;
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

// One core in one slot: what happened to each package, and where its time went.

/** @import { Arrival, CoreDetails, Timeline, Tone } from "./api.js" */
import {
  createConnectionLabel,
  createElement,
  createNote,
  createTable,
  createTrack,
  formatBytes,
  formatDuration,
  formatHash,
  STAGE_LABELS,
  setContent,
} from "./elements.js";

/**
 * @typedef {{ label: string, start: number, end: number }} Stage Times count from the slot's start.
 * @typedef {[Tone, string]} Verdict
 */

const WAITING_LABEL = "Before admission";

/**
 * @param {CoreDetails} details
 * @param {number} slotMs
 */
export function renderDetails(details, slotMs) {
  const { core, slot, arrivals, timelines } = details;
  const hashes = new Set([...arrivals, ...timelines].map((entry) => entry.package_hash));
  const packages = [...hashes].flatMap((hash) => createPackage(details, hash, slotMs));
  const noPackage =
    "This validator has seen no package. Either no builder sent one, or no two guarantors signed it.";
  setContent("details-title", `Core ${core}, slot ${slot}`);
  setContent(
    "details",
    ...(hashes.size > 0 ? packages : [createVerdict(["empty", noPackage])]),
    createGuarantorTable(details),
  );
}

/**
 * @param {CoreDetails} details
 * @param {string} hash
 * @param {number} slotMs
 */
function createPackage({ arrivals, timelines, guarantors }, hash, slotMs) {
  const arrival = arrivals.find((entry) => entry.package_hash === hash);
  const timeline = timelines.findLast((entry) => entry.package_hash === hash);
  const facts = [
    arrival && formatBytes(arrival.bundle_len),
    timeline && (timeline.is_lead ? "lead" : "co-guarantor"),
  ];
  const title = createElement(
    "p",
    {},
    createElement("code", {}, formatHash(hash)),
    createNote(facts.map((fact) => (fact ? ` · ${fact}` : "")).join("")),
  );
  if (timeline)
    return [
      createVerdict(explainTimeline(timeline, arrival, slotMs)),
      title,
      createWaterfall(timeline, slotMs),
    ];
  const guarantorList = guarantors.map(({ index }) => index).join(", ");
  return [createVerdict(explainArrival(/** @type {Arrival} */ (arrival), guarantorList)), title];
}

/**
 * @param {Timeline} timeline
 * @returns {Stage[]}
 */
function listStages({ admission_ms, milestones }) {
  const stages = milestones.map(([milestone, elapsedMs], index) => ({
    label: STAGE_LABELS[milestone],
    start: admission_ms + (milestones[index - 1]?.[1] ?? 0),
    end: admission_ms + elapsedMs,
  }));
  return [{ label: WAITING_LABEL, start: 0, end: admission_ms }, ...stages];
}

/**
 * @param {Timeline} timeline
 * @param {Arrival | undefined} arrival
 * @param {number} slotMs
 * @returns {Verdict}
 */
function explainTimeline(timeline, arrival, slotMs) {
  const stages = listStages(timeline);
  const quorumIndex = stages.findIndex(({ label }) => label === STAGE_LABELS.assured);
  if (quorumIndex < 0) {
    const { label, end } = stages[stages.length - 1];
    const progress = `The last completed stage is “${label}”, ${formatDuration(end)} into the slot.`;
    if (!timeline.failure) return ["guaranteed", `No quorum yet. ${progress}`];
    const guarantee = arrival ? ` Validators ${arrival.signers.join(" and ")} guaranteed it.` : "";
    return ["failed", `Failed on this guarantor: ${timeline.failure.message}. ${progress}${guarantee}`];
  }
  const { end } = stages[quorumIndex];
  const summary = `A quorum assured it ${formatDuration(end)} into the slot, ${formatDuration(end - timeline.admission_ms)} after admission.`;
  if (end <= slotMs) return ["stored", `On time. ${summary}`];
  const longest = stages
    .slice(0, quorumIndex + 1)
    .reduce((left, right) => (right.end - right.start > left.end - left.start ? right : left));
  const duration = formatDuration(longest.end - longest.start);
  const cause =
    longest.label === WAITING_LABEL
      ? `it reached this guarantor only after ${duration}: the builder sent it late, or tried another guarantor first`
      : `the longest stage was “${longest.label}”, at ${duration}`;
  return ["late", `Late by ${formatDuration(end - slotMs)}; ${cause}. ${summary}`];
}

/**
 * @param {Arrival} arrival
 * @param {string} guarantorList
 * @returns {Verdict}
 */
function explainArrival({ arrival_ms, is_late, has_shard }, guarantorList) {
  const summary = `The guarantee was stored here ${formatDuration(arrival_ms)} into the slot, ${has_shard ? "and so is its shard" : "but its shard is missing"}.`;
  if (!is_late) return [has_shard ? "stored" : "guaranteed", `On time. ${summary}`];
  return ["late", `Late. ${summary} The dashboards of its guarantors (${guarantorList}) show each stage.`];
}

/** @param {Verdict} verdict */
function createVerdict([tone, text]) {
  return createElement("p", { class: "verdict", "data-tone": tone }, text);
}

/**
 * @param {Timeline} timeline
 * @param {number} slotMs
 */
function createWaterfall(timeline, slotMs) {
  const stages = listStages(timeline);
  const axisEnd = stages[stages.length - 1].end;
  /** @type {{ start: number, end: number, kind: "marker" }[]} */
  const markers = axisEnd > slotMs ? [{ start: slotMs, end: slotMs, kind: "marker" }] : [];
  const rows = stages.map(({ label, start, end }) => {
    const kind = label === WAITING_LABEL ? "range" : undefined;
    return [
      label,
      createTrack(end > slotMs ? "late" : "stored", axisEnd, { start, end, kind }, ...markers),
      formatDuration(end - start),
    ];
  });
  return createTable(
    ["Stage", `From the slot’s start${markers.length > 0 ? "; the line is its end" : ""}`, "Duration"],
    rows,
  );
}

/** @param {CoreDetails} details */
function createGuarantorTable({ guarantors, arrivals }) {
  const signers = new Set(arrivals.flatMap((arrival) => arrival.signers));
  const rows = guarantors.map((peer) => [
    `Validator ${peer.index}`,
    peer.address,
    signers.has(peer.index) ? "yes" : "no",
    createConnectionLabel(peer),
    formatDuration(peer.round_trip_ms),
  ]);
  return createTable(["Guarantor", "Address", "In the guarantee", "Connection now", "Round trip"], rows);
}

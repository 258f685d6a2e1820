// One core in one slot: what happened to each package, and where its time went.

/** @import { Dashboard, Package, Peer, Timeline } from "./api.js" */
import {
  createConnectionLabel,
  createElement,
  createNote,
  createTable,
  createTrack,
  createVerdict,
  formatBytes,
  formatDuration,
  formatHash,
  STAGE_LABELS,
  STATE_LABELS,
  setContent,
} from "./elements.js";
import { describeOutage, describeOverload } from "./health.js";

/**
 * Times count from the slot's start. A `range` is a wait, and not a stage of this guarantor's work.
 * @typedef {{ label: string, start: number, end: number, kind?: "range" }} Stage
 */

/**
 * The validator decides each state. This module only describes the evidence for it.
 * @param {Dashboard} dashboard
 * @param {string | undefined} hash Selects one of the cell's packages.
 */
export function renderDetails(dashboard, hash) {
  const { details, slots, quorum } = dashboard;
  const { core, slot, outage } = details;
  const packages = details.packages.filter((entry) => !hash || formatHash(entry.package_hash) === hash);
  if (hash && packages.length === 0) {
    const reason =
      slot < dashboard.ledger.first_retained_slot
        ? ` Its retention ended at slot ${details.expiry_slot}.`
        : "";
    return setContent(
      "details",
      createVerdict(["unknown", `This validator no longer has ${hash}.${reason}`]),
    );
  }
  const overload = dashboard.overloads.find((entry) => entry.core === core);
  const notes = [
    dashboard.slot - slot >= slots.length && `This slot is older than the grid’s ${slots.length} slots.`,
    details.packages.length > 1 && `The cell has ${details.packages.length} packages.`,
  ];
  const outageNotes = outage
    ? [createVerdict(["stalled", `In slot ${outage.slot}: ${describeOutage(outage, quorum, core)}`])]
    : [];
  setContent(
    "details",
    ...notes.flatMap((note) => (note ? [createNote(note)] : [])),
    ...(packages.length > 0
      ? packages.flatMap((entry) => createPackage(dashboard, entry, outageNotes))
      : [
          createVerdict([details.state, `${STATE_LABELS[details.state]}. ${describeEmptyCell(dashboard)}`]),
          ...outageNotes,
          ...createGuarantors(dashboard, details.guarantors, []),
        ]),
    ...(overload ? [createElement("p", {}, createNote(`Core ${core}. ${describeOverload(overload)}`))] : []),
  );
}

/** @param {Dashboard} dashboard */
function describeEmptyCell({ details: { state, slot, guarantors }, slot: currentSlot }) {
  if (guarantors.length === 0) return "This validator’s schedule has no such core or slot.";
  if (slot > currentSlot) return "The slot has not started.";
  if (state === "unknown")
    return "This validator has no package for it, but may have missed one or no longer retain it.";
  return "No guarantee has reached this validator. Only the guarantors know whether a package was sent.";
}

/**
 * @param {Dashboard} dashboard
 * @param {Package} entry
 * @param {HTMLElement[]} outageNotes
 */
function createPackage(dashboard, entry, outageNotes) {
  const { package_hash, state, guarantee, guarantors } = entry;
  const [timeline] = entry.timelines;
  const facts = [
    guarantee && formatBytes(guarantee.bundle_len),
    timeline && (timeline.is_lead ? "lead" : "co-guarantor"),
  ];
  const sentences = [`${STATE_LABELS[state]}.`, ...describeEvidence(dashboard, entry)];
  const isAffected = ["late", "failed", "no_quorum", "running", "guaranteed", "untimed"].includes(state);
  return [
    createElement(
      "p",
      {},
      createElement("code", {}, formatHash(package_hash)),
      createNote(facts.map((fact) => (fact ? ` · ${fact}` : "")).join("")),
    ),
    createVerdict([state, sentences.filter(Boolean).join(" ")]),
    ...(isAffected ? outageNotes : []),
    ...(timeline ? [createWaterfall(listStages(dashboard, entry), dashboard.parameters.slot_ms)] : []),
    ...createGuarantors(dashboard, guarantors, guarantee?.signers ?? []),
  ];
}

/**
 * @param {Dashboard} dashboard
 * @param {Package} entry
 */
function describeEvidence(dashboard, entry) {
  const { state, guarantee } = entry;
  const timeline = entry.timelines.at(-1);
  if (state.startsWith("expired"))
    return [
      `Its retention ended at slot ${dashboard.details.expiry_slot}, so validators delete its shards.`,
      state === "expired" && "It had a quorum.",
      state === "expired_unknown" && "This validator did not see whether it was certified.",
      state === "expired_without_quorum" && "It had no quorum when this validator last checked.",
    ];
  return [
    describeQuorum(dashboard, entry),
    state === "late" && !dashboard.details.outage && describeDelay(dashboard, entry),
    guarantee && describeStorage(entry),
    timeline?.failure && `This guarantor’s attempt: ${timeline.failure.message}.`,
  ];
}

/**
 * @param {Dashboard} dashboard
 * @param {Package} entry
 */
function describeQuorum({ quorum, parameters }, { state, guarantee, holders, has_quorum, quorum_ms }) {
  if (quorum_ms !== null) return `A quorum assured it ${formatDuration(quorum_ms)} into the slot.`;
  if (!holders) return guarantee && "The peers have not been asked for their shards yet.";
  const { checked_slot, holder_count, denial_count } = holders;
  const count = `In slot ${checked_slot}, ${holder_count} validators held their shards, and the quorum is ${quorum}.`;
  if (holder_count >= quorum) return count;
  if (has_quorum) return `The ledger has certified it. ${count}`;
  const silentCount = parameters.validator_count - holder_count - denial_count;
  const rest = `${count} Of the others, ${denial_count} had no shard and ${silentCount} did not answer.`;
  return state === "guaranteed" && holder_count + silentCount >= quorum
    ? `${rest} Those may hold theirs, so it may be certified: a receipt stays valid during an outage.`
    : rest;
}

/**
 * @param {Dashboard} dashboard
 * @param {Package} entry
 */
function describeDelay(dashboard, entry) {
  const stages = listStages(dashboard, entry);
  const quorumIndex = stages.findIndex(({ label }) => label === STAGE_LABELS.assured);
  if (quorumIndex < 0) return entry.has_missed_quorum && "It had no quorum when its slot ended.";
  const { label, start, end } = stages
    .slice(0, quorumIndex + 1)
    .reduce((left, right) => (right.end - right.start > left.end - left.start ? right : left));
  return `The longest stage was “${label}”, at ${formatDuration(end - start)}.`;
}

/** @param {Package} entry */
function describeStorage({ arrival, has_shard }) {
  const time = !arrival
    ? "at an unknown time"
    : arrival.is_backfilled
      ? "while catching up"
      : `${formatDuration(arrival.arrival_ms)} into the slot`;
  return `This validator stored the guarantee ${time}, and ${has_shard ? "holds" : "lacks"} its shard.`;
}

/**
 * Returns the stages of the first attempt that reached a quorum, or else of the last one. Each
 * earlier attempt is one stage, until the next admission.
 * @param {Dashboard} dashboard
 * @param {Package} entry
 * @returns {Stage[]}
 */
function listStages({ details, start_slot }, { timelines, first_admission_ms }) {
  const timeline = timelines.find(hasQuorum) ?? timelines.at(-1);
  if (!timeline) return [];
  const { admission_ms, milestones } = timeline;
  const attempts = timelines.slice(0, timelines.indexOf(timeline) + 1);
  // The validator keeps the first admission for longer than its timeline.
  const times = [
    ...new Set([first_admission_ms ?? admission_ms, ...attempts.map((each) => each.admission_ms)]),
  ];
  // An earlier process may have admitted it.
  const firstLabel = start_slot > details.slot ? "Before admission by this process" : "Before admission";
  /** @type {Stage[]} */
  const waits = times.map((end, index) => ({
    label: index === 0 ? firstLabel : `Attempt ${index}, without a quorum`,
    start: times[index - 1] ?? 0,
    end,
    kind: "range",
  }));
  const stages = milestones.map(([milestone, elapsedMs], index) => ({
    label: STAGE_LABELS[milestone],
    start: admission_ms + (milestones[index - 1]?.[1] ?? 0),
    end: admission_ms + elapsedMs,
  }));
  return [...waits, ...stages];
}

/** @param {Timeline} timeline */
function hasQuorum({ milestones }) {
  return milestones.some(([milestone]) => milestone === "assured");
}

/**
 * @param {Stage[]} stages
 * @param {number} slotMs
 */
function createWaterfall(stages, slotMs) {
  const axisEnd = stages[stages.length - 1].end;
  /** @type {{ start: number, end: number, kind: "marker" }[]} */
  const markers = axisEnd > slotMs ? [{ start: slotMs, end: slotMs, kind: "marker" }] : [];
  const rows = stages.map(({ label, start, end, kind }) => [
    label,
    createTrack(end > slotMs ? "late" : "healthy", axisEnd, { start, end, kind }, ...markers),
    formatDuration(end - start),
  ]);
  return createTable(
    ["Stage", `From the slot’s start${markers.length > 0 ? "; the line is its end" : ""}`, "Duration"],
    rows,
  );
}

/**
 * @param {Dashboard} dashboard
 * @param {Peer[]} guarantors
 * @param {number[]} signers
 */
function createGuarantors({ details: { core, slot }, health }, guarantors, signers) {
  if (guarantors.length === 0) return [];
  const rows = guarantors.map((peer) => {
    const name = `Validator ${peer.index}`;
    const link = {
      href: `http://${peer.address}/#core=${core}&slot=${slot}`,
      rel: "noreferrer",
      "data-key": name,
    };
    return [
      peer.connection === "local" ? name : createElement("a", link, name),
      createElement("code", {}, peer.address),
      signers.includes(peer.index) ? "yes" : "–",
      createConnectionLabel(peer, health),
      formatDuration(peer.round_trip_ms),
    ];
  });
  return [
    createTable(["Guarantor", "Address", "Signed", "State now", "Round trip"], rows),
    createNote("A link opens that guarantor’s stages, if its HTTP port is reachable from this browser."),
  ];
}

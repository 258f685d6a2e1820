// One core in one slot: what happened to each package, and where its time went.

/** @import { Arrival, CoreDetails, Dashboard, Guarantee, Timeline, Tone } from "./api.js" */
/** @import { Lookups } from "./lookups.js" */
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
  formatIndices,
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
 * @param {Dashboard} dashboard
 * @param {Lookups | undefined} lookups Present if the operator selected the cell.
 */
export function renderDetails(details, { slot: currentSlot, slots, parameters }, lookups) {
  const { slot, is_observed, arrivals, timelines } = details;
  const listing = is_observed ? undefined : lookups?.getGuarantees();
  const guarantees = [...arrivals, ...(listing?.result ?? [])];
  const hashes = new Set([...guarantees, ...timelines].map((entry) => entry.package_hash));
  const notes = [
    currentSlot - slot >= slots.length && `This slot is older than the grid’s ${slots.length} slots.`,
    hashes.size > 1 && `${hashes.size} packages.`,
    listing?.isPending && "Asking the validators for this slot’s packages…",
  ];
  setContent(
    "details",
    ...notes.flatMap((note) => (note ? [createNote(note)] : [])),
    ...(listing?.error
      ? [
          createVerdict(["late", `Cannot list this slot’s packages: ${listing.error}.`]),
          createCheckButton("listing", "List again"),
        ]
      : []),
    ...explainCell(details, hashes.size, listing).map(createVerdict),
    ...[...hashes].flatMap((hash) => createPackage(details, guarantees, hash, parameters.slot_ms, lookups)),
  );
  setContent("guarantors", ...createGuarantors(details, guarantees));
}

/**
 * @param {CoreDetails} details
 * @param {number} packageCount
 * @param {{ result?: Guarantee[] } | undefined} listing
 * @returns {Verdict[]}
 */
function explainCell({ stall, is_observed }, packageCount, listing) {
  if (stall) {
    const indices = formatIndices(stall.unreachable_guarantors);
    return [["stalled", `Stalled. Guarantors ${indices} were unreachable from here in this slot.`]];
  }
  if (packageCount > 0) return [];
  const causes = "Either no builder sent one, or no two guarantors signed it.";
  if (is_observed) return [["empty", `This validator has seen no package. ${causes}`]];
  if (listing) return listing.result ? [["empty", "The validators retain no package for this cell."]] : [];
  return [["unobserved", "This validator was down or syncing. Select the cell to list its packages."]];
}

/**
 * @param {CoreDetails} details
 * @param {(Arrival | Guarantee)[]} guarantees
 * @param {string} hash
 * @param {number} slotMs
 * @param {Lookups | undefined} lookups
 */
function createPackage({ arrivals, timelines }, guarantees, hash, slotMs, lookups) {
  /** @type {(entry: { package_hash: string }) => boolean} */
  const isMatch = (entry) => entry.package_hash === hash;
  const [arrival, guarantee] = [arrivals.find(isMatch), guarantees.find(isMatch)];
  const timeline = timelines.findLast(isMatch);
  const facts = [
    guarantee && formatBytes(guarantee.bundle_len),
    timeline && (timeline.is_lead ? "lead" : "co-guarantor"),
  ];
  const title = createElement(
    "p",
    {},
    createElement("code", {}, formatHash(hash)),
    createNote(facts.map((fact) => (fact ? ` · ${fact}` : "")).join("")),
  );
  const hasQuorum = timeline?.milestones.some(([milestone]) => milestone === "assured");
  const quorum = guarantee && !hasQuorum ? createQuorumStatus(hash, arrival, lookups) : [];
  if (!timeline) return [title, ...quorum, createVerdict(explainArrival(arrival))];
  return [
    title,
    ...quorum,
    createVerdict(explainTimeline(timeline, arrival, slotMs)),
    createWaterfall(timeline, slotMs),
  ];
}

/**
 * @param {string} hash
 * @param {Arrival | undefined} arrival
 * @param {Lookups | undefined} lookups
 */
function createQuorumStatus(hash, arrival, lookups) {
  const check = arrival?.is_certified ? undefined : lookups?.getQuorumCheck(hash);
  if (arrival?.is_certified || check?.result?.error === null)
    return [createVerdict(["certified", "Certified. A quorum has assured it."])];
  /** @type {(reason: string) => HTMLElement} */
  const createUnconfirmed = (reason) =>
    createVerdict([check?.result ? "late" : "guaranteed", `Guaranteed, not confirmed. ${reason}`]);
  if (!check)
    return [
      createUnconfirmed("Only its guarantors receive the assurances."),
      createCheckButton(hash, "Check the quorum"),
    ];
  if (check.isPending) return [createUnconfirmed("Asking the validators for their assurances…")];
  const reason = check.result
    ? `Checked in slot ${check.result.checked_slot}: ${check.result.error}.`
    : `The check failed: ${check.error ?? "the lookup found no guarantee"}.`;
  return [createUnconfirmed(reason), createCheckButton(hash, "Check again")];
}

/**
 * @param {string} key
 * @param {string} text
 */
function createCheckButton(key, text) {
  return createElement("button", { class: "action", "data-key": key }, text);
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
    const guarantee = arrival ? ` Validators ${formatIndices(arrival.signers)} guaranteed it.` : "";
    return ["failed", `Failed on this guarantor: ${timeline.failure.message}. ${progress}${guarantee}`];
  }
  const { end } = stages[quorumIndex];
  const summary = `A quorum assured it ${formatDuration(end)} into the slot, ${formatDuration(end - timeline.admission_ms)} after admission.`;
  if (end <= slotMs) return ["healthy", `Certified on time. ${summary}`];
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
 * @param {Arrival | undefined} arrival
 * @returns {Verdict}
 */
function explainArrival(arrival) {
  if (!arrival) return ["unobserved", "This validator has no record of the guarantee’s arrival time."];
  const { arrival_ms, is_late, is_backfilled, has_shard } = arrival;
  const shard = has_shard ? "Its shard is stored." : "Its shard is missing.";
  if (is_backfilled)
    return [
      "backfilled",
      `Backfilled. This validator received it while catching up, so its timing is unknown. ${shard}`,
    ];
  const summary = `The guarantee was stored here ${formatDuration(arrival_ms)} into the slot. ${shard}`;
  return is_late ? ["late", `Late. ${summary}`] : [has_shard ? "guaranteed" : "no_shard", summary];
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
      createTrack(end > slotMs ? "late" : "healthy", axisEnd, { start, end, kind }, ...markers),
      formatDuration(end - start),
    ];
  });
  return createTable(
    ["Stage", `From the slot’s start${markers.length > 0 ? "; the line is its end" : ""}`, "Duration"],
    rows,
  );
}

/**
 * @param {CoreDetails} details
 * @param {(Arrival | Guarantee)[]} guarantees
 */
function createGuarantors({ core, slot, guarantors }, guarantees) {
  const signers = new Set(guarantees.flatMap((guarantee) => guarantee.signers));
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
      signers.has(peer.index) ? "yes" : "no",
      createConnectionLabel(peer),
      formatDuration(peer.round_trip_ms),
    ];
  });
  return [
    createTable(["Guarantor", "Address", "Signed", "Connection now", "Round trip"], rows),
    createNote("A link opens that guarantor’s stages, if its HTTP port is reachable from this browser."),
  ];
}

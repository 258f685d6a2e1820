// The header, the tiles and the small panels.

/** @import { CellState, Dashboard, OwnTicket, Position, Tone } from "./api.js" */
import {
  createConnectionLabel,
  createElement,
  createLabel,
  createNote,
  createTable,
  createTrack,
  formatBytes,
  formatCount,
  formatDuration,
  formatHash,
  formatIndices,
  STAGE_LABELS,
  STATE_LABELS,
  setContent,
} from "./elements.js";
import {
  createHalt,
  createHealth,
  describeHead,
  isOutage,
  isSlotUnconfirmed,
  VERDICT_LABELS,
} from "./health.js";

const MAX_PROBLEM_COUNT = 12;
const LOW_DISK_RATIO = 0.1;
/** @type {CellState[]} */
const ON_TIME_STATES = ["certified", "no_shard"];
/** @type {CellState[]} */
const PROBLEM_STATES = ["no_shard", "late", "failed", "no_quorum"];

/**
 * Returns the cells that are in one of `states`, newest first.
 * @param {Dashboard} dashboard
 * @param {CellState[]} states
 */
function listCells({ slots }, states) {
  return slots.flatMap(({ slot, cells }) =>
    cells.flatMap((state, core) => (states.includes(state) ? [{ slot, core, state }] : [])),
  );
}

/**
 * @param {Dashboard} dashboard
 * @param {Position} selection
 */
export function renderPanels(dashboard, selection) {
  const { parameters, slot, validator_index, network_id } = dashboard;
  const name = validator_index === null ? "Not in the schedule" : `Validator ${validator_index}`;
  document.title = `${name} · coreguard`;
  setContent("identity", `${name} · network ${formatHash(network_id).slice(0, 10)}`);
  setContent(
    "clock",
    `Slot ${slot}`,
    createNote(
      ` · epoch ${Math.floor(slot / parameters.epoch_slots)} · ${formatDuration(parameters.slot_ms)} per slot · ${describeHead(dashboard.ledger)}`,
    ),
  );
  setContent(
    "legend",
    .../** @type {[CellState, string][]} */ (Object.entries(STATE_LABELS))
      .filter(([state]) => !state.startsWith("expired") || listCells(dashboard, [state]).length > 0)
      .map(([state, text]) => createLabel(state, text, "li")),
  );
  setContent("tiles", ...createTiles(dashboard));
  setContent("health", ...createHealth(dashboard), ...createHalt(dashboard));
  setContent("problems", ...createProblems(dashboard, selection), ...createRefusals(dashboard));
  setContent("stages", createStages(dashboard));
  setContent("peers", ...createPeers(dashboard));
  setContent("tickets", ...createTickets(dashboard));
}

/**
 * @param {string} title
 * @param {Tone} tone
 * @param {string} value
 * @param {string} note
 */
function createTile(title, tone, value, note) {
  return createElement(
    "div",
    { class: "tile" },
    createNote(title),
    createLabel(tone, value, "strong"),
    createElement("small", { class: "muted" }, note),
  );
}

/** @type {(isFailed: boolean, isDegraded: boolean) => Tone} */
const chooseTone = (isFailed, isDegraded) => (isFailed ? "error" : isDegraded ? "late" : "healthy");

/** @param {Dashboard} dashboard */
function createOnTimeTile(dashboard) {
  const title = "Certified on time";
  // Nothing shows whether a package was sent to a stalled core.
  const cellCount = listCells(dashboard, ["certified", ...PROBLEM_STATES]).length;
  const onTimeCount = listCells(dashboard, ON_TIME_STATES).length;
  const unknownCount = listCells(dashboard, ["guaranteed", "untimed", "unknown", "stalled"]).length;
  const note = `${formatCount(onTimeCount)} of ${formatCount(cellCount)} cells · ${formatCount(unknownCount)} more unknown`;
  // Earlier slots must not hide that nothing is certified now.
  if (isOutage(dashboard.health)) return createTile(title, "error", "Halted", note);
  if (cellCount === 0 || VERDICT_LABELS[dashboard.health.verdict][0] === "unknown")
    return createTile(title, "unknown", "–", note);
  const tone = chooseTone(dashboard.health.stalls.length > 0, onTimeCount < cellCount);
  return createTile(title, tone, `${Math.floor((1000 * onTimeCount) / cellCount) / 10}%`, note);
}

/** @param {Dashboard} dashboard */
function createHoldersTile({ repair, parameters, quorum, recovery_threshold }) {
  const [title, count] = ["Fewest reachable holders of a package", repair?.fewest_holders ?? null];
  const note = `A read needs ${formatCount(recovery_threshold)}${repair ? ` · slot ${repair.checked_slot}` : ""}`;
  if (count === null) return createTile(title, "unknown", "–", note);
  const tone = chooseTone(count < quorum, count < parameters.validator_count);
  return createTile(title, tone, `${formatCount(count)} of ${formatCount(parameters.validator_count)}`, note);
}

/** @param {Dashboard} dashboard */
function createRepairTile({ repair }) {
  const title = "Repair backlog of reachable validators";
  if (!repair) return createTile(title, "unknown", "–", "No answers yet");
  const { missing_shard_count: count, missing_bytes, remaining_ms } = repair;
  if (count === 0)
    return remaining_ms === null
      ? createTile(title, "unknown", "None found yet", "Some have slots left to sync")
      : createTile(title, "healthy", "None", "They have all recoverable shards");
  const facts = [
    missing_bytes > 0 && formatBytes(missing_bytes),
    remaining_ms === null
      ? "time unknown: one has no progress or is syncing"
      : `repaired in ${formatDuration(remaining_ms)}`,
  ];
  const value = `${count.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 })} shard${count > 1 ? "s" : ""}`;
  return createTile(title, "late", value, facts.filter(Boolean).join(" · "));
}

/** @param {Dashboard} dashboard */
function createScheduleTile({ health, parameters, schedule_end_slot, slot }) {
  const [remainingSlots, note] = [schedule_end_slot - slot, `at slot ${schedule_end_slot}`];
  if (isSlotUnconfirmed(health)) return createTile("Schedule ends in", "unknown", "–", note);
  if (remainingSlots <= 0) return createTile("Schedule", "error", "Ended", note);
  const tone = chooseTone(false, remainingSlots < parameters.epoch_slots);
  return createTile("Schedule ends in", tone, formatDuration(remainingSlots * parameters.slot_ms), note);
}

/** @param {Dashboard} dashboard */
function createTiles(dashboard) {
  const { parameters, quorum, disk, health, unsynced_slot_count, readiness_error } = dashboard;
  const checkNote = health.checked_slot === null ? "" : ` · slot ${health.checked_slot}`;
  const repairCount = dashboard.missing_shard_count + dashboard.damaged_record_count;
  return [
    createTile(
      "Network",
      ...VERDICT_LABELS[health.verdict],
      isSlotUnconfirmed(health)
        ? "Not visible from this validator"
        : health.verdict === "no_schedule"
          ? "No validator is scheduled"
          : `${formatCount(health.working_count)} of ${formatCount(parameters.validator_count)} work · quorum ${quorum}${checkNote}`,
    ),
    createOnTimeTile(dashboard),
    createHoldersTile(dashboard),
    createRepairTile(dashboard),
    createTile(
      "This validator",
      chooseTone(readiness_error !== null, unsynced_slot_count > 0),
      readiness_error ? "Not ready" : "Ready",
      unsynced_slot_count > 0 ? `${formatCount(unsynced_slot_count)} slots to backfill` : "History is synced",
    ),
    createTile(
      "Store",
      chooseTone(false, repairCount > 0),
      formatBytes(dashboard.store_bytes),
      `${formatCount(dashboard.missing_shard_count)} missing · ${formatCount(dashboard.damaged_record_count)} damaged`,
    ),
    disk
      ? createTile(
          "Free disk",
          chooseTone(disk.available_bytes < LOW_DISK_RATIO * disk.total_bytes, false),
          formatBytes(disk.available_bytes),
          `of ${formatBytes(disk.total_bytes)}`,
        )
      : createTile("Free disk", "error", "–", "Cannot read data_directory"),
    createScheduleTile(dashboard),
  ];
}

/**
 * @param {Dashboard} dashboard
 * @param {Position} selection
 */
function createProblems(dashboard, selection) {
  const problems = listCells(dashboard, PROBLEM_STATES);
  if (problems.length === 0) return [createNote(`None seen ${describePeriod(dashboard)}.`)];
  const buttons = problems.slice(0, MAX_PROBLEM_COUNT).map(({ slot, core, state }) => {
    const isSelected = slot === selection.slot && core === selection.core;
    const attributes = {
      "data-key": `${core}-${slot}`,
      "data-slot": `${slot}`,
      "data-core": `${core}`,
      "aria-pressed": `${isSelected}`,
    };
    return createElement(
      "button",
      attributes,
      createLabel(state, `Core ${core}, slot ${slot}`),
      createNote(STATE_LABELS[state]),
    );
  });
  const hiddenCount = problems.length - buttons.length;
  return hiddenCount > 0
    ? [...buttons, createNote(`${formatCount(hiddenCount)} more are in the grid.`)]
    : buttons;
}

/**
 * A refused package has no cell.
 * @param {Dashboard} dashboard
 */
function createRefusals({ overloads, slots }) {
  const cores = formatIndices(overloads.map(({ core }) => core));
  const note = createNote(
    `Submissions were refused or cancelled on core${overloads.length > 1 ? "s" : ""} ${cores} in the last ${slots.length} slots. Select a cell for the counts.`,
  );
  return overloads.length > 0 ? [createElement("p", {}, note)] : [];
}

/**
 * Returns the period for which this process has timings.
 * @param {Dashboard} dashboard
 */
function describePeriod({ slot, start_slot, slots }) {
  return slot - start_slot < slots.length
    ? `since this validator started in slot ${start_slot}`
    : `in the last ${slots.length} slots`;
}

/** @param {Dashboard} dashboard */
function createStages(dashboard) {
  const { stages } = dashboard;
  if (stages.length === 0) return createNote(`No work as a guarantor finished ${describePeriod(dashboard)}.`);
  const axisEnd = Math.max(...stages.map(({ max_ms }) => max_ms));
  const rows = stages.map(({ milestone, median_ms, max_ms }) => [
    STAGE_LABELS[milestone],
    createTrack("guaranteed", axisEnd, { end: max_ms, kind: "range" }, { end: median_ms }),
    formatDuration(median_ms),
    formatDuration(max_ms),
  ]);
  return createTable(["Stage", "", "Median", "Max"], rows);
}

/** @param {Dashboard} dashboard */
function createPeers({ slowest_peers, parameters, health }) {
  const rows = slowest_peers.map((peer) => [
    createElement("span", { title: peer.address }, `${peer.index}`),
    createConnectionLabel(peer, health),
    formatDuration(peer.round_trip_ms),
    formatDuration(peer.reply_delay_ms),
  ]);
  const table = createTable(["Validator", "Connection", "Round trip", "Fetch delay"], rows);
  const hiddenCount = parameters.validator_count - 1 - rows.length;
  return rows.length > 0 && hiddenCount > 0
    ? [table, createNote(`${formatCount(hiddenCount)} more are connected and faster.`)]
    : [table];
}

/** @type {Record<OwnTicket["outcome"], Tone>} */
const TICKET_TONES = { pending: "guaranteed", delivered: "healthy", failed: "error" };

/** @param {Dashboard} dashboard */
function createTickets({ lottery, parameters, time_ms }) {
  const { validator_count, tickets_per_validator } = parameters;
  if (!lottery)
    return [
      createNote(
        tickets_per_validator === 0
          ? "The network has no lottery."
          : "The lottery is not open, or cannot be read.",
      ),
    ];
  const { epoch, pooled_count, window_start_ms, window_end_ms, own_tickets } = lottery;
  const phase =
    time_ms < window_start_ms
      ? `starts in ${formatDuration(window_start_ms - time_ms)}`
      : time_ms < window_end_ms
        ? `ends in ${formatDuration(window_end_ms - time_ms)}`
        : "has ended";
  /** @type {(tone: Tone, count: number, total: number) => (Node | string)[]} */
  const createProgress = (tone, count, total) => [
    createTrack(tone, total, { end: count }),
    `${formatCount(count)} / ${formatCount(total)}`,
  ];
  const ownRows = own_tickets.map(({ attempt, outcome, acknowledged_count }) => [
    `Attempt ${attempt}: ${outcome}`,
    ...createProgress(TICKET_TONES[outcome], acknowledged_count, validator_count),
  ]);
  return [
    createElement("p", {}, `For epoch ${epoch}. Forwarding ${phase}.`),
    createTable(
      ["Pool", "", "Tickets"],
      [
        [
          "All validators",
          ...createProgress("healthy", pooled_count, validator_count * tickets_per_validator),
        ],
      ],
    ),
    ...(ownRows.length > 0 ? [createTable(["Own tickets", "", "Acknowledged"], ownRows)] : []),
    ...own_tickets.flatMap(({ attempt, message }) =>
      message ? [createLabel("error", `Attempt ${attempt}: ${message}.`)] : [],
    ),
  ];
}

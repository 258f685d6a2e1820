// Generated responses of a validator in a network of 341 cores. They are not measurements.

/** @import { CellDetails, CellState, Dashboard, Peer, Position } from "../api.js" */

const CURRENT_SLOT = 120_345;
const HASH = btoa("coreguard generated test hash 01");
export const MARKUP_MESSAGE = "<img src=x> is text";

/**
 * @param {number} index
 * @returns {Peer}
 */
function generatePeer(index) {
  const isDown = index % 4 === 0;
  return {
    index,
    address: `192.0.2.${index % 256}:40000`,
    connection: isDown ? "unreachable" : "connected",
    round_trip_ms: isDown ? null : index / 4,
    reply_delay_ms: isDown ? null : index / 9,
    has_sent_bad_reply: false,
  };
}

/**
 * Gives a dead group that moves with each rotation, a slow core, a late slot and scattered gaps.
 * @param {number} core
 * @param {number} slot
 * @returns {CellState}
 */
function generateCell(core, slot) {
  const noise = (Math.imul(core * 7919 + slot, core + slot * 104_729) >>> 8) % 1000;
  if (core === (Math.floor(slot / 10) + 50) % 341) return "stalled";
  if (noise < 15) return "empty";
  if (core === 200 && slot === CURRENT_SLOT - 3) return "failed";
  if (slot === CURRENT_SLOT) return noise < 600 ? "guaranteed" : "empty";
  if (core === 77 || (slot === CURRENT_SLOT - 12 && noise < 500)) return "late";
  return noise > 996 ? "no_shard" : noise > 800 ? "certified" : "guaranteed";
}

/**
 * @param {Position} selection
 * @returns {Dashboard}
 */
export function generateDashboard(selection = { core: 77, slot: CURRENT_SLOT - 1 }) {
  const slots = Array.from({ length: 32 }, (_, age) => CURRENT_SLOT - age);
  const milestones = [
    "received",
    "imported",
    "verified",
    "refined",
    "encoded",
    "signed",
    "guaranteed",
    "assured",
  ];
  return {
    network_id: HASH,
    parameters: { validator_count: 1023, slot_ms: 6000, epoch_slots: 600, tickets_per_validator: 2 },
    quorum: 683,
    time_ms: 100_000,
    slot: CURRENT_SLOT,
    validator_index: 1022,
    readiness_error: null,
    health: {
      slot: CURRENT_SLOT,
      verdict: "degraded",
      working_count: 1021,
      unreachable: [16, 1000],
      failing_disks: [],
      skewed: [],
      syncing: [],
      silent: [],
      insufficient_holder_count: null,
      checked_slot: CURRENT_SLOT,
      stalls: [{ core: 149, faulty_guarantors: [16, 1000], resume_slot: 120_350 }],
    },
    overloads: [
      {
        core: 77,
        is_recent: true,
        waiting_count: 2,
        cancelled_count: 3,
        overloaded_count: 41,
        rate_limited_count: 1250,
      },
    ],
    ledger: { height: 722_070, age_ms: 400, is_halted: false, first_retained_slot: 0 },
    repair: {
      checked_slot: CURRENT_SLOT,
      fewest_holders: 851,
      missing_shard_count: 34_680_000,
      missing_bytes: 2.7e12,
      remaining_ms: 1_700_000,
    },
    recovery_threshold: 342,
    start_slot: 0,
    schedule_end_slot: CURRENT_SLOT + 14_000,
    unsynced_slot_count: 12_345,
    missing_shard_count: 1234,
    damaged_record_count: 0,
    store_bytes: 2.9e12,
    disk: { available_bytes: 9e12, total_bytes: 12e12 },
    slots: slots.map((slot) => ({
      slot,
      cells: Array.from({ length: 341 }, (_, core) => generateCell(core, slot)),
    })),
    stages: milestones.map((milestone, index) => ({
      milestone,
      sample_count: 32,
      median_ms: 30 + 70 * index,
      max_ms: 90 + 160 * index,
    })),
    details: generateDetails(selection),
    slowest_peers: [1000, 16, 1021, 977, 803, 641, 555, 402].map(generatePeer),
    lottery: {
      epoch: 201,
      pooled_count: 1400,
      window_start_ms: 0,
      window_end_ms: 700_000,
      own_tickets: [
        { attempt: 0, acknowledged_count: 1021, outcome: "delivered" },
        { attempt: 1, acknowledged_count: 12, outcome: "failed", message: MARKUP_MESSAGE },
      ],
    },
  };
}

/**
 * @param {Position} position
 * @returns {CellDetails}
 */
function generateDetails({ core, slot }) {
  /** @type {[string, number][]} */
  const milestones = [
    ["received", 300],
    ["verified", 320],
    ["refined", 5300],
    ["encoded", 5400],
    ["signed", 5410],
    ["guaranteed", 5500],
    ["assured", 6400],
  ];
  const guarantors = [16, 555, 803].map(generatePeer);
  return {
    core,
    slot,
    state: "late",
    expiry_slot: slot + 403_212,
    outage: null,
    guarantors,
    packages: [
      {
        package_hash: HASH,
        state: "late",
        guarantee: { slot, signers: [555, 803], bundle_len: 12e6 },
        has_shard: true,
        arrival: { arrival_ms: 6100, is_late: true, is_backfilled: false },
        holders: null,
        first_admission_ms: 200,
        quorum_ms: 6600,
        has_quorum: true,
        has_missed_quorum: false,
        guarantors,
        timelines: [{ is_lead: true, is_finished: true, admission_ms: 200, milestones, failure: null }],
      },
    ],
  };
}

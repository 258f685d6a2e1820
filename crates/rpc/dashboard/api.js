// The JSON-RPC methods that the page calls, and the types of their results.

/**
 * @typedef {"certified" | "guaranteed" | "no_shard" | "backfilled" | "late" | "failed"} PackageState
 * @typedef {PackageState | "stalled" | "unobserved"} CellState
 * @typedef {CellState | "healthy" | "empty"} Tone
 * @typedef {{ core: number, unreachable_guarantors: number[], resume_slot: number | null }} Stall
 * @typedef {{ core: number, slot: number }} Position
 * @typedef {{ slot: number, cells: ([CellState, number] | null)[] }} SlotRow
 * @typedef {{ milestone: string, sample_count: number, median_ms: number, max_ms: number }} StageLatency
 *
 * @typedef {object} Peer
 * @property {number} index
 * @property {string} address
 * @property {"local" | "connected" | "disconnected" | "unreachable"} connection
 * @property {number | null} round_trip_ms
 * @property {number | null} reply_delay_ms
 * @property {boolean} has_sent_bad_reply
 *
 * @typedef {object} OwnTicket
 * @property {number} attempt
 * @property {number} acknowledged_count
 * @property {"pending" | "delivered" | "failed"} outcome
 * @property {string} [message]
 *
 * @typedef {object} Lottery
 * @property {number} epoch
 * @property {number} pooled_count
 * @property {number} window_start_ms
 * @property {number} window_end_ms
 * @property {OwnTicket[]} own_tickets
 *
 * @typedef {object} Parameters
 * @property {number} validator_count
 * @property {number} slot_ms
 * @property {number} epoch_slots
 * @property {number} tickets_per_validator
 *
 * @typedef {object} Dashboard
 * @property {string} network_id
 * @property {Parameters} parameters
 * @property {number} quorum
 * @property {number} time_ms
 * @property {number} slot
 * @property {number | null} validator_index
 * @property {string | null} readiness_error
 * @property {number} connected_count
 * @property {number} unreachable_count
 * @property {number} schedule_end_slot
 * @property {number} unsynced_slot_count
 * @property {number} missing_shard_count
 * @property {number} damaged_record_count
 * @property {number} store_bytes
 * @property {{ available_bytes: number, total_bytes: number } | null} disk
 * @property {SlotRow[]} slots Newest first.
 * @property {StageLatency[]} stages
 * @property {Stall[]} stalls
 * @property {Peer[]} slowest_peers
 * @property {Lottery | null} lottery
 *
 * @typedef {object} Arrival
 * @property {string} package_hash
 * @property {number[]} signers
 * @property {number} bundle_len
 * @property {number} arrival_ms
 * @property {boolean} is_late
 * @property {boolean} is_backfilled
 * @property {boolean} is_certified
 * @property {boolean} has_shard
 *
 * @typedef {object} Timeline
 * @property {string} package_hash
 * @property {boolean} is_lead
 * @property {boolean} is_finished
 * @property {number} admission_ms
 * @property {[string, number][]} milestones
 * @property {{ message: string } | null} failure
 *
 * @typedef {object} CoreDetails
 * @property {number} core
 * @property {number} slot
 * @property {boolean} is_observed
 * @property {Stall | null} stall
 * @property {Peer[]} guarantors
 * @property {Arrival[]} arrivals
 * @property {Timeline[]} timelines
 *
 * @typedef {object} Guarantee
 * @property {string} package_hash
 * @property {number} core
 * @property {number} anchor_slot
 * @property {number[]} signers
 * @property {number} bundle_len
 *
 * @typedef {{ checked_slot: number, error: string | null }} QuorumCheck
 * @typedef {{ status: string, guarantee?: Guarantee, message?: string }} PackageStatus
 */

const CALL_TIMEOUT_MS = 5000;
/** For methods that ask other validators. */
const LOOKUP_TIMEOUT_MS = 60_000;

/** @returns {Promise<Dashboard>} */
export function fetchDashboard() {
  return callMethod("coreguard_dashboard", []);
}

/**
 * @param {Position} position
 * @returns {Promise<CoreDetails>}
 */
export function fetchCoreDetails({ core, slot }) {
  return callMethod("coreguard_coreDetails", [core, slot]);
}

/**
 * @param {Position} position
 * @param {AbortSignal} signal
 * @returns {Promise<Guarantee[]>}
 */
export function fetchCoreGuarantees({ core, slot }, signal) {
  return callMethod("coreguard_coreGuarantees", [core, slot], LOOKUP_TIMEOUT_MS, signal);
}

/**
 * @param {string} hash
 * @param {AbortSignal} signal
 * @returns {Promise<QuorumCheck | null>}
 */
export function checkQuorum(hash, signal) {
  return callMethod("coreguard_checkQuorum", [hash], LOOKUP_TIMEOUT_MS, signal);
}

/**
 * @param {string} hash
 * @param {AbortSignal} signal
 * @returns {Promise<PackageStatus>}
 */
export function fetchPackageStatus(hash, signal) {
  return callMethod("coreguard_packageStatus", [hash], LOOKUP_TIMEOUT_MS, signal);
}

/**
 * Throws an `Error` whose message can be shown to the operator.
 * @param {string} method
 * @param {(number | string)[]} params
 * @param {AbortSignal[]} signals
 */
async function callMethod(method, params, timeoutMs = CALL_TIMEOUT_MS, ...signals) {
  const timeout = AbortSignal.timeout(timeoutMs);
  const throwTransportError = () => {
    throw new Error(timeout.aborted ? `no response within ${timeoutMs / 1000} s` : "the connection failed");
  };
  const response = await fetch(".", {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
    signal: AbortSignal.any([timeout, ...signals]),
  }).catch(throwTransportError);
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  const { result, error } = await response.json().catch(throwTransportError);
  if (error) throw new Error(error.message);
  return result;
}

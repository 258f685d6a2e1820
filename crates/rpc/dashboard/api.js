// The JSON-RPC methods that the page calls, and the types of their results.

/**
 * @typedef {"expired" | "expired_unknown" | "expired_without_quorum" | "certified" | "untimed" | "running" | "guaranteed" | "no_shard" | "late" | "failed" | "no_quorum"} PackageState
 * @typedef {PackageState | "stalled" | "unknown" | "empty"} CellState
 * @typedef {CellState | "healthy" | "error"} Tone
 * @typedef {{ core: number, faulty_guarantors: number[], resume_slot: number | null }} Stall
 * @typedef {{ core: number, slot: number }} Position
 * @typedef {{ slot: number, cells: CellState[] }} SlotRow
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
 * @typedef {object} Health
 * @property {number} slot
 * @property {"healthy" | "overloaded" | "degraded" | "unknown" | "no_quorum" | "no_schedule" | "unknown_schedule" | "wrong_clock"} verdict
 * @property {number} working_count
 * @property {number[]} unreachable
 * @property {number[]} failing_disks
 * @property {number[]} skewed
 * @property {number[]} syncing
 * @property {number[]} silent
 * @property {number | null} insufficient_holder_count
 * @property {number | null} checked_slot
 * @property {Stall[]} stalls
 *
 * @typedef {object} Overload Each count is from a guarantor's start.
 * @property {number} core
 * @property {boolean} is_recent
 * @property {number} waiting_count
 * @property {number} cancelled_count
 * @property {number} overloaded_count
 * @property {number} rate_limited_count
 *
 * @typedef {object} Repair
 * @property {number} checked_slot
 * @property {number | null} fewest_holders
 * @property {number} missing_shard_count
 * @property {number} missing_bytes
 * @property {number | null} remaining_ms
 *
 * @typedef {object} Ledger
 * @property {number} height Zero before the first block.
 * @property {number} age_ms
 * @property {boolean} is_halted
 * @property {number} first_retained_slot
 *
 * @typedef {object} Dashboard
 * @property {string} network_id
 * @property {Parameters} parameters
 * @property {number} quorum
 * @property {number} time_ms
 * @property {number} slot
 * @property {number | null} validator_index
 * @property {string | null} readiness_error
 * @property {Health} health
 * @property {Ledger} ledger
 * @property {Overload[]} overloads
 * @property {Repair | null} repair
 * @property {number} recovery_threshold
 * @property {number} start_slot
 * @property {number} schedule_end_slot
 * @property {number} unsynced_slot_count
 * @property {number} missing_shard_count
 * @property {number} damaged_record_count
 * @property {number} store_bytes
 * @property {{ available_bytes: number, total_bytes: number } | null} disk
 * @property {SlotRow[]} slots Newest first.
 * @property {StageLatency[]} stages
 * @property {CellDetails} details
 * @property {Peer[]} slowest_peers
 * @property {Lottery | null} lottery
 *
 * @typedef {object} Timeline
 * @property {boolean} is_lead
 * @property {boolean} is_finished
 * @property {number} admission_ms
 * @property {[string, number][]} milestones
 * @property {{ message: string } | null} failure
 *
 * @typedef {object} Package
 * @property {string} package_hash
 * @property {PackageState} state
 * @property {{ slot: number, signers: number[], bundle_len: number } | null} guarantee
 * @property {boolean} has_shard
 * @property {{ arrival_ms: number, is_late: boolean, is_backfilled: boolean } | null} arrival
 * @property {{ checked_slot: number, holder_count: number, denial_count: number } | null} holders
 * @property {number | null} first_admission_ms
 * @property {number | null} quorum_ms
 * @property {boolean} has_quorum
 * @property {boolean} has_missed_quorum
 * @property {Peer[]} guarantors
 * @property {Timeline[]} timelines Oldest first.
 *
 * @typedef {object} CellDetails
 * @property {number} core
 * @property {number} slot
 * @property {CellState} state
 * @property {number} expiry_slot
 * @property {Health | null} outage
 * @property {Peer[]} guarantors
 * @property {Package[]} packages
 *
 * @typedef {{ core: number, anchor_slot: number, signers: number[] }} Guarantee
 * @typedef {{ status: string, guarantee?: Guarantee, message?: string }} PackageStatus
 */

const CALL_TIMEOUT_MS = 5000;
const LOOKUP_TIMEOUT_MS = 60_000;

/**
 * @param {Position | undefined} selection
 * @returns {Promise<Dashboard>}
 */
export function fetchDashboard(selection) {
  return callMethod("coreguard_dashboard", selection ? [selection] : []);
}

/**
 * @param {string} hash
 * @param {AbortSignal} signal
 * @returns {Promise<Position | null>}
 */
export function locatePackage(hash, signal) {
  return callMethod("coreguard_locatePackage", [hash], LOOKUP_TIMEOUT_MS, signal);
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
 * @param {(Position | string)[]} params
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
  if (response.status === 403) throw new Error("HTTP status 403; add this page’s host to rpc.allowed_hosts");
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  const { result, error } = await response.json().catch(throwTransportError);
  if (error) throw new Error(error.message);
  return result;
}

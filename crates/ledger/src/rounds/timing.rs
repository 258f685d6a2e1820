//! Who leads a round, and how long each step may take. None of this affects safety.

use std::time::Duration;

use coreguard_protocol::ValIndex;

use crate::{Height, Round, State, tree::hash_value};

/// The voters that may lead each round after the first. With a third of the voters faulty, all of
/// them are in one round of 10^15.
pub const CANDIDATE_COUNT: u32 = 32;
/// The time after which a voter sends its round change to the next candidate.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// How often a condition of the host is checked again.
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The transport takes less than this to find that a pinged validator is down.
const PROBE_DURATION: Duration = Duration::from_millis(2_500);
/// With a third of the voters down, all of this many candidates are at one height in 700.
const PROBED_CANDIDATE_COUNT: usize = 5;

const BASE_TIMEOUT: Duration = Duration::from_secs(2);
/// It covers an intercontinental round trip, two writes of the log, and the broadcast of a proposal.
const MIN_PROPOSAL_TIMEOUT: Duration = Duration::from_millis(750);
const TIMEOUT_PER_ROUND: Duration = Duration::from_millis(500);
/// Rounds after this one take as long as it does.
const MAX_BACKOFF_ROUND: Round = 120;
const MAX_EXTRA_TIME: Duration = Duration::from_secs(60);
/// Each voter that a quorum needs without a BLS key adds about 450 bytes to what the leader sends to
/// every voter, and 0.4 ms to what each verifies. At 1,023 voters, the first block has 17 s more.
const TIMEOUT_PER_MISSING_KEY: Duration = Duration::from_millis(25);

/// Returns the voter that leads round zero if `attempt` is zero, or a candidate for a later round.
pub fn select_leader(state: &State, round: Round, attempt: u32) -> ValIndex {
    select_leader_after(state, state.header().height, round, attempt)
}

/// As [`select_leader`], for the block after the one at `height`, unless the voters' record changes.
fn select_leader_after(state: &State, height: Height, round: Round, attempt: u32) -> ValIndex {
    // Before the first block, validators may have different records with the same voters.
    let seed = if height == 0 { state.hash() } else { state.get_voter_record().seed };
    let hash =
        hash_value(&(b"coreguard_ledger_leader", seed, height, round, attempt % CANDIDATE_COUNT));
    (u64::from_le_bytes(hash.as_chunks().0[0]) % state.voters().get_count() as u64) as ValIndex
}

/// Returns the voters to ping at this height, so that a dead one is known before its turn: a later
/// leader of round zero, and the candidates that replace a nearer one if that is down.
pub fn list_probed_voters(state: &State, is_reachable: impl Fn(ValIndex) -> bool) -> Vec<ValIndex> {
    let distance = PROBE_DURATION.div_duration_f64(state.get_block_interval()).ceil() as Height;
    let near_height = state.header().height + distance;
    let mut indices = vec![select_leader_after(state, near_height + distance, 0, 0)];
    if !is_reachable(select_leader_after(state, near_height, 0, 0)) {
        let candidates =
            (0..CANDIDATE_COUNT).map(|attempt| select_leader_after(state, near_height, 1, attempt));
        indices
            .extend(candidates.filter(|&index| is_reachable(index)).take(PROBED_CANDIDATE_COUNT));
    }
    indices
}

/// Returns how long the leader of `round` may be silent.
pub fn get_round_timeout(state: &State, round: Round) -> Duration {
    BASE_TIMEOUT + TIMEOUT_PER_ROUND * round.min(MAX_BACKOFF_ROUND) + get_missing_key_time(state)
}

/// Returns when a voter that enters `round` at `now` stops waiting for the leader's first message.
/// A round without a proposal has no work to lose, so round zero waits less than a block's interval.
pub fn get_proposal_deadline(
    state: &State,
    round: Round,
    now: Duration,
    due_time: Duration,
) -> Duration {
    if round > 0 || state.header().height == 0 {
        return now.max(due_time) + get_round_timeout(state, round);
    }
    let timeout = (state.get_block_interval() * 3 / 4).clamp(MIN_PROPOSAL_TIMEOUT, BASE_TIMEOUT);
    due_time.max(now + get_collection_time(0)) + timeout + get_missing_key_time(state)
}

fn get_missing_key_time(state: &State) -> Duration {
    let missing_count =
        state.parameters().quorum().saturating_sub(state.voters().count_listed_keys());
    TIMEOUT_PER_MISSING_KEY * missing_count as u32
}

/// Returns how long the leader of `round` waits for the statements and locks of slow voters.
pub fn get_collection_time(round: Round) -> Duration {
    TIMEOUT_PER_ROUND / 2 * (1 + round.min(MAX_BACKOFF_ROUND))
}

/// Returns how long after the head's arrival at `network_time` the next block is due.
pub fn get_block_delay(state: &State, network_time: Option<Duration>) -> Duration {
    let (header, interval) = (state.header(), state.get_block_interval());
    let age = network_time.map(|time| time.saturating_sub(Duration::from_millis(header.time_ms)));
    if header.height == 0 {
        Duration::ZERO
    } else {
        interval.saturating_sub(age.unwrap_or_default())
    }
}

/// Lengthens a voter's timeouts while the network is slow. See `journal/round-timeouts.md`.
///
/// They grow by half after each round that has failed although its leader proposed, or whose round
/// change was slow too. A silent leader causes neither. Later heights keep what their predecessor's
/// last round has needed, so one fast block ends the effect of slow or faulty leaders.
#[derive(Clone, Copy, Default)]
pub struct Backoff {
    /// Added to the timeout of each step of a round.
    pub extra_time: Duration,
}

impl Backoff {
    /// Returns the time after which a voter sends its round change to the next candidate. If several
    /// candidates get a quorum, they split the contributions, and the round fails.
    pub fn get_attempt_interval(self) -> Duration {
        ATTEMPT_INTERVAL + self.extra_time
    }

    /// Notes a failed round, whose round change has taken `change_time`.
    pub fn record_failure(&mut self, has_proposal: bool, change_time: Duration) {
        if has_proposal || change_time > self.get_attempt_interval() * 3 / 2 {
            self.extra_time = MAX_EXTRA_TIME.min(self.extra_time * 3 / 2 + ATTEMPT_INTERVAL);
        }
    }

    /// Notes a round that has decided, and whose longest step has taken `step_time`.
    pub fn record_decision(&mut self, step_time: Duration) {
        self.extra_time = self.extra_time.min((2 * step_time).saturating_sub(MIN_PROPOSAL_TIMEOUT));
    }
}

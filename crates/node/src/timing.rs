//! The node's timeouts, intervals and delays, and the relations between them.

use std::time::Duration;

use coreguard_protocol::{Parameters, SCATTER_SLOTS};

/// How long a stream waits for the job that it names, which another stream may be about to create.
pub const JOB_ARRIVAL_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a former lead waits for one guarantor of the next group to admit a slow upload.
pub const FORWARDING_ADMISSION_TIMEOUT: Duration = Duration::from_millis(1_250);
/// The time between two `Status::Progress` messages of a new job.
pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// Covers the time between the last check of a signature and its departure from the process.
pub const RELEASE_MARGIN: Duration = Duration::from_millis(50);
/// The time between two lengths that a lead announces to the end of a chained share.
pub const LEN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(10);
/// How long the end of a chain gives the middle to forward announced bytes, besides round trips.
/// Bypassing the middle delays it, so a pause of its executor must not cause that.
pub const CHAIN_CHECK_INTERVAL: Duration = LEN_ANNOUNCEMENT_INTERVAL.saturating_mul(4);
/// The time for which the imports that are copied from one co-guarantor may queue at the downlink.
pub const STRIPE_QUEUE_TIME: Duration = Duration::from_millis(10);
/// No stripe is late before this, which a wait for the CPU can take on any link.
pub const MIN_STRIPE_TIMEOUT: Duration = Duration::from_millis(60);

/// Short slots do not make a link or a disk faster.
const MIN_PUSH_TIMEOUT: Duration = Duration::from_secs(6);
const FORWARD_INTERVAL_PER_VALIDATOR: Duration = Duration::from_micros(20);
/// Covers the scheduling delays of two guarantors.
const MIN_FORWARD_DELAY: Duration = Duration::from_millis(20);

/// In a smaller network, too few shards arrive per slot for a commit to gain by waiting.
const MIN_PACED_VALIDATOR_COUNT: u16 = 300;
/// The longest that a shard waits for others. `journal/group-commit.md` has the trade-off.
const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(60);

/// The durations that depend on a network's parameters.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub slot: Duration,

    /// When a builder that was refused as `Overloaded` may return.
    pub overload_retry_delay: Duration,
    /// How long one fetch of imported segments may take.
    pub import_timeout: Duration,
    /// How long a signer waits for a second signature before it shares the bundle again.
    pub share_repeat_delay: Duration,
    /// The first delay after a failed stream of group updates.
    pub group_retry_delay: Duration,

    /// How long a refine keeps a CPU to itself. The next package then starts beside it.
    pub max_cpu_turn: Duration,
    /// The age at which a package that newer ones overtake counts as starved.
    pub max_cpu_wait: Duration,
    /// How long a guarantor that has not begun to refine leaves a guaranteed package to its signers.
    pub standby_delay: Duration,

    /// The longest time between the start of refine and the first early shard.
    pub max_early_delay: Duration,
    /// How long an assurer keeps early bytes without their guarantee.
    pub early_shard_timeout: Duration,
    /// The time between two batches of assurances to a co-guarantor.
    pub forward_interval: Duration,
    /// The time that a co-guarantor's assurances need to reach this guarantor.
    pub forward_delay: Duration,
    pub push_timeout: Duration,
    /// The first delay after a failed direct push.
    pub push_retry_delay: Duration,
    /// The first delay after a push that a relay did not complete.
    pub relay_retry_delay: Duration,
    /// After the quorum, how long a guarantor leaves a shard to the guarantor before it in rank.
    pub backup_delay: Duration,
    /// How long a scatter lasts without a quorum.
    pub scatter_timeout: Duration,
    /// How long a scatter lasts after its quorum. A validator then finds and pulls its shard itself.
    pub scatter_linger: Duration,
    /// The least time between two commits of few pushed shards, beyond a short burst.
    pub commit_interval: Duration,
    /// From signing a package until its scatter has normally ended and the CPU is idle.
    pub prefault_delay: Duration,
}

impl Timing {
    pub fn new(parameters: &Parameters) -> Self {
        let slot = parameters.slot_duration();
        let forward_interval = FORWARD_INTERVAL_PER_VALIDATOR * parameters.validator_count.into();
        let timing = Self {
            slot,

            overload_retry_delay: slot / 4,
            import_timeout: slot * 2,
            share_repeat_delay: slot / 12,
            group_retry_delay: slot / 24,

            max_cpu_turn: slot / 2,
            max_cpu_wait: slot * 2,
            standby_delay: slot / 3,

            max_early_delay: slot / 12,
            early_shard_timeout: MIN_PUSH_TIMEOUT.max(slot),
            forward_interval,
            forward_delay: MIN_FORWARD_DELAY.max(2 * forward_interval),
            push_timeout: MIN_PUSH_TIMEOUT.max(slot),
            push_retry_delay: slot / 24,
            relay_retry_delay: slot / 4,
            backup_delay: slot / 6,
            scatter_timeout: slot * SCATTER_SLOTS,
            scatter_linger: slot * 2,
            prefault_delay: slot / 3,
            commit_interval: match parameters.validator_count {
                ..MIN_PACED_VALIDATOR_COUNT => Duration::ZERO,
                _ => MAX_COMMIT_INTERVAL.min(slot / 100),
            },
        };
        timing.assert_relations();
        timing
    }

    fn assert_relations(&self) {
        // A package that waits for one turn can still meet its slot.
        assert!(self.max_cpu_turn < self.slot);
        assert!(self.max_cpu_turn < self.early_shard_timeout);
        assert!(self.forward_interval < self.forward_delay);
        // The second backup pushes, and retries through another relay, before the scatter ends.
        assert!(2 * self.backup_delay + 4 * self.relay_retry_delay < self.scatter_linger);
        // A lost signature is sent again before the bundle is.
        assert!(self.group_retry_delay < self.share_repeat_delay);
    }
}

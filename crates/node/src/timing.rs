//! The node's timeouts, intervals and delays, and the relations between them.

use std::time::Duration;

use coreguard_protocol::{Parameters, SCATTER_SLOTS};

// Guarantor

/// How long a stream waits for the job that it names, which another stream may be about to create.
pub const JOB_ARRIVAL_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a former lead waits for one guarantor of the next group to admit a slow upload.
pub const FORWARDING_ADMISSION_TIMEOUT: Duration = Duration::from_millis(1_250);
/// The time between two `Status::Progress` messages of a new job.
pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// The least time between two `Status::Assured` messages of one stream.
pub const ASSURANCE_STREAM_INTERVAL: Duration = Duration::from_millis(4);
/// How long a builder that was sent a quorum has to end its stream, before the guarantor verifies that
/// quorum itself. It covers an intercontinental round trip and the builder's last batch.
pub const BUILDER_VERIFICATION_TIMEOUT: Duration = Duration::from_millis(300);
/// Covers the time between the last check of a signature and its departure from the process.
pub const RELEASE_MARGIN: Duration = Duration::from_millis(50);
/// The time between two lengths that a lead announces to the end of a chained share.
pub const LEN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(10);
/// How long the end of a chain gives the middle to forward announced bytes, besides round trips.
/// Bypassing the middle delays it, so a pause of its executor must not cause that.
pub const CHAIN_CHECK_INTERVAL: Duration = LEN_ANNOUNCEMENT_INTERVAL.saturating_mul(4);
/// How long two stripes of imports may arrive at once. It covers the queues that a request passes.
pub const STRIPE_OVERLAP: Duration = Duration::from_millis(15);
/// No copy of imports is abandoned for a shorter lag, which a wait for the CPU or the queues of two
/// busy links can cause.
pub const MIN_COPY_LAG: Duration = Duration::from_millis(50);

// Distribution

/// A healthy co-guarantor signs one round trip after the lead, which is up to this much later.
pub const MIN_TAKEOVER_DELAY: Duration = Duration::from_millis(200);
/// The transfer time of one batch of early takeovers, which a guarantee can no longer stop.
pub const TAKEOVER_BATCH_DURATION: Duration = Duration::from_millis(20);
/// How often a scatter reads which validators are unreachable.
pub const REACHABILITY_INTERVAL: Duration = Duration::from_millis(100);
/// The same after its quorum, and with relays, which reach the members of their rows themselves.
pub const LONG_REACHABILITY_INTERVAL: Duration = Duration::from_millis(500);
/// A poll of a scatter's plan visits every validator, and only decides on retries and takeovers.
pub const MIN_PLAN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Replaces a longer `push_retry_delay` for a small shard that the quorum may need.
pub const URGENT_RETRY_DELAY: Duration = Duration::from_millis(30);
/// The time between two checks for an idle uplink. The pacer's burst covers it.
pub const UPLINK_POLL_INTERVAL: Duration = Duration::from_millis(4);

// Streams

/// How long a peer may take over one message of a request, or to read a reply.
pub const MESSAGE_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a client may take to read one part of a long reply.
pub const PART_TIMEOUT: Duration = Duration::from_secs(30);
/// When a peer that was refused as `Syncing` may return.
pub const SYNCING_RETRY_DELAY: Duration = Duration::from_secs(1);
/// At half the link rate, this is a burst of 250 ms: about what 3,072 imports take from shards.
pub const MAX_IMPORT_BACKLOG: Duration = Duration::from_millis(500);
/// The burst of all other reads, at their share of the link rate.
pub const MAX_BULK_BACKLOG: Duration = Duration::from_secs(1);
/// A longer wait ends in a refusal, which tells the reader that this validator is busy and not mute.
pub const MAX_READ_QUEUE_TIME: Duration = Duration::from_secs(10);
/// When a reader that found no memory for its reply may return.
pub const READ_RETRY_DELAY: Duration = Duration::from_millis(500);

// Relays

/// How long a relay waits for one member to assure a batch.
pub const RELAY_BATCH_TIMEOUT: Duration = Duration::from_secs(4);
/// The time between two checks of a relay that is unreachable.
pub const RELAY_CHECK_INTERVAL: Duration = Duration::from_millis(250);

// Custody

/// A small shard waits for others until this long after the last commit began. At 680 packages per
/// second, seven then share the fixed cost of a commit.
pub const SHORT_COMMIT_INTERVAL: Duration = Duration::from_millis(10);
/// How long background work may take to fetch one shard or package.
pub const REPAIR_TIMEOUT: Duration = Duration::from_secs(20);
/// The first delay after a comparison of listings has failed.
pub const SYNC_RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long a peer may take to supply guarantees before another is asked for the same.
pub const COPY_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A batch is one commit, which live shards may wait behind, so it is short.
pub const HANDOVER_BATCH_DURATION: Duration = Duration::from_millis(50);
/// A third of the validators may poll all others at once, about their missing shards or expired roots.
/// Such polls of all validators together send at most this many queries per slot.
const POLL_QUERIES_PER_SLOT: u32 = 12_288;

// Repair

/// How long a repairer may download the shards of one batch.
pub const REPAIR_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the first repairer may take beyond its quiet periods. It covers a few of the largest
/// batches at the default `repair_mbit`.
pub const REPAIR_SERVICE_TIMEOUT: Duration = Duration::from_secs(12);
/// A batch that has taken this long continues at the normal priority. Busy CPUs starve the low one.
pub const REPAIR_LOW_PRIORITY_DURATION: Duration = Duration::from_secs(4);
/// How long a repairer keeps a rebuilt package after the last request for it.
pub const REPAIR_CACHE_LIFETIME: Duration = Duration::from_secs(120);
/// How long repair avoids a peer that has failed.
pub const REPAIR_PEER_PENALTY: Duration = Duration::from_secs(60);
/// Validators that return together learn their guarantees over a time that grows with their number.
const REPAIR_QUIET_PERIOD_PER_VALIDATOR: Duration = Duration::from_millis(5);

// Chain

/// How long a validator may take to answer a small request.
pub const PEER_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The nearest peers answer first, and are the likeliest to share this clock's error.
pub const MIN_CLOCK_POLL_DURATION: Duration = Duration::from_millis(300);
/// The longest delay before a clock poll without a verdict is repeated.
pub const MAX_CLOCK_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The time between two repeated queries for a floor, of all validators together.
pub const REPEATED_QUERY_INTERVAL: Duration = Duration::from_micros(20);
/// How often a waiter for a confirmed time reads the clock.
pub const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

// Load

/// The time between two samples of how late timers fire.
pub const LAG_SAMPLE_INTERVAL: Duration = Duration::from_millis(400);
/// One long pause, such as a stopped process, must not count as lasting overload.
pub const MAX_SAMPLED_LAG: Duration = Duration::from_millis(100);
/// A sample during a commit older than this counts as `MAX_SAMPLED_LAG`.
pub const STALLED_COMMIT_AGE: Duration = Duration::from_secs(1);
/// A longer commit slows background work, by `COMMIT_TIME_PER_DELAY` for each unit of queueing delay.
pub const HEALTHY_COMMIT_TIME: Duration = Duration::from_millis(150);
pub const COMMIT_TIME_PER_DELAY: u32 = 20;
/// The time in which the highest delay of replies is forgotten. It covers a few of the relays' queues.
pub const REPLY_PEAK_DECAY_TIME: Duration = Duration::from_secs(4);
/// A healthy executor's timers are late by up to this much, even beside a refine on the same CPU.
pub const HEALTHY_LAG: Duration = Duration::from_millis(3);
/// At this queueing delay, timeouts double and a lead admits one package at a time.
pub const OVERLOAD_DELAY: Duration = Duration::from_millis(25);
/// Below this queueing delay, a lead also admits old packages. A builder tries three guarantors, so
/// a backlog keeps the network's mean delay above the limit that applies to it.
pub const BACKLOG_DELAY: Duration = Duration::from_millis(4);
/// A retry is charged once more for each this much queueing delay, since what it repeats is ever
/// likelier to be queued than lost.
pub const RETRY_COST_DELAY: Duration = Duration::from_millis(4);
/// A timer that is later than this shows that several threads are waiting for each CPU.
pub const MAX_TIMER_LAG: Duration = Duration::from_millis(5);
/// Half of the validators assure a small shard within this time, unless some queue is long. It covers
/// an intercontinental round trip, a commit and the trip between two guarantors.
pub const HEALTHY_DIRECT_TIME: Duration = Duration::from_millis(500);
/// A package that takes longer than this to its quorum may be waiting in a queue.
pub const PROMPT_PACKAGE_TIME: Duration = Duration::from_millis(1_500);

// Shutdown

/// How often a shutdown checks whether the data directory is unlocked.
pub const UNLOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

// Inputs of `Timing`

/// Short slots do not make a link or a disk faster.
const MIN_PUSH_TIMEOUT: Duration = Duration::from_secs(6);
/// Nor do they shorten the round trip between two guarantors.
const MIN_PARENT_LOOKUP_DELAY: Duration = Duration::from_millis(300);
/// A relayed shard takes two round trips, which may be intercontinental, and a commit.
const RELAYED_PATH_TIME: Duration = Duration::from_millis(650);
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
    /// How long a job waits for the group's guarantee of its parent before it also asks peers.
    pub parent_lookup_delay: Duration,
    /// How long a signer waits for a second signature before it shares the bundle again.
    pub share_repeat_delay: Duration,
    /// The first delay after a failed stream of group updates.
    pub group_retry_delay: Duration,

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
    /// A relay forwards at most this often. An idle one forwards at once.
    pub relay_interval: Duration,
    /// As `forward_interval`, for the assurances that relays return.
    pub relayed_forward_interval: Duration,
    /// The first delay after a push that a relay did not complete.
    pub relay_retry_delay: Duration,
    /// Relays that are not overloaded answer within this time, even for a row with dead members.
    pub healthy_relay_time: Duration,
    /// Replies that take this much longer count as a queueing delay of `OVERLOAD_DELAY`.
    pub overloaded_reply_excess: Duration,
    /// How long the replies' time for one package counts. It covers the time until the core's next.
    pub reply_delay_lifetime: Duration,
    /// After the quorum, how long a guarantor leaves a shard to the guarantor before it in rank.
    pub backup_delay: Duration,
    /// How long a scatter lasts without a quorum.
    pub scatter_timeout: Duration,
    /// How long a scatter lasts after its quorum. A validator then finds and pulls its shard itself.
    pub scatter_linger: Duration,
    /// The least time between two commits of few pushed shards, beyond a short burst.
    pub commit_interval: Duration,
    /// The mean time between two queries of the polls for holders, or for expired roots.
    pub poll_query_interval: Duration,
    /// How long a repaired shard waits for others to share its commit.
    pub repair_commit_delay: Duration,
    /// How long a repairer waits for another request for a package: 5 s at 1,023 validators.
    pub repair_quiet_period: Duration,
    /// From signing a package until its scatter has normally ended and the CPU is idle.
    pub prefault_delay: Duration,
}

impl Timing {
    pub fn new(parameters: &Parameters) -> Self {
        let slot = parameters.slot_duration();
        let forward_interval = FORWARD_INTERVAL_PER_VALIDATOR * parameters.validator_count.into();
        let relay_interval = slot / 8;
        let timing = Self {
            slot,

            overload_retry_delay: slot / 4,
            import_timeout: slot * 2,
            parent_lookup_delay: MIN_PARENT_LOOKUP_DELAY.max(slot / 12),
            share_repeat_delay: slot / 12,
            group_retry_delay: slot / 24,

            max_early_delay: slot / 12,
            early_shard_timeout: MIN_PUSH_TIMEOUT.max(slot),
            forward_interval,
            forward_delay: MIN_FORWARD_DELAY.max(2 * forward_interval),
            push_timeout: MIN_PUSH_TIMEOUT.max(slot),
            push_retry_delay: slot / 24,
            relay_interval,
            relayed_forward_interval: slot / 56,
            relay_retry_delay: slot / 4,
            healthy_relay_time: 2 * relay_interval + RELAYED_PATH_TIME,
            overloaded_reply_excess: slot / 4,
            reply_delay_lifetime: slot * 2,
            backup_delay: slot / 6,
            scatter_timeout: slot * SCATTER_SLOTS,
            scatter_linger: slot * 2,
            prefault_delay: slot / 3,
            poll_query_interval: slot * parameters.validator_count.into() / POLL_QUERIES_PER_SLOT,
            repair_commit_delay: slot / 4,
            repair_quiet_period: REPAIR_QUIET_PERIOD_PER_VALIDATOR
                * parameters.validator_count.into(),
            commit_interval: match parameters.validator_count {
                ..MIN_PACED_VALIDATOR_COUNT => Duration::ZERO,
                _ => MAX_COMMIT_INTERVAL.min(slot / 100),
            },
        };
        timing.assert_relations();
        timing
    }

    fn assert_relations(&self) {
        assert!(COPY_HEDGE_DELAY < PEER_REQUEST_TIMEOUT);
        // Backlogs are refused before new packages, and sustained lag can reach both limits.
        assert!(BACKLOG_DELAY < OVERLOAD_DELAY && HEALTHY_LAG + OVERLOAD_DELAY < MAX_SAMPLED_LAG);
        // A relay gives up on a member before the guarantor gives up on the relay.
        assert!(RELAY_BATCH_TIMEOUT < self.push_timeout);
        assert!(self.forward_interval < self.forward_delay);
        // The second backup pushes, and retries through another relay, before the scatter ends.
        assert!(2 * self.backup_delay + 4 * self.relay_retry_delay < self.scatter_linger);
        // A lost signature is sent again before the bundle is.
        assert!(self.group_retry_delay < self.share_repeat_delay);
    }
}

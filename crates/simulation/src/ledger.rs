//! Checks the ledger's invariants on what every process reports.
//!
//! 1. No two different blocks are final at one height, and each is valid after its parent.
//! 2. No entry that a quorum may have assured is dropped, or is unregistered in a closed slot.
//! 3. No package that a builder was told has expired is certified.
//! 4. A certified entry had correct holders that can rebuild it, and is certified once.
//! 5. Retention ends early by at most eight slots for each step of the clocks.
//! 6. The ledger's time never exceeds that of every correct validator.
//! 7. Receipts continue while the ledger is halted.
//! 8. After the faults, blocks resume, slots close, receipts are certified and retention ends.
//! 9. Both followers return each certified package once, also when they resume from a cursor.
//!
//! The random scenario checks 3, 8 and 9 at its end, and 7 has a test of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use coreguard_ledger::{Entry, EventKind, FinalBlock, Header, Height, State, StateLimits, Status};
use coreguard_node::LedgerProbe;
use coreguard_protocol::{
    ChainView, Hash, MAX_CLOCK_SKEW, Network, Parameters, ValIndex, hex::to_hex,
};
use tokio::time::Instant;

use crate::{Violation, observer::Probe};

/// The slots by which one step of the clocks may shorten retention.
const MAX_STEP_SLOTS: u32 = 8;

/// An invariant's number, and how it is broken.
type Breach = (u8, String);

/// What the processes have done with one entry.
pub(crate) struct EntryHistory {
    holders: BTreeSet<ValIndex>,
    /// The indices that have assured or confirmed it.
    pub assurers: BTreeSet<ValIndex>,
    /// Whether a fault may have destroyed the shard of one of those.
    pub has_lost_assurer: bool,
    /// When its anchor slot began, and how often the clocks had stepped by then.
    anchor_time: (Instant, u32),
    is_past_retention: bool,
}

/// What the processes of one run have reported.
#[derive(Default)]
pub(crate) struct LedgerHistory {
    headers: BTreeMap<Height, Header>,
    /// The state after the highest block, which this checker computes itself.
    pub state: Option<State>,
    /// Those of that state and of every validator.
    pub limits: StateLimits,
    pub entries: BTreeMap<Entry, EntryHistory>,
    /// Each with its height and its index in that block.
    pub certified: BTreeMap<Entry, (Height, u32)>,
    /// The forged reports that contradict their shards, so that repair cannot replace a lost one.
    pub unrepairable_reports: BTreeSet<Hash>,
    /// The forged reports, none of which matches its package.
    pub forged_reports: BTreeSet<Hash>,
    /// Those that existed when a host falsely claimed that a package hash repeats. They move here.
    pub omissible_reports: BTreeSet<Hash>,
    /// The indices that may lie or lose data. Without them, only invariant 1 is checked.
    pub faulty_indices: Option<BTreeSet<ValIndex>>,
    /// The indices that have lost a disk since a new height last became final.
    lost_indices: BTreeSet<ValIndex>,
    /// Whether those were ever more than a third, after which the ledger may fork.
    has_exceeded_bound: bool,
    /// How often all clocks were set.
    pub clock_step_count: u32,
    /// The latest time of any correct validator's clock, and when it was read.
    latest_time: Option<(Duration, Instant)>,
    /// The blocks that became final after round zero.
    pub late_block_count: u64,
}

impl LedgerHistory {
    pub fn record_disk_loss(&mut self, validator: ValIndex, parameters: &Parameters) {
        self.record_shard_loss(validator, |_| true);
        self.lost_indices.insert(validator);
        self.has_exceeded_bound |= self.lost_indices.len() >= parameters.confirmation_threshold();
    }

    /// Notes that `validator` may have lost its shard of each entry that `is_lost` selects.
    pub fn record_shard_loss(&mut self, validator: ValIndex, is_lost: impl Fn(&Entry) -> bool) {
        for (entry, history) in &mut self.entries {
            history.has_lost_assurer |= history.assurers.contains(&validator) && is_lost(entry);
        }
    }

    pub fn is_certified(&self, report_hash: &Hash) -> bool {
        self.certified.keys().any(|entry| entry.report_hash == *report_hash)
    }

    /// A floor keeps any time that a clock has shown.
    pub fn record_clock(&mut self, validator: ValIndex, time: Duration) {
        let is_faulty =
            self.faulty_indices.as_ref().is_some_and(|indices| indices.contains(&validator));
        if !is_faulty && time > self.get_latest_time() {
            self.latest_time = Some((time, Instant::now()));
        }
    }

    fn get_latest_time(&self) -> Duration {
        self.latest_time.map_or(Duration::ZERO, |(time, instant)| time + instant.elapsed())
    }

    fn record_block(
        &mut self,
        network: &Network,
        FinalBlock { block, .. }: &FinalBlock,
    ) -> Result<(), Breach> {
        let (header, height) = (block.block.header, block.block.header.height);
        if self.has_exceeded_bound {
            return Ok(());
        }
        if let Some(first) = self.headers.insert(height, header) {
            return require(first == header, 1, || format!("height {height} has two blocks"));
        }
        self.lost_indices.clear();
        let Header { voter_epoch, closed_end, retained_start, .. } = header;
        tracing::debug!(height, voter_epoch, closed_end, retained_start, "a block is final");
        self.late_block_count += u64::from(block.certificate.ballot.round > 0);
        if let Some(origin) = &block.block.body.origin {
            self.state = State::from_origin(Arc::new(network.clone()), origin).ok();
            self.state.iter_mut().for_each(|state| state.set_limits(self.limits));
        }
        // A process that is killed before it reports a block leaves a gap, which its log fills later.
        let Some(state) = self.state.as_mut().filter(|state| state.header().height + 1 == height)
        else {
            self.headers.remove(&height);
            return Ok(());
        };
        let transition = state
            .apply_block(&block.block)
            .map_err(|error| (1, format!("block {height}: {error}")))?;
        let is_signed = block.certificate.is_valid(state.voters())
            || block.is_signed_by_authority(state.get_authority());
        require(is_signed, 1, || format!("block {height} has no quorum"))?;
        state.commit(&transition);
        for event in &transition.events {
            let package = to_hex(&event.entry.package_hash);
            tracing::debug!(?event.kind, %package, "{}", describe(&event.entry, "has an event"));
        }
        for event in transition.events.iter().filter(|event| event.kind == EventKind::Certified) {
            require(
                self.certified.insert(event.entry, (height, event.index)).is_none(),
                4,
                || describe(&event.entry, "is certified twice"),
            )?;
            self.check_holders(network.parameters(), &event.entry)?;
        }
        if self.faulty_indices.is_some() {
            let is_past =
                Duration::from_millis(header.time_ms) <= self.get_latest_time() + MAX_CLOCK_SKEW;
            require(is_past, 6, || format!("the time of block {height} is ahead of every clock"))?;
            self.entries.keys().try_for_each(|entry| self.check_assurers(entry))?;
            self.check_retention(network.parameters(), &header)?;
        }
        Ok(())
    }

    fn check_holders(&self, parameters: &Parameters, entry: &Entry) -> Result<(), Breach> {
        let Some(faulty) = &self.faulty_indices else { return Ok(()) };
        let holder_count =
            self.entries.get(entry).map_or(0, |history| history.holders.difference(faulty).count());
        require(holder_count >= parameters.recovery_threshold(), 4, || {
            describe(entry, &format!("is certified with {holder_count} correct holders"))
        })
    }

    /// Faulty validators may have signed assurances that they have not sent.
    fn check_assurers(&self, entry: &Entry) -> Result<(), Breach> {
        let (Some(state), Some(faulty)) = (&self.state, &self.faulty_indices) else {
            return Ok(());
        };
        let is_expired = matches!(state.get_status(entry), Status::Dropped | Status::Closed)
            && entry.anchor_slot >= state.header().get_complete_start()
            && !self.certified.contains_key(entry);
        let assurers = &self.entries[entry].assurers;
        require(
            !is_expired || assurers.union(faulty).count() < state.parameters().quorum(),
            2,
            || {
                describe(
                    entry,
                    &format!("has expired, but {assurers:?} assure it, and {faulty:?} are faulty"),
                )
            },
        )
    }

    fn check_retention(&mut self, parameters: &Parameters, header: &Header) -> Result<(), Breach> {
        for (entry, history) in &mut self.entries {
            if entry.anchor_slot < header.retained_start
                && !std::mem::replace(&mut history.is_past_retention, true)
            {
                let (anchor_instant, step_count) = history.anchor_time;
                let lost_slots = MAX_STEP_SLOTS * (self.clock_step_count - step_count) + 1;
                let min_age = parameters.slot_duration()
                    * parameters.get_expiry_slot(0).saturating_sub(lost_slots);
                let age = anchor_instant.elapsed();
                require(age >= min_age, 5, || {
                    describe(entry, &format!("is retained for only {age:?}"))
                })?;
            }
        }
        Ok(())
    }
}

fn require(
    condition: bool,
    invariant: u8,
    describe: impl FnOnce() -> String,
) -> Result<(), Breach> {
    if condition { Ok(()) } else { Err((invariant, describe())) }
}

fn describe(entry: &Entry, problem: &str) -> String {
    format!("report {} of slot {} {problem}", to_hex(&entry.report_hash), entry.anchor_slot)
}

impl Probe {
    fn update_history(&self, update: impl FnOnce(&mut LedgerHistory) -> Result<(), Breach>) {
        let mut history = self.observer.ledger.lock();
        if let Err((invariant, cause)) = update(&mut history) {
            // One broken invariant would be reported again for each later block.
            history.faulty_indices = None;
            self.observer.report(Violation::Ledger { invariant, cause });
        }
    }

    fn get_entry_history<'a>(
        &self,
        history: &'a mut LedgerHistory,
        entry: Entry,
    ) -> &'a mut EntryHistory {
        let anchor_start = self.observer.schedule.parameters().get_slot_start(entry.anchor_slot);
        let (now, age) = (Instant::now(), self.network_clock.now().saturating_sub(anchor_start));
        history.entries.entry(entry).or_insert(EntryHistory {
            holders: BTreeSet::new(),
            assurers: BTreeSet::new(),
            has_lost_assurer: false,
            anchor_time: (now.checked_sub(age).unwrap_or(now), history.clock_step_count),
            is_past_retention: false,
        })
    }
}

impl LedgerProbe for Probe {
    fn uses_bls_key(&self) -> bool {
        self.uses_bls_key
    }

    fn get_state_limits(&self) -> StateLimits {
        self.observer.ledger.lock().limits
    }

    fn observe_block(&self, block: &FinalBlock) {
        self.update_history(|history| {
            history.record_block(self.observer.schedule.network(), block)
        });
    }

    fn observe_shard(&self, entry: Entry) {
        tracing::debug!(self.host, self.validator, "{}", describe(&entry, "is stored"));
        self.get_entry_history(&mut self.observer.ledger.lock(), entry)
            .holders
            .insert(self.validator);
    }

    fn observe_assurance(&self, entry: Entry) {
        tracing::debug!(self.host, self.validator, "{}", describe(&entry, "is assured"));
        self.update_history(|history| {
            self.get_entry_history(history, entry).assurers.insert(self.validator);
            history.check_assurers(&entry)
        });
    }
}

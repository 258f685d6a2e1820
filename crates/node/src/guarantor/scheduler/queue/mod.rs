//! The order in which packages get CPUs and memory. No I/O: time is an input.
//!
//! A guarantee needs two of three validators, so all three must choose alike. The order therefore
//! depends on the packages, the slot and coarse CPU times, and not on the order of arrival.
//! `journal/scheduler.md` has the reasons for the rules.
//!
//! The current core precedes an earlier one, and the builder that has used less CPU time precedes
//! the others. A builder's newest package goes first, unless an older one can still end within a
//! few slots and a co-guarantor has signed it or it has waited for too long. A package that already
//! has a guarantee, also of an earlier group, goes last. At most three packages are safe from
//! cancellation, so long ones always leave a thread for a builder that has used less CPU time.

mod deferral;

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use coreguard_protocol::{CoreIndex, Public, Reason, Refusal, Slot, WorkPackageHash};
use coreguard_runtime::{ByteBudget, BytePermit};
use tokio::time::Instant;

use self::deferral::Forecast;

/// A started job keeps its thread and its program's memory while it is paused.
pub const MAX_STARTED_COUNT: usize = 4;
/// Builders' CPU times count as equal within this fraction of a slot, so that two ordinary packages
/// run in sequence and not interleaved.
const QUANTA_PER_SLOT: u32 = 4;
/// After running for this many quanta, a committed job lets its builder's newest package try for one,
/// since that may be a short one. Each failed try wastes a seventh of the CPU time at most.
const PROTECTED_QUANTA: u32 = 6;
/// A job that gets no CPU for this long is cancelled, so that its builder can go elsewhere.
const MAX_WAIT_SLOTS: u32 = 2;
/// A package that newer ones have passed goes first while it can end within this many slots of the
/// start of its anchor slot. Preferring older ones too would make every receipt of an overload late.
pub const CATCH_UP_SLOTS: Slot = 5;
/// The last quanta of those slots are left for the scatter.
const SCATTER_QUANTA: u32 = 2;
/// A builder whose packages run for longer asks for more than one per slot can get. Its backlog
/// would outlast the overload, so it goes first only to complete a co-guarantor's signature.
const MAX_SUSTAINABLE_QUANTA: u32 = 5;
/// A builder's history is forgotten after this many slots without a package.
const ACCOUNT_RETENTION_SLOTS: Slot = 8;

/// A builder on one core.
pub type AccountKey = (CoreIndex, Public);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryId(u64);

#[derive(Clone, Copy, Debug)]
pub struct Time {
    pub instant: Instant,
    pub slot: Slot,
}

/// A package that needs to be computed.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub account: AccountKey,
    pub anchor_slot: Slot,
    pub package_hash: WorkPackageHash,
    /// The first slot in which this validator guards another core. It may sign during that slot.
    pub assignment_end_slot: Slot,
    /// When a signature may no longer leave.
    pub release_deadline: Instant,
    /// The end of its [`CATCH_UP_SLOTS`].
    pub catch_up_deadline: Instant,
    /// The bytes that its exports and shards occupy, until the entry is removed.
    pub memory_len: usize,
}

/// How far other guarantors have come with a package.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GroupProgress {
    pub is_cosigned: bool,
    /// When both co-guarantors will have signed, by their own estimates.
    pub expected_end: Option<Instant>,
    /// Whether this group or an earlier one has formed a guarantee.
    pub is_guaranteed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Queued,
    Running,
    Paused,
    /// It holds only memory, and waits for a second signature.
    Computed,
    /// It holds only memory, until its scatter ends.
    Guaranteed,
    Cancelled,
}

impl Phase {
    pub fn needs_cpu(self) -> bool {
        matches!(self, Self::Queued | Self::Running | Self::Paused)
    }
}

pub struct Queue {
    slot_duration: Duration,
    cpu_count: usize,
    memory: ByteBudget,
    time: Time,
    next_id: u64,
    entries: BTreeMap<EntryId, Entry>,
    accounts: BTreeMap<AccountKey, Account>,
    /// A new account starts with it, so that a busy group divides its work right after a rotation.
    last_forecast: Forecast,
}

struct Entry {
    claim: Claim,
    phase: Phase,
    /// Present from its start until it is cancelled or removed.
    memory: Option<BytePermit>,
    /// The time that it has been `Running`.
    run_time: Duration,
    /// When it last ran, or else was queued.
    wait_start: Instant,
    /// Present if it is committed: the `run_time` up to which no package of its builder preempts it.
    /// Otherwise no package that takes longer than a slot would ever finish.
    protection_end: Option<Duration>,
    group: GroupProgress,
    insertion_instant: Instant,
    /// The forecast of its end, from its start on.
    expected_end: Option<Instant>,
    /// Whether it gets no CPU because both co-guarantors are ahead.
    is_deferred: bool,
}

#[derive(Default)]
struct Account {
    newest_anchor_slot: Slot,
    last_arrival_slot: Slot,
    /// Grows while its jobs run, and falls by half a slot in each slot.
    recent_run_time: Duration,
    /// The `run_time` of its last computed job.
    last_job_time: Duration,
    forecast: Forecast,
    /// No package is deferred before this slot, because the co-guarantors' last estimate was wrong.
    first_deferral_slot: Slot,
    /// For each anchor within `CATCH_UP_SLOTS`, its package, while that is the only one and not computed.
    sole_packages: BTreeMap<Slot, Option<WorkPackageHash>>,
    /// Its newest anchor when one of its jobs last ran beyond `MAX_SUSTAINABLE_QUANTA`.
    overload_anchor_slot: Option<Slot>,
}

/// The least rank runs first. Fields compare in order, and `false` precedes `true`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_deferred: bool,
    /// Its report is then only a backup for the signers' scatter.
    is_guaranteed: bool,
    is_for_earlier_core: bool,
    /// The builder's `recent_run_time`, in quanta.
    used_quanta: u128,
    is_preemptible: bool,
    /// The anchor of an overdue package, and `Slot::MAX` for others.
    overdue_anchor_slot: Slot,
    anchor_slot: Reverse<Slot>,
    package_hash: WorkPackageHash,
}

impl Queue {
    pub fn new(slot_duration: Duration, cpu_count: usize, memory: ByteBudget, time: Time) -> Self {
        Self {
            slot_duration,
            // One thread stays free for a job that preempts another.
            cpu_count: cpu_count.min(MAX_STARTED_COUNT - 1),
            memory,
            time,
            next_id: 0,
            entries: BTreeMap::new(),
            accounts: BTreeMap::new(),
            last_forecast: Forecast::default(),
        }
    }

    /// Accounts for the time since the last call. It precedes every other input.
    pub fn advance_time(&mut self, time: Time) {
        let (elapsed, quantum) = (time.instant - self.time.instant, self.get_quantum());
        for entry in self.entries.values_mut().filter(|entry| entry.phase == Phase::Running) {
            (entry.run_time, entry.wait_start) = (entry.run_time + elapsed, time.instant);
            let account = self.accounts.entry(entry.claim.account).or_default();
            account.recent_run_time += elapsed;
            if entry.run_time > quantum * MAX_SUSTAINABLE_QUANTA {
                account.overload_anchor_slot = Some(account.newest_anchor_slot);
            }
        }
        let (slot, slot_count) = (self.slot_duration, time.slot.saturating_sub(self.time.slot));
        if slot_count > 0 {
            self.accounts.retain(|key, account| {
                account.recent_run_time =
                    account.recent_run_time.min(slot).saturating_sub(slot / 2 * slot_count);
                (account.sole_packages)
                    .retain(|&anchor_slot, _| time.slot.abs_diff(anchor_slot) < CATCH_UP_SLOTS);
                time.slot.abs_diff(account.last_arrival_slot) <= ACCOUNT_RETENTION_SLOTS
                    || self.entries.values().any(|entry| entry.claim.account == *key)
            });
        }
        self.time = time;
    }

    /// Refuses a builder's package that would wait for over a slot, or end too late to be signed.
    /// `receiving_count` packages of its builder precede it and are not queued yet.
    pub fn check_admission(&mut self, claim: &Claim, receiving_count: u32) -> Result<(), Refusal> {
        self.record_arrival(claim);
        let job_time = self.estimate_job_time(claim.account);
        let mut work = BTreeMap::from([(claim.account, job_time * receiving_count)]);
        for entry in self.entries.values().filter(|entry| self.may_precede(entry, claim)) {
            let account = entry.claim.account;
            let protection_end = entry.protection_end.filter(|_| entry.is_older_than(claim));
            let end = self.estimate_job_time(account).min(protection_end.unwrap_or(Duration::MAX));
            *work.entry(account).or_default() += end.saturating_sub(entry.run_time);
        }
        // Another builder gets no more CPU time than this one meanwhile.
        let own_work = work[&claim.account] + job_time;
        let total_work: Duration = work.into_values().map(|work| work.min(own_work)).sum();
        let wait = total_work / self.cpu_count as u32;

        let now = self.time.instant;
        // With nothing ahead it is admitted whatever the estimate, which only a run can correct.
        if !wait.is_zero() && now + wait + job_time > claim.release_deadline {
            let assignment_end = claim.release_deadline - self.slot_duration;
            return Err(Reason::Overloaded
                .retry_after(wait.min(assignment_end - now).min(self.slot_duration)));
        }
        match wait.saturating_sub(self.slot_duration) {
            Duration::ZERO => Ok(()),
            // The estimate may be of packages that are much longer than the next ones.
            excess => Err(Reason::Overloaded.retry_after(excess.min(self.slot_duration))),
        }
    }

    pub fn insert(&mut self, claim: Claim) -> EntryId {
        self.record_arrival(&claim);
        let (id, wait_start) = (EntryId(self.next_id), self.time.instant);
        self.next_id += 1;
        let entry = Entry {
            claim,
            phase: Phase::Queued,
            memory: None,
            run_time: Duration::ZERO,
            wait_start,
            protection_end: None,
            group: GroupProgress::default(),
            insertion_instant: wait_start,
            expected_end: None,
            is_deferred: false,
        };
        self.entries.insert(id, entry);
        id
    }

    pub fn set_group_progress(&mut self, id: EntryId, progress: GroupProgress) {
        self.entries.entry(id).and_modify(|entry| entry.group = progress);
    }

    /// Keeps the memory of `id`, which is computed, until it is removed.
    pub fn record_guarantee(&mut self, id: EntryId) {
        self.entries.entry(id).and_modify(|entry| entry.phase = Phase::Guaranteed);
    }

    /// Frees the CPU and the thread of `id`, but not its memory.
    pub fn finish(&mut self, id: EntryId) {
        let entry = self.entries.get_mut(&id).expect("an entry lasts until `remove`");
        entry.phase = Phase::Computed;
        let account = self.accounts.entry(entry.claim.account).or_default();
        account.last_job_time = entry.run_time;
        account.sole_packages.insert(entry.claim.anchor_slot, None);
        self.record_forecast(id, false);
    }

    pub fn remove(&mut self, id: EntryId) {
        self.record_superseded_job(id);
        self.entries.remove(&id);
    }

    /// Starts, pauses, resumes and cancels entries. Call it after each input, and periodically while
    /// an entry waits. Returns whether any phase or deferral changed.
    pub fn schedule(&mut self) -> bool {
        let previous_phases = self.list_phases();
        self.cancel_starved_entries();
        self.limit_unguaranteed_memory();
        self.update_deferrals();
        let mut order: Vec<_> = (self.entries.iter())
            .filter(|(_, entry)| entry.needs_cpu())
            .map(|(&id, entry)| (self.get_rank(entry), id))
            .collect();
        order.sort_unstable();

        let (mut running_count, mut may_start) = (0, true);
        for (position, &(rank, id)) in order.iter().enumerate() {
            let has_cpu = running_count < self.cpu_count && !rank.is_deferred;
            let phase = match self.entries[&id].phase {
                Phase::Running | Phase::Paused if has_cpu => Phase::Running,
                Phase::Running | Phase::Paused => Phase::Paused,
                Phase::Queued => {
                    // A later entry must not take the memory that this one waits for.
                    may_start =
                        may_start && has_cpu && self.acquire_resources(id, &order[position + 1..]);
                    if may_start { Phase::Running } else { Phase::Queued }
                }
                phase => phase,
            };
            self.entries.entry(id).and_modify(|entry| entry.phase = phase);
            running_count += usize::from(phase == Phase::Running);
        }
        self.update_protections();
        self.list_phases() != previous_phases
    }

    pub fn get_phase(&self, id: EntryId) -> Phase {
        self.entries[&id].phase
    }

    /// Returns the core and the phase of each entry.
    pub fn iterate_phases(&self) -> impl Iterator<Item = (CoreIndex, Phase)> {
        self.entries.values().map(|entry| (entry.claim.account.0, entry.phase))
    }

    /// Returns whether some CPU computes no package.
    pub fn has_spare_cpu(&self) -> bool {
        self.entries.values().filter(|entry| entry.phase == Phase::Running).count() < self.cpu_count
    }

    fn list_phases(&self) -> Vec<(Phase, bool)> {
        self.entries.values().map(|entry| (entry.phase, entry.is_deferred)).collect()
    }

    fn get_quantum(&self) -> Duration {
        self.slot_duration / QUANTA_PER_SLOT
    }

    fn cancel_starved_entries(&mut self) {
        let max_wait = self.slot_duration * MAX_WAIT_SLOTS;
        let starved = self.entries.iter().filter(|(_, entry)| {
            entry.needs_cpu()
                && self.time.instant >= entry.wait_start + max_wait
                && !self.is_overdue(entry)
        });
        for id in Vec::from_iter(starved.map(|(&id, _)| id)) {
            self.entries.entry(id).and_modify(Entry::cancel);
        }
    }

    /// Packages that wait for a second signature keep half of the memory, the last computed ones first.
    /// A guarantor that outruns its group would otherwise fill all of it, until its rotation ends.
    fn limit_unguaranteed_memory(&mut self) {
        let computed = self.entries.values_mut().filter(|entry| entry.phase == Phase::Computed);
        let mut computed = Vec::from_iter(computed);
        computed.sort_by_key(|entry| Reverse(entry.wait_start));
        let mut kept_len = 0;
        for entry in computed {
            match kept_len < self.memory.capacity() / 2 {
                true => kept_len += entry.claim.memory_len,
                false => entry.cancel(),
            }
        }
    }

    fn record_arrival(&mut self, claim: &Claim) {
        let create_account = || Account { forecast: self.last_forecast, ..Account::default() };
        let account = self.accounts.entry(claim.account).or_insert_with(create_account);
        account.newest_anchor_slot = account.newest_anchor_slot.max(claim.anchor_slot);
        account.last_arrival_slot = self.time.slot;
        let sole =
            account.sole_packages.entry(claim.anchor_slot).or_insert(Some(claim.package_hash));
        sole.take_if(|hash| *hash != claim.package_hash);
    }

    /// A package does not state its CPU time, so its builder's last and unfinished ones predict it.
    fn estimate_job_time(&self, account: AccountKey) -> Duration {
        (self.entries.values())
            .filter(|entry| entry.claim.account == account && entry.needs_cpu())
            .map(|entry| entry.run_time)
            .fold(self.accounts[&account].last_job_time, Duration::max)
    }

    fn may_precede(&self, entry: &Entry, claim: &Claim) -> bool {
        entry.needs_cpu()
            && !entry.is_deferred
            && !entry.group.is_guaranteed
            && self.time.slot < entry.claim.assignment_end_slot
            && (entry.is_protected() || !entry.is_older_than(claim))
    }

    /// Commits each job that runs while it is fresh, unless it has preempted a committed one. That
    /// one is protected again once the newer has run for a quantum without finishing.
    fn update_protections(&mut self) {
        let quantum = self.get_quantum();
        let running_ids = self.entries.iter().filter(|(_, entry)| entry.phase == Phase::Running);
        for id in Vec::from_iter(running_ids.map(|(&id, _)| id)) {
            let Entry { claim, run_time, protection_end, .. } = self.entries[&id];
            let may_commit = self.is_fresh(&claim) && self.has_capacity_to_commit(&claim);
            let preempted = self.entries.values_mut().find(|entry| {
                entry.phase == Phase::Paused && entry.is_committed() && entry.is_older_than(&claim)
            });
            match preempted {
                Some(entry) if run_time >= quantum => entry.protect(quantum),
                None if may_commit && protection_end.is_none() => {
                    self.entries.entry(id).and_modify(|entry| entry.protect(quantum));
                }
                _ => {}
            }
        }
    }

    /// Returns whether committed jobs would leave a thread and half of the memory, if `claim` became one.
    /// They are never cancelled, so a builder that has used no CPU time could otherwise not start.
    fn has_capacity_to_commit(&self, claim: &Claim) -> bool {
        // A deferred job counts, because it is committed again when its deferral ends.
        let committed = self.entries.values().filter(|entry| {
            entry.is_started()
                && entry.protection_end.is_some()
                && !entry.group.is_guaranteed
                && self.time.slot < entry.claim.assignment_end_slot
        });
        let memory_len: usize = committed.clone().map(|entry| entry.claim.memory_len).sum();
        match committed.count() {
            0 => true,
            count => {
                count < MAX_STARTED_COUNT - 1
                    && memory_len + claim.memory_len <= self.memory.capacity() / 2
            }
        }
    }

    /// Returns whether `claim` has its builder's newest anchor, and can still be on time. The previous
    /// slot counts, because a package sent at its end arrives in the current one.
    fn is_fresh(&self, claim: &Claim) -> bool {
        claim.anchor_slot >= self.accounts[&claim.account].newest_anchor_slot
            && claim.anchor_slot.saturating_add(1) >= self.time.slot
    }

    /// Returns whether `entry` is worth the delay of its builder's newer packages: it lacks only this
    /// signature, or spare CPU time has not sufficed for it. It must be the only one of its anchor slot.
    fn is_overdue(&self, entry: &Entry) -> bool {
        let Claim { account: key, anchor_slot, catch_up_deadline, .. } = entry.claim;
        let account = &self.accounts[&key];
        let remaining_time = match entry.phase {
            // An estimate that rises must not waste what has been computed.
            Phase::Running => Duration::ZERO,
            _ => {
                self.estimate_job_time(key).saturating_sub(entry.run_time)
                    + self.get_quantum() * SCATTER_QUANTA
            }
        };
        let is_passed_over = anchor_slot.saturating_add(1) < self.time.slot
            && account.overload_anchor_slot < Some(anchor_slot);
        (entry.group.is_cosigned || is_passed_over)
            && self.time.instant + remaining_time < catch_up_deadline
            && account.sole_packages.get(&anchor_slot).is_some_and(Option::is_some)
    }

    fn get_rank(&self, entry: &Entry) -> Rank {
        let (claim, quantum) = (&entry.claim, self.get_quantum());
        let recent_run_time = self.accounts[&claim.account].recent_run_time;
        Rank {
            is_deferred: entry.is_deferred,
            is_guaranteed: entry.group.is_guaranteed,
            is_for_earlier_core: self.time.slot >= claim.assignment_end_slot,
            used_quanta: recent_run_time.as_nanos() / quantum.as_nanos(),
            is_preemptible: !entry.is_protected(),
            overdue_anchor_slot: if self.is_overdue(entry) { claim.anchor_slot } else { Slot::MAX },
            anchor_slot: Reverse(claim.anchor_slot),
            package_hash: claim.package_hash,
        }
    }

    /// Returns whether `id` got a thread and memory, after cancelling as many of `later_entries` as
    /// that takes. Committed work for the current core is spared, or builders would undo each other's.
    fn acquire_resources(&mut self, id: EntryId, later_entries: &[(Rank, EntryId)]) -> bool {
        let mut later_entries = later_entries.iter().rev();
        loop {
            let started_count = self.entries.values().filter(|entry| entry.is_started()).count();
            if started_count < MAX_STARTED_COUNT
                && let Some(permit) = self.memory.try_acquire(self.entries[&id].claim.memory_len)
            {
                let end = self.forecast_end(&self.entries[&id]);
                (self.entries.entry(id)).and_modify(|entry| {
                    (entry.memory, entry.expected_end) = (Some(permit), Some(end))
                });
                return true;
            }
            let victim = later_entries.find(|(rank, id)| {
                let entry = &self.entries[id];
                entry.is_started() && (rank.is_for_earlier_core || !entry.is_committed())
            });
            let Some((_, victim)) = victim else {
                return false;
            };
            self.entries.entry(*victim).and_modify(Entry::cancel);
        }
    }
}

impl Entry {
    fn cancel(&mut self) {
        (self.phase, self.memory) = (Phase::Cancelled, None);
    }

    fn protect(&mut self, quantum: Duration) {
        self.protection_end = Some(self.run_time + quantum * PROTECTED_QUANTA);
    }

    fn is_committed(&self) -> bool {
        self.protection_end.is_some() && !self.is_deferred && !self.group.is_guaranteed
    }

    fn is_protected(&self) -> bool {
        self.protection_end.is_some_and(|end| self.run_time < end)
    }

    /// Returns whether `claim` is of the same builder, and has a newer anchor.
    fn is_older_than(&self, claim: &Claim) -> bool {
        self.claim.account == claim.account && self.claim.anchor_slot < claim.anchor_slot
    }

    fn is_started(&self) -> bool {
        matches!(self.phase, Phase::Running | Phase::Paused)
    }

    fn needs_cpu(&self) -> bool {
        self.phase.needs_cpu()
    }
}

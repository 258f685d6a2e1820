//! Checks what validators send and refine against results that were computed without them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use coreguard_client::SignedPackage;
use coreguard_network::{Interceptor, MessageContext};
use coreguard_protocol::{
    Assurance, ChainView, CodeHash, Hash, MAX_CLOCK_SKEW, Public, ReportGuarantee, Schedule,
    ValIndex, WorkPackageHash, WorkReportHash,
    codec::{self, Encode},
    messages::{GroupUpdate, ReportSignature, Status, kind},
};
use coreguard_refine::{BuiltinRefiner, ItemInput, ItemOutput, RefineFailure, Refiner};
use coreguard_runtime::Clock;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Behavior, HostIndex, Rewrite, TestPackage, Violation,
    executor::{MAX_SHORT_JOB_MS, delay_current_job},
    ledger::LedgerHistory,
    samples::MessageSamples,
};

/// The record of one run.
pub struct Observer {
    pub(crate) schedule: Arc<Schedule>,
    state: Mutex<State>,
    pub(crate) ledger: Mutex<LedgerHistory>,
    /// These rewrites outlast the other faults of their hosts.
    pub(crate) ledger_liars: Mutex<BTreeMap<HostIndex, Rewrite>>,
    pub(crate) samples: Mutex<MessageSamples>,
}

#[derive(Default)]
struct State {
    packages: BTreeMap<WorkPackageHash, Arc<TestPackage>>,
    packages_by_report: BTreeMap<WorkReportHash, Arc<TestPackage>>,
    /// The process number of each refine.
    refines: BTreeMap<(HostIndex, WorkPackageHash), Vec<u32>>,
    refine_times: BTreeMap<WorkPackageHash, Duration>,
    signatures: BTreeSet<(HostIndex, WorkPackageHash)>,
    /// The packages of which a guarantee has left a host.
    guaranteed: BTreeSet<WorkPackageHash>,
    /// False while a fault that damaged the shard releases the host from its assurance.
    assurances: BTreeMap<(HostIndex, WorkPackageHash), bool>,
    /// The validator indices that have ever replied with an assurance of each package.
    assurers: BTreeMap<WorkPackageHash, BTreeSet<ValIndex>>,
    /// The packages that a quorum of them had assured before their slot was settled.
    timely_packages: BTreeSet<WorkPackageHash>,
    /// Whether a process has started while more than a third of the wall clocks were behind the
    /// network's time. A quorum can then agree on floors from disks, which are up to a slot old.
    /// A start with no clock behind resets it.
    has_old_floors: bool,
    /// How far earlier outages may have set the validators' time back.
    max_time_lag: Duration,
    /// The start of the outage in progress, which may set it back by its length.
    outage_start: Option<Instant>,
    /// When a fault last damaged each shard.
    damage_times: BTreeMap<(HostIndex, WorkPackageHash), Instant>,
    violations: Vec<Violation>,
    messages: blake3::Hasher,
}

impl Observer {
    pub(crate) fn new(schedule: Arc<Schedule>) -> Self {
        Self {
            schedule,
            state: Mutex::default(),
            ledger: Mutex::default(),
            ledger_liars: Mutex::default(),
            samples: Mutex::default(),
        }
    }

    /// Computes the results of `signed`. Only registered packages may be refined and signed.
    pub fn register(&self, signed: SignedPackage) -> Arc<TestPackage> {
        let (mut state, code) = (self.state.lock(), self.schedule.parameters().code());
        let exporters = state.packages.values().map(Arc::as_ref);
        let package = Arc::new(TestPackage::new(signed, code, exporters));
        state.packages.insert(package.hash(), package.clone());
        state.packages_by_report.insert(package.report.hash(), package.clone());
        package
    }

    /// Makes each refine of `package` take `refine_time` longer in virtual time.
    pub fn set_refine_time(&self, package: &TestPackage, refine_time: Duration) {
        self.state.lock().refine_times.insert(package.hash(), refine_time);
    }

    /// Records `violation`.
    pub fn report(&self, violation: Violation) {
        tracing::error!(%violation);
        self.state.lock().violations.push(violation);
    }

    /// Returns how often `host` refined `package`.
    pub fn count_refines(&self, host: HostIndex, package: &TestPackage) -> usize {
        self.state.lock().refines.get(&(host, package.hash())).map_or(0, Vec::len)
    }

    /// Returns whether a signature of `package` has left `host`.
    pub fn has_signed(&self, host: HostIndex, package: &TestPackage) -> bool {
        self.state.lock().signatures.contains(&(host, package.hash()))
    }

    /// Returns whether a guarantee of `package` has left any host.
    pub fn is_guaranteed(&self, package: &TestPackage) -> bool {
        self.state.lock().guaranteed.contains(&package.hash())
    }

    /// Returns the number of validator indices that have ever replied with an assurance of `package`.
    pub fn count_assurers(&self, package: &TestPackage) -> usize {
        self.state.lock().assurers.get(&package.hash()).map_or(0, BTreeSet::len)
    }

    /// Returns the state after the highest final block.
    pub fn get_ledger_state(&self) -> coreguard_ledger::State {
        self.ledger.lock().state.clone().expect("the first block is final")
    }

    /// Returns the number of reports of which any host has stored a shard.
    pub fn count_stored_entries(&self) -> usize {
        self.ledger.lock().entries.len()
    }

    /// Returns whether the ledger has certified `package`.
    pub fn is_certified(&self, package: &TestPackage) -> bool {
        self.ledger.lock().is_certified(&package.report.hash().0)
    }

    /// Returns whether a quorum had replied with assurances of `package` before its slot was settled.
    pub(crate) fn is_timely(&self, package: &TestPackage) -> bool {
        self.state.lock().timely_packages.contains(&package.hash())
    }

    /// Notes whether more than two thirds of the validators cannot supply the network's time, while the
    /// wall clocks are behind it. `time_lag` is how far a quorum that signs is behind.
    pub(crate) fn record_outage(&self, is_outage: bool, time_lag: Option<Duration>) {
        let mut state = self.state.lock();
        if is_outage {
            state.outage_start.get_or_insert_with(Instant::now);
        } else if let Some(start) = state.outage_start.take() {
            state.max_time_lag += start.elapsed();
        } else if let Some(time_lag) = time_lag {
            state.max_time_lag = state.max_time_lag.min(time_lag);
        }
    }

    pub(crate) fn set_old_floors(&self, has_old_floors: bool) {
        self.state.lock().has_old_floors = has_old_floors;
    }

    /// Returns the packages that `host` has assured since it last lost data.
    pub fn list_assured(&self, host: HostIndex) -> Vec<Arc<TestPackage>> {
        let state = self.state.lock();
        let assured =
            state.assurances.iter().filter(|&(key, &is_binding)| key.0 == host && is_binding);
        assured.filter_map(|((_, hash), _)| state.packages.get(hash).cloned()).collect()
    }

    /// Releases `host` from its assurances, because a fault replaced its disk.
    pub(crate) fn forget_assurances(&self, host: HostIndex) {
        self.state.lock().assurances.retain(|(assurer, _), _| *assurer != host);
    }

    /// Releases `host` from its assurance of `package`, until it signs a new one.
    pub(crate) fn suspend_assurance(&self, host: HostIndex, package: WorkPackageHash) {
        let mut state = self.state.lock();
        state.assurances.insert((host, package), false);
        state.damage_times.insert((host, package), Instant::now());
    }

    pub(crate) fn get_results(&self) -> (Vec<Violation>, blake3::Hash) {
        let state = self.state.lock();
        (state.violations.clone(), state.messages.finalize())
    }
}

/// The interceptor and refiner of one process.
pub(crate) struct Probe {
    pub observer: Arc<Observer>,
    pub host: HostIndex,
    pub validator: ValIndex,
    pub key: Public,
    pub process_number: u32,
    pub uses_bls_key: bool,
    pub is_killed: Arc<AtomicBool>,
    pub clock: Arc<dyn Clock>,
    pub network_clock: Arc<dyn Clock>,
    pub behavior: Arc<Mutex<Behavior>>,
}

impl Probe {
    fn inspect(&self, context: &MessageContext, message: &[u8]) -> Option<()> {
        match (context.kind, context.is_initiator, context.message_index) {
            (kind::SHARE_BUNDLE | kind::SHARE_PACKAGE, false, _) => {
                self.check_signature(codec::decode::<ReportSignature>(message).ok()?.report_hash);
            }
            (kind::UPDATE_GROUP, true, 1..) => match codec::decode(message).ok()? {
                GroupUpdate::Signed(signed) => self.check_signature(signed.report_hash),
                GroupUpdate::Guaranteed(guarantee) => self.record_guarantee(&guarantee),
                GroupUpdate::Computing(_) | GroupUpdate::Deferring => {}
                GroupUpdate::Assured(batch) => {
                    batch.iter().find(|assurance| self.is_own(assurance, context.subject))?;
                    // A retried update repeats an old assurance.
                    let key = (self.host, context.subject?.into());
                    self.observer.state.lock().assurances.entry(key).or_insert(true);
                }
            },
            // The guarantee may be the only message that carries the sender's signature.
            (kind::PUSH_SHARD | kind::RELAY_SHARDS, true, 0)
            | (kind::PUSH_SHARD_EARLY, true, 4) => {
                let guarantee: ReportGuarantee = codec::decode(message).ok()?;
                self.record_signature(guarantee.report.hash());
                self.record_guarantee(&guarantee);
            }
            (kind::SUBMIT_AND_WATCH | kind::SUBMIT_DIRECT | kind::WATCH_PACKAGE, false, _) => {
                if let Status::Guaranteed(guarantee) = codec::decode(message).ok()? {
                    self.record_guarantee(&guarantee);
                }
            }
            // The subject is the package hash, which a forged report can repeat.
            (kind::PUSH_SHARD | kind::PUSH_SHARD_EARLY, false, _)
                if self.is_own(&codec::decode(message).ok()?, context.subject) =>
            {
                self.record_assurance(context.subject?.into())
            }
            (kind::PUSH_SHARDS, false, _) => {
                for (report, _) in codec::decode::<Vec<(_, Assurance)>>(message).ok()? {
                    self.record_assurance(self.find_package(report)?.hash());
                }
            }
            (kind::GET_ASSURANCE, false, _) => {
                self.record_assurance(self.find_package(context.subject?.into())?.hash());
            }
            _ => {}
        }
        Some(())
    }

    /// An outgoing guarantor also forwards the assurance of the new key at its own index.
    fn is_own(&self, assurance: &Assurance, package_hash: Option<Hash>) -> bool {
        let state = self.observer.state.lock();
        let package = package_hash.and_then(|hash| state.packages.get(&hash.into()));
        assurance.validator == self.validator
            && package.is_some_and(|package| {
                let network = self.observer.schedule.network();
                assurance.is_signed_by(
                    network,
                    package.signed.core,
                    package.report.hash(),
                    self.key,
                )
            })
    }

    fn find_package(&self, report: WorkReportHash) -> Option<Arc<TestPackage>> {
        self.observer.state.lock().packages_by_report.get(&report).cloned()
    }

    fn record_guarantee(&self, guarantee: &ReportGuarantee) {
        self.observer.state.lock().guaranteed.insert(guarantee.report.package_spec.hash);
    }

    fn record_assurance(&self, package: WorkPackageHash) {
        let mut state = self.observer.state.lock();
        // The job that verified the shard may have run just before the damage.
        let damage_time = state.damage_times.get(&(self.host, package));
        let is_binding =
            damage_time.is_none_or(|time| time.elapsed() > Duration::from_millis(MAX_SHORT_JOB_MS));
        state.assurances.insert((self.host, package), is_binding);
        state.assurers.entry(package).or_default().insert(self.validator);
        let parameters = self.observer.schedule.parameters();
        let is_timely = state.packages.get(&package).is_some_and(|package| {
            parameters.get_slot(self.network_clock.now())
                < parameters.get_settled_slot(package.signed.anchor_slot)
        });
        if is_timely && state.assurers[&package].len() >= parameters.quorum() {
            state.timely_packages.insert(package);
        }
    }

    /// A package has one correct report, so signing only correct ones implies signing only one.
    fn record_signature(&self, report: WorkReportHash) -> Option<Arc<TestPackage>> {
        let package = self.find_package(report);
        match &package {
            Some(package) => {
                self.observer.state.lock().signatures.insert((self.host, package.hash()));
            }
            None => self.observer.report(Violation::WrongReport { host: self.host, report }),
        }
        package
    }

    fn check_signature(&self, report: WorkReportHash) {
        let Some(package) = self.record_signature(report) else { return };
        let (schedule, signed) = (&self.observer.schedule, &package.signed);
        let window = schedule.parameters().get_signing_window(signed.anchor_slot);
        let is_current = |slot| {
            let index = schedule.get_epoch_at(slot).and_then(|epoch| {
                let group = epoch.get_guarantors(signed.core, slot)?;
                epoch.find_validator(&self.key).filter(|index| group.contains(index))
            });
            window.contains(&slot) && index.is_some()
        };
        // A validator whose wall clock is behind follows its floor, which is within the skew.
        let floor_age = {
            let state = self.observer.state.lock();
            schedule.parameters().slot_duration() * u32::from(state.has_old_floors)
                + state.max_time_lag
                + state.outage_start.map_or(Duration::ZERO, |start| start.elapsed())
        };
        let (wall_time, network_time) = (self.clock.now(), self.network_clock.now());
        let [first_slot, slot] = match wall_time < network_time {
            true => [
                wall_time.max(network_time - MAX_CLOCK_SKEW - floor_age),
                network_time + MAX_CLOCK_SKEW,
            ],
            false => [wall_time; 2],
        }
        .map(|time| schedule.parameters().get_slot(time));
        if !(first_slot.saturating_sub(1)..=slot).any(is_current) {
            let package = package.hash();
            self.observer.report(Violation::NotCurrent { host: self.host, package, slot });
        }
    }
}

impl Interceptor for Probe {
    fn intercept(&self, context: &MessageContext, message: Bytes) -> Option<Bytes> {
        // A cancelled task may run once more, but its socket is already cut off.
        if self.is_killed.load(Ordering::Relaxed) {
            return None;
        }
        let header = (self.clock.now().as_millis(), self.host, context.peer.0, context.kind);
        let content = if is_ticket_stream(context.kind) { &[] } else { &message[..] };
        self.observer.state.lock().messages.update(&header.encode()).update(content);
        self.inspect(context, &message);
        self.observer.samples.lock().insert(context.into(), message.clone());
        let time = self.clock.now().max(self.network_clock.now());
        self.observer.ledger.lock().record_clock(self.validator, time);
        let mut message = message;
        if let Some(rewrite) = self.observer.ledger_liars.lock().get_mut(&self.host) {
            message = rewrite(context, message)?;
        }
        let sent = match &mut self.behavior.lock().rewrite {
            Some(rewrite) => rewrite(context, message.clone())?,
            None => return Some(message),
        };
        if context.kind == kind::CHECK_REPEATED_HASHES && has_false_claim(&message, &sent) {
            let LedgerHistory { forged_reports, omissible_reports, .. } =
                &mut *self.observer.ledger.lock();
            omissible_reports.append(forged_reports);
        }
        Some(sent)
    }

    fn should_intercept_parts(&self, _: &MessageContext) -> bool {
        false
    }
}

/// Returns whether the flags of `sent` have a `true` for a `false` of `original`.
fn has_false_claim(original: &[u8], sent: &[u8]) -> bool {
    let [original, sent] =
        [original, sent].map(|flags| codec::decode::<Vec<bool>>(flags).unwrap_or_default());
    original.len() == sent.len() && original.iter().zip(sent).any(|(was, is)| is && !was)
}

/// Ring proofs are blinded with the system's randomness, so no seed determines their bytes.
fn is_ticket_stream(kind: u8) -> bool {
    use kind::*;
    matches!(
        kind,
        SUBMIT_TICKET
            | FORWARD_TICKET
            | DELEGATE_TICKET
            | FORWARD_ACKNOWLEDGED_TICKET
            | FETCH_TICKETS
    )
}

impl Refiner for Probe {
    fn has_program(&self, code_hash: &CodeHash) -> bool {
        BuiltinRefiner.has_program(code_hash)
    }

    fn refine(&self, input: &ItemInput<'_>) -> Result<ItemOutput, RefineFailure> {
        let (host, package) = (self.host, input.package.hash());
        let (is_committed, is_repeated) = {
            let mut state = self.observer.state.lock();
            let is_committed = state.packages.get(&package).is_some_and(|expected| {
                expected.bundle.imports() == input.imports
                    && expected.signed.extrinsics == input.extrinsics
            });
            delay_current_job(state.refine_times.get(&package).copied().unwrap_or_default());
            let process_numbers = state.refines.entry((host, package)).or_default();
            process_numbers.push(self.process_number);
            (is_committed, process_numbers[0] != self.process_number)
        };
        if !is_committed {
            self.observer.report(Violation::UncommittedInput { host, package });
        }
        let (on_refine, alters_repeated_refines) = {
            let behavior = self.behavior.lock();
            (behavior.on_refine.clone(), behavior.alters_repeated_refines)
        };
        if let Some(on_refine) = on_refine {
            on_refine();
        }
        let mut output = BuiltinRefiner.refine(input)?;
        output.gas_used += u64::from(is_repeated && alters_repeated_refines);
        Ok(output)
    }
}

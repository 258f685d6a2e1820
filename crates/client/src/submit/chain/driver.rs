//! Performs the actions of a [`Pipeline`], and tells it what happens to its packages and cores.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::{replace, take},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use coreguard_protocol::{CoreIndex, RootIdentifier, Slot, VerifiedReceipt, WorkPackageHash};
use coreguard_runtime::Transfer;
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, Aborted, BoxFuture, RemoteHandle, abortable},
    stream::FuturesUnordered,
};
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc, oneshot, watch},
    time::{Instant, sleep},
};

use super::{
    ChainError, Shared,
    cores::{Cores, Demand, Rotation},
    journal::ChainEntry,
    latency::LatencyHistory,
    package::{Computation, Event, PackageTask, Stall},
    pipeline::{Action, Outcome, Pipeline},
};
use crate::{
    Cause, JournalEntry, SubmitError, SubmitOptions, Work, submit::guarantors::PROBE_INTERVAL,
};

/// A block as its builder submitted it.
pub(super) struct Block {
    pub work: Work,
    pub options: SubmitOptions,
    pub demand: Demand,
    /// Its upload, which each of its packages starts again.
    pub transfer: Arc<Transfer>,
    /// The packages that an earlier process issued.
    pub recorded: Vec<ChainEntry>,
    pub confirmation: oneshot::Sender<VerifiedReceipt>,
    pub permit: OwnedSemaphorePermit,
}

struct IssuedPackage {
    core: CoreIndex,
    issue_time: Instant,
    computation: Computation,
    /// Dropping it removes the computation from `Driver::computations`.
    _computation_handle: RemoteHandle<()>,
    abort_handle: AbortHandle,
    is_paused: watch::Sender<bool>,
    result: Option<Result<VerifiedReceipt, SubmitError>>,
}

type Packages = BTreeMap<WorkPackageHash, IssuedPackage>;
type PackageEnd = (u64, WorkPackageHash, Result<Option<VerifiedReceipt>, SubmitError>);

pub(super) struct Driver {
    shared: Arc<Shared>,
    cores: Cores,
    pipeline: Pipeline,
    /// The blocks in flight, oldest first.
    blocks: VecDeque<(Block, Packages)>,
    /// The packages of the last confirmed block, whose computations its child may need.
    confirmed_packages: Packages,
    submissions: FuturesUnordered<BoxFuture<'static, Result<PackageEnd, Aborted>>>,
    /// Polls the computation of each [`IssuedPackage`], also after its submission has ended. Unpolled, it
    /// would keep the downloads, memory and locks that it has claimed.
    computations: FuturesUnordered<BoxFuture<'static, ()>>,
    /// At most one search for another core, with the stall that started it.
    replacements: FuturesUnordered<BoxFuture<'static, (Stall, Option<CoreIndex>)>>,
    /// The cores that have refused a package in this rotation. If all have, the whole network is busy,
    /// and further moves would add to its load.
    refusing_cores: BTreeSet<CoreIndex>,
    /// The cores that have been slow in this rotation. Only a refusal or an outage leads back to one.
    slow_cores: BTreeSet<CoreIndex>,
    latencies: LatencyHistory,
    event_sender: mpsc::UnboundedSender<Event>,
    event_receiver: mpsc::UnboundedReceiver<Event>,
}

impl Driver {
    pub fn new(shared: Arc<Shared>, cores: Cores, pipeline: Pipeline) -> Self {
        let (event_sender, event_receiver) = mpsc::unbounded_channel();
        Self {
            shared,
            cores,
            pipeline,
            blocks: VecDeque::new(),
            confirmed_packages: Packages::new(),
            submissions: FuturesUnordered::new(),
            computations: FuturesUnordered::new(),
            replacements: FuturesUnordered::new(),
            refusing_cores: BTreeSet::new(),
            slow_cores: BTreeSet::new(),
            latencies: LatencyHistory::default(),
            event_sender,
            event_receiver,
        }
    }

    /// Runs until the chain fails.
    pub async fn run(mut self, mut blocks: mpsc::UnboundedReceiver<Block>) {
        let mut rotation = pin!(self.cores.clone().wait_for_rotation());
        let (block_index, error) = loop {
            let window_change = self.shared.window.watch_change();
            if let Err(failure) = self.perform_actions() {
                break failure;
            }
            let admitting_cores = self.select_admitting_cores();
            // A new block comes last, so that it gets the latest core and root.
            tokio::select! {
                biased;
                Some(event) = self.event_receiver.recv() => self.handle_event(event),
                Some(end) = self.submissions.next() => end.into_iter().for_each(|end| self.handle_end(end)),
                Some(()) = self.computations.next() => {}
                Some((stall, core)) = self.replacements.next() => self.handle_replacement(stall, core),
                started = &mut rotation => {
                    self.handle_rotation(started);
                    rotation.set(self.cores.clone().wait_for_rotation());
                }
                // The monitor's probes may time out behind an upload.
                core = admitting_cores.wait_for_replacement(self.pipeline.core()), if !self.shared.window.is_link_busy() => {
                    self.replacements.clear();
                    let blocked_core = self.pipeline.core();
                    self.leave_core(blocked_core, core, None);
                    self.pipeline.handle_outage(blocked_core);
                }
                Some(block) = blocks.recv() => self.add_block(block),
                () = window_change => {}
                () = sleep(PROBE_INTERVAL), if self.shared.window.is_link_busy() => {}
            }
        };
        self.stop_chain(block_index, error).await;
    }

    /// Returns the cores to which the chain may move with its blocks in flight.
    fn select_admitting_cores(&self) -> Cores {
        self.cores.select_admitting(self.blocks.iter().map(|(block, _)| &block.demand))
    }

    fn add_block(&mut self, mut block: Block) {
        let index = self.pipeline.add_block(block.work.find_max_parent_index().is_some());
        let recorded = take(&mut block.recorded);
        self.blocks.push_back((block, Packages::new()));
        for ChainEntry { link, package, .. } in recorded {
            self.start_package(index, package.core, package.anchor_slot, link, true);
        }
    }

    /// An error has the index of the block at which the chain stops.
    fn perform_actions(&mut self) -> Result<(), (u64, SubmitError)> {
        while let (oldest_index, Some(action)) =
            (self.pipeline.oldest_index(), self.pipeline.poll_action())
        {
            match action {
                Action::Issue { block_index, core, link } => {
                    let admitting_core = self.select_admitting_cores().select_core(core);
                    if admitting_core != core {
                        tracing::info!(
                            from = core,
                            to = admitting_core,
                            "a chain leaves a core that does not admit its blocks"
                        );
                        self.pipeline.set_core(admitting_core);
                        continue;
                    }
                    let Block { work, demand, transfer, .. } =
                        &self.blocks[self.get_position(block_index)].0;
                    transfer.set_remaining_len(work.extrinsics_len());
                    // If it needs another core than an ancestor does, it waits for that ancestor.
                    if !transfer.is_admitted()
                        || block_index != oldest_index
                            && !self.cores.select_admitting([demand]).contains(core)
                    {
                        break;
                    }
                    let slot = self.shared.client.get_current_slot();
                    self.start_package(block_index, core, slot, link, false);
                }
                Action::Confirm(hash) => {
                    let (block, mut packages) = self.blocks.pop_front().expect("it was in flight");
                    packages.values().for_each(|package| package.abort_handle.abort());
                    let receipt = take_result(&mut packages, hash).expect("it is certified");
                    if !receipt.guarantee().is_successful() {
                        // Its `PendingBlock` must not resolve before the error is published.
                        self.blocks.push_front((block, packages));
                        return Err((oldest_index, SubmitError::ProgramFailed(receipt.into())));
                    }
                    self.confirmed_packages = packages;
                    drop(block.permit);
                    let _ = block.confirmation.send(receipt);
                }
                Action::Fail(hash) => return Err((oldest_index, self.take_error(hash))),
            }
        }
        let active_hashes = self.pipeline.list_active_packages();
        for (hash, package) in self.blocks.iter().flat_map(|(_, packages)| packages) {
            let is_paused = !active_hashes.contains(hash);
            package.is_paused.send_if_modified(|old| replace(old, is_paused) != is_paused);
        }
        Ok(())
    }

    fn start_package(
        &mut self,
        block_index: u64,
        core: CoreIndex,
        anchor_slot: Slot,
        link: Option<RootIdentifier>,
        is_resumed: bool,
    ) {
        let position = self.get_position(block_index);
        let Block { work, options, transfer, .. } = &self.blocks[position].0;
        let package = self.shared.sign_block(work, core, anchor_slot, link);
        let package_hash = package.hash();
        let entry = ChainEntry {
            block_index,
            link,
            package: JournalEntry { core, anchor_slot, package_hash },
        };
        let (shared, events) = (self.shared.clone(), self.event_sender.clone());
        let (pause_sender, is_paused) = watch::channel(false);
        let task = PackageTask {
            shared,
            events,
            package,
            entry,
            is_resumed,
            is_paused,
            transfer: transfer.clone(),
        };
        let computation = task
            .create_computation(options.report_check.clone(), self.list_parents(position, link));
        let submission = task.run(options.clone(), computation.clone());
        let (submission, abort_handle) =
            abortable(submission.map(move |result| (block_index, package_hash, result)));
        self.submissions.push(submission.boxed());
        let (polling, computation_handle) = computation.clone().map(drop).remote_handle();
        self.computations.push(polling.boxed());
        let issued = IssuedPackage {
            core,
            issue_time: Instant::now(),
            computation,
            _computation_handle: computation_handle,
            abort_handle,
            is_paused: pause_sender,
            result: None,
        };
        self.blocks[position].1.insert(package_hash, issued);
        self.pipeline.add_package(block_index, package_hash, core, link);
    }

    /// Returns the computations of the packages before `position` that `link` may name.
    fn list_parents(&self, position: usize, link: Option<RootIdentifier>) -> Vec<Computation> {
        let parents =
            position.checked_sub(1).map_or(&self.confirmed_packages, |index| &self.blocks[index].1);
        let may_be_named = |hash| match link {
            Some(RootIdentifier::Indirect(parent_hash)) => hash == parent_hash,
            link => link.is_some(),
        };
        let parents = parents.iter().filter(|(hash, _)| may_be_named(**hash));
        parents.map(|(_, parent)| parent.computation.clone()).collect()
    }

    fn handle_end(&mut self, (block_index, hash, result): PackageEnd) {
        let position = self.get_position(block_index);
        let Some((block, packages)) = self.blocks.get_mut(position) else { return };
        let Some(package) = packages.get_mut(&hash) else { return };
        let (core, latency) = (package.core, package.issue_time.elapsed());
        let is_core_specific = result.as_ref().is_err_and(SubmitError::is_core_specific);
        block.demand.refusing_cores.extend(is_core_specific.then_some(core));
        let outcome = match &result {
            Ok(Some(receipt)) => Outcome::Certified(receipt.guarantee().segments_root()),
            Ok(None) => Outcome::Stale,
            Err(_) if is_core_specific && self.cores.may_admit(&block.demand) => Outcome::Stale,
            Err(SubmitError::Unknown { .. }) => Outcome::Refused,
            Err(_) => Outcome::Failed,
        };
        package.result = result.transpose();
        self.pipeline.handle_outcome(block_index, hash, outcome);
        if matches!(outcome, Outcome::Certified(_)) && core == self.pipeline.core() {
            self.handle_latency(core, latency);
        }
    }

    /// The packages in flight stay on a slow core, so leaving it issues no duplicate.
    fn handle_latency(&mut self, core: CoreIndex, latency: Duration) {
        // Only in a pair does one slow member delay every package.
        if self.latencies.add_latency(latency)
            && self.cores.is_pair(core)
            && let Some(other) = self.find_faster_core(core)
        {
            tracing::info!(from = core, to = other, ?latency, "a chain leaves a slow core");
            self.slow_cores.insert(core);
            self.pipeline.set_core(other);
        }
    }

    fn find_faster_core(&self, core: CoreIndex) -> Option<CoreIndex> {
        self.select_admitting_cores()
            .find_other_core(core, &(&self.refusing_cores | &self.slow_cores))
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Computed(hash, root) => self.pipeline.handle_computed(hash, root),
            Event::Guaranteed(hash, root) => self.pipeline.handle_guarantee(hash, root),
            Event::ProgramFailed(hash) => self.pipeline.handle_program_failure(hash),
            Event::Admitted(hash) => self.pipeline.set_refused(hash, false),
            Event::Refused(hash) => self.pipeline.set_refused(hash, true),
            Event::Stalled(stall) => self.handle_stall(stall),
            Event::CosignatureOverdue(hash) => self.handle_missing_cosignature(hash),
        }
    }

    fn handle_stall(&mut self, stall: Stall) {
        // Other packages may be refused for lack of their parents, which another core would lack too.
        if self.get_position(stall.block_index) >= self.blocks.len()
            || stall.is_refused && self.pipeline.find_oldest_package() != Some(stall.hash)
        {
            return;
        }
        self.refusing_cores.extend(stall.is_refused.then_some(stall.core));
        if stall.core != self.pipeline.core() {
            self.pipeline.handle_stall(stall.core, Some(stall.hash));
        } else if self.replacements.is_empty() {
            let excluded_cores = self.refusing_cores.iter().copied().filter(|_| stall.is_refused);
            let search = self
                .select_admitting_cores()
                .select_replacement(stall.core, excluded_cores.collect());
            self.replacements.push(search.map(move |core| (stall, core)).boxed());
        }
    }

    /// Issues the group's unguaranteed blocks again, if another group can take them.
    ///
    /// Only the package `hash` continues beside its replacement. Each of its descendants that won such a
    /// race would invalidate all later packages that name their parents by hash.
    fn handle_missing_cosignature(&mut self, hash: WorkPackageHash) {
        let Some(group) = self.pipeline.find_pending_group(hash) else { return };
        if group == self.pipeline.get_current_group() {
            let Some(other) = self.find_faster_core(group.core) else { return };
            tracing::info!(from = group.core, to = other, "a chain leaves a group that signs late");
            self.slow_cores.insert(group.core);
            self.replacements.clear();
            self.pipeline.set_core(other);
        }
        let abandoned_hashes = self.pipeline.abandon_group(group);
        (self.blocks.iter().flat_map(|(_, packages)| packages))
            .filter(|&(other, _)| *other != hash && abandoned_hashes.contains(other))
            .for_each(|(_, package)| package.abort_handle.abort());
    }

    fn handle_replacement(&mut self, stall: Stall, core: Option<CoreIndex>) {
        if let Some(core) = core {
            self.leave_core(stall.core, core, Some(stall.hash));
        }
    }

    fn leave_core(
        &mut self,
        from: CoreIndex,
        to: CoreIndex,
        stalled_hash: Option<WorkPackageHash>,
    ) {
        tracing::info!(from, to, "a chain moves to another core");
        self.pipeline.set_core(to);
        self.pipeline.handle_stall(from, stalled_hash);
    }

    fn handle_rotation(&mut self, Rotation { signing_cores, blocked_cores }: Rotation) {
        self.refusing_cores.clear();
        self.slow_cores.clear();
        self.pipeline.handle_rotation();
        let cores = self.select_admitting_cores();
        let Some(core) = signing_cores.into_iter().find(|&core| cores.contains(core)) else {
            return;
        };
        self.replacements.clear();
        self.pipeline.set_core(core);
        // The previous group may have refused the last packages, and this one cannot sign them. On a
        // congested link, its probes show nothing.
        if self.shared.window.get_congested_rate().is_none() {
            blocked_cores.into_iter().for_each(|core| self.pipeline.handle_stall(core, None));
        }
    }

    /// Returns the error of the oldest block, whose package `hash` has failed.
    fn take_error(&mut self, hash: WorkPackageHash) -> SubmitError {
        let packages = &mut self.blocks[0].1;
        let is_rejected =
            |package: &IssuedPackage| matches!(package.result, Some(Err(SubmitError::Rejected(_))));
        let are_all_rejected = packages.values().all(is_rejected);
        match take_result(packages, hash).expect_err("it has failed") {
            // Another package of the block may be certified.
            SubmitError::Rejected(refusal) if !are_all_rejected => {
                SubmitError::Unknown { cause: Cause::Refused(refusal), guarantee: None }
            }
            error => error,
        }
    }

    /// Publishes `error`. The pending blocks see it when the driver is dropped.
    async fn stop_chain(&mut self, index: u64, error: SubmitError) {
        let Shared { journal, other_hashes, capacity, failure, .. } = &*self.shared;
        let other_hashes = other_hashes.lock().clone();
        self.submissions.clear();
        if let Some(journal) = journal.as_ref().filter(|_| error.is_final())
            && let Err(error) = journal.remove_rejected(index, other_hashes).await
        {
            tracing::warn!(%error, "cannot remove a rejected block from the journal");
        }
        failure.get_or_init(|| ChainError::from_block(index, error));
        capacity.close();
    }

    /// The position of a confirmed block is beyond those in flight.
    fn get_position(&self, block_index: u64) -> usize {
        block_index.wrapping_sub(self.pipeline.oldest_index()) as usize
    }
}

fn take_result(
    packages: &mut Packages,
    hash: WorkPackageHash,
) -> Result<VerifiedReceipt, SubmitError> {
    packages
        .get_mut(&hash)
        .and_then(|package| package.result.take())
        .expect("the package has ended")
}

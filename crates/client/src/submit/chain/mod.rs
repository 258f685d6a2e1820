//! Submits the blocks of a rollup in a pipeline. `journal/chain-submitter.md` has the reasons.
//!
//! | Module | Duty |
//! |---|---|
//! | `pipeline` | Decides which package to issue and which block to confirm, without I/O |
//! | `driver` | Performs those decisions, and feeds the results back |
//! | `package` | Takes one package to its receipt, and checks its report |
//! | `cores` | Finds a core that admits the blocks, and whose group can sign |
//! | `latency` | Notices that a core has become slow |
//! | `journal` | Records each package before it is sent |
//!
//! A block is issued once the uplink has room for it beside its ancestors, so that its anchor is recent.
//! `journal/flow-control.md` has the reasons.
//!
//! The submitter moves to a fallback core if its group cannot sign, refuses, or adds no second
//! signature to a first one, and issues the blocks in flight again there. It also moves, with new
//! blocks only, if its group has two members and three receipts in a row take much longer than usual.
//! It uses only cores that authorize it, and whose quota allows the blocks in flight.
//! It returns at a later rotation. It anchors a block again if its group still refuses it two slots
//! after its anchor. No block is sent while an ancestor is refused, or its program is known to fail.

mod cores;
mod driver;
mod journal;
mod latency;
mod package;
mod pipeline;

use std::{
    collections::BTreeMap,
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll},
    time::Duration,
};

use coreguard_protocol::{
    CoreIndex, RootIdentifier, SigningKey, Slot, VerifiedReceipt, WorkPackageHash,
};
use coreguard_runtime::TransferWindow;
use futures::{FutureExt, future::OptionFuture};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, mpsc, oneshot},
    time::timeout,
};
use tokio_util::task::AbortOnDropHandle;

pub use self::journal::ChainJournal;
use self::{
    cores::{Cores, Demand},
    driver::{Block, Driver},
    journal::ChainEntry,
    pipeline::{Parent, Pipeline},
};
use super::{SubmitError, SubmitOptions};
use crate::{Client, Error, JournalEntry, SignedPackage, Verdict, Work};

/// Options of a [`ChainSubmitter`].
#[derive(Clone, Debug)]
pub struct ChainOptions {
    /// Other cores that authorize the builder. The chain moves to one while its own core is blocked.
    pub fallback_cores: Vec<CoreIndex>,
    /// The most blocks that are submitted and not yet confirmed, from 1 to 256. The default, 16,
    /// covers a failover with a block every 250 ms.
    pub max_in_flight: usize,
    /// Lets a restarted builder continue with the packages that it has sent.
    pub journal: Option<ChainJournal>,
    /// The index of the first block, such as the rollup's height. It names blocks in the journal.
    pub first_index: u64,
    /// The receipt of the block before the first one, if there is one.
    pub parent: Option<VerifiedReceipt>,
}

impl Default for ChainOptions {
    fn default() -> Self {
        Self {
            fallback_cores: Vec::new(),
            max_in_flight: 16,
            journal: None,
            first_index: 0,
            parent: None,
        }
    }
}

/// Why a block is not confirmed. The chain continues only after `BadParentImport` and `OtherBlock`.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ChainError {
    /// [`ChainOptions::max_in_flight`] is out of range.
    #[error("max_in_flight is {0}, expected 1 to {max}", max = ChainSubmitter::MAX_IN_FLIGHT)]
    BadMaxInFlight(usize),
    /// The block was not submitted, because its parent lacks a segment that it imports.
    #[error(
        "block {block_index} imports segment {segment_index} of its parent, which has \
         {export_count} exports"
    )]
    #[allow(missing_docs)]
    BadParentImport { block_index: u64, segment_index: u16, export_count: u16 },
    /// The block was not submitted, because that could fork the chain. Another block may take the index
    /// once the ledger has proven that each package in the journal has expired.
    #[error(
        "the journal has other content for block {0}, which the ledger has not proven expired, or \
         belongs to another builder key or network"
    )]
    OtherBlock(u64),
    /// The chain has stopped at `block_index`, and all earlier blocks are confirmed. `error` describes
    /// only that block. Later ones get this error too, although they may be certified.
    #[error(
        "the chain stopped at block {block_index}, which {}: {error}",
        describe_replacement(error)
    )]
    #[allow(missing_docs)]
    Failed { block_index: u64, error: Arc<SubmitError> },
    /// The submitter was closed or dropped. The block may be or become certified.
    #[error("the chain submitter was closed before the block was confirmed")]
    Closed,
}

/// Submits each block of a rollup without waiting for its parent, and confirms them in order.
///
/// A block may be issued as several packages, on other cores or with later anchors, and **more than one
/// may be certified**. Identify a block by its content, and not by a package hash.
///
/// ```no_run
/// # use coreguard_client::*;
/// # async fn run(client: Client, key: coreguard_protocol::SigningKey) -> anyhow::Result<()> {
/// let mut chain = ChainSubmitter::start(&client, key, 0, ChainOptions::default()).await?;
/// let first = PackageBuilder::publish("block 0".into()).build()?;
/// let second = PackageBuilder::publish("block 1".into()).import_parent(0).build()?;
/// let first = chain.submit_block(first, SubmitOptions::default()).await?;
/// let second = chain.submit_block(second, SubmitOptions::default()).await?;
/// let receipts = [first.await?, second.await?];
/// # Ok(())
/// # }
/// ```
pub struct ChainSubmitter {
    shared: Arc<Shared>,
    blocks: mpsc::UnboundedSender<Block>,
    next_index: u64,
    parent_export_count: u16,
    /// The journal's entries at the start, by block index. Reading them must not wait for an fsync.
    recorded: BTreeMap<u64, Vec<ChainEntry>>,
    task: AbortOnDropHandle<()>,
}

/// What a submitter shares with its task.
struct Shared {
    client: Client,
    key: SigningKey,
    journal: Option<ChainJournal>,
    /// The journal's packages whose content differs from the block that was submitted at their index.
    other_hashes: Mutex<Vec<WorkPackageHash>>,
    /// Has a permit for each further block in flight, and is closed when the chain fails.
    capacity: Arc<Semaphore>,
    failure: Arc<OnceLock<ChainError>>,
    /// Has the upload of each block in flight.
    window: TransferWindow,
}

/// Resolves to a block's receipt once the block and all its ancestors have one, and their programs have
/// succeeded. Dropping it does not cancel the block.
#[derive(Debug)]
pub struct PendingBlock {
    index: u64,
    receipt: oneshot::Receiver<VerifiedReceipt>,
    failure: Arc<OnceLock<ChainError>>,
}

impl ChainSubmitter {
    /// The limit of [`ChainOptions::max_in_flight`].
    pub const MAX_IN_FLIGHT: usize = 256;

    /// Connects to the guarantors of `core`, and starts a task that runs until the submitter is dropped.
    pub async fn start(
        client: &Client,
        key: SigningKey,
        core: CoreIndex,
        options: ChainOptions,
    ) -> Result<Self, ChainError> {
        let ChainOptions { fallback_cores, max_in_flight, journal, first_index, parent } = options;
        if !(1..=Self::MAX_IN_FLIGHT).contains(&max_in_flight) {
            return Err(ChainError::BadMaxInFlight(max_in_flight));
        }
        let to_error = |error: Error| ChainError::from_block(first_index, error.into());
        let cores = Cores::new(client, key.public(), core, &fallback_cores).map_err(to_error)?;
        let first_core = cores.select_admitting([]).select_first_core().await;
        let parent = parent.as_ref().map(VerifiedReceipt::guarantee);
        let pipeline = Pipeline::new(first_index, parent.map(Parent::from), first_core);
        let read_entries = OptionFuture::from(journal.as_ref().map(ChainJournal::read_entries));
        let recorded = read_entries.await.unwrap_or_default();
        let capacity = Arc::new(Semaphore::new(max_in_flight));
        let (failure, window) = Default::default();
        let other_hashes = Mutex::default();
        let shared = Shared {
            client: client.clone(),
            key,
            journal,
            other_hashes,
            capacity,
            failure,
            window,
        };
        let (shared, (blocks, receiver)) = (Arc::new(shared), mpsc::unbounded_channel());
        let task = tokio::spawn(Driver::new(shared.clone(), cores, pipeline).run(receiver));
        Ok(Self {
            shared,
            blocks,
            next_index: first_index,
            parent_export_count: parent.map_or(0, |guarantee| guarantee.export_count()),
            recorded,
            task: AbortOnDropHandle::new(task),
        })
    }

    /// Returns the index that the next block gets.
    pub fn next_index(&self) -> u64 {
        self.next_index
    }

    /// Sends `work` as the next block. It waits only while `max_in_flight` blocks are unconfirmed, or to
    /// ask the ledger about other content in the journal. It submits nothing if it is cancelled.
    ///
    /// The chain fails if the block's program fails, or if it has no receipt within `options.timeout`.
    /// That time starts again whenever an earlier block's upload advances, or that block is confirmed.
    pub async fn submit_block(
        &mut self,
        work: Work,
        options: SubmitOptions,
    ) -> Result<PendingBlock, ChainError> {
        let Shared { capacity, failure, .. } = &*self.shared;
        let permit = capacity.clone().acquire_owned().await.map_err(|_| get_failure(failure))?;
        let (index, export_count) = (self.next_index, self.parent_export_count);
        if let Some(segment_index) = work.find_max_parent_index().filter(|&max| max >= export_count)
        {
            return Err(ChainError::BadParentImport {
                block_index: index,
                segment_index,
                export_count,
            });
        }
        let (work, recorded) = self.match_journal(work, options.timeout).await?;
        (self.next_index, self.parent_export_count) = (index.wrapping_add(1), work.export_count());
        let (confirmation, receipt) = oneshot::channel();
        let transfer = Arc::new(self.shared.window.add_transfer(work.extrinsics_len()));
        let quota_len = work.get_quota_len(self.shared.client.network());
        let demand = Demand { quota_len, ..Demand::default() };
        let block = Block { work, options, demand, transfer, recorded, confirmation, permit };
        // If the task has ended, `receipt` reports why.
        let _ = self.blocks.send(block);
        Ok(PendingBlock { index, receipt, failure: failure.clone() })
    }

    /// Returns the next block's `work` in its layout, and the journal's entries of that content.
    async fn match_journal(
        &self,
        work: Work,
        lookup_timeout: Duration,
    ) -> Result<(Work, Vec<ChainEntry>), ChainError> {
        let client = &self.shared.client;
        let mut recorded = self.recorded.get(&self.next_index).cloned().unwrap_or_default();
        let is_match = |work: &Work, &ChainEntry { package, link, .. }: &ChainEntry| {
            let signed = self.shared.sign_block(work, package.core, package.anchor_slot, link);
            signed.hash() == package.package_hash
        };
        let has_entry = |work: &Work| recorded.iter().any(|entry| is_match(work, entry));
        let work =
            match recorded.first().and_then(|_| work.find_layout(client.network(), has_entry)) {
                Some(work) => work,
                None => client.select_layout(&work).await,
            };
        // Other content before an entry of `work` had expired when that entry was written.
        let others = recorded.iter().rev().take_while(|entry| !is_match(&work, entry));
        for JournalEntry { core, anchor_slot, package_hash } in
            Vec::from_iter(others.map(|entry| entry.package))
        {
            let verdict = client.fetch_verdict(core, anchor_slot, package_hash).boxed();
            if !matches!(timeout(lookup_timeout, verdict).await, Ok(Ok(Verdict::Expired))) {
                return Err(ChainError::OtherBlock(self.next_index));
            }
        }
        let others = recorded.extract_if(.., |entry| !is_match(&work, entry));
        self.shared.other_hashes.lock().extend(others.map(|entry| entry.package.package_hash));
        Ok((work, recorded))
    }

    /// Stops submitting, and returns once the journal is released. Await the pending blocks first.
    pub async fn close(self) {
        self.task.abort();
        let _ = self.task.await;
        if let Some(journal) = &self.shared.journal {
            journal.close().await;
        }
    }
}

impl Shared {
    fn sign_block(
        &self,
        work: &Work,
        core: CoreIndex,
        anchor_slot: Slot,
        link: Option<RootIdentifier>,
    ) -> SignedPackage {
        let work = link.into_iter().fold(work.clone(), Work::with_parent);
        work.sign(self.client.network(), core, anchor_slot, &self.key)
    }
}

impl PendingBlock {
    /// Returns the block's index.
    pub fn index(&self) -> u64 {
        self.index
    }
}

impl Future for PendingBlock {
    type Output = Result<VerifiedReceipt, ChainError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.receipt.poll_unpin(context).map_err(|_| get_failure(&self.failure))
    }
}

impl ChainError {
    fn from_block(block_index: u64, error: SubmitError) -> Self {
        Self::Failed { block_index, error: Arc::new(error) }
    }
}

fn describe_replacement(error: &SubmitError) -> &'static str {
    match error {
        _ if error.is_final() => "may be replaced",
        SubmitError::ProgramFailed(_) | SubmitError::ReportMismatch(_) => "cannot be replaced",
        _ => "may be replaced only if its packages expire without a receipt",
    }
}

fn get_failure(failure: &OnceLock<ChainError>) -> ChainError {
    failure.get().cloned().unwrap_or(ChainError::Closed)
}

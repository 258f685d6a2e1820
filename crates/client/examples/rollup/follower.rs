//! Rebuilds the rollup from the network's final order, in which the first child of a parent wins.
//!
//! It audits each block, so it trusts no guarantor. A block is the pair of the state that it imports
//! and the state that it exports, so several packages of one block count once.

use std::sync::Arc;

use anyhow::{Result, bail};
use bytes::Bytes;
use coreguard_client::{Client, Error, LedgerFollower, Source};
use coreguard_coding::hash_many;
use coreguard_protocol::{
    Hash, VerifiedBundle, VerifiedGuarantee,
    codec::{self, Decode},
};
use coreguard_refine::{BuiltinRefiner, ReportError};

use super::{
    Args, LEDGER_PROGRAM,
    checkpoint::{Block, Checkpoint},
    state::State,
};

/// The rollup as far as the final order determines it.
pub struct Chain<'a> {
    args: &'a Args,
    client: &'a Client,
    follower: LedgerFollower,
    /// The core's events at the last head that was read.
    head_event_count: u64,
    pub checkpoint: Checkpoint,
}

impl<'a> Chain<'a> {
    /// Fails if a new `checkpoint` can no longer find the first block, before a sequencer makes another.
    pub async fn open(args: &'a Args, client: &'a Client, checkpoint: Checkpoint) -> Result<Self> {
        let follower = client.follow_ledger(checkpoint.get_cursor(args, client)?)?;
        let mut chain = Self { args, client, follower, head_event_count: 0, checkpoint };
        if chain.checkpoint.cursor.is_none() {
            chain.advance_cursor().await?;
        }
        Ok(chain)
    }

    /// Waits until the final order has a child of the present state, and moves to the first one.
    pub async fn apply_next_block(&mut self) -> Result<()> {
        while !self.checkpoint.apply_first_child() {
            self.checkpoint.save(self.args)?;
            self.advance_cursor().await?;
        }
        self.checkpoint.save(self.args)
    }

    /// Returns the state after the next block, or `None` if the ledger's present head has no such block.
    pub async fn find_next_state(&mut self) -> Result<Option<State>> {
        let mut is_head_fresh = false;
        loop {
            if let Some(index) = self.checkpoint.find_first_child() {
                return Ok(Some(self.checkpoint.pending[index].state.clone()));
            } else if self.follower.cursor().get_event_count(self.args.core) < self.head_event_count
            {
                self.advance_cursor().await?;
            } else if is_head_fresh {
                return Ok(None);
            } else {
                (self.head_event_count, is_head_fresh) = (self.fetch_event_count().await, true);
            }
        }
    }

    async fn fetch_event_count(&self) -> u64 {
        loop {
            let slot = self.client.get_current_slot();
            match self.client.fetch_stored_events(self.args.core, 0..1).await {
                Ok(events) => return events.summary.event_count,
                Err(error) => eprintln!("retrying: {error}"),
            }
            self.client.wait_for_slot(slot + 1).await;
        }
    }

    async fn advance_cursor(&mut self) -> Result<()> {
        match self.follower.advance_cursor().await {
            Ok(Some(package)) => {
                let block = self.fetch_block(&package.guarantee).await?;
                self.checkpoint.pending.extend(block);
            }
            Ok(None) => {}
            Err(Error::ExpiredLedgerCursor { .. }) => bail!(
                "block {} may have expired; pass --archive, copy checkpoint.json from a current follower \
                 to --dir, or start a new rollup with an empty --dir and --from-slot {}",
                self.checkpoint.state.height,
                self.client.get_current_slot()
            ),
            Err(error) => return Err(error.into()),
        }
        self.checkpoint.cursor = Some(self.follower.cursor().to_string());
        Ok(())
    }

    /// Returns `None` if the package is no block, has a height that is decided, or has a false report.
    /// It fails only after the package has expired, unless the archive has it.
    async fn fetch_block(&self, guarantee: &VerifiedGuarantee) -> Result<Option<Block>> {
        let (client, state) = (self.client, &self.checkpoint.state);
        if get_height(guarantee).is_none_or(|height| height <= state.height) {
            return Ok(None);
        }
        let (bundle, exports) = loop {
            let slot = client.get_current_slot();
            match audit_block(client, guarantee).await {
                Ok(block) => break block,
                Err(error) if is_false_block(&error) => {
                    eprintln!("skipping a false report: {error}");
                    return Ok(None);
                }
                Err(error) if !client.is_audit_retriable(guarantee, &error) => {
                    return Err(error.into());
                }
                Err(error) => eprintln!("retrying: {error}"),
            }
            client.wait_for_slot(slot + 1).await;
        };
        let child =
            State::decode(&mut &exports[..]).ok().filter(|child| child.issuer == state.issuer);
        Ok(child.map(|state| Block {
            parent_hash: hash_many(&[bundle.imports().as_flattened()])[0],
            state,
            state_root: guarantee.segments_root(),
            package_hash: guarantee.package_hash(),
        }))
    }
}

/// Applies blocks until there are `args.block_count`.
pub async fn run_follower(args: &Args, mut chain: Chain<'_>) -> Result<State> {
    while chain.checkpoint.state.height < args.block_count {
        chain.apply_next_block().await?;
    }
    Ok(chain.checkpoint.state)
}

/// Returns `None` unless the package is one successful run of the rollup's program that imports by
/// root. An audit can refute the root of a package hash only until that package expires.
fn get_height(guarantee: &VerifiedGuarantee) -> Option<u64> {
    let code_hash: Hash = hash_many(&[LEDGER_PROGRAM])[0];
    match &guarantee.report().results[..] {
        [digest] if digest.code_hash.0 == code_hash && guarantee.report().sr_lookup.is_empty() => {
            codec::decode(digest.result.as_ref().ok()?).ok()
        }
        _ => None,
    }
}

/// The report names the ledger program, so a package with an unknown program contradicts it too.
fn is_false_block(error: &Error) -> bool {
    error.is_guarantor_fault()
        || matches!(error, Error::Report(ReportError::Refine(failure)) if failure.is_unknown_program())
}

async fn audit_block(
    client: &Client,
    guarantee: &VerifiedGuarantee,
) -> Result<(VerifiedBundle, Bytes), Error> {
    let audit = client.audit(guarantee, Arc::new(BuiltinRefiner)).await?;
    let indices = Vec::from_iter(0..guarantee.export_count());
    Ok((audit.bundle, client.fetch_segments(guarantee, &indices, Source::Any).await?))
}

//! Rebuilds the rollup from the network's final order, in which the first child of a parent wins.
//!
//! It audits each block, so it trusts no guarantor. A block is the pair of the state that it imports
//! and the state that it exports, so several packages of one block count once.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use coreguard_client::{Client, Error, LedgerFollower, Source};
use coreguard_coding::hash_many;
use coreguard_protocol::{
    Hash, VerifiedBundle, VerifiedGuarantee,
    codec::{self, Decode},
};
use coreguard_refine::{BuiltinRefiner, ReportError};
use tokio::time::{Instant, timeout_at};

use super::{
    Args, LEDGER_PROGRAM,
    checkpoint::{Block, Checkpoint},
    state::State,
};

/// A new follower that has seen a later block waits this long for the first one.
const FIRST_BLOCK_TIMEOUT_SLOTS: u32 = 60;

/// The rollup as far as the final order determines it.
pub struct Chain<'a> {
    args: &'a Args,
    client: &'a Client,
    follower: LedgerFollower,
    pub checkpoint: Checkpoint,
}

impl<'a> Chain<'a> {
    pub fn new(args: &'a Args, client: &'a Client, checkpoint: Checkpoint) -> Result<Self> {
        let follower = client.follow_ledger(checkpoint.get_cursor(client)?)?;
        Ok(Self { args, client, follower, checkpoint })
    }

    /// Waits until the final order has a child of the present state, and moves to the first one.
    pub async fn apply_next_block(&mut self) -> Result<()> {
        let timeout = self.client.parameters().slot_duration() * FIRST_BLOCK_TIMEOUT_SLOTS;
        let mut deadline = None;
        while !self.checkpoint.apply_first_child() {
            self.checkpoint.save(self.args)?;
            let package = if self.checkpoint.state.height == 0
                && !self.checkpoint.pending.is_empty()
            {
                let deadline = *deadline.get_or_insert(Instant::now() + timeout);
                let package = timeout_at(deadline, self.follower.advance_cursor()).await;
                ensure!(
                    Instant::now() < deadline,
                    "block 0 has expired or was never certified; copy checkpoint.json from a current follower to --dir"
                );
                package??
            } else {
                self.follower.advance_cursor().await?
            };
            if let Some(package) = package {
                let block = self.fetch_block(&package.guarantee).await?;
                self.checkpoint.pending.extend(block);
            }
            self.checkpoint.cursor = Some(self.follower.cursor().to_string());
        }
        self.checkpoint.save(self.args)
    }

    /// Returns `None` if the package is no block, has a height that is decided, or has a false report.
    /// It fails only after the package has expired.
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
                Err(error) if client.is_expired(guarantee) => return Err(error.into()),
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

/// Returns `None` unless the package is one successful run of the rollup's program.
fn get_height(guarantee: &VerifiedGuarantee) -> Option<u64> {
    let code_hash: Hash = hash_many(&[LEDGER_PROGRAM])[0];
    match &guarantee.report().results[..] {
        [digest] if digest.code_hash.0 == code_hash => {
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

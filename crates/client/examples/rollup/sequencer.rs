//! Makes at most one block per slot, and resumes after its own crash.
//!
//! Each block has a [`Journal`], which is removed only after the checkpoint has passed the block.
//! A restart therefore resumes the same package, and no block is lost. A block is published twice only
//! if the ledger closes its slot without certifying it.
//!
//! It builds only on the last final block, so several sequencers may run at once, as during a
//! failover. A block therefore takes about two of the ledger's intervals, also if slots are shorter.

use std::{convert::Infallible, fs, path::PathBuf};

use anyhow::{Result, ensure};
use coreguard_client::{
    Client, Error, Journal, PackageBuilder, SubmitError, SubmitOptions, Work, files,
};
use coreguard_coding::Exports;
use coreguard_ledger::{Entry, Event, EventKind};
use coreguard_protocol::{
    SEGMENT_LEN, SegmentTreeRoot, SigningKey, VerifiedGuarantee, codec::Encode, hex::to_hex,
};

use super::{
    Args, LEDGER_PROGRAM,
    checkpoint::encode_segments,
    follower::Chain,
    state::{SignedTransfer, State, Transfer},
};

const TRANSFERS_PER_BLOCK: u64 = 8;

/// Certifies blocks until there are `args.block_count`. The builder's `key` is also the issuer's.
pub async fn run_sequencer(
    args: &Args,
    client: &Client,
    key: &SigningKey,
    mut chain: Chain<'_>,
) -> Result<State> {
    eprintln!("a follower needs --follow {}", to_hex(&key.public()));
    client.wait_for_slot(args.first_slot.get()).await;
    while chain.checkpoint.state.height < args.block_count {
        let final_state = chain.find_next_state().await?;
        let (parent, parent_root) = (&chain.checkpoint.state, chain.checkpoint.state_root);
        let (height, (work, state)) =
            (parent.height, build_block(key, args.seed, parent, parent_root)?);
        let block = SubmittedBlock { args, client, key, height, work, state };
        if let Some(state) = final_state
            && !(state == block.state && block.has_retained_package()?)
        {
            chain.apply_next_block().await?;
            if block.get_path("journal").exists() {
                fs::remove_file(block.get_path("journal"))?;
            }
            continue;
        }
        let mut guarantee = block.submit_block().await?;
        tokio::select! {
            biased;
            result = chain.apply_next_block() => result?,
            Err(error) = block.repeat_uncertified(&mut guarantee) => return Err(error),
        }
        if chain.checkpoint.state != block.state {
            eprintln!("another sequencer's block {height} is earlier in the final order");
        }
        fs::remove_file(block.get_path("journal"))?;
        client.wait_for_slot(guarantee.anchor_slot() + 1).await;
    }
    Ok(chain.checkpoint.state)
}

struct SubmittedBlock<'a> {
    args: &'a Args,
    client: &'a Client,
    key: &'a SigningKey,
    height: u64,
    work: Work,
    /// The state that it must export.
    state: State,
}

impl SubmittedBlock<'_> {
    fn get_path(&self, extension: &str) -> PathBuf {
        self.args.directory.join(format!("block-{}.{extension}", self.height))
    }

    /// Returns whether an earlier run has sent a package whose receipt can still be collected.
    fn has_retained_package(&self) -> Result<bool> {
        let (path, parameters) = (self.get_path("journal"), self.client.parameters());
        let oldest_anchor = parameters.get_oldest_retained_anchor(self.client.get_current_slot());
        Ok(path.exists()
            && Journal::open(path)?
                .list_entries()
                .iter()
                .any(|entry| entry.anchor_slot >= oldest_anchor))
    }

    /// Saves a receipt of the block, and returns its guarantee.
    async fn submit_block(&self) -> Result<VerifiedGuarantee> {
        let Self { args, client, key, height, work, state } = self;
        let journal = Journal::open(self.get_path("journal"))?;
        let receipt = loop {
            let options = SubmitOptions::default();
            match client.submit_resumable(work, key, args.core, &[], &journal, options).await {
                Ok(receipt) => break receipt,
                Err(
                    error @ (SubmitError::Rejected(_)
                    | SubmitError::ReportMismatch(_)
                    | SubmitError::Journal(_)
                    | SubmitError::Client(Error::UnknownCore { .. })),
                ) => return Err(error.into()),
                Err(error) => eprintln!("retrying: {error}"),
            }
            client.wait_for_slot(client.get_current_slot() + 1).await;
        };
        let guarantee = receipt.guarantee();
        ensure!(
            guarantee.segments_root().0 == Exports::new(encode_segments(state).into())?.root(),
            "block {height} exported an unexpected state, with the result {:?}",
            guarantee.format_results()
        );
        files::replace_file(&self.get_path("receipt"), &receipt.to_receipt().to_bytes())?;
        Ok(guarantee.clone())
    }

    /// Replaces the package of `guarantee` whenever its slot closes without its certification. Even one
    /// with a receipt can stay out of the final order.
    async fn repeat_uncertified(&self, guarantee: &mut VerifiedGuarantee) -> Result<Infallible> {
        let (client, cores) = (self.client, [self.args.core]);
        loop {
            let (slot, entry) = (guarantee.anchor_slot(), Entry::from(&*guarantee));
            let settled_slot = client.parameters().get_settled_slot(slot);
            client.wait_for_slot(settled_slot.max(client.get_current_slot() + 1)).await;
            let is_certified =
                |event: &Event| event.entry == entry && event.kind == EventKind::Certified;
            if let Ok([found]) = client.fetch_slot_events(&cores, slot..slot + 1).await.as_deref()
                && found.closed_end > slot
                && !found.events.iter().any(is_certified)
            {
                eprintln!("block {} is not in the final order; submitting it again", self.height);
                Journal::open(self.get_path("journal"))?.remove()?;
                *guarantee = self.submit_block().await?;
            }
        }
    }
}

/// Returns the work of the block after `parent`, and the state that it must export.
pub fn build_block(
    key: &SigningKey,
    seed: u8,
    parent: &State,
    parent_root: Option<SegmentTreeRoot>,
) -> Result<(Work, State)> {
    let (transfers, mut state) = (generate_transfers(key, seed, parent), parent.clone());
    state.apply_block(&transfers);
    let count_segments = |state| encode_segments(state).len() / SEGMENT_LEN;
    let builder = PackageBuilder::pvm(LEDGER_PROGRAM.into())
        .extrinsic(transfers.encode().into())
        .export_count(count_segments(&state));
    let builder = match parent_root {
        None => builder.payload(&parent.issuer),
        Some(root) => (0..count_segments(parent) as u16)
            .fold(builder, |builder, index| builder.import(root, index)),
    };
    Ok((builder.build()?, state))
}

/// Simulates 256 users: the issuer pays one of them, who pays half of that to the next, and so on.
///
/// A restart must repeat the same work. A sequencer that takes transfers from real users therefore
/// saves each block's transfers before it submits them.
fn generate_transfers(issuer_key: &SigningKey, seed: u8, state: &State) -> Vec<SignedTransfer> {
    let user_keys = Vec::from_iter((0..TRANSFERS_PER_BLOCK).map(|index| {
        SigningKey::new([((state.height * TRANSFERS_PER_BLOCK + index) % 256) as u8 ^ seed; 32])
    }));
    let sender_keys = [issuer_key].into_iter().chain(&user_keys);
    let transfers = sender_keys.zip(&user_keys).enumerate().map(|(index, (key, recipient_key))| {
        let (sender, recipient) = (*key.public().as_ref(), *recipient_key.public().as_ref());
        let nonce = state.get_account(&sender).nonce;
        let transfer = Transfer { sender, recipient, amount: 1_024 >> index, nonce };
        SignedTransfer { signature: key.sign(&state.encode_message(&transfer)).into(), transfer }
    });
    transfers.collect()
}

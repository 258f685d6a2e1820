//! Rebuilds the ledger from the validators. It audits each block, so it trusts no guarantor.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Result, ensure};
use bytes::Bytes;
use coreguard_client::{Client, Cursor, Error, PackageFilter, Source};
use coreguard_coding::hash_many;
use coreguard_protocol::{
    Hash, Public, VerifiedBundle, VerifiedGuarantee,
    codec::{self, Decode},
};
use coreguard_refine::BuiltinRefiner;

use super::{
    Args, LEDGER_PROGRAM,
    checkpoint::{Checkpoint, encode_segments},
    state::State,
};

/// Applies the blocks of `sequencer` until there are `args.block_count`.
pub async fn run_follower(args: &Args, client: &Client, sequencer: Public) -> Result<State> {
    let mut checkpoint = Checkpoint::load(args, client, sequencer)?;
    let filter = PackageFilter { cores: [args.core].into(), builder: Some(sequencer) };
    let mut follower = client.follow(match &checkpoint.cursor {
        Some(text) => text.parse()?,
        None => Cursor::new(client.network(), filter, 0),
    })?;
    let code_hash = hash_many(&[LEDGER_PROGRAM])[0];
    // Blocks that arrived before their parents, by the height that they output.
    let mut pending = BTreeMap::new();
    while checkpoint.state.height < args.block_count {
        if let Some(guarantee) = pending.remove(&(checkpoint.state.height + 1)) {
            let state = fetch_state(client, &guarantee, &checkpoint.state).await?;
            checkpoint.append_block(&guarantee, state);
        } else if let Some(guarantee) = follower.advance_cursor().await?
            && let Some(height) = get_height(&guarantee, code_hash)
            && height > checkpoint.state.height
        {
            pending.entry(height).or_insert(guarantee);
        }
        // The sequencer anchors no block before its parent.
        if let Some((&height, guarantee)) = pending.first_key_value() {
            ensure!(
                height == checkpoint.state.height + 1
                    || follower.cursor().get_first_open_slot() <= guarantee.anchor_slot(),
                "block {} has expired or was never certified; copy checkpoint.json from a current follower to --dir",
                checkpoint.state.height
            );
        }
        // `pending` is not saved, so a restart must list its blocks again.
        if pending.is_empty() {
            checkpoint.cursor = Some(follower.cursor().to_string());
        }
        checkpoint.save(args)?;
    }
    Ok(checkpoint.state)
}

/// Returns `None` unless the package is one successful run of the program `code_hash`.
fn get_height(guarantee: &VerifiedGuarantee, code_hash: Hash) -> Option<u64> {
    match &guarantee.report().results[..] {
        [digest] if digest.code_hash.0 == code_hash => {
            codec::decode(digest.result.as_ref().ok()?).ok()
        }
        _ => None,
    }
}

/// Returns the state after the block of `guarantee`, which must have imported `parent`.
async fn fetch_state(
    client: &Client,
    guarantee: &VerifiedGuarantee,
    parent: &State,
) -> Result<State> {
    let (bundle, exports) = loop {
        let slot = client.get_current_slot();
        let is_expired = guarantee.is_expired(client.parameters(), slot);
        match audit_block(client, guarantee).await {
            Ok(block) => break block,
            Err(error) if error.is_guarantor_fault() || is_expired => return Err(error.into()),
            Err(error) => eprintln!("retrying: {error}"),
        }
        client.wait_for_slot(slot + 1).await;
    };
    let state = State::decode(&mut &exports[..])?;
    ensure!(
        bundle.imports().as_flattened() == encode_segments(parent) && state.issuer == parent.issuer,
        "the sequencer has forked the ledger: block {} has another parent",
        parent.height
    );
    Ok(state)
}

async fn audit_block(
    client: &Client,
    guarantee: &VerifiedGuarantee,
) -> Result<(VerifiedBundle, Bytes), Error> {
    let audit = client.audit(guarantee, Arc::new(BuiltinRefiner)).await?;
    let indices = Vec::from_iter(0..guarantee.export_count());
    Ok((audit.bundle, client.fetch_segments(guarantee, &indices, Source::Any).await?))
}

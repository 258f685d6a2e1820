//! Rebuilds the ledger from the validators. It audits each block, so it trusts no guarantor.

use std::{collections::VecDeque, sync::Arc};

use anyhow::{Result, ensure};
use bytes::Bytes;
use coreguard_client::{Client, Cursor, Error, PackageFilter, Source};
use coreguard_coding::hash_many;
use coreguard_protocol::{
    Hash, Public, VerifiedBundle, VerifiedGuarantee,
    codec::{self, Decode},
};
use coreguard_refine::{BuiltinRefiner, ReportError};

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
    // Unaudited reports, sorted by the height that they output. Guarantors can invent any of them,
    // so a height may have several.
    let mut pending = VecDeque::<(u64, VerifiedGuarantee)>::new();
    while checkpoint.state.height < args.block_count {
        let (next_height, open_slot) =
            (checkpoint.state.height + 1, follower.cursor().get_first_open_slot());
        if let Some((_, guarantee)) = pending.pop_front_if(|(height, _)| *height == next_height) {
            if let Some((bundle, exports)) = fetch_block(client, &guarantee).await? {
                let state = decode_state(&bundle, &exports, &checkpoint.state)?;
                checkpoint.append_block(&guarantee, state);
                pending.retain(|(height, _)| *height > next_height);
            }
        } else if let Some((_, guarantee)) =
            pending.pop_front_if(|(_, guarantee)| guarantee.anchor_slot() < open_slot)
        {
            // The sequencer anchors no block before its parent.
            ensure!(
                matches!(fetch_block(client, &guarantee).await, Ok(None)),
                "block {} has expired or was never certified; copy checkpoint.json from a current follower to --dir",
                checkpoint.state.height
            );
        } else if let Some(guarantee) = follower.advance_cursor().await?
            && let Some(height) = get_height(&guarantee, code_hash)
            && height >= next_height
        {
            let index = pending.partition_point(|(other, _)| *other <= height);
            pending.insert(index, (height, guarantee));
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

/// Returns the bundle and the exports of a block, or `None` if its report is false. It fails only
/// after the block has expired.
async fn fetch_block(
    client: &Client,
    guarantee: &VerifiedGuarantee,
) -> Result<Option<(VerifiedBundle, Bytes)>, Error> {
    loop {
        let slot = client.get_current_slot();
        let is_expired = guarantee.is_expired(client.parameters(), slot);
        match audit_block(client, guarantee).await {
            Ok(block) => return Ok(Some(block)),
            Err(error) if is_false_block(&error) => {
                eprintln!("skipping a false report: {error}");
                return Ok(None);
            }
            Err(error) if is_expired => return Err(error),
            Err(error) => eprintln!("retrying: {error}"),
        }
        client.wait_for_slot(slot + 1).await;
    }
}

/// The report names the ledger program, so a package with an unknown program contradicts it too.
fn is_false_block(error: &Error) -> bool {
    error.is_guarantor_fault()
        || matches!(error, Error::Report(ReportError::Refine(failure)) if failure.is_unknown_program())
}

/// Returns the state after a block, which must have imported `parent`.
fn decode_state(bundle: &VerifiedBundle, exports: &[u8], parent: &State) -> Result<State> {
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

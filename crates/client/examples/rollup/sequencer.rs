//! Makes one block per slot, and resumes after its own crash.
//!
//! Each block has a [`Journal`], which is removed only after the checkpoint has passed the block.
//! A restart therefore resumes the same package, and no block is lost or published twice.

use anyhow::{Result, ensure};
use coreguard_client::{
    Client, Error, Journal, PackageBuilder, SubmitError, SubmitOptions, Work, files,
};
use coreguard_coding::Exports;
use coreguard_protocol::{SEGMENT_LEN, SegmentTreeRoot, SigningKey, codec::Encode, hex::to_hex};

use super::{
    Args, LEDGER_PROGRAM,
    checkpoint::{Checkpoint, encode_segments},
    state::{SignedTransfer, State, Transfer},
};

const TRANSFERS_PER_BLOCK: u64 = 8;

/// Certifies blocks until there are `args.block_count`. The builder's `key` is also the issuer's.
pub async fn run_sequencer(args: &Args, client: &Client, key: &SigningKey) -> Result<State> {
    let mut checkpoint = Checkpoint::load(args, client, key.public())?;
    eprintln!("a follower needs --follow {}", to_hex(&key.public()));
    while checkpoint.state.height < args.block_count {
        let height = checkpoint.state.height;
        let (work, state) = build_block(key, &checkpoint.state, checkpoint.state_root)?;
        let journal = Journal::open(args.directory.join(format!("block-{height}.journal")))?;
        let receipt = loop {
            let options = SubmitOptions::default();
            match client.submit_resumable(&work, key, args.core, &[], &journal, options).await {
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
            guarantee.segments_root().0 == Exports::new(encode_segments(&state).into())?.root(),
            "block {height} exported an unexpected state, with the result {:?}",
            guarantee.format_results()
        );
        let receipt_path = args.directory.join(format!("block-{height}.receipt"));
        files::replace_file(&receipt_path, &receipt.to_receipt().to_bytes())?;
        checkpoint.append_block(guarantee, state);
        checkpoint.save(args)?;
        journal.remove()?;
        client.wait_for_slot(guarantee.anchor_slot() + 1).await;
    }
    Ok(checkpoint.state)
}

/// Returns the work of the block after `parent`, and the state that it must export.
pub fn build_block(
    key: &SigningKey,
    parent: &State,
    parent_root: Option<SegmentTreeRoot>,
) -> Result<(Work, State)> {
    let (transfers, mut state) = (generate_transfers(key, parent), parent.clone());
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
fn generate_transfers(issuer_key: &SigningKey, state: &State) -> Vec<SignedTransfer> {
    let user_keys = Vec::from_iter((0..TRANSFERS_PER_BLOCK).map(|index| {
        SigningKey::new([((state.height * TRANSFERS_PER_BLOCK + index) % 256) as u8; 32])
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

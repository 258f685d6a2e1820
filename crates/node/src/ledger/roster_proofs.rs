//! Keeps the earlier heads that prove the replacements of validators.
//!
//! A head proves its records to anyone who knows more than a third of its signers. Before the voters
//! differ so much from an earlier roster that this ends, the last head is stored. Such heads lead a
//! client or a validator from any roster of this validator's term to the present one.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_ledger::{CertifiedHeader, KeyAnnouncement, ReadAnswer, ReadReply};
use coreguard_protocol::{
    ChainView, EpochIndex, PeerId, Reason, Schedule,
    codec::{self, Decode, Encode},
};
use coreguard_runtime::{Pool, run_blocking};

use super::{Ledger, reads::ServedHead};
use crate::custody::load_state;

const STATE_NAME: &str = "roster-proofs";

#[derive(Clone, Encode, Decode)]
pub(super) struct RosterProof {
    head: CertifiedHeader,
    keys: Vec<KeyAnnouncement>,
    /// The `voter_epoch` of the next head.
    next_epoch: EpochIndex,
}

/// Returns the reply to `Request::GetRosterProof(known_epoch)`, from the latest of `proofs` that fits.
fn find_proof(
    proofs: &[RosterProof],
    schedule: &Schedule,
    known_epoch: EpochIndex,
) -> Option<ReadReply> {
    let known = schedule.get_epoch(known_epoch)?;
    let has_known_signers = |RosterProof { head, .. }: &&RosterProof| {
        schedule.get_epoch(head.header.voter_epoch).is_some_and(|voters| {
            let signers =
                head.signatures.iterate_signers().map(|index| voters.get_validator(index));
            signers.filter(|signer| known.find_validator(&signer.ed25519).is_some()).count()
                >= schedule.parameters().confirmation_threshold()
        })
    };
    let mut later = proofs.iter().rev().take_while(|proof| proof.next_epoch > known_epoch);
    let RosterProof { head, keys, .. } = later.find(has_known_signers)?;
    let suffix =
        schedule.get_chain_suffix(head.header.voter_epoch..head.header.schedule_end_epoch)?;
    Some(ReadReply { head: head.clone(), answer: ReadAnswer::Schedule(keys.clone(), suffix) })
}

/// Returns whether each quorum of `voter_epoch` includes more than a third of `known_epoch`.
fn has_known_quorums(
    schedule: &Schedule,
    known_epoch: EpochIndex,
    voter_epoch: EpochIndex,
) -> bool {
    let [known, voters] = [known_epoch, voter_epoch].map(|epoch| schedule.get_latest_epoch(epoch));
    let validators = voters.roster().validators.iter();
    let new_count =
        validators.filter(|voter| known.find_validator(&voter.ed25519).is_none()).count();
    new_count + schedule.parameters().confirmation_threshold() <= schedule.parameters().quorum()
}

impl Ledger {
    pub(super) async fn encode_roster_proof(
        self: &Arc<Self>,
        peer: PeerId,
        known_epoch: EpochIndex,
    ) -> Result<Bytes, Reason> {
        let encode = move |this: &Self| {
            let proofs = this.roster_proofs.lock().clone();
            let reply = find_proof(&proofs, &this.handles.peers.chain.schedule, known_epoch)?;
            Some(codec::encode(&reply))
        };
        self.run_encoder(peer, || None, encode).await
    }

    pub(super) async fn store_roster_proofs(self: Arc<Self>) {
        let (schedule, mut heads) = (&self.handles.peers.chain.schedule, self.reads.subscribe());
        let files = self.handles.files.clone();
        let load = move || load_state(&files, STATE_NAME).unwrap_or_default();
        let mut proofs: Vec<RosterProof> = run_blocking(Pool::Short, load).await;
        *self.roster_proofs.lock() = proofs[..].into();
        let (mut saved_count, mut last_head) = (proofs.len(), None::<Arc<ServedHead>>);
        while heads.changed().await.is_ok() {
            let Some(head) = heads.borrow_and_update().clone() else { continue };
            let next_epoch = head.certified.header.voter_epoch;
            let is_earlier =
                |last: &Arc<ServedHead>| last.certified.header.voter_epoch < next_epoch;
            let Some(last) = last_head.replace(head).filter(is_earlier) else { continue };
            let known_epoch = proofs.last().map_or(0, |proof| proof.next_epoch);
            if !has_known_quorums(schedule, known_epoch, next_epoch) {
                let (head, keys) = (last.certified.clone(), (last.keys)());
                proofs.push(RosterProof { head, keys, next_epoch });
                *self.roster_proofs.lock() = proofs[..].into();
            }
            if saved_count < proofs.len() {
                let (files, value) = (self.handles.files.clone(), codec::encode(&proofs));
                match run_blocking(Pool::Short, move || files.write_state(STATE_NAME, &value)).await
                {
                    Ok(()) => saved_count = proofs.len(),
                    Err(error) => tracing::warn!(%error, "cannot save the proof of a replacement"),
                }
            }
        }
    }
}

//! Collects finality proofs.

use coreguard_ledger::{
    Certification, Entry, FinalityProof, Header, ReadAnswer, ReadQuery, ReadReply, VerifiedFinality,
};
use coreguard_protocol::{Epoch, PeerDetails, VerifiedGuarantee};
use coreguard_runtime::{Pool, run_blocking};

use super::{
    events::DECISION_SAMPLE_SIZE,
    request::{CATCH_UP_WAIT, Failure},
};
use crate::{Client, Error};

/// A head whose voters have not all signed with BLS keys has 66 more bytes for each of the others.
/// This many later heads are tried for a shorter proof.
const MAX_COMPACTION_COUNT: usize = 3;

impl Client {
    /// Returns the proof that the ledger has certified the report of `guarantee`. It waits for that
    /// for as long as the report is retained, also through a halt.
    pub async fn wait_for_finality_proof(
        &self,
        guarantee: &VerifiedGuarantee,
    ) -> Result<FinalityProof, Error> {
        let (reader, unconfirmed) = self.select_certification_reader().await?;
        let proof = reader.wait_for_entry_proof(guarantee.into()).await;
        proof.map_err(|error| unconfirmed.unwrap_or(error))
    }

    pub(super) async fn wait_for_entry_proof(&self, entry: Entry) -> Result<FinalityProof, Error> {
        let mut compaction_count = 0;
        loop {
            let head = self.fetch_ledger_head().await?;
            match self.fetch_finality_proof(entry).await? {
                Some(proof)
                    if proof.is_compact()
                        || compaction_count == MAX_COMPACTION_COUNT
                        || !self.is_head_recent(&head) =>
                {
                    return Ok(proof);
                }
                Some(_) => compaction_count += 1,
                None if entry.anchor_slot < head.retained_start && self.archive.is_some() => {
                    return Box::pin(self.read_archived_proof(entry)).await;
                }
                None if entry.anchor_slot < head.retained_start => {
                    let expiry_slot = self.parameters().get_expiry_slot(entry.anchor_slot);
                    let package = entry.package_hash.into();
                    return Err(coreguard_recovery::Error::Expired { package, expiry_slot }.into());
                }
                None => {}
            }
            let next_head = self.wait_for_ledger_head(head.get_position());
            // In a halt, other validators may have a proof that the sample has withheld.
            let _ = tokio::time::timeout(2 * self.get_max_head_age(), next_head).await;
        }
    }

    /// Returns whether the present validators prove the event of `proof` too, which the retired keys of
    /// its voters could have forged. It is `None` if its anchor slot's events are no longer kept.
    ///
    /// A late decision can be withheld, so `false` does not prove a forgery.
    pub async fn confirm_finality(&self, proof: &VerifiedFinality) -> Result<Option<bool>, Error> {
        let (entry, mut head) = (proof.event.entry, self.fetch_ledger_head().await?);
        let catch_up = async {
            while head.height < proof.event.height {
                head = self.wait_for_ledger_head(head.get_position()).await;
            }
        };
        let _ = tokio::time::timeout(2 * self.get_max_head_age(), catch_up).await;
        if entry.anchor_slot < head.history_start {
            return Ok(None);
        }
        let slots = entry.anchor_slot..entry.anchor_slot.saturating_add(1);
        Ok(Some(
            self.fetch_slot_events(&[entry.core], slots).await?[0].events.contains(&proof.event),
        ))
    }

    /// Returns `None` if a sample of validators has no proof.
    async fn fetch_finality_proof(&self, entry: Entry) -> Result<Option<FinalityProof>, Error> {
        let present = &self.fetch_present_epoch().await?;
        let request =
            |peer: PeerDetails| async move { self.request_proof(present, &peer, entry).await };
        let is_enough = |proofs: &[Option<FinalityProof>]| {
            proofs.len() >= DECISION_SAMPLE_SIZE || proofs.iter().any(Option::is_some)
        };
        Ok(self.ask_sample(present, request, is_enough).await?.into_iter().flatten().next())
    }

    async fn request_proof(
        &self,
        present: &Epoch,
        peer: &PeerDetails,
        entry: Entry,
    ) -> Result<Option<FinalityProof>, Failure> {
        let (bounds, query) =
            ((self.ledger.get_position(), CATCH_UP_WAIT), ReadQuery::Decisions(vec![entry]));
        let ReadReply { head, answer } =
            self.request_trusted_reply(present, peer, bounds, &query).await?;
        let ReadAnswer::Decisions(mut events) = answer else { return Err(Failure::Refused) };
        let Some(event) = events.pop() else { return Ok(None) };
        let Header { voter_epoch, .. } = head.header;
        let bounds = (head.header.get_position(), CATCH_UP_WAIT);
        let ReadAnswer::Keys(keys) =
            self.request_reply(peer, bounds, &ReadQuery::Keys).await?.answer
        else {
            return Err(Failure::Refused);
        };
        let schedule = self.schedule.clone();
        let verify = move || {
            let records = schedule.get_excerpt(&[voter_epoch]);
            let proof =
                FinalityProof { certification: Certification { head, event }, keys, records };
            let is_valid =
                proof.verify(&schedule).is_ok_and(|verified| verified.event.entry == entry);
            is_valid.then_some(Some(proof)).ok_or(Failure::Refused)
        };
        run_blocking(Pool::Short, verify).await
    }
}

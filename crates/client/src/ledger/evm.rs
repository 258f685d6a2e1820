//! Collects what a contract takes. It counts only BLS signatures, which the ledger's first block and
//! those of a faulty leader may lack.

use coreguard_ledger::{
    CertifiedHeader, Entry, EvmVoters, FinalityProof, ReadAnswer, ReadQuery, ReadReply, VoterKeys,
};
use coreguard_protocol::{ChainView, Epoch, PeerDetails};
use coreguard_runtime::{Pool, run_blocking};

use super::request::{CATCH_UP_WAIT, Failure};
use crate::{Client, Error};

impl Client {
    /// As [`Self::wait_for_finality_proof`], and also returns the argument of the contract's
    /// `verifyProof`.
    pub async fn wait_for_evm_proof(
        &self,
        entry: Entry,
    ) -> Result<(FinalityProof, Vec<u8>), Error> {
        let (reader, unconfirmed) = self.select_certification_reader().await?;
        reader.wait_for_bls_proof(entry).await.map_err(|error| unconfirmed.unwrap_or(error))
    }

    async fn wait_for_bls_proof(&self, entry: Entry) -> Result<(FinalityProof, Vec<u8>), Error> {
        loop {
            let min_position = self.fetch_ledger_head().await?.get_position();
            let mut proof = self.wait_for_entry_proof(entry).await?;
            let get_position =
                |proof: &FinalityProof| proof.certification.head.header.get_position();
            if self.has_archive() && get_position(&proof) < min_position {
                match Box::pin(self.prove_archived_entry(entry)).await {
                    Err(error) if error.is_archive_fault() => {
                        tracing::warn!(%error, "using the archived head, whose voters may be replaced");
                    }
                    result => proof = result?,
                }
            }
            let head = &proof.certification.head;
            if self.has_bls_quorum(head)
                && let Some(encoded) = proof.certification.encode_for_evm()
            {
                return Ok((proof, encoded));
            }
            // Only a later head of the validators can have more signatures.
            if get_position(&proof) < min_position {
                let expiry_slot = self.parameters().get_expiry_slot(entry.anchor_slot);
                let package = entry.package_hash.into();
                return Err(coreguard_recovery::Error::Expired { package, expiry_slot }.into());
            }
            let position = self.ledger.get_position().max(head.header.get_position());
            self.wait_for_ledger_head(position).await;
        }
    }

    /// Returns a head with the voters of the next block, once a quorum of those has signed it.
    pub async fn wait_for_evm_voters(&self) -> Result<(CertifiedHeader, EvmVoters), Error> {
        loop {
            self.fetch_ledger_head().await?;
            let present = &self.fetch_present_epoch().await?;
            let request =
                |peer: PeerDetails| async move { self.request_voters(present, &peer).await };
            let (head, keys) = self.ask_sample(present, request, |_| true).await?.remove(0);
            if self.has_bls_quorum(&head) && keys.voters().hash() == head.header.next_voters_hash {
                return Ok((head, keys.export_for_evm(&self.network().id())));
            }
            // The roster changes after this head, or the validator has withheld a key.
            self.prefer_random_peer(present);
            self.wait_for_ledger_head(head.header.get_position()).await;
        }
    }

    fn has_bls_quorum(&self, head: &CertifiedHeader) -> bool {
        head.iterate_bls_signers().count() >= self.parameters().quorum()
    }

    /// Returns the head of `peer`, with keys that verify it.
    async fn request_voters(
        &self,
        present: &Epoch,
        peer: &PeerDetails,
    ) -> Result<(CertifiedHeader, VoterKeys), Failure> {
        let bounds = (self.ledger.get_position(), CATCH_UP_WAIT);
        let ReadReply { head, answer } =
            self.request_trusted_reply(present, peer, bounds, &ReadQuery::Keys).await?;
        let ReadAnswer::Keys(announcements) = answer else { return Err(Failure::Refused) };
        let roster = self.schedule.get_latest_epoch(head.header.voter_epoch).roster().clone();
        let network_id = self.network().id();
        let verify = move || {
            let keys = VoterKeys::new(roster, None).replace_keys(&network_id, &announcements)?;
            head.verify(&network_id, keys.voters()).map(|()| (head, keys))
        };
        run_blocking(Pool::Short, verify).await.map_err(|_| Failure::Refused)
    }
}

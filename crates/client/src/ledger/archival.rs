//! The proofs that an archive keeps: one for each event, with a signed head.

use std::{ops::Range, sync::Arc};

use coreguard_ledger::{
    CertifiedHeader, CoreEvents, KeyAnnouncement, RangeAnswer, RangeQuery, RangeStart, ReadAnswer,
    ReadQuery, ReadReply, VoterKeys,
};
use coreguard_protocol::{ChainView, CoreIndex, PeerDetails, Slot};
use coreguard_runtime::{Pool, run_blocking};

use super::request::{CATCH_UP_WAIT, Failure};
use crate::{Client, Error};

/// Consecutive events, each with its own proof against one head.
pub(crate) struct ProvenEvents {
    pub page: CoreEvents,
    pub head: CertifiedHeader,
    /// They verify `head`.
    pub keys: Arc<VoterKeys>,
    pub proofs: Vec<RangeAnswer>,
}

impl Client {
    /// Returns the events of `core` at `indices`, which has from one to `MAX_READ_RANGES`. It fails with
    /// [`Error::LedgerUnavailable`] if no validator of a large sample stores them all.
    pub(crate) async fn fetch_event_proofs(
        &self,
        core: CoreIndex,
        indices: Range<u64>,
    ) -> Result<ProvenEvents, Error> {
        let queries = Vec::from_iter(indices.clone().map(|index| RangeQuery {
            core,
            start: RangeStart::Index(index),
            end_slot: Slot::MAX,
            max_count: 1,
        }));
        self.fetch_range_proofs(&queries, &indices).await
    }

    /// Returns the proof of the empty range after the last event of `core`.
    pub(crate) async fn fetch_end_proof(&self, core: CoreIndex) -> Result<ProvenEvents, Error> {
        let start = RangeStart::Index(u64::MAX);
        let query = RangeQuery { core, start, end_slot: Slot::MAX, max_count: 0 };
        self.fetch_range_proofs(&[query], &(0..0)).await
    }

    /// Returns answers to `queries` that together have exactly the events at `indices`.
    async fn fetch_range_proofs(
        &self,
        queries: &[RangeQuery],
        indices: &Range<u64>,
    ) -> Result<ProvenEvents, Error> {
        let present = &self.fetch_present_epoch().await?;
        let request = |peer: PeerDetails| async move {
            let bounds = (self.ledger.get_position(), CATCH_UP_WAIT);
            let query = ReadQuery::Ranges(queries.to_vec());
            let ReadReply { head, answer } =
                self.request_trusted_reply(present, &peer, bounds, &query).await?;
            let pages = self
                .verify_ranges(&head.header, queries, answer.clone())
                .ok_or(Failure::Refused)?;
            let proven = pages.iter().flat_map(|page| page.range.get_indices());
            let (ReadAnswer::Ranges(proofs), true) = (answer, proven.eq(indices.clone())) else {
                return Err(Failure::Refused);
            };
            let voters = self.schedule.get_latest_epoch(head.header.voter_epoch);
            let keys = self.verify_signatures(&peer, &voters, head.clone()).await?;
            let mut page = pages[0].clone();
            page.range.events.extend(pages[1..].iter().flat_map(|page| &page.range.events));
            Ok(ProvenEvents { page, head, keys, proofs })
        };
        Ok(self.ask_sample(present, request, |_| true).await?.remove(0))
    }

    /// Returns whether a quorum of the present validators has signed `head`. It calls `load_keys` only
    /// if the keys of the last verified head do not suffice.
    pub(crate) async fn is_signed_by_present<F: Future<Output = Option<Vec<KeyAnnouncement>>>>(
        &self,
        head: &CertifiedHeader,
        load_keys: impl FnOnce() -> F,
    ) -> Result<bool, Error> {
        let present = self.fetch_present_epoch().await?;
        if head.header.voter_epoch > present.index() {
            return Ok(false);
        }
        let voters = self.fetch_epoch(head.header.voter_epoch).await?;
        if !self.has_present_signers(&present, &voters, head) {
            return Ok(false);
        }
        let verify = |announcements: Option<Vec<KeyAnnouncement>>| {
            let (head, roster) = (head.clone(), voters.roster().clone());
            let (known, network_id) = (self.ledger.get_voter_keys(), self.network().id());
            run_blocking(Pool::Short, move || {
                let keys = VoterKeys::new(roster, known.as_deref());
                let keys = match announcements {
                    Some(announcements) => keys.replace_keys(&network_id, &announcements),
                    None => Ok(keys),
                };
                keys.and_then(|keys| head.verify(&network_id, keys.voters())).is_ok()
            })
        };
        Ok(verify(None).await || verify(load_keys().await).await)
    }
}

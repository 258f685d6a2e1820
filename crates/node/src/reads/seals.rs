//! This validator's seal, for peers that close slots and clients that need a final answer.

use std::ops::Range;

use coreguard_protocol::{Reason, messages::Seal};
use coreguard_request::methods::{GetSeal, GetSlotLists};

use super::Reads;
use crate::request::{Call, RequestError};

impl Reads {
    /// Serves CE 214, from the index alone.
    pub async fn serve_seal(&self, mut call: Call<'_, GetSeal>) -> Result<(), RequestError> {
        let request = call.receive().await?;
        if !request.scope.is_within_limit(self.chain.parameters()) {
            return Err(Reason::Oversize.into());
        }
        let (Range { start, end }, slot) =
            (request.scope.anchor_slots.clone(), self.chain.get_current_slot());
        // A builder that waits for the outcome of one package asks for its slot alone.
        if !call.request.is_validator
            && start.checked_add(1) == Some(end)
            && end < self.chain.parameters().get_settled_anchor_end(slot)
        {
            self.custody.progress.request_outcome(start);
        }
        // Validators need the seals of empty disks to close slots, and `run_round` guards that.
        if self.custody.seals.is_suspended(&request.scope.anchor_slots)
            || !call.request.is_validator && !self.custody.seals.knows_history()
        {
            return Err(Reason::NotSynced.into());
        }
        let may_lack_reports = !call.request.is_validator
            && self.custody.seals.has_unclosed_predecessor_slots(&request.scope.anchor_slots);
        let (read, seals) = (self.start_read(call), self.custody.seals.clone());
        let (mut bounds, digests) = match seals.get_cached_digests(&request.scope) {
            Some(cached) => cached,
            None => {
                let scope = request.scope.clone();
                read.run_job(move |_| seals.read_digests(&scope)).await?
            }
        };
        if may_lack_reports {
            bounds.sealed_end = bounds.closed_end;
        }
        read.reply(&Seal::new(&request, bounds, digests)).await
    }

    /// Serves CE 215, from the index alone.
    pub async fn serve_slot_lists(
        &self,
        mut call: Call<'_, GetSlotLists>,
    ) -> Result<(), RequestError> {
        let request = call.receive().await?;
        if !request.get_scope().is_within_limit(self.chain.parameters()) {
            return Err(Reason::Oversize.into());
        }
        let (read, seals) = (self.start_read(call), self.custody.seals.clone());
        let lists = read
            .run_job(move |_| Ok(request.select_lists(seals.read_lists(&request.get_scope())?.1)));
        let lists = lists.await?;
        read.reply(&lists).await
    }
}

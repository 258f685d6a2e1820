//! Has a quorum store each record before it is signed (CE 227 and 229).

use coreguard_protocol::{Proposal, Reason, ScheduleRecord, SigningKey, codec};
use coreguard_request::methods::{GetProposal, OfferProposal};
use futures::future::join_all;

use super::{
    AuthorityError, check_quorum,
    exchange::{Answer, count_indices, get_median_time},
};
use crate::{Client, RequestError};

impl Client {
    /// Returns the record that may be signed next, once a quorum of `answers` stores it. That is
    /// `planned`, unless an earlier attempt has proposed, and so may have signed, another one.
    pub(super) async fn propose_record(
        &self,
        key: &SigningKey,
        planned: ScheduleRecord,
        answers: &[Answer],
    ) -> Result<ScheduleRecord, AuthorityError> {
        let pending = self.fetch_proposal(answers).await?;
        // The time also exceeds the sequence of a proposal that only silent validators store.
        let sequence = (pending.as_ref().map_or(0, |pending| pending.sequence.saturating_add(1)))
            .max(get_median_time(answers).as_millis() as u64);
        let record = pending.map_or(planned, |pending| pending.record);
        let proposal = Proposal::sign(&self.network().id(), key, sequence, record);
        let message = &codec::encode(&proposal);
        let offers = answers.iter().map(async |answer| {
            match self.call::<OfferProposal>(answer.validator.to_peer(), message).await {
                Ok(is_stored) => is_stored.then_some(answer),
                Err(error) => is_unsupported(&error).then_some(answer),
            }
        });
        let holders = join_all(offers).await;
        check_quorum(self, count_indices(holders.into_iter().flatten(), self.parameters()))?;
        Ok(proposal.record)
    }

    /// Returns the latest proposal for the end of the schedule that a quorum of `answers` knows.
    pub(super) async fn fetch_proposal(
        &self,
        answers: &[Answer],
    ) -> Result<Option<Proposal>, AuthorityError> {
        let end_epoch = &self.schedule.end_epoch();
        let requests = answers.iter().map(async |answer| {
            match self.call::<GetProposal>(answer.validator.to_peer(), end_epoch).await {
                Ok(message) if message.is_empty() => Some((answer, None)),
                Ok(message) => {
                    let proposal = codec::decode::<Proposal>(&message).ok()?;
                    proposal.verify(&self.schedule).is_ok().then_some((answer, Some(proposal)))
                }
                Err(error) => is_unsupported(&error).then_some((answer, None)),
            }
        });
        let (responders, proposals): (Vec<_>, Vec<_>) =
            join_all(requests).await.into_iter().flatten().unzip();
        check_quorum(self, count_indices(responders.into_iter(), self.parameters()))?;
        Ok(proposals.into_iter().flatten().max_by_key(|proposal| proposal.sequence))
    }
}

/// An earlier release stores no proposals. It counts like a validator that has lost its disk, or the
/// schedule would end during an upgrade.
fn is_unsupported(error: &RequestError) -> bool {
    matches!(error, RequestError::Refused(refusal) if refusal.reason == Reason::Unsupported)
}

//! Brings the client's schedule and the validators' schedules to the same end (CE 209 to 211).

use coreguard_protocol::{
    EpochIndex, Validator, codec,
    messages::{MAX_LISTED_RECORDS, MAX_SMALL_MESSAGE_LEN, kind},
};
use futures::future::join_all;

use crate::{Client, Error, RequestError};

/// The outcome of [`Client::exchange_records`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exchange {
    /// Validators that agree with the client's records and hold none that it lacks.
    pub answer_count: usize,
    /// Those among them that hold all of its records durably.
    pub holder_count: usize,
}

impl Client {
    /// Fetches newer records from every current validator, and offers each the records it lacks.
    pub async fn exchange_records(&self) -> Result<Exchange, Error> {
        let epoch = self.fetch_latest_epoch().await?;
        let validators = epoch.roster().validators.iter();
        let results = join_all(validators.map(|validator| self.exchange_with(validator))).await;
        let end_epochs: Vec<_> = results.into_iter().filter_map(|result| result.ok()?).collect();
        let end_epoch = self.schedule.end_epoch();
        let holder_count = end_epochs.iter().filter(|&&end| end == end_epoch).count();
        Ok(Exchange { answer_count: end_epochs.len(), holder_count })
    }

    /// Returns where `validator`'s schedule ends, or `None` if it claims records that it withholds.
    async fn exchange_with(
        &self,
        validator: &Validator,
    ) -> Result<Option<EpochIndex>, RequestError> {
        let mut peer_end = self.fetch_node_status(validator).await?.schedule_end_epoch;
        while let own_end = self.schedule.end_epoch()
            && own_end < peer_end
        {
            self.fetch_records(validator.to_peer()).await?;
            if self.schedule.end_epoch() == own_end {
                return Ok(None);
            }
        }
        loop {
            // The last record is offered even if it is held, so that a different one is noticed.
            let own_end = self.schedule.end_epoch();
            let records = self.schedule.get_records(peer_end.min(own_end - 1), MAX_LISTED_RECORDS);
            if records.0.is_empty() {
                return Ok(Some(peer_end));
            }
            let offer = Some(codec::encode(&records));
            let new_end = self
                .send_request(
                    validator.to_peer(),
                    kind::OFFER_SCHEDULE,
                    offer,
                    MAX_SMALL_MESSAGE_LEN,
                )
                .await?;
            if new_end >= own_end || new_end <= peer_end {
                return Ok(Some(new_end).filter(|&end| end <= self.schedule.end_epoch()));
            }
            peer_end = new_end;
        }
    }
}

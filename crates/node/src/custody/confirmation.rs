//! Stores what this validator obtains from its peers' history.

use coreguard_protocol::{Reason, VerifiedGuarantee};

use super::{Arrival, Origin, Synchronizer};
use crate::request::RequestError;

impl Synchronizer {
    /// Returns the guarantees of those `arrivals` that were stored. Only a local failure is an
    /// error: an invalid, expired or excess arrival is left out.
    pub(super) async fn store_history(
        &self,
        arrivals: Vec<Arrival>,
    ) -> Result<Vec<VerifiedGuarantee>, RequestError> {
        let mut stored = Vec::new();
        for outcome in self.custody.ingest.store_all(Origin::ConfirmedHistory, arrivals).await? {
            match outcome {
                Ok(outcome) => stored.push(outcome.guarantee),
                Err(error) if error.0.reason == Reason::LocalFailure => return Err(error),
                Err(_) => {}
            }
        }
        Ok(stored)
    }
}

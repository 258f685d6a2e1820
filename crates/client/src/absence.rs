//! Confirms that nothing is retained under a key, for callers to whom "not found" is final.

use std::{future::ready, time::Duration};

use coreguard_protocol::{
    Validator,
    messages::{GuaranteeKey, GuaranteeLookup},
};
use coreguard_request::{Fanout, methods::FindGuarantees};
use futures::StreamExt;

use crate::{Client, Error};

impl Client {
    /// Succeeds once a quorum of synced validators says that it retains no guarantee for `key`.
    ///
    /// Any quorum includes an honest assurer of each certified package. [`Error::NotFound`] rests on
    /// only a third of the validators, and an expiry on the local clock.
    pub async fn confirm_absence(&self, key: GuaranteeKey) -> Result<(), Error> {
        let (epoch, quorum) = (self.fetch_latest_epoch().await?, self.parameters().quorum());
        let validators = epoch.roster().validators.iter();
        let answers = Fanout::all(validators.map(|validator| self.is_denied_by(validator, key)));
        let actual = answers.filter(|&is_denied| ready(is_denied)).take(quorum).count().await;
        if actual == quorum { Ok(()) } else { Err(Error::TooFewDenials { key, quorum, actual }) }
    }

    /// Succeeds once a quorum of synced validators answers.
    pub async fn check_quorum(&self) -> Result<(), Error> {
        match self.confirm_absence(GuaranteeKey::Report(Default::default())).await {
            Err(Error::TooFewDenials { quorum, actual, .. }) => {
                Err(Error::TooFewAnswers { quorum, actual })
            }
            result => result,
        }
    }

    async fn is_denied_by(&self, validator: &Validator, key: GuaranteeKey) -> bool {
        match self.call::<FindGuarantees>(validator.to_peer(), &vec![key]).await {
            Ok(GuaranteeLookup::Unknown) => true,
            // A validator keeps an expired guarantee until it deletes the file that holds it.
            Ok(GuaranteeLookup::Found(guarantees)) => {
                self.fetch_node_status(validator).await.is_ok_and(|status| {
                    let slot = self.parameters().get_slot(Duration::from_millis(status.time_ms));
                    let oldest_retained = self.parameters().get_oldest_retained_anchor(slot);
                    guarantees
                        .iter()
                        .all(|found| found.report.context.anchor_slot < oldest_retained)
                })
            }
            Ok(GuaranteeLookup::NotSynced) | Err(_) => false,
        }
    }
}

//! Asks the validators which anchor slots they retain by their running time (CE 228).
//!
//! A jump of the network's time *overtakes* packages: they have expired by their slot, but validators
//! keep them. An outage of the whole network looks the same.

use std::time::Duration;

use coreguard_protocol::{Epoch, MAX_CLOCK_SKEW, Parameters, PeerDetails, Slot};
use coreguard_request::methods::GetRetentionTime;
use tokio::{sync::watch, time::Instant};

use crate::{Client, Error, RequestError, client::REQUEST_TIMEOUT, status::MIN_STRAGGLER_WAIT};

/// Even without a jump, a validator's running time loses one part in this many of retention.
const USUAL_LAG_DIVISOR: Slot = 1_000;
/// The running time also lags by up to this many slots, because it advances in steps.
const USUAL_LAG_SLOTS: Slot = 4;

impl Client {
    /// Returns the oldest anchor slot that `peer` says it retains in `slot`, overtaken or not.
    pub(crate) async fn fetch_stored_anchor(
        &self,
        peer: PeerDetails,
        slot: Slot,
    ) -> Result<Slot, RequestError> {
        let parameters = self.parameters();
        let running_slot = match self.call::<GetRetentionTime>(peer, &()).await {
            // An earlier release deletes by the network's time.
            Err(error) if error.is_unsupported() => slot,
            // A validator without a time deletes nothing.
            reply => {
                parameters.get_slot(Duration::from_millis(reply?.unwrap_or(0)) + MAX_CLOCK_SKEW)
            }
        };
        let usual_lag = parameters.retention_slots / USUAL_LAG_DIVISOR + USUAL_LAG_SLOTS;
        let has_jumped = slot.saturating_sub(running_slot) > usual_lag;
        Ok(parameters.get_oldest_retained_anchor(if has_jumped { running_slot } else { slot }))
    }

    /// Returns the [`select_stored_anchor`] of the validators of `epoch`. It fails unless more than a
    /// third answer.
    pub(crate) async fn poll_stored_anchor(
        &self,
        epoch: &Epoch,
        slot: Slot,
    ) -> Result<Slot, Error> {
        let parameters = self.parameters();
        let (oldest_anchor, quorum) =
            (parameters.get_oldest_retained_anchor(slot), parameters.confirmation_threshold());
        // The answers without overtaken slots.
        let (usual_count, mut changes) = watch::channel(0);
        let ask = async |_, peer| {
            let anchor = self.fetch_stored_anchor(peer, slot).await?;
            usual_count.send_modify(|count| *count += usize::from(anchor == oldest_anchor));
            Ok::<_, RequestError>(anchor)
        };
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let replies = tokio::select! {
            biased;
            () = async { _ = changes.wait_for(|&count| count >= quorum).await } => {
                return Ok(oldest_anchor);
            }
            replies = self.recovery.ask_all(epoch, MIN_STRAGGLER_WAIT, deadline, &ask) => replies,
        };
        let anchors = Vec::from_iter(replies.into_iter().flatten().flatten());
        let actual = anchors.len();
        (select_stored_anchor(parameters, anchors).filter(|_| actual >= quorum))
            .ok_or(Error::TooFewAnswers { quorum, actual })
    }
}

/// Returns the latest of `anchors` that more than a third of the validators have reached, so that
/// faulty ones can hide no slot. Of fewer `anchors`, it returns the earliest.
pub(crate) fn select_stored_anchor(
    parameters: &Parameters,
    mut anchors: Vec<Slot>,
) -> Option<Slot> {
    anchors.sort_unstable();
    anchors.get(anchors.len().saturating_sub(parameters.confirmation_threshold())).copied()
}

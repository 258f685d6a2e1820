//! Follows the network's time where that is ahead of the local clock.
//!
//! Slots never repeat, so the network stays ahead of a time source that was once ahead itself.

use std::{cmp::Reverse, time::Duration};

use coreguard_protocol::{
    ChainView, Epoch, EpochIndex, MAX_CLOCK_SKEW, PeerDetails, Slot, Validator, VerifiedGuarantee,
};
use coreguard_request::methods::GetNetworkTime;
use coreguard_runtime::{Clock, TokioClock};

use crate::{Client, Error, RequestError};

/// All validators are asked only if one of this many is ahead. If those are all faulty, the next
/// call asks others.
const SAMPLE_SIZE: usize = 3;

impl Client {
    /// Advances the client's clock to a time that more than a third of the validators have reached,
    /// and returns whether it moved. It usually takes one round trip.
    ///
    /// Submitting, listing, following and the network's status call it when they need to.
    pub async fn sync_clock(&self) -> bool {
        let epoch = self.fetch_latest_epoch().await;
        let epoch = epoch.unwrap_or_else(|_| self.schedule.get_latest_epoch(EpochIndex::MAX));
        let fetch_floor = |peer| async move {
            let floor_ms = match self.call::<GetNetworkTime>(peer, &()).await {
                Ok(time) => time.floor_ms,
                // An earlier release keeps no floor.
                Err(RequestError::Refused(_)) => 0,
                Err(_) => return None,
            };
            Some(TokioClock::new(Duration::from_millis(floor_ms)))
        };
        let is_ahead = |floor: &TokioClock| floor.now() > self.clock.now() + MAX_CLOCK_SKEW;
        let sample = self.recovery.ask_sample(list_peers(&epoch), SAMPLE_SIZE, fetch_floor).await;
        if !sample.iter().any(is_ahead) {
            return false;
        }
        let Ok(epoch) = self.fetch_confirmed_epoch().await else { return false };
        let (parameters, peers) = (self.parameters(), list_peers(&epoch));
        let mut floors = self.recovery.ask_sample(peers, parameters.quorum(), fetch_floor).await;
        floors.sort_by_cached_key(|floor| Reverse(floor.now()));
        let floor = floors.get(parameters.confirmation_threshold() - 1).copied();
        let Some(floor) = floor.filter(is_ahead) else { return false };
        self.clock.set_floor(floor.now());
        let offset = self.clock.get_offset();
        tracing::warn!(?offset, "following the network's time, which is ahead of the local clock");
        true
    }

    /// Returns the first retained anchor slot from `anchor_slot` on. If the local clock calls
    /// `anchor_slot` expired, the validators' floors decide, provided that a quorum answers.
    pub async fn skip_expired_anchors(&self, anchor_slot: Slot) -> Slot {
        let (parameters, slot) = (self.parameters(), self.get_current_slot());
        if anchor_slot < parameters.get_oldest_retained_anchor(slot) {
            let confirmed_slot = Box::pin(self.limit_to_floors(slot)).await.unwrap_or(slot);
            self.recovery.set_clock_lead(slot - confirmed_slot);
        }
        anchor_slot.max(parameters.get_oldest_retained_anchor(self.recovery.get_retention_slot()))
    }

    /// Returns whether `guarantee` has expired, as far as [`Self::skip_expired_anchors`] last found.
    pub fn is_expired(&self, guarantee: &VerifiedGuarantee) -> bool {
        guarantee.is_expired(self.parameters(), self.recovery.get_retention_slot())
    }

    /// Lowers `slot` to one that more than a third of the validators' floors have reached. Unlike
    /// a wall clock, a floor needs the agreement of two thirds, so it can decide what has expired.
    pub(crate) async fn limit_to_floors(&self, slot: Slot) -> Result<Slot, Error> {
        let (parameters, epoch) = (self.parameters(), self.fetch_confirmed_epoch().await?);
        let fetch_slot = |peer| async move {
            match self.call::<GetNetworkTime>(peer, &()).await {
                Ok(time) => {
                    let floor = Duration::from_millis(time.floor_ms);
                    Some(parameters.get_slot(floor + MAX_CLOCK_SKEW))
                }
                // An earlier release keeps no floor.
                Err(RequestError::Refused(_)) => Some(slot),
                Err(_) => None,
            }
        };
        let quorum = parameters.quorum();
        let mut slots = self.recovery.ask_sample(list_peers(&epoch), quorum, fetch_slot).await;
        if slots.len() < quorum {
            return Err(Error::TooFewAnswers { quorum, actual: slots.len() });
        }
        slots.sort_unstable_by_key(|&slot| Reverse(slot));
        Ok(slot.min(slots[parameters.confirmation_threshold() - 1]))
    }
}

fn list_peers(epoch: &Epoch) -> Vec<PeerDetails> {
    Vec::from_iter(epoch.roster().validators.iter().map(Validator::to_peer))
}

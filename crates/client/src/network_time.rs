//! Follows the network's time where that is ahead of the local clock.
//!
//! Slots never repeat, so the network stays ahead of a time source that was once ahead itself.

use std::time::Duration;

use coreguard_protocol::{ChainView, EpochIndex, MAX_CLOCK_SKEW};
use coreguard_request::{Fanout, methods::GetNetworkTime};
use coreguard_runtime::{Clock, TokioClock};
use futures::StreamExt;

use crate::{Client, RequestError};

/// The poll ends once the floors that are not ahead outnumber the others by this many. A faulty
/// third can end it early, but the next call asks other validators.
const DECISIVE_MARGIN: usize = 3;
const WIDENING_INTERVAL: Duration = Duration::from_millis(250);

impl Client {
    /// Advances the client's clock to a time that more than a third of the validators have reached,
    /// and returns whether it moved. It usually takes one round trip.
    ///
    /// Submitting, listing, following and the network's status call it when they need to.
    pub async fn sync_clock(&self) -> bool {
        let epoch = self.fetch_latest_epoch().await;
        let epoch = epoch.unwrap_or_else(|_| self.schedule.get_latest_epoch(EpochIndex::MAX));
        let fetch_floor = |index| {
            let peer = epoch.get_validator(index).to_peer();
            async move {
                let reply = self.call::<GetNetworkTime>(peer, &()).await;
                match reply {
                    Ok(reply) => Some(TokioClock::new(Duration::from_millis(reply.floor_ms))),
                    // A validator that refuses keeps no floor.
                    Err(RequestError::Refused(_)) => Some(TokioClock::new(Duration::ZERO)),
                    Err(_) => None,
                }
            }
        };
        let requests = self.shuffle_validators().into_iter().map(fetch_floor);
        let mut floors = Fanout::new(requests, 2 * DECISIVE_MARGIN).widen_every(WIDENING_INTERVAL);
        let (mut later_floors, mut other_count) = (Vec::new(), 0);
        while later_floors.len() < self.parameters().confirmation_threshold() {
            let Some(floor) = floors.next().await else { return false };
            match floor {
                Some(floor) if floor.now() > self.clock.now() + MAX_CLOCK_SKEW => {
                    later_floors.push(floor)
                }
                floor => other_count += usize::from(floor.is_some()),
            }
            if other_count >= later_floors.len() + DECISIVE_MARGIN {
                return false;
            }
        }
        self.clock.set_floor(later_floors.iter().map(TokioClock::now).min());
        let offset = self.clock.get_offset();
        tracing::warn!(?offset, "following the network's time, which is ahead of the local clock");
        true
    }
}

//! Completes the pool from those of peers.
//!
//! Proxies stop at the half-lottery point and never repeat an acknowledged forward. A validator
//! cannot tell what it missed while it was slow, cut off or without a working disk, so each one asks.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use coreguard_protocol::{
    ValIndex,
    messages::{MAX_FETCHED_TICKETS, PoolRequest, TicketEnvelope},
};
use coreguard_request::methods::FetchTickets;
use coreguard_runtime::{Pool, run_blocking};
use futures::{TryStreamExt, stream};
use rand::{Rng, seq::IteratorRandom};
use tokio::time::{sleep, timeout};

use super::{recipient::MAX_QUEUED_TICKETS_PER_PEER, session::Session};
use crate::{request::RequestError, timing::MESSAGE_TIMEOUT};

/// The pools that are merged per `Timing::merge_retry_interval`, which limits the traffic.
const PEER_COUNT: usize = 3;

impl Session {
    /// Merges pools after the half-lottery point, and after a late start also in time to acknowledge.
    pub async fn catch_up(self: Arc<Self>) {
        let (timing, mut rng) =
            (self.lottery.timing(), self.handles.chain.create_rng("ticket peers"));
        let now = self.wait_for_confirmed_time().await;
        if (timing.window_start..timing.window_end).contains(&now) {
            self.sleep_until(timing.reachable_from()).await;
            self.merge_pools(PEER_COUNT, timing.window_end, &mut rng).await;
        }
        self.sleep_until(timing.get_merge_time(rng.random())).await;
        // So many recipients include one of each quorum that has acknowledged a ticket. Fewer may
        // all have been in the same partition.
        let parameters = self.lottery.parameters();
        let count = usize::from(parameters.validator_count) - parameters.quorum() + 1;
        self.merge_pools(count.max(PEER_COUNT), timing.end + timing.epoch_duration(), &mut rng)
            .await;
    }

    /// Returns the pooled tickets that participant `peer` lacks.
    pub async fn read_missing_tickets(
        &self,
        peer: ValIndex,
        request: PoolRequest,
    ) -> Result<Vec<TicketEnvelope>, RequestError> {
        if self.pool.list_tickets().iter().all(|ticket| request.held.contains(&ticket.id)) {
            return Ok(Vec::new());
        }
        self.charge_penalty(peer)?;
        let pool = self.pool.clone();
        let read = move || {
            let tickets = pool.read_tickets()?.into_iter();
            let missing = tickets.filter(|ticket| !request.held.contains(&ticket.id()));
            Ok(missing.take(MAX_FETCHED_TICKETS).collect())
        };
        run_blocking(Pool::Background, read).await
    }

    /// Returns once the pools of `recipient_count` recipients are merged, the pool has every
    /// possible ticket, or `deadline` has passed. Other members stand in for recipients that have left.
    async fn merge_pools(&self, recipient_count: usize, deadline: Duration, rng: &mut impl Rng) {
        let (lottery, parameters) = (&self.lottery, self.lottery.parameters());
        let get_key = |index| lottery.get_participant(index).ed25519;
        let mut unmerged: BTreeSet<ValIndex> = (0..2 * parameters.validator_count)
            .filter(|&index| lottery.find_participant(&get_key(index)) == Some(index))
            .collect();
        let ticket_count =
            usize::from(parameters.validator_count) * usize::from(parameters.tickets_per_validator);
        let mut merged_count = 0;
        while self.now() < deadline && self.pool.list_tickets().len() < ticket_count {
            let is_candidate = |&index: &ValIndex| {
                let peer = lottery.get_participant(index).to_peer();
                self.handles.endpoint.get_peer_state(&peer.id).is_connected && !self.is_local(&peer)
            };
            let candidates = unmerged.iter().copied().filter(is_candidate);
            for index in candidates.choose_multiple(rng, PEER_COUNT) {
                if self.merge_pool(index).await.is_ok() {
                    unmerged.remove(&index);
                    let recipient = lottery.recipients().find_validator(&get_key(index));
                    merged_count += usize::from(recipient.is_some());
                }
            }
            if merged_count >= recipient_count {
                return;
            }
            sleep(lottery.timing().merge_retry_interval()).await;
        }
    }

    async fn merge_pool(&self, participant: ValIndex) -> Result<(), RequestError> {
        let peer = self.lottery.get_participant(participant).to_peer();
        loop {
            let held = self.pool.list_tickets().iter().map(|ticket| ticket.id).collect();
            let request = PoolRequest { epoch: self.lottery.epoch(), held };
            let tickets =
                timeout(MESSAGE_TIMEOUT, self.call::<FetchTickets>(&peer, &request)).await??;
            let add = async |ticket| {
                let id = self.lottery.identify(&ticket)?;
                self.add_ticket(participant, id, ticket).await
            };
            let results = stream::iter(tickets.into_iter().map(Ok));
            results.try_for_each_concurrent(MAX_QUEUED_TICKETS_PER_PEER, add).await?;
            if self.pool.list_tickets().len() < request.held.len() + MAX_FETCHED_TICKETS {
                return Ok(());
            }
        }
    }
}

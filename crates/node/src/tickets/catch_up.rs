//! Completes the pool from those of peers.
//!
//! Proxies stop at the half-lottery point and never repeat an acknowledged forward. A validator
//! cannot tell what it missed while it was slow, cut off or without a working disk, so each one asks.

use std::sync::Arc;

use coreguard_protocol::{
    ValIndex,
    messages::{MAX_FETCHED_TICKETS, PoolRequest, TicketEnvelope},
};
use coreguard_request::methods::FetchTickets;
use coreguard_runtime::{Pool, run_blocking};
use futures::{TryStreamExt, stream};
use rand::{Rng, seq::SliceRandom};
use tokio::time::{sleep, timeout};

use super::{recipient::MAX_QUEUED_TICKETS_PER_PEER, session::Session};
use crate::{request::RequestError, timing::MESSAGE_TIMEOUT};

/// One peer's pool may be incomplete too.
const PEER_COUNT: usize = 3;

impl Session {
    /// Merges pools after the half-lottery point, and after a late start also in time to acknowledge.
    pub async fn catch_up(self: Arc<Self>) {
        let (timing, mut rng) =
            (self.lottery.timing(), self.handles.chain.create_rng("ticket peers"));
        if (timing.window_start..timing.window_end).contains(&self.now()) {
            self.sleep_until(timing.reachable_from()).await;
            self.merge_pools(&mut rng).await;
        }
        self.sleep_until(timing.get_merge_time(rng.random())).await;
        self.merge_pools(&mut rng).await;
    }

    /// Returns the pooled tickets that member `peer` lacks.
    pub async fn read_missing_tickets(
        &self,
        peer: ValIndex,
        request: PoolRequest,
    ) -> Result<Vec<TicketEnvelope>, RequestError> {
        if self.pool.list_tickets().iter().all(|ticket| request.held.contains(&ticket.id)) {
            return Ok(Vec::new());
        }
        self.charge_penalty(peer)?;
        let (pool, files) = (self.pool.clone(), self.handles.files.clone());
        let read = move || {
            let tickets = pool.read_tickets(&files)?.into_iter();
            let missing = tickets.filter(|ticket| !request.held.contains(&ticket.id()));
            Ok(missing.take(MAX_FETCHED_TICKETS).collect())
        };
        run_blocking(Pool::Background, read).await
    }

    /// Retries until `PEER_COUNT` pools are merged or the tickets' epoch has ended.
    async fn merge_pools(&self, rng: &mut impl Rng) {
        let (timing, parameters) = (self.lottery.timing(), self.lottery.parameters());
        let mut members: Vec<ValIndex> = (0..parameters.validator_count).collect();
        let mut merged = Vec::new();
        while self.now() < timing.end + timing.epoch_duration() {
            members.shuffle(rng);
            let is_candidate = |&&index: &&ValIndex| {
                let peer = self.lottery.members().get_validator(index).to_peer();
                let is_connected = self.handles.endpoint.get_peer_state(&peer.id).is_connected;
                is_connected && !self.is_local(&peer) && !merged.contains(&index)
            };
            let candidates = members.iter().filter(is_candidate).take(PEER_COUNT - merged.len());
            for member in candidates.copied().collect::<Vec<_>>() {
                merged.extend(self.merge_pool(member).await.map(|()| member));
            }
            if merged.len() == PEER_COUNT {
                return;
            }
            sleep(timing.merge_retry_interval()).await;
        }
    }

    async fn merge_pool(&self, member: ValIndex) -> Result<(), RequestError> {
        let peer = self.lottery.members().get_validator(member).to_peer();
        loop {
            let held = self.pool.list_tickets().iter().map(|ticket| ticket.id).collect();
            let request = PoolRequest { epoch: self.lottery.epoch(), held };
            let tickets =
                timeout(MESSAGE_TIMEOUT, self.call::<FetchTickets>(&peer, &request)).await??;
            let add = async |ticket| {
                let id = self.lottery.identify(&ticket)?;
                self.add_ticket(member, id, ticket).await
            };
            let results = stream::iter(tickets.into_iter().map(Ok));
            results.try_for_each_concurrent(MAX_QUEUED_TICKETS_PER_PEER, add).await?;
            if self.pool.list_tickets().len() < request.held.len() + MAX_FETCHED_TICKETS {
                return Ok(());
            }
        }
    }
}

//! Completes the pool of a validator that started late.
//!
//! Proxies do not repeat what a validator has acknowledged, so one that lost its disk, or that was
//! down until the half-lottery point, has to fetch tickets from its peers.

use std::sync::Arc;

use coreguard_protocol::{
    ValIndex,
    messages::{MAX_FETCHED_TICKETS, MAX_FETCHED_TICKETS_LEN, PoolRequest, TicketEnvelope, kind},
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{TryStreamExt, stream};
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use super::{recipient::ignore_duplicate, session::Session};
use crate::request::{MESSAGE_TIMEOUT, RequestError};

/// One peer's pool may be incomplete too.
const PEER_COUNT: usize = 3;
/// Enough tickets to share an fsync, and few enough to leave room for forwarded ones.
const MAX_PENDING_TICKETS: usize = 64;

impl Session {
    /// Merges the pools of a few peers into this one, once proxies have finished their first pass.
    pub async fn catch_up(self: Arc<Self>) {
        let (timing, parameters) = (self.lottery.timing(), self.lottery.parameters());
        self.sleep_until(timing.reachable_from()).await;
        let mut peers: Vec<ValIndex> = (0..parameters.validator_count).collect();
        peers.retain(|&index| Some(index) != self.member_index);
        peers.shuffle(&mut self.handles.chain.create_rng("ticket peers"));
        let is_connected = |&index: &ValIndex| {
            let peer = self.lottery.members().get_validator(index).to_peer();
            self.handles.endpoint.get_peer_state(&peer.id).is_connected
        };
        let mut merged_count = 0;
        while merged_count < PEER_COUNT && self.now() < timing.end + (timing.end - timing.start) {
            let Some(position) = peers.iter().position(is_connected) else {
                sleep(parameters.slot_duration()).await;
                continue;
            };
            merged_count += usize::from(self.merge_pool(peers.remove(position)).await.is_ok());
        }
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
        self.charge_penalty(peer).await?;
        let (pool, files) = (self.pool.clone(), self.handles.files.clone());
        let read = move || {
            let tickets = pool.read_tickets(&files)?.into_iter();
            let missing = tickets.filter(|ticket| !request.held.contains(&ticket.id()));
            Ok(missing.take(MAX_FETCHED_TICKETS).collect())
        };
        run_blocking(Pool::Background, read).await
    }

    async fn merge_pool(&self, member: ValIndex) -> Result<(), RequestError> {
        let peer = self.lottery.members().get_validator(member).to_peer();
        loop {
            let held = self.pool.list_tickets().iter().map(|ticket| ticket.id).collect();
            let request = PoolRequest { epoch: self.lottery.epoch(), held };
            let query = self.query(&peer, kind::FETCH_TICKETS, &request, MAX_FETCHED_TICKETS_LEN);
            let tickets: Vec<TicketEnvelope> = timeout(MESSAGE_TIMEOUT, query).await??;
            let add = async |ticket| {
                let id = self.lottery.identify(&ticket)?;
                ignore_duplicate(self.deposit(member, id, ticket).await)
            };
            let results = stream::iter(tickets.into_iter().map(Ok));
            results.try_for_each_concurrent(MAX_PENDING_TICKETS, add).await?;
            if self.pool.list_tickets().len() < request.held.len() + MAX_FETCHED_TICKETS {
                return Ok(());
            }
        }
    }
}

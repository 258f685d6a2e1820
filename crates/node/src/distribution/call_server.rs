//! Serves the calls of other validators in one task: small shards (CE 204), and assurances for the
//! aggregator (CE 255). It passes on those of other kinds. The endpoint bounds their memory.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_coding::Shard;
use coreguard_network::{CallSet, Endpoint, IncomingCall, PeerId, TrafficClass};
use coreguard_protocol::{
    Assurance, ChainView, Reason, ReportGuarantee, ValIndex, WorkPackageHash, codec, messages::kind,
};
use coreguard_runtime::RateLimiter;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Aggregator, Assurer};
use crate::{chain::Chain, custody::Arrival, request::RequestError, signer::AssurancePermit};

/// The mean time between two assurances to one aggregator, and the burst. Builders choose their
/// aggregators, and must not direct the assurances of all cores at one validator.
const AGGREGATOR_INTERVAL: Duration = Duration::from_millis(40);
const AGGREGATOR_BURST: Duration = Duration::from_secs(1);

pub struct CallServer {
    chain: Arc<Chain>,
    endpoint: Endpoint,
    assurer: Arc<Assurer>,
    aggregator: Arc<Aggregator>,
    notifications: CallSet,
    /// By aggregator.
    limiters: Mutex<BTreeMap<ValIndex, RateLimiter>>,
}

/// A push that awaits its assurance.
struct PendingPush {
    call: IncomingCall,
    package_hash: WorkPackageHash,
    aggregator: Option<ValIndex>,
}

impl CallServer {
    pub fn new(
        chain: Arc<Chain>,
        endpoint: Endpoint,
        assurer: Arc<Assurer>,
        aggregator: Arc<Aggregator>,
    ) -> Self {
        let notifications = endpoint.create_call_set(kind::AGGREGATE_ASSURANCES);
        Self { chain, endpoint, assurer, aggregator, notifications, limiters: Mutex::default() }
    }

    /// Returns when the endpoint closes. `handle_other` gets the calls of other kinds.
    pub async fn serve(self, handle_other: impl Fn(IncomingCall) + Sync) {
        let route_call = |call| self.route_call(call, &handle_other);
        let mut batches = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some((mut pushes, mut permits)) = batches.next() => {
                    // The batches of one commit end together, and share one batch of signatures.
                    while let Some(Some((more_pushes, more_permits))) = batches.next().now_or_never() {
                        Vec::extend(&mut pushes, more_pushes);
                        Vec::extend(&mut permits, more_permits);
                    }
                    self.answer_pushes(pushes, permits);
                }
                calls = self.endpoint.accept_calls() => {
                    let Some(calls) = calls else { return };
                    let (pushes, arrivals): (Vec<_>, _) =
                        calls.into_iter().filter_map(route_call).unzip();
                    if !pushes.is_empty() {
                        batches.push(self.assurer.store_all(arrivals).map(|permits| (pushes, permits)));
                    }
                }
            }
        }
    }

    /// Returns a well-formed push, and ends any other call.
    fn route_call(
        &self,
        call: IncomingCall,
        handle_other: impl Fn(IncomingCall),
    ) -> Option<(PendingPush, Arrival)> {
        let parsed = match call.kind {
            kind::PUSH_SHARD => parse_push(&call),
            kind::AGGREGATE_ASSURANCES => {
                self.aggregator.handle_call(&self.chain, &call);
                return None;
            }
            _ => {
                handle_other(call);
                return None;
            }
        };
        match parsed {
            Ok((guarantee, shard, aggregator)) => {
                let package_hash = guarantee.report.package_spec.hash;
                let arrival = Arrival::from_unverified(guarantee, Some(shard));
                Some((PendingPush { call, package_hash, aggregator }, arrival))
            }
            Err(RequestError(refusal)) => {
                call.refuse(refusal.to_stream_code());
                None
            }
        }
    }

    fn answer_pushes(
        &self,
        pushes: Vec<PendingPush>,
        permits: Vec<Result<AssurancePermit, RequestError>>,
    ) {
        let results = self.assurer.sign_all(permits);
        for (PendingPush { call, package_hash, aggregator }, result) in
            pushes.into_iter().zip(results)
        {
            match result {
                Ok((_, assurance)) => {
                    if call.reply(codec::encode(&assurance))
                        && let Some(aggregator) = aggregator
                    {
                        self.notify_aggregator(aggregator, package_hash, assurance);
                    }
                }
                Err(RequestError(refusal)) => call.refuse(refusal.to_stream_code()),
            }
        }
    }

    fn notify_aggregator(
        &self,
        aggregator: ValIndex,
        package_hash: WorkPackageHash,
        assurance: Assurance,
    ) -> Option<()> {
        let epoch = self.chain.get_epoch_at(self.chain.get_current_slot())?;
        let peer = PeerId(epoch.roster().validators.get(usize::from(aggregator))?.ed25519);
        (self.limiters.lock().entry(aggregator).or_insert(RateLimiter::new(AGGREGATOR_BURST)))
            .try_charge(Instant::now(), AGGREGATOR_INTERVAL)
            .ok()?;
        if peer == self.endpoint.local_id() {
            return self.aggregator.insert_assurance(&self.chain, package_hash, assurance);
        }
        let message = codec::encode(&(package_hash, assurance));
        self.notifications.notify(&peer, TrafficClass::Critical, &[message]);
        Some(())
    }
}

/// Decodes a call of CE 204. Ingest verifies the guarantee and the shard's lengths.
fn parse_push(
    call: &IncomingCall,
) -> Result<(ReportGuarantee, Shard, Option<ValIndex>), RequestError> {
    let [guarantee, bundle_shard, segment_shards, justification, aggregator] =
        call.split_messages().ok_or(Reason::Malformed)?;
    let shard = Shard { bundle_shard, segment_shards, justification };
    Ok((codec::decode(&guarantee)?, shard, codec::decode(&aggregator)?))
}

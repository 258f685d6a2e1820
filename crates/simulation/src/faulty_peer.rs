//! A validator that runs no node, and distributes forgeries instead.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_client::Client;
use coreguard_network::{Endpoint, Incoming, Stream, TrafficClass};
use coreguard_protocol::{
    Assurance, ChainView, Reason, Refusal, Schedule, SigningKey, ValIndex, VerifiedGuarantee,
    codec,
    messages::{
        GuaranteeKey, GuaranteeLookup, ListPosition, ListRequest, ListResponse,
        MAX_GUARANTEES_PER_KEY, MAX_HOLDINGS, NetworkTime, NodeStatus, ShardParts, ShardRequest,
        SurveyRequest, kind,
    },
};
use coreguard_runtime::Clock;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{task::JoinSet, time::timeout};

use crate::{Cluster, Forgery, HostIndex, get_peer};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// How a guarantee reaches a validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// With its shard, over CE 204.
    Push,
    /// With its shard, over CE 213.
    BatchedPush,
    /// With its shard, over CE 212, with the recipient as the relay.
    RelayedPush,
    /// Over CE 135. The recipient requests the shard.
    Announcement,
    /// In replies to the recipient's sync passes. The recipient requests the shard.
    Listing,
}

impl Route {
    /// Every route.
    pub const ALL: [Self; 5] =
        [Self::Push, Self::BatchedPush, Self::RelayedPush, Self::Announcement, Self::Listing];
}

/// An endpoint with a validator's key. It claims to be synced and to hold every shard, but lists,
/// serves and assures only the forgeries that it has distributed.
pub struct FaultyPeer {
    endpoint: Endpoint,
    /// Every other host, with its validator index.
    recipients: Vec<(HostIndex, ValIndex)>,
    responder: Arc<Responder>,
    _server: JoinSet<()>,
}

impl FaultyPeer {
    /// Replaces the process of `host`.
    pub fn start(cluster: &mut Cluster, host: HostIndex) -> Self {
        let endpoint = cluster.impersonate(host);
        let machine = cluster.get_host(host);
        let responder = Arc::new(Responder {
            schedule: cluster.schedule.clone(),
            clock: machine.clock.clone(),
            validator: machine.validator,
            key: machine.get_key(),
            forgeries: Mutex::default(),
            unsupported_kinds: Mutex::default(),
        });
        let mut server = JoinSet::new();
        server.spawn(responder.clone().serve(endpoint.clone()));
        let others = cluster.list_hosts().filter(|&other| other != host);
        let recipients = others.map(|other| (other, cluster.get_host(other).validator)).collect();
        Self { endpoint, recipients, responder, _server: server }
    }

    /// Refuses streams of `kinds` from now on, as a release does that lacks them.
    pub fn set_unsupported_kinds(&self, kinds: &'static [u8]) {
        *self.responder.unsupported_kinds.lock() = kinds;
    }

    /// Sends `forgeries` to every other host over `route`, and serves them from now on. Returns the
    /// hosts that replied with an assurance.
    pub async fn distribute(&self, route: Route, forgeries: &[Forgery]) -> BTreeSet<HostIndex> {
        self.responder.forgeries.lock().extend_from_slice(forgeries);
        let deliveries = forgeries.iter().flat_map(|forgery| {
            self.recipients.iter().map(move |&(host, validator)| async move {
                let (kind, messages) = self.build_request(route, forgery, validator)?;
                let reply = self.send_request(host, kind, messages).await?;
                // A shorter reply is an empty list.
                (reply.len() >= size_of::<Assurance>()).then_some(host)
            })
        });
        join_all(deliveries).await.into_iter().flatten().collect()
    }

    /// Sends `host` its shard of `forgery` over CE 204, and does not serve it. Returns the reply.
    pub async fn push_shard(&self, host: HostIndex, forgery: &Forgery) -> Option<Bytes> {
        let &(_, validator) = self.recipients.iter().find(|&&(other, _)| other == host)?;
        let (kind, messages) = self.build_request(Route::Push, forgery, validator)?;
        self.send_request(host, kind, messages).await
    }

    /// Sends `messages` to `host` on a new stream, and returns the first reply.
    pub async fn send_request(
        &self,
        host: HostIndex,
        kind: u8,
        messages: Vec<Bytes>,
    ) -> Option<Bytes> {
        send_request(&self.endpoint, host, kind, messages).await
    }

    /// Sends `messages` to `host` on a new stream, which stays unfinished until it is dropped.
    pub async fn open_stream(
        &self,
        host: HostIndex,
        kind: u8,
        messages: Vec<Bytes>,
    ) -> Option<Stream> {
        open_stream(&self.endpoint, host, kind, messages).await
    }

    /// Returns the stream kind and the messages, or `None` if `route` has nothing to send.
    fn build_request(
        &self,
        route: Route,
        forgery: &Forgery,
        recipient: ValIndex,
    ) -> Option<(u8, Vec<Bytes>)> {
        let (parameters, guarantee) = (self.responder.schedule.parameters(), &forgery.guarantee);
        let shard = forgery.get_shard(parameters.get_shard_index(guarantee.core(), recipient));
        Some(match route {
            Route::Push => {
                let shard = shard?;
                let parts = [shard.bundle_shard, shard.segment_shards, shard.justification];
                (kind::PUSH_SHARD, [guarantee.encode()].into_iter().chain(parts).collect())
            }
            Route::BatchedPush => {
                let entry = (guarantee.guarantee(), ShardParts::from(shard?));
                (kind::PUSH_SHARDS, vec![codec::encode(&entry)])
            }
            Route::RelayedPush => {
                let row = vec![(recipient, ShardParts::from(shard?))];
                (kind::RELAY_SHARDS, vec![guarantee.encode(), codec::encode(&row)])
            }
            Route::Announcement => (kind::ANNOUNCE_GUARANTEE, vec![guarantee.encode()]),
            Route::Listing => return None,
        })
    }
}

impl Cluster {
    /// Returns the running hosts that give `client` an assurance of `guarantee`.
    pub async fn list_assurers(
        &self,
        client: &Client,
        guarantee: &VerifiedGuarantee,
    ) -> Vec<HostIndex> {
        let requests = self.list_running_hosts().into_iter().map(|host| async move {
            let messages = vec![codec::encode(&guarantee.report_hash())];
            send_request(client.endpoint(), host, kind::GET_ASSURANCE, messages).await.map(|_| host)
        });
        join_all(requests).await.into_iter().flatten().collect()
    }
}

async fn send_request(
    endpoint: &Endpoint,
    host: HostIndex,
    kind: u8,
    messages: Vec<Bytes>,
) -> Option<Bytes> {
    let mut stream = open_stream(endpoint, host, kind, messages).await?;
    stream.finish();
    timeout(REQUEST_TIMEOUT, stream.receive(usize::MAX)).await.ok()?.ok()
}

async fn open_stream(
    endpoint: &Endpoint,
    host: HostIndex,
    kind: u8,
    messages: Vec<Bytes>,
) -> Option<Stream> {
    let send = async {
        let mut stream = endpoint.open(&get_peer(host), kind, TrafficClass::Shards).await.ok()?;
        stream.send_all(messages).await.ok().map(|()| stream)
    };
    timeout(REQUEST_TIMEOUT, send).await.ok()?
}

struct Responder {
    schedule: Arc<Schedule>,
    clock: Arc<dyn Clock>,
    validator: ValIndex,
    key: SigningKey,
    forgeries: Mutex<Vec<Forgery>>,
    unsupported_kinds: Mutex<&'static [u8]>,
}

impl Responder {
    async fn serve(self: Arc<Self>, endpoint: Endpoint) {
        let mut handlers = JoinSet::new();
        while let Some(Incoming { kind, mut stream, .. }) = endpoint.accept().await {
            let responder = self.clone();
            handlers.spawn(async move {
                if responder.unsupported_kinds.lock().contains(&kind) {
                    stream.reset(Refusal::from(Reason::Unsupported).to_stream_code());
                    return None;
                }
                let request = stream.receive_optional(usize::MAX).await.ok()?.unwrap_or_default();
                match responder.build_reply(kind, &request) {
                    Some(messages) => stream.send_all(messages).await.ok()?,
                    None => stream.reset(Refusal::from(Reason::NotFound).to_stream_code()),
                }
                stream.finish();
                Some(())
            });
        }
    }

    fn build_reply(&self, kind: u8, request: &[u8]) -> Option<Vec<Bytes>> {
        let forgeries = self.forgeries.lock();
        let guarantees = forgeries.iter().rev().map(|forgery| &forgery.guarantee);
        let find_guarantees =
            |key: GuaranteeKey| guarantees.clone().filter(move |&other| key.is_match(other));
        Some(match kind {
            kind::GET_NODE_STATUS => vec![codec::encode(&NodeStatus {
                time_ms: self.clock.now().as_millis() as u64,
                schedule_end_epoch: self.schedule.end_epoch(),
                first_signable_anchor: Some(0),
                first_synced_anchor: 0,
            })],
            kind::GET_SCHEDULE_RANGE => {
                vec![self.schedule.encode_page(&codec::decode(request).ok()?)]
            }
            kind::GET_NETWORK_TIME => {
                let time_ms = self.clock.now().as_millis() as u64;
                vec![codec::encode(&NetworkTime { time_ms, floor_ms: time_ms })]
            }
            kind::LIST_GUARANTEES => {
                let ListRequest { first_slot, end_slot, core, after } =
                    codec::decode(request).ok()?;
                let entries: BTreeSet<_> = (guarantees.clone())
                    .filter(|guarantee| core.is_none_or(|core| core == guarantee.core()))
                    .filter(|guarantee| (first_slot..end_slot).contains(&guarantee.anchor_slot()))
                    .map(ListPosition::from)
                    .filter(|&position| Some(position) > after)
                    .collect();
                let entries = entries.into_iter().collect();
                vec![codec::encode(&ListResponse { is_synced: true, entries })]
            }
            kind::FIND_GUARANTEES => (codec::decode_sequence(request).ok()?.into_iter())
                .map(|key| {
                    let newest = find_guarantees(key).take(MAX_GUARANTEES_PER_KEY);
                    let found: Vec<_> = newest.map(|found| found.guarantee().clone()).collect();
                    codec::encode(&match found.is_empty() {
                        true => GuaranteeLookup::Unknown,
                        false => GuaranteeLookup::Found(found),
                    })
                })
                .collect(),
            kind::SURVEY_KEY => {
                let SurveyRequest { key, after } = codec::decode(request).ok()?;
                let positions = BTreeSet::from_iter(find_guarantees(key).map(ListPosition::from));
                let holdings: Vec<_> = (positions.into_iter().filter(|&position| position > after))
                    .take(MAX_HOLDINGS)
                    .collect();
                vec![codec::encode(&holdings)]
            }
            kind::CHECK_SHARDS => {
                let positions: Vec<ListPosition> = codec::decode_sequence(request).ok()?;
                vec![codec::encode(&vec![true; positions.len()])]
            }
            kind::GET_ASSURANCE => {
                let key = GuaranteeKey::Report(codec::decode(request).ok()?);
                let (network, guarantee) = (self.schedule.network(), find_guarantees(key).next()?);
                vec![codec::encode(&Assurance::sign(network, guarantee, self.validator, &self.key))]
            }
            kind::GET_SHARD => {
                let ShardRequest { erasure_root, shard_index } = codec::decode(request).ok()?;
                let shard = (forgeries.iter())
                    .filter(|forgery| forgery.guarantee.erasure_root() == erasure_root)
                    .find_map(|forgery| forgery.get_shard(shard_index))?;
                vec![shard.bundle_shard, shard.segment_shards, shard.justification]
            }
            _ => return None,
        })
    }
}

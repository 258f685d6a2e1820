//! Reads the seals of many validators (CE 214), and each distinct list in them once (CE 215).

mod tally;

use std::{collections::BTreeMap, time::Duration};

use coreguard_network::{Endpoint, TrafficClass};
use coreguard_protocol::{
    Hash, Parameters, PeerDetails, Reason, Slot, Tenure,
    messages::{
        Seal, SealBounds, SealRequest, SealScope, SlotList, SlotListsRequest, compute_slot_digests,
    },
};
use tokio::{
    sync::watch,
    time::{Instant, timeout, timeout_at},
};

use self::tally::{IndexSeal, KeySeal};
pub use self::tally::{SealTally, SlotVotes};
use crate::{
    CallError, Decision, Fanout, Method, ReplyOf, RequestOf, call,
    methods::{GetFormerHolders, GetSeal, GetSlotLists},
};

/// The queries in flight. It doubles at each `HEDGE_DELAY`.
const INITIAL_QUERY_COUNT: usize = 64;
/// How long a list is left to the peer that was asked for it.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The pairs of a slot and a core whose lists one peer is asked for. Each is asked once, so any
/// quorum supplies several times a whole scope, and a liar one reply.
const CORE_SLOTS_PER_REQUEST: Slot = 8_192;
/// Counting visits every list, so it is repeated at most this often after its first try.
const MAX_RECOUNT_COUNT: usize = 8;

/// One reading of a [`SealScope`].
pub struct SealReader<'a> {
    endpoint: &'a Endpoint,
    class: TrafficClass,
    parameters: &'a Parameters,
    scope: SealScope,
    own_seal: Option<KeySeal>,
    ignores_closures: bool,
    own_lost_end: Slot,
    checks_inheritance: bool,
    state: watch::Sender<State>,
}

struct State {
    tally: SealTally,
    /// Until when no other peer is asked for the list with each digest.
    claims: BTreeMap<Hash, Instant>,
}

impl<'a> SealReader<'a> {
    /// Returns a reader that has asked nobody yet.
    pub fn new(
        endpoint: &'a Endpoint,
        class: TrafficClass,
        parameters: &'a Parameters,
        scope: SealScope,
    ) -> Self {
        let tally = SealTally::new(parameters.clone(), scope.anchor_slots.clone());
        let state = watch::Sender::new(State { tally, claims: BTreeMap::new() });
        Self {
            endpoint,
            class,
            parameters,
            scope,
            own_seal: None,
            ignores_closures: false,
            own_lost_end: 0,
            checks_inheritance: false,
            state,
        }
    }

    /// Sets the seal with which a validator answers for its own key.
    pub fn with_own_seal(mut self, bounds: SealBounds, lists: &BTreeMap<Slot, SlotList>) -> Self {
        let digest = self.update(|State { tally, .. }| {
            lists.values().for_each(|list| tally.add_list(list.clone()));
            tally.add_digests(compute_slot_digests(lists))
        });
        self.own_seal = Some(KeySeal::new(bounds, digest));
        self
    }

    /// Sets the slot by which the reading validator's lost predecessors have ended their tenures.
    pub fn with_lost_predecessors(self, own_lost_end: Slot) -> Self {
        Self { own_lost_end, ..self }
    }

    /// Sets whether each successor is asked in which slots it has yet to verify its reports.
    pub fn with_inheritance_check(self, checks_inheritance: bool) -> Self {
        Self { checks_inheritance, ..self }
    }

    /// Treats no slot as closed by a peer, so that all predecessors speak for their index. A validator
    /// closes expired slots without comparing them.
    pub fn without_closures(self) -> Self {
        Self { ignores_closures: true, ..self }
    }

    /// Runs `queries`, which call [`Self::query_index`], until at least `min_count` indices have
    /// answered and `is_sufficient` holds, or until none is left.
    pub async fn run(
        &self,
        queries: impl IntoIterator<Item = impl Future<Output = ()>>,
        mut min_count: usize,
        is_sufficient: impl Fn(&SealTally) -> bool,
    ) {
        let step = self.parameters.confirmation_threshold().div_ceil(MAX_RECOUNT_COUNT);
        let queries = Fanout::new(queries, INITIAL_QUERY_COUNT.min(min_count.saturating_mul(2)));
        let decide = |()| {
            let tally = &self.state.borrow().tally;
            if tally.count_indices() < min_count {
                return Decision::Continue;
            }
            min_count = tally.count_indices() + step;
            Decision::stop_if(is_sufficient(tally))
        };
        queries.widen_every(HEDGE_DELAY).run(decide).await;
    }

    /// Returns the answers so far.
    pub fn into_tally(self) -> SealTally {
        let tally = SealTally::new(self.parameters.clone(), 0..0);
        self.state.send_replace(State { tally, claims: BTreeMap::new() }).tally
    }

    /// Asks `current_peer`, who holds an index, and then those of its `predecessors`, newest first,
    /// that hold slots which no later holder has decided. A lost predecessor counts as an empty disk.
    pub async fn query_index(&self, current_peer: PeerDetails, predecessors: &[Tenure]) {
        let Some(current) = self.query_holder(current_peer.clone(), predecessors.first()).await
        else {
            return self.update(|State { tally, .. }| {
                let lacks_seals = tally.keys_without_seals.contains(&current_peer.id.0);
                tally.indices_without_seals_count += usize::from(lacks_seals);
            });
        };
        let is_own = current_peer.id == self.endpoint.local_id();
        let mut seal = IndexSeal { current, is_own, predecessors: Vec::new() };
        let mut answer = Some(current);
        for (index, Tenure { holder, end_slot }) in predecessors.iter().enumerate() {
            let mut slots = self.scope.anchor_slots.clone().take_while(|slot| slot < end_slot);
            let is_decided =
                |slot| answer.is_some_and(|key| self.state.borrow().tally.has_decided(&key, slot));
            if slots.all(is_decided) {
                break;
            }
            answer = self.query_holder(holder.to_peer(), predecessors.get(index + 1)).await;
            if answer.is_some() || *end_slot > self.fetch_lost_end(&current_peer).await {
                seal.predecessors.push((*end_slot, answer));
            }
        }
        self.update(|state| state.tally.add_index(seal));
    }

    /// Asks `peer` alone for its index, then awaits `follow_up`, and counts the seal only if that has a
    /// result.
    pub async fn query_key_if<T>(
        &self,
        peer: PeerDetails,
        follow_up: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        let is_own = peer.id == self.endpoint.local_id();
        let (current, result) = (self.query_key(peer).await?, follow_up.await?);
        let seal = IndexSeal { current, is_own, predecessors: Vec::new() };
        self.update(|state| state.tally.add_index(seal));
        Some(result)
    }

    async fn fetch_lost_end(&self, peer: &PeerDetails) -> Slot {
        if peer.id == self.endpoint.local_id() {
            return self.own_lost_end;
        }
        self.call::<GetFormerHolders>(peer, &()).await.map_or(0, |former| former.lost_end)
    }

    /// Asks `peer`, which took its index over from `predecessor`.
    async fn query_holder(
        &self,
        peer: PeerDetails,
        predecessor: Option<&Tenure>,
    ) -> Option<KeySeal> {
        let inherited_end =
            predecessor.map_or(0, |tenure| self.parameters.get_settled_anchor_end(tenure.end_slot));
        if !self.checks_inheritance
            || inherited_end <= self.scope.anchor_slots.start
            || peer.id == self.endpoint.local_id()
        {
            return self.query_key(peer).await;
        }
        // A verification removes reports from the seal, so its progress is read first.
        let reply = call::<GetFormerHolders>(self.endpoint, &peer, self.class, &());
        let slots = match timeout(REQUEST_TIMEOUT, reply).await.ok()? {
            Ok(former) => former.unverified_slots,
            // An earlier release never verifies its reports.
            Err(error) if is_unsupported(&error) => 0..0,
            Err(_) => 0..inherited_end,
        };
        Some(KeySeal { unverified_slots: (slots.start, slots.end), ..self.query_key(peer).await? })
    }

    async fn query_key(&self, peer: PeerDetails) -> Option<KeySeal> {
        if peer.id == self.endpoint.local_id() {
            return self.own_seal;
        }
        let known_digest = self.update(|state| state.tally.get_commonest_digest());
        let request = SealRequest { scope: self.scope.clone(), known_digest };
        let reply = call::<GetSeal>(self.endpoint, &peer, self.class, &request);
        let reply = timeout(REQUEST_TIMEOUT, reply).await.ok()?;
        if reply.as_ref().is_err_and(is_unsupported) {
            self.update(|state| state.tally.keys_without_seals.insert(peer.id.0));
        }
        let Seal { mut bounds, digests } = reply.ok()?;
        if self.ignores_closures {
            bounds.closed_end = 0;
        }
        let digest = self.update(|State { tally, .. }| {
            let digest = digests.map_or(known_digest, |digests| tally.add_digests(digests));
            tally.add_sender(digest, peer.clone());
            tally.add_key_seal(peer.id.0, KeySeal::new(bounds, digest));
            digest
        });
        if self.own_seal.is_none_or(|own| own.digest != digest) {
            self.fetch_lists(&peer, digest).await;
        }
        Some(KeySeal::new(bounds, digest))
    }

    /// Asks `peer` for unknown lists of the seal with `digest`, unless other peers supply them first.
    async fn fetch_lists(&self, peer: &PeerDetails, digest: Hash) {
        let max_count = CORE_SLOTS_PER_REQUEST.div_ceil(self.scope.count_cores(self.parameters));
        let mut changes = self.state.subscribe();
        let claimed = loop {
            let now = Instant::now();
            let mut wake_time = None;
            let claimed: BTreeMap<Slot, Hash> = {
                let State { tally, claims } = &*changes.borrow_and_update();
                (tally.get_digests(&digest).range(self.scope.anchor_slots.clone()))
                    .filter(|(_, digest)| !tally.has_list(digest))
                    .filter(|(_, digest)| {
                        let claim_end = claims.get(*digest).copied().filter(|&end| end > now);
                        wake_time = wake_time.into_iter().chain(claim_end).min();
                        claim_end.is_none()
                    })
                    .take(max_count as usize)
                    .map(|(&slot, &digest)| (slot, digest))
                    .collect()
            };
            match wake_time {
                _ if !claimed.is_empty() => break claimed,
                Some(wake_time) => _ = timeout_at(wake_time, changes.changed()).await,
                None => return,
            }
        };
        let claim_end = Instant::now() + HEDGE_DELAY;
        self.update(|state| state.claims.extend(claimed.values().map(|&hash| (hash, claim_end))));
        let (cores, slots) = (self.scope.cores.clone(), claimed.keys().copied().collect());
        let lists = self.call::<GetSlotLists>(peer, &SlotListsRequest { cores, slots }).await;
        self.state.send_modify(|State { tally, claims }| {
            claimed.values().for_each(|digest| _ = claims.remove(digest));
            lists.into_iter().flatten().take(claimed.len()).for_each(|list| tally.add_list(list));
            tally.evict_lists(self.own_seal.map(|own| own.digest));
        });
    }

    /// Changes the state without waking the queries that wait for lists.
    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut result = None;
        self.state.send_if_modified(|state| {
            result = Some(change(state));
            false
        });
        result.expect("`send_if_modified` calls its closure")
    }

    async fn call<M: Method>(
        &self,
        peer: &PeerDetails,
        request: &RequestOf<M>,
    ) -> Option<ReplyOf<M>> {
        timeout(REQUEST_TIMEOUT, call::<M>(self.endpoint, peer, self.class, request))
            .await
            .ok()?
            .ok()
    }
}

fn is_unsupported(error: &CallError) -> bool {
    matches!(error, CallError::Refused(refusal) if refusal.reason == Reason::Unsupported)
}

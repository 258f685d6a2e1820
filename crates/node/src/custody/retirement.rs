//! Decides whether this validator, once it is replaced, may stop. See `journal/may-stop.md`.
//!
//! Only it knows which shards it holds, so it names each of them to the current holder of its index,
//! and needs that validator's signature that it stores them too (CE 235). The exceptions are a
//! report that a quorum has excluded, which never gets a certificate, and an expired one that at most a
//! third hold. If its disk is empty or old, that validator must also have caught up with its peers.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    ChainView, Parameters, Reason, Slot, ValIndex, Validator, list_tenures_since,
    messages::{
        HandoverReply, HandoverStatement, ListPosition, MAX_REQUESTED_POSITIONS, SealScope,
    },
};
use coreguard_request::{
    Fanout,
    methods::{
        CheckMayStop, CheckShards, ConfirmHandover, FinishHandover, GetCustodyStatus,
        GetProcessInfo,
    },
    seals::{SealReader, SealTally, SlotVotes},
};
use coreguard_runtime::{Backoff, Pool, run_blocking};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use super::{
    Catalog,
    catalog::to_list_position,
    release::Releases,
    revision::CONCURRENT_QUERY_COUNT,
    seals::{Closure, Seals},
};
use crate::{
    chain::{Chain, Peers},
    request::{Call, RequestError},
    supervisor::Supervisor,
};

/// CE 236 waits this long for the result of a new pass, and then answers with the last one,
/// provided that the running pass has obtained a signature of every successor meanwhile, and that
/// none has restarted or lost a shard.
const PASS_TIMEOUT: Duration = Duration::from_secs(1);
/// A pass fails after this many unanswered requests in a row.
const MAX_ATTEMPT_COUNT: u32 = 5;
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(4));

/// A [`HandoverStatement`] that the store's index has shown to be true.
pub struct VerifiedHandover(HandoverStatement);

impl VerifiedHandover {
    pub fn statement(&self) -> &HandoverStatement {
        &self.0
    }
}

impl Catalog {
    /// Returns the reply to send instead if a shard of `statement` that is anchored from `first_anchor` on is missing.
    pub fn verify_handover(
        &self,
        parameters: &Parameters,
        seals: &Seals,
        statement: HandoverStatement,
        first_anchor: Slot,
    ) -> Result<Result<VerifiedHandover, HandoverReply>, RequestError> {
        for group in
            statement.positions.chunk_by(|left, right| left.anchor_slot == right.anchor_slot)
        {
            let slot = group[0].anchor_slot;
            let anchors = slot..slot.saturating_add(1);
            let held =
                self.list_held(parameters, statement.validator, anchors, None, usize::MAX)?;
            let missing = group.iter().find(|position| held.binary_search(position).is_err());
            if let Some(&position) = missing.filter(|_| slot >= first_anchor) {
                return Ok(Err(match self.find_at(position)? {
                    Some(_) if !seals.is_withdrawn(position) => HandoverReply::ShardMissing,
                    _ => HandoverReply::GuaranteeMissing(position),
                }));
            }
        }
        Ok(Ok(VerifiedHandover(statement)))
    }

    /// Returns the first `limit` reports after `after` whose shard of index `validator` is stored.
    fn list_held(
        &self,
        parameters: &Parameters,
        validator: ValIndex,
        anchors: Range<Slot>,
        after: Option<ListPosition>,
        limit: usize,
    ) -> Result<Vec<ListPosition>, RequestError> {
        let after = after.map(|position| (position.anchor_slot, position.report_hash.0));
        let is_expected = |core, index| index == parameters.get_shard_index(core, validator);
        let held = self.store.list_held(anchors, after, limit, is_expected)?;
        Ok(held.into_iter().map(to_list_position).collect())
    }
}

/// The current holder of an index that this validator has held.
#[derive(Clone, PartialEq)]
struct Successor {
    index: ValIndex,
    holder: Validator,
    /// The end of this validator's last epoch at `index`.
    tenure_end: Slot,
    /// The end of this validator's shards. After another tenure, it may hold further ones.
    stored_anchor_end: Slot,
}

pub struct Retirement {
    chain: Arc<Chain>,
    peers: Peers,
    catalog: Catalog,
    /// The stored reports that a quorum is known to have excluded.
    excluded: Mutex<BTreeSet<ListPosition>>,
    pass_requested: Notify,
    /// When the last finished pass started, and its successors if they confirmed every shard.
    last_pass: watch::Sender<(Instant, Option<Vec<Successor>>)>,
    /// Every successor has signed a page at or after this time.
    last_round_time: Mutex<Option<Instant>>,
}

impl Retirement {
    pub fn start(peers: Peers, catalog: Catalog, supervisor: &Supervisor) -> Arc<Self> {
        let this = Arc::new(Self {
            chain: peers.chain.clone(),
            peers,
            catalog,
            excluded: Mutex::default(),
            pass_requested: Notify::new(),
            last_pass: watch::Sender::new((Instant::now(), None)),
            last_round_time: Mutex::default(),
        });
        supervisor.spawn_service("retirement", this.clone().run_passes());
        this
    }

    /// Serves CE 236. Each request starts a pass unless one is running, so that the answer also
    /// follows a successor that loses its disk.
    pub async fn serve_may_stop(
        &self,
        mut call: Call<'_, CheckMayStop>,
    ) -> Result<(), RequestError> {
        call.receive().await?;
        let (request_time, mut last_pass) = (Instant::now(), self.last_pass.subscribe());
        self.pass_requested.notify_one();
        let new_pass = last_pass.wait_for(|&(start_time, _)| start_time >= request_time);
        let is_finished = timeout(PASS_TIMEOUT, new_pass).await.is_ok();
        let is_current = is_finished || *self.last_round_time.lock() >= Some(request_time);
        let (start_time, confirmed) = last_pass.borrow().clone();
        let mut may_stop = is_current && confirmed.is_some() && confirmed == self.list_successors();
        for successor in confirmed.iter().flatten().filter(|_| !is_finished) {
            may_stop = may_stop && self.has_kept_shards(successor, start_time).await;
        }
        call.reply(&may_stop).await
    }

    /// A pass that started at `time` says nothing about a successor that has since restarted, perhaps
    /// on another disk, or found a damaged shard.
    async fn has_kept_shards(&self, successor: &Successor, time: Instant) -> bool {
        let (peer, elapsed) = (successor.holder.to_peer(), time.elapsed());
        let (info, status) = tokio::join!(
            self.peers.call::<GetProcessInfo>(&peer, &()),
            self.peers.call::<GetCustodyStatus>(&peer, &())
        );
        info.is_ok_and(|info| Duration::from_millis(info.uptime_ms) >= elapsed)
            && status.is_ok_and(|status| {
                status.missing_shard_count == 0
                    || status.is_complete_before(successor.stored_anchor_end)
            })
    }

    /// Returns whether the disk has closed the slots of this validator's tenure, and holds a shard that
    /// is anchored in it. An empty disk or an old backup does not.
    async fn has_tenure_data(&self, successor: &Successor) -> Result<bool, RequestError> {
        let (catalog, chain) = (self.catalog.clone(), self.chain.clone());
        let Successor { index, tenure_end, .. } = *successor;
        run_blocking(Pool::Background, move || {
            let (parameters, closure) = (chain.parameters(), Closure::load(catalog.store.files()));
            Ok(closure.closed_end >= parameters.get_settled_anchor_end(tenure_end)
                && !catalog.list_held(parameters, index, 0..tenure_end, None, 1)?.is_empty())
        })
        .await
    }

    /// Returns whether the disk lacks a shard of this validator's tenure that it may have assured on
    /// another volume. An intact disk lacks those of uncertified reports too, so a report does not count
    /// if more than a third deny holding their shards, and too few hold one to rebuild it. Denials alone
    /// may come from disks that are refilling.
    async fn may_lack_assured_shard(&self, successor: &Successor) -> Result<bool, RequestError> {
        let (store, chain) = (self.catalog.store.clone(), self.chain.clone());
        let Successor { index, tenure_end, .. } = *successor;
        let list_missing = move || {
            let anchors = chain.get_deletable_anchor_end().min(tenure_end)..tenure_end;
            store.list_missing(anchors, |core, shard_index| {
                shard_index == chain.parameters().get_shard_index(core, index)
            })
        };
        let missing = run_blocking(Pool::Background, list_missing).await?;
        if missing.is_empty() || missing.len() > MAX_REQUESTED_POSITIONS {
            return Ok(!missing.is_empty());
        }
        let positions = &Vec::from_iter(missing.into_iter().rev().map(to_list_position));
        let epoch = self.chain.get_latest_epoch(
            self.chain.parameters().get_epoch_index(self.chain.get_current_slot()),
        );
        let peers = Vec::from_iter(epoch.roster().validators.iter().map(Validator::to_peer));
        let requests = peers
            .into_iter()
            .map(|peer| async move { self.peers.call::<CheckShards>(&peer, positions).await.ok() });
        let replies =
            Fanout::new(requests, CONCURRENT_QUERY_COUNT).collect_answers(usize::MAX).await;
        Ok((0..positions.len()).any(|column| {
            let count_replies = |is_held| {
                replies.iter().filter(|reply| reply.get(column) == Some(&is_held)).count()
            };
            count_replies(false) < self.chain.parameters().confirmation_threshold()
                || count_replies(true) >= self.chain.parameters().recovery_threshold()
        }))
    }

    /// Fails while `successor` may still obtain a shard of this validator's tenure, which could be on a
    /// volume that is not mounted here.
    async fn check_caught_up(&self, successor: &Successor) -> Result<(), RequestError> {
        let peer = successor.holder.to_peer();
        let status = self.peers.call::<GetCustodyStatus>(&peer, &()).await?;
        let is_caught_up = status.is_complete_before(successor.tenure_end)
            || status.unsynced_slot_count == 0 && status.missing_shard_count == 0;
        is_caught_up.then_some(()).ok_or(Reason::NotSynced.into())
    }

    async fn run_passes(self: Arc<Self>) {
        loop {
            self.pass_requested.notified().await;
            self.chain.agreement.wait_for_expiry_time().await;
            let (start_time, result) = (Instant::now(), self.confirm_all_shards().await);
            if let Err(error) = &result {
                tracing::debug!(%error, "this validator may not stop");
            }
            self.last_pass.send_replace((start_time, result.ok()));
        }
    }

    async fn confirm_all_shards(&self) -> Result<Vec<Successor>, RequestError> {
        let successors = self.list_successors().ok_or(Reason::Forbidden)?;
        // A successor copies the oldest shards last, so an early pass ends at its first page.
        let mut cursors = vec![None; successors.len()];
        let mut unfinished = BTreeSet::from_iter(successors.iter().map(|each| each.index));
        // Each round has one page per successor. One that has finished starts again, so that a long
        // pass notices if it loses its disk.
        while !unfinished.is_empty() {
            let mut first_signature_time = None;
            for (successor, cursor) in successors.iter().zip(&mut cursors) {
                *cursor = self.confirm_next_page(successor, *cursor).await?;
                first_signature_time.get_or_insert_with(Instant::now);
                if cursor.is_none() {
                    unfinished.remove(&successor.index);
                }
            }
            *self.last_round_time.lock() = first_signature_time;
        }
        for successor in &successors {
            if let Err(error) = self.check_caught_up(successor).await
                && (!self.has_tenure_data(successor).await?
                    || self.may_lack_assured_shard(successor).await?)
            {
                return Err(error);
            }
        }
        let files = self.catalog.store.files().clone();
        let released =
            run_blocking(Pool::Short, move || Releases::load(files).list_tenures()).await;
        for successor in &successors {
            match self.peers.call::<FinishHandover>(&successor.holder.to_peer(), &released).await {
                // An earlier release has no such record, and its peers keep waiting for this key.
                Err(error) if error.0.reason != Reason::Unsupported => return Err(error),
                _ => {}
            }
        }
        Ok(successors)
    }

    /// Confirms the page after `after`, and returns its last position unless it is the last page.
    async fn confirm_next_page(
        &self,
        &Successor { index: validator, ref holder, .. }: &Successor,
        after: Option<ListPosition>,
    ) -> Result<Option<ListPosition>, RequestError> {
        let (catalog, chain) = (self.catalog.clone(), self.chain.clone());
        let list = move || {
            let limit = MAX_REQUESTED_POSITIONS;
            catalog.list_held(chain.parameters(), validator, 0..Slot::MAX, after, limit)
        };
        let positions = run_blocking(Pool::Background, list).await?;
        let cursor = positions.get(MAX_REQUESTED_POSITIONS - 1).copied();
        self.confirm_page(holder, HandoverStatement { validator, positions }).await?;
        Ok(cursor)
    }

    /// Returns the current holder of each index that this validator has held during retention, or
    /// `None` unless it can gain no further shard: a certificate accepts it for one more epoch.
    fn list_successors(&self) -> Option<Vec<Successor>> {
        let chain = &*self.chain;
        // A clock that is ahead would end that epoch and the retention of a tenure early.
        let slot = chain.parameters().get_slot(chain.agreement.get_expiry_time()?);
        let first_slot = chain.get_deletable_anchor_end();
        let successors =
            Vec::from_iter((0..chain.parameters().validator_count).filter_map(|index| {
                let tenures = list_tenures_since(chain, index, first_slot, slot);
                let own_tenure =
                    tenures.iter().find(|tenure| tenure.holder.ed25519 == chain.own_key)?;
                Some(Successor {
                    index,
                    holder: tenures[0].holder.clone(),
                    tenure_end: own_tenure.end_slot,
                    stored_anchor_end: own_tenure.get_stored_anchor_end(chain.parameters()),
                })
            }));
        let is_retired = chain.get_own_index().is_none()
            && successors.iter().all(|successor| {
                let end_epoch = chain.parameters().get_epoch_index(successor.tenure_end);
                chain.ledger.has_reached_voter_epoch(end_epoch)
            })
            && successors.iter().all(|successor| successor.holder.ed25519 != chain.own_key);
        (is_retired && !successors.is_empty()).then_some(successors)
    }

    async fn confirm_page(
        &self,
        successor: &Validator,
        mut statement: HandoverStatement,
    ) -> Result<(), RequestError> {
        loop {
            statement.positions.retain(|position| !self.excluded.lock().contains(position));
            match self.request_signature(successor, &statement).await? {
                HandoverReply::Signed(signature)
                    if statement.is_signed_by(
                        self.chain.network(),
                        successor.ed25519,
                        signature,
                    ) =>
                {
                    return Ok(());
                }
                HandoverReply::GuaranteeMissing(position)
                    if statement.positions.contains(&position)
                        && (self.is_excluded(position).await
                            || self.peers.has_expired_without_holders(position).await) =>
                {
                    self.excluded.lock().insert(position);
                }
                _ => return Err(Reason::NotFound.into()),
            }
        }
    }

    async fn request_signature(
        &self,
        successor: &Validator,
        statement: &HandoverStatement,
    ) -> Result<HandoverReply, RequestError> {
        for retry_index in 0..MAX_ATTEMPT_COUNT {
            match self.peers.call::<ConfirmHandover>(&successor.to_peer(), statement).await {
                Ok(reply) => return Ok(reply),
                Err(_) => sleep(BACKOFF.get_delay(retry_index, self.chain.own_key)).await,
            }
        }
        Err(Reason::Timeout.into())
    }

    /// Returns whether the seals of a quorum of the current validators exclude `position`.
    async fn is_excluded(&self, ListPosition { anchor_slot, report_hash }: ListPosition) -> bool {
        let parameters = self.chain.parameters();
        let scope =
            SealScope::new(parameters, anchor_slot..anchor_slot.saturating_add(1), BTreeSet::new());
        let reader =
            SealReader::new(&self.peers.endpoint, TrafficClass::Background, parameters, scope);
        let count_votes = |tally: &SealTally| {
            let SlotVotes { unlisted, listed, .. } = tally.count_votes(anchor_slot);
            listed.get(&report_hash).copied().unwrap_or(unlisted)
        };
        let epoch =
            self.chain.get_latest_epoch(parameters.get_epoch_index(self.chain.get_current_slot()));
        let queries = Vec::from_iter(
            (epoch.roster().validators.iter())
                .map(|validator| reader.query_index(validator.to_peer(), &[])),
        );
        let is_known = |tally: &SealTally| count_votes(tally).is_exclusion_known(parameters);
        reader.run(queries, parameters.confirmation_threshold(), is_known).await;
        count_votes(&reader.into_tally()).is_excluded_by_quorum(parameters)
    }
}

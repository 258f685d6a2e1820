//! Decides whether this validator, once it is replaced, may stop. See `journal/may-stop.md`.
//!
//! Only it knows which shards it holds, so it names each of them to the current holder of its index,
//! and needs that validator's signature that it stores those that the ledger needs (CE 235). This
//! disk may be empty or old, so that validator must also have caught up with the ledger's events.
//! It also decides when the ledger can do without this key (CE 237), since no leader sends blocks here.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use coreguard_protocol::{
    ChainView, Reason, Slot, ValIndex, Validator, list_tenures_since,
    messages::{HandoverReply, HandoverStatement, ListPosition, MAX_REQUESTED_POSITIONS},
};
use coreguard_request::methods::{
    CheckMayStop, ConfirmHandover, FinishHandover, GetCustodyStatus, GetProcessInfo,
};
use coreguard_runtime::{Backoff, Pool, run_blocking};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use super::{Catalog, Custody, release::Releases};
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
    pass_requested: Notify,
    /// When the last finished pass started, and its successors if they confirmed every shard.
    last_pass: watch::Sender<(Instant, Option<Vec<Successor>>)>,
    /// Every successor has signed a page at or after this time.
    last_round_time: Mutex<Option<Instant>>,
}

impl Retirement {
    pub fn start(peers: Peers, custody: &Custody, supervisor: &Supervisor) -> Arc<Self> {
        let this = Arc::new(Self {
            chain: peers.chain.clone(),
            peers,
            catalog: custody.catalog.clone(),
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
            self.check_caught_up(successor).await?;
        }
        let files = self.catalog.store.files().clone();
        let released =
            run_blocking(Pool::Short, move || Releases::load(files).list_tenures()).await;
        for successor in &successors {
            self.peers.call::<FinishHandover>(&successor.holder.to_peer(), &released).await?;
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
        let first_slot = chain.get_retained_start();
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
        statement: HandoverStatement,
    ) -> Result<(), RequestError> {
        match self.request_signature(successor, &statement).await? {
            HandoverReply::Signed(signature)
                if statement.is_signed_by(self.chain.network(), successor.ed25519, signature) =>
            {
                Ok(())
            }
            _ => Err(Reason::NotFound.into()),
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
}

//! One view of the whole network, from what each validator says about itself (CE 209, 217, 230, 236, 248).

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use coreguard_protocol::{
    AuthorizerHash, CoreIndex, Epoch, EpochIndex, Group, MAX_CLOCK_SKEW, Slot, Tenure, ValIndex,
    Validator, list_tenures_since,
    messages::{CoreQueue, CustodyStatus, LotteryStatus, NodeStatus, RepairStatus},
};
use coreguard_request::methods::{
    CheckMayStop, GetCoreQueue, GetCustodyStatus, GetLotteryStatus, GetNodeStatus, GetProcessInfo,
    GetRepairStatus, ListDisconnectedPeers,
};
use coreguard_runtime::Clock;
use futures::future::join_all;
use tokio::{
    sync::OnceCell,
    time::{Instant, timeout},
};

use crate::{Client, Error, RequestError, client::REQUEST_TIMEOUT};

/// How long a poll of all validators waits for the last third, at least: a handshake and a request
/// across the world.
pub(crate) const MIN_STRAGGLER_WAIT: Duration = Duration::from_millis(500);

/// One validator's answer to a status request.
#[derive(Clone, Copy, Debug)]
pub struct ValidatorStatus {
    /// What it says about itself, unverified.
    pub node: NodeStatus,
    /// What it says about its shards and its disk, or `None` if it did not answer that request.
    pub custody: Option<CustodyStatus>,
    /// Whether it runs release 0.1.0, which cannot report `custody`. Its disk counts as working.
    pub is_custody_unsupported: bool,
    /// The time that the request took.
    pub latency: Duration,
    /// How far its clock is provably ahead of the client's; negative if it is behind.
    pub clock_offset_ms: i64,
}

impl ValidatorStatus {
    /// Returns `false` only if the validator has said that it lacks no shard.
    pub fn may_be_incomplete(&self) -> bool {
        self.custody.is_none_or(CustodyStatus::is_incomplete)
    }
}

/// A replaced validator whose shards are still retained.
#[derive(Clone, Debug)]
pub struct ReplacedValidator {
    /// The index that it held.
    pub index: ValIndex,
    /// Its key and address, and when it was replaced.
    pub tenure: Tenure,
    /// Whether it answered. One that does not may have stopped too early.
    pub is_reachable: bool,
    /// Whether it says that the current holder of `index` has signed for every one of its shards.
    pub may_stop: bool,
}

/// A builder's authorization on one core. The schedule has only its hash, not the builder's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct RollupStatus {
    pub core: CoreIndex,
    pub authorizer_hash: AuthorizerHash,
    /// The future epoch in which it starts, or `None` if it is in force.
    pub start_epoch: Option<EpochIndex>,
    /// The epoch from which a signed record revokes it.
    pub end_epoch: Option<EpochIndex>,
}

/// The answers of all validators.
#[derive(Debug)]
pub struct NetworkStatus {
    /// The slot in which they were asked.
    pub slot: Slot,
    /// That slot's epoch, or the last one if the schedule has ended.
    pub epoch: Arc<Epoch>,
    /// Each validator's answer, by index.
    pub validators: Vec<Result<ValidatorStatus, RequestError>>,
    /// The release that each validator says it runs, by index.
    pub versions: Vec<Option<String>>,
    /// What each validator says about its missing shards, by index.
    pub repair_statuses: Vec<Option<RepairStatus>>,
    /// The earlier holders of each index, newest first.
    pub replaced_validators: Vec<ReplacedValidator>,
    /// The peers to which each validator says it has no connection, by index, or `None` if it did not
    /// answer that request. A release before 0.3.0 names none.
    disconnected_peers: Vec<Option<BTreeSet<ValIndex>>>,
    quorum: usize,
}

impl NetworkStatus {
    /// Returns the number of validators that answered.
    pub fn count_live(&self) -> usize {
        self.validators.iter().flatten().count()
    }

    /// Returns the most assurances that one validator can collect: those of itself and its connected
    /// peers that say they are not syncing, and can write to their disks.
    pub fn count_assuring(&self) -> usize {
        let assurers = self.select_live(|status| {
            status.node.first_signable_anchor.is_some()
                && status
                    .custody
                    .map_or(status.is_custody_unsupported, |custody| !custody.is_disk_failing)
        });
        assurers.iter().map(|&index| self.count_connected(index, &assurers)).max().unwrap_or(0)
    }

    /// Returns the validators that are connected neither to a quorum of those that answered, nor to
    /// all of them. The client may reach both sides of a partition.
    pub fn get_partitioned_validators(&self) -> Vec<ValIndex> {
        let mut reporters = self.select_live(|_| true);
        reporters.retain(|&index| self.disconnected_peers[usize::from(index)].is_some());
        let required_count = reporters.len().min(self.quorum);
        let is_partitioned = |&index: &_| self.count_connected(index, &reporters) < required_count;
        reporters.iter().copied().filter(is_partitioned).collect()
    }

    fn select_live(&self, is_selected: impl Fn(&ValidatorStatus) -> bool) -> Vec<ValIndex> {
        ((0..).zip(&self.validators))
            .filter_map(|(index, result)| result.as_ref().is_ok_and(&is_selected).then_some(index))
            .collect()
    }

    /// Counts the `peers` that are `validator` or are connected to it. Both ends must report a
    /// connection, so that a liar cannot join the sides of a partition.
    fn count_connected(&self, validator: ValIndex, peers: &[ValIndex]) -> usize {
        let reports_connection = |source: ValIndex, target| {
            (self.disconnected_peers[usize::from(source)].as_ref())
                .is_some_and(|disconnected| !disconnected.contains(&target))
        };
        let is_connected = |&&peer: &&_| {
            reports_connection(validator, peer) && reports_connection(peer, validator)
        };
        peers.iter().filter(is_connected).count()
    }

    /// Returns whether `validator` would sign a package that is anchored at `self.slot`.
    pub fn is_signing(&self, validator: ValIndex) -> bool {
        let status =
            self.validators.get(usize::from(validator)).and_then(|result| result.as_ref().ok());
        status.is_some_and(|status| {
            status.node.schedule_end_epoch > self.epoch.index()
                && status.node.first_signable_anchor.is_some_and(|anchor| anchor <= self.slot)
        })
    }

    /// Returns the guarantors of each core in `self.slot`. A group stays together for the epoch.
    pub fn get_groups(&self) -> impl Iterator<Item = Group> {
        (0..).map_while(|core| self.epoch.get_guarantors(core, self.slot))
    }

    /// Returns the cores that lack two connected, signing guarantors of which one is not partitioned.
    pub fn get_cores_without_pair(&self) -> Vec<CoreIndex> {
        let partitioned = self.get_partitioned_validators();
        let has_pair = |group: Group| {
            let signers = Vec::from_iter(group.into_iter().filter(|&index| self.is_signing(index)));
            signers.iter().any(|&index| {
                !partitioned.contains(&index) && self.count_connected(index, &signers) >= 2
            })
        };
        (0..)
            .zip(self.get_groups())
            .filter(|&(_, group)| !has_pair(group))
            .map(|(core, _)| core)
            .collect()
    }
}

impl Client {
    /// Asks every validator for its status. It takes 500 ms more if any is down, and up to 5 s if
    /// more than a third are. It also waits for the first lookup of a silent validator's DNS name.
    pub async fn fetch_network_status(&self) -> Result<NetworkStatus, Error> {
        let resolved_count = self.address_book.get_resolved_count();
        let status = self.poll_network_status().await?;
        if status.validators.iter().any(Result::is_err)
            && self.address_book.has_resolved_since(resolved_count).await
        {
            return self.poll_network_status().await;
        }
        Ok(status)
    }

    async fn poll_network_status(&self) -> Result<NetworkStatus, Error> {
        // `replaced_validators` needs every record of the retention window.
        let oldest_anchor = self.parameters().get_oldest_retained_anchor(self.get_current_slot());
        let epoch = self.fetch_epochs_since(oldest_anchor).await?;
        let slot = self.get_current_slot();
        let announcements = &OnceCell::new();
        let fetch = |index, _| {
            let validator = epoch.get_validator(index);
            async move {
                self.dial_validator(validator, announcements).await;
                let (status, repair) = tokio::join!(
                    biased;
                    self.fetch_full_status(validator),
                    self.fetch_repair_status(validator),
                );
                Ok((status?, repair.ok()))
            }
        };
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let answers =
            self.recovery.query_all_validators(&epoch, MIN_STRAGGLER_WAIT, deadline, fetch);
        let fetch_replaced = |slots| self.fetch_replaced_validators(slots, slot, announcements);
        let (answers, mut replaced_validators) =
            tokio::join!(biased; answers, fetch_replaced(oldest_anchor..slot));
        let (validators, versions, disconnected_peers, repair_statuses): (Vec<_>, _, _, _) =
            (answers.into_iter())
                .map(|answer| match answer.unwrap_or(Err(RequestError::Timeout)) {
                    Ok(((status, version, disconnected), repair)) => {
                        (Ok(status), version, disconnected, repair)
                    }
                    Err(error) => (Err(error), None, None, None),
                })
                .collect();
        let is_ahead =
            |status: &&ValidatorStatus| status.clock_offset_ms > MAX_CLOCK_SKEW.as_millis() as i64;
        let ahead_count = validators.iter().flatten().filter(is_ahead).count();
        // Silent validators may have been replaced by the time that the others state.
        let silent_count = validators.iter().filter(|answer| answer.is_err()).count();
        let may_be_behind = match ahead_count {
            0 => silent_count == validators.len() && !self.bootstrap_peers.is_empty(),
            _ => ahead_count + silent_count >= self.parameters().confirmation_threshold(),
        };
        if may_be_behind && self.sync_clock().await {
            return Box::pin(self.poll_network_status()).await;
        }
        // After a halt or a jump of the network's time, the ledger retains earlier tenures too.
        if silent_count < validators.len()
            && let Ok(Ok(first_slot)) =
                timeout(REQUEST_TIMEOUT, self.find_first_retained_anchor(0)).await
            && first_slot < oldest_anchor
        {
            self.fetch_epochs_since(first_slot).await?;
            self.address_book.set_stored_anchor(first_slot);
            // `AddressFetcher` reacts only to dials of tenures that are retained by their slots.
            let update_addresses = Box::pin(async {
                self.fetch_announcements().await;
                self.address_book.resolve_names();
                std::future::pending().await
            });
            replaced_validators.extend(tokio::select! {
                biased;
                earlier = fetch_replaced(first_slot..oldest_anchor) => earlier,
                never = update_addresses => never,
            });
            replaced_validators.sort_by_key(|replaced| replaced.index);
        }
        Ok(NetworkStatus {
            slot,
            epoch,
            validators,
            versions,
            repair_statuses,
            replaced_validators,
            disconnected_peers,
            quorum: self.parameters().quorum(),
        })
    }

    /// Asks each earlier holder of each index in `slot` whether it may stop, if the last slot of its
    /// tenure is in `last_slots`.
    async fn fetch_replaced_validators(
        &self,
        last_slots: Range<Slot>,
        slot: Slot,
        announcements: &OnceCell<()>,
    ) -> Vec<ReplacedValidator> {
        let fetch_answer = |index, tenure: Tenure| async move {
            let peer = tenure.holder.to_peer();
            // Most have stopped, and must not delay every status until the end of retention.
            let connect = async {
                self.dial_validator(&tenure.holder, announcements).await;
                self.endpoint.connect(&peer).await
            };
            let answer = match timeout(2 * MIN_STRAGGLER_WAIT, connect).await {
                Ok(Ok(_)) => self.call::<CheckMayStop>(peer, &()).await,
                _ => Err(RequestError::Timeout),
            };
            let is_reachable = matches!(answer, Ok(_) | Err(RequestError::Refused(_)));
            ReplacedValidator { index, tenure, is_reachable, may_stop: answer.unwrap_or(false) }
        };
        let requests = (0..self.parameters().validator_count).flat_map(|index| {
            let tenures = list_tenures_since(&*self.schedule, index, last_slots.start, slot);
            (tenures.into_iter().skip(1))
                .filter(move |tenure| tenure.end_slot <= last_slots.end)
                .map(move |tenure| fetch_answer(index, tenure))
        });
        join_all(requests).await
    }

    /// Returns the rollups that are in force, and then those that signed records add later.
    pub async fn fetch_rollups(&self) -> Result<Vec<RollupStatus>, Error> {
        let current = self.fetch_latest_epoch().await?;
        self.fetch_epochs(current.index()..EpochIndex::MAX).await?;
        let records = self.schedule.get_records(current.index(), usize::MAX).0;
        let later =
            records.iter().map(|signed| (Some(signed.record.first_epoch), &signed.record.roster));
        let mut rollups = Vec::<RollupStatus>::new();
        for (epoch, roster) in [(None, current.roster())].into_iter().chain(later) {
            let mut added: BTreeSet<_> = (0..self.parameters().core_count())
                .flat_map(|core| roster.iterate_authorizers(core).map(move |hash| (core, hash)))
                .collect();
            for rollup in rollups.iter_mut().filter(|rollup| rollup.end_epoch.is_none()) {
                if !added.remove(&(rollup.core, rollup.authorizer_hash)) {
                    rollup.end_epoch = epoch;
                }
            }
            rollups.extend(added.into_iter().map(|(core, authorizer_hash)| RollupStatus {
                core,
                authorizer_hash,
                start_epoch: epoch,
                end_epoch: None,
            }));
        }
        Ok(rollups)
    }

    /// Returns the queue of each core in `status`. Each field is the largest that a current guarantor
    /// reports, unverified. It is `None` if none of them answers.
    pub async fn fetch_core_queues(&self, status: &NetworkStatus) -> Vec<Option<CoreQueue>> {
        let fetch_group_queue = async |(core, group): (CoreIndex, Group)| {
            let live =
                group.into_iter().filter(|&index| status.validators[usize::from(index)].is_ok());
            let requests = live.map(|index| {
                self.call::<GetCoreQueue>(status.epoch.get_validator(index).to_peer(), &core)
            });
            join_all(requests).await.into_iter().flatten().reduce(CoreQueue::merge)
        };
        join_all((0..).zip(status.get_groups()).map(fetch_group_queue)).await
    }

    /// Asks one validator for its status.
    pub async fn fetch_node_status(
        &self,
        validator: &Validator,
    ) -> Result<NodeStatus, RequestError> {
        self.call::<GetNodeStatus>(validator.to_peer(), &()).await
    }

    /// Asks one validator how complete its shards are. The answer is that validator's word.
    pub async fn fetch_custody_status(
        &self,
        validator: &Validator,
    ) -> Result<CustodyStatus, RequestError> {
        self.call::<GetCustodyStatus>(validator.to_peer(), &()).await
    }

    /// Asks one validator in which slots it lacks shards. The answer is that validator's word.
    pub async fn fetch_repair_status(
        &self,
        validator: &Validator,
    ) -> Result<RepairStatus, RequestError> {
        match self.call::<GetRepairStatus>(validator.to_peer(), &()).await {
            Err(error) if error.is_unsupported() => {
                self.fetch_custody_status(validator).await.map(Into::into)
            }
            result => result,
        }
    }

    /// Asks one validator for its tickets of `epoch`: the current epoch or, by default, the next.
    /// The answer is that validator's word.
    pub async fn fetch_lottery_status(
        &self,
        validator: &Validator,
        epoch: Option<EpochIndex>,
    ) -> Result<LotteryStatus, RequestError> {
        self.call::<GetLotteryStatus>(validator.to_peer(), &epoch).await
    }

    /// Returns the status of `validator` with its `custody`, its version and its disconnected peers.
    async fn fetch_full_status(
        &self,
        validator: &Validator,
    ) -> Result<(ValidatorStatus, Option<String>, Option<BTreeSet<ValIndex>>), RequestError> {
        let (status, custody, process, disconnected) = tokio::join!(
            biased;
            self.time_node_status(validator),
            self.fetch_custody_status(validator),
            self.call::<GetProcessInfo>(validator.to_peer(), &()),
            self.call::<ListDisconnectedPeers>(validator.to_peer(), &()),
        );
        let disconnected = match disconnected {
            Err(error) if error.is_unsupported() => Some(BTreeSet::new()),
            result => result.ok(),
        };
        let is_custody_unsupported = custody.as_ref().is_err_and(RequestError::is_unsupported);
        let status = ValidatorStatus { custody: custody.ok(), is_custody_unsupported, ..status? };
        Ok((status, process.ok().map(|process| process.version), disconnected))
    }

    /// Returns the status of `validator` without its `custody`.
    pub(crate) async fn time_node_status(
        &self,
        validator: &Validator,
    ) -> Result<ValidatorStatus, RequestError> {
        let (start_ms, start_instant) = (self.clock.now().as_millis() as i64, Instant::now());
        let node = self.fetch_node_status(validator).await?;
        let latency = start_instant.elapsed();
        // The validator read its clock at an unknown time during the request.
        let node_ms = i64::try_from(node.time_ms).unwrap_or(i64::MAX);
        let nearest_ms = node_ms.clamp(start_ms, start_ms + latency.as_millis() as i64);

        Ok(ValidatorStatus {
            node,
            custody: None,
            is_custody_unsupported: false,
            latency,
            clock_offset_ms: node_ms - nearest_ms,
        })
    }
}

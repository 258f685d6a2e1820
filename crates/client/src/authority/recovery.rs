//! Resumes a ledger whose voters have lost their quorum, by blocks that the authority signs.
//!
//! The authority reads the heads and locks of at least a third of the voters, who include a member
//! of every quorum. A voter does not count if it has no head, or a later one that cannot be
//! fetched. The authority's signature then makes the highest locked block final, and after it a
//! block with the present time and the successors' records. If the locked block starts another
//! roster, a third of that one must answer too. The blocks are saved before they are sent, so a
//! repeated run signs no second block at a height.
//!
//! If the locked block changes the authority, the old key's run ends with that block. The validators
//! then answer the new key, whose run continues from it.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use coreguard_ledger::{
    BlockError, CertifiedBlock, Height, MAX_BLOCK_RECORDS, MAX_REPLY_LEN, MAX_REQUEST_LEN, Request,
    State, Subject, Update, VoterLock,
};
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    ChainView, EpochIndex, Parameters, Public, RecordList, Roster, Schedule, ScheduleRecord,
    Validator,
    codec::{self, Decode, Encode},
    hex::to_hex,
    messages::kind,
};
use coreguard_request::{Method, call, format::Raw};
use coreguard_runtime::{Clock, Pool, run_blocking};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::{Authority, AuthorityError, Target, check_clock, check_key, check_target};
use crate::{Client, client::REQUEST_TIMEOUT};

/// It admits the transfer of the blocks, and a validator's own poll of the voters.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the new voters may take for their first block. Without listed BLS keys, a round is slow.
const RESUME_TIMEOUT: Duration = Duration::from_secs(180);
const RESUME_POLL_INTERVAL: Duration = Duration::from_secs(1);

struct QueryLedger;

impl Method for QueryLedger {
    const KIND: u8 = kind::LEDGER;
    type Request = Raw<MAX_REQUEST_LEN>;
    type Reply = Raw<MAX_REPLY_LEN>;
}

/// Why [`Authority::recover_ledger`] has not resumed the ledger.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum RecoveryError {
    #[error(
        "{actual} of the ledger's voters answer, and the quorum is {quorum}, so the ledger needs no \
         recovery; if it is halted, read their logs"
    )]
    HasQuorum { quorum: usize, actual: usize },
    #[error("no validator has sent a valid head of the ledger; start the validators that remain")]
    NoHead,
    #[error(
        "{actual} of the ledger's voters answer with a head that can be fetched, but a recovery needs \
         {required}; start more of them, or run this command again"
    )]
    TooFewVoters { required: usize, actual: usize },
    #[error(
        "the blocks of an earlier run in {0} conflict with the validators' head or lock; start the \
         validators that answered then, or delete that file if no validator has those blocks"
    )]
    SavedBlocks(PathBuf),
    #[error(
        "only {actual} validators of the desired state answer, but the quorum is {quorum}; put a \
         successor of each lost key in the desired state, and start it"
    )]
    TooFewSuccessors { quorum: usize, actual: usize },
    #[error(
        "the recovery is not due yet, because signed records never change; run this command again in \
         {wait_secs} s, in epoch {epoch}"
    )]
    NotDue { epoch: EpochIndex, wait_secs: u64 },
    #[error(
        "the voters had locked the change of authority to {}, and {accepted_count} validators have \
         accepted its block; run this command again with that key",
        to_hex(.next_authority)
    )]
    NeedsNextKey { next_authority: Public, accepted_count: usize },
    #[error("the ledger's state does not admit the authority's block")]
    Block(#[from] BlockError),
    #[error(
        "{accepted_count} voters have accepted block {height}, but no block has followed; read their logs"
    )]
    NotResumed { height: Height, accepted_count: usize },
}

/// The result of [`Authority::recover_ledger`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecoveryOutcome {
    /// The height of the last block that the authority has signed.
    pub height: Height,
    /// If more of the answering voters than this have lied or lost their locks, a final block may be undone.
    pub tolerated_fault_count: usize,
}

/// The validators that have answered, with their locks.
type Locks = BTreeMap<Public, (Validator, VoterLock)>;

impl Authority {
    /// Resumes a halted ledger. Each validator that does not answer is replaced as the file at
    /// `desired_state_path` says.
    ///
    /// The client's `connection_key` must be the authority's key. If a voter that does not answer still
    /// votes, or if one that answers lies about its lock, the ledger can fork.
    pub async fn recover_ledger(
        &mut self,
        desired_state_path: &Path,
    ) -> Result<RecoveryOutcome, AuthorityError> {
        let client = self.client.clone();
        let target = self.create_loader(desired_state_path).without_quorum().load_file().await?;
        let saved_roster = self.file.schedule.get_last_record().roster;
        let answers = client.pull_from_all(&[&target.roster, &saved_roster]).await;
        check_key(&client.schedule, self.key.public())?;
        let mut locks = Locks::new();
        client.fetch_locks(answers.iter().map(|answer| &answer.validator), &mut locks).await;
        let (mut state, mut blocks) = client.fetch_halted_state(&mut locks).await?;
        client.sync_clock().await;
        check_clock(&client, &answers)?;
        self.check_quorum_loss(&state, &client.build_schedule(&blocks)?, &mut locks).await?;
        let mut tolerated_fault_count = count_spare_voters(&state, &locks)?;
        let halt_time = state.get_halt_time();

        // A validator that does not answer may have the blocks of an earlier run.
        let mut saved_blocks = self.file.read_blocks()?;
        saved_blocks.retain(|block| block.block.header.height > state.header().height);
        let is_repeated = !saved_blocks.is_empty();
        for block in saved_blocks {
            // A quorum may have locked another block since then, and made it final.
            let is_superseded = select_lock(&state, &locks)
                .is_some_and(|lock| lock.block.header != block.block.header);
            if is_superseded || state.commit_authority_block(&block).is_err() {
                return Err(RecoveryError::SavedBlocks(self.file.get_blocks_path()).into());
            }
            blocks.push(block);
        }
        let is_complete = is_repeated
            && count_running(state.voters().roster(), &locks) >= state.parameters().quorum();
        if !is_complete {
            // Each block can start another roster, which may have made further blocks final.
            while state.get_authority() == self.key.public() {
                client.fetch_locks(state.voters().roster().validators.iter(), &mut locks).await;
                tolerated_fault_count =
                    tolerated_fault_count.min(count_spare_voters(&state, &locks)?);
                let Some(lock) = select_lock(&state, &locks) else { break };
                let block = CertifiedBlock::sign_as_authority(lock.block.clone(), &self.key);
                state.commit_authority_block(&block).map_err(RecoveryError::from)?;
                blocks.push(block.into());
            }
        }
        let schedule = client.build_schedule(&blocks)?;
        let next_authority = Some(schedule.get_authority()).filter(|key| *key != self.key.public());
        if next_authority.is_some() {
            check_due(client.parameters(), halt_time, self.get_block_time())?;
        } else if !is_complete {
            blocks.extend(self.sign_replacements(&mut state, &schedule, &target, &locks)?);
        }
        self.file.save_blocks(&blocks).await?;
        self.file.save_records(schedule).await?;
        let height = state.header().height;
        tracing::warn!(height, tolerated_fault_count, "signed an authority block");
        if let Some(next_authority) = next_authority {
            let mut pending = Vec::from_iter(locks.values().map(|(validator, _)| validator));
            let accepted_count =
                client.offer_authority_blocks(&Request::Recover(blocks), &mut pending).await.len();
            return Err(RecoveryError::NeedsNextKey { next_authority, accepted_count }.into());
        }
        client.publish_authority_blocks(blocks, height, &locks).await?;
        Ok(RecoveryOutcome { height, tolerated_fault_count })
    }

    /// Fails if the voters of `state` can sign the next block, with which an authority block would
    /// conflict. That needs a quorum of them, and a quorum of the present or a later roster of
    /// `schedule`, because a restarted voter votes only once the present roster has confirmed its head.
    async fn check_quorum_loss(
        &self,
        state: &State,
        schedule: &Schedule,
        locks: &mut Locks,
    ) -> Result<(), RecoveryError> {
        let parameters = state.parameters();
        let (quorum, actual) = (parameters.quorum(), count_running(state.voters().roster(), locks));
        if actual < quorum {
            return Ok(());
        }
        let current_epoch = parameters.get_epoch_index(parameters.get_slot(self.get_block_time()));
        let mut asked_keys = BTreeSet::new();
        for epoch in current_epoch..schedule.end_epoch().max(current_epoch + 1) {
            let roster = schedule.get_latest_epoch(epoch).roster().clone();
            let unasked = roster.validators.iter().filter(|each| asked_keys.insert(each.ed25519));
            let unasked = Vec::from_iter(unasked);
            self.client.fetch_locks(unasked.into_iter(), locks).await;
            if count_running(&roster, locks) >= quorum {
                let start_time = parameters.get_slot_start(parameters.get_epoch_start(epoch));
                check_due(parameters, start_time, self.get_block_time())?;
                return Err(RecoveryError::HasQuorum { quorum, actual });
            }
        }
        Ok(())
    }

    /// Validators refuse a time that has not come, and their clocks may be slightly behind.
    fn get_block_time(&self) -> Duration {
        self.client.clock.now().saturating_sub(Duration::from_secs(1))
    }

    /// Extends `state` and `schedule` until a quorum of the voters is in `locks`, and returns the new blocks.
    fn sign_replacements(
        &self,
        state: &mut State,
        schedule: &Schedule,
        target: &Target,
        locks: &Locks,
    ) -> Result<Vec<Arc<CertifiedBlock>>, AuthorityError> {
        check_target(schedule, self.key.public(), target)?;
        let time = self.get_block_time();
        for record in
            self.plan_replacements(schedule, target, locks, time, state.get_halt_time())?
        {
            schedule.extend(RecordList(vec![record.sign(&schedule.network().id(), &self.key)]))?;
        }
        let mut blocks = Vec::new();
        loop {
            let records = schedule.get_records(state.get_schedule_end_epoch(), MAX_BLOCK_RECORDS);
            let block = state.create_authority_block(time, records).map_err(RecoveryError::from)?;
            let block = CertifiedBlock::sign_as_authority(block, &self.key);
            state.commit_authority_block(&block).map_err(RecoveryError::from)?;
            blocks.push(block.into());
            if state.get_schedule_end_epoch() >= schedule.end_epoch() {
                return Ok(blocks);
            }
        }
    }

    /// Returns the records that replace the validators that are not in `locks`, if a quorum then answers
    /// at `time`. Each has one epoch, since the lost keys have no shards to hand over.
    fn plan_replacements(
        &self,
        schedule: &Schedule,
        target: &Target,
        locks: &Locks,
        time: Duration,
        halt_time: Duration,
    ) -> Result<Vec<ScheduleRecord>, AuthorityError> {
        let (parameters, last) = (schedule.parameters(), schedule.get_last_record());
        let is_running = |validator: &Validator| locks.contains_key(&validator.ed25519);
        let mut roster = Roster::clone(&last.roster);
        for (old, new) in roster.validators.iter_mut().zip(&target.roster.validators) {
            if !is_running(old) && is_running(new) {
                *old = new.clone();
            }
        }
        let current_epoch = parameters.get_epoch_index(parameters.get_slot(time));
        let records =
            self.planner.plan_recovery(schedule.network(), &last, current_epoch, &roster)?;

        // After the schedule's end, its last roster votes.
        let signed = (current_epoch
            ..last.epochs().end.max(current_epoch + u32::from(records.is_empty())))
            .map(|epoch| (epoch, schedule.get_latest_epoch(epoch).roster().clone()));
        let planned = records.iter().map(|record| (record.first_epoch, record.roster.clone()));
        let (quorum, actual) = (parameters.quorum(), count_running(&roster, locks));
        let (epoch, _) =
            (signed.chain(planned).find(|(_, roster)| count_running(roster, locks) >= quorum))
                .ok_or(RecoveryError::TooFewSuccessors { quorum, actual })?;
        let due_time = halt_time.max(parameters.get_slot_start(parameters.get_epoch_start(epoch)));
        check_due(parameters, due_time, time)?;
        Ok(records)
    }
}

/// Fails if `time` is before `due_time`.
fn check_due(
    parameters: &Parameters,
    due_time: Duration,
    time: Duration,
) -> Result<(), RecoveryError> {
    if time >= due_time {
        return Ok(());
    }
    let epoch = parameters.get_epoch_index(parameters.get_slot(due_time));
    Err(RecoveryError::NotDue { epoch, wait_secs: (due_time - time).as_secs() + 1 })
}

/// Returns the valid lock of the highest round on `state`. A block that is final anywhere is that one.
fn select_lock<'a>(state: &State, locks: &'a Locks) -> Option<&'a CertifiedBlock> {
    let mut locks = Vec::from_iter(locks.values().filter_map(|(_, reply)| reply.lock.as_deref()));
    locks.sort_by_key(|lock| lock.certificate.ballot.round);
    locks.into_iter().rfind(|CertifiedBlock { block, certificate }| {
        certificate.ballot.parent_hash == state.hash()
            && certificate.ballot.subject == Subject::Prevote(block.header.compute_hash())
            && certificate.is_valid(state.voters())
            && state.apply_block(block).is_ok()
    })
}

impl Client {
    async fn query_ledger<T: Decode + Encode + Send + 'static>(
        &self,
        validator: &Validator,
        request: &Request,
        max_duration: Duration,
    ) -> Option<T> {
        let (peer, request) = (validator.to_peer(), codec::encode(request));
        let reply = call::<QueryLedger>(&self.endpoint, &peer, TrafficClass::Critical, &request);
        let reply = timeout(max_duration, reply).await.ok()?.ok()?;
        run_blocking(Pool::Short, move || codec::decode(&reply).ok()).await
    }

    async fn fetch_locks<'a>(
        &self,
        validators: impl Iterator<Item = &'a Validator>,
        locks: &mut Locks,
    ) {
        let fetch_lock = async |validator: &Validator| {
            let lock = self.query_ledger(validator, &Request::GetLock, REQUEST_TIMEOUT).await?;
            Some((validator.ed25519, (validator.clone(), lock)))
        };
        let unknown = validators.filter(|validator| !locks.contains_key(&validator.ed25519));
        let replies = join_all(unknown.map(fetch_lock)).await;
        locks.extend(replies.into_iter().flatten());
    }

    /// Returns a copy of the schedule that also has the records of `blocks`.
    fn build_schedule(&self, blocks: &[Arc<CertifiedBlock>]) -> Result<Schedule, AuthorityError> {
        let schedule = Schedule::clone(&self.schedule);
        for block in blocks {
            schedule.extend(block.block.body.records.clone())?;
        }
        Ok(schedule)
    }

    /// Returns the highest head's state, with the authority blocks of an interrupted recovery.
    async fn fetch_halted_state(
        &self,
        locks: &mut Locks,
    ) -> Result<(State, Vec<Arc<CertifiedBlock>>), RecoveryError> {
        let mut head: Option<(State, _)> = None;
        // A claim is tried once, since its sender may lie.
        let mut asked_keys = Vec::new();
        loop {
            let position = head.as_ref().map(|(state, _)| state.header().get_position());
            let claims = locks.values().filter(|(validator, reply)| {
                reply.position > position.unwrap_or_default()
                    && !asked_keys.contains(&validator.ed25519)
            });
            let Some((validator, _)) = claims.max_by_key(|(_, reply)| reply.position) else {
                break;
            };
            asked_keys.push(validator.ed25519);
            let (id, fetched) = (validator.to_peer().id, self.fetch_state(validator, locks).await);
            if let Some((state, blocks)) = fetched
                && Some(state.header().get_position()) > position
            {
                // After a long halt, the voters may be older than the validators that were asked.
                self.fetch_locks(state.voters().roster().validators.iter(), locks).await;
                head = Some((state, blocks));
            } else {
                tracing::warn!(validator = %id, "cannot fetch the later head that a validator claims");
            }
        }
        head.ok_or(RecoveryError::NoHead)
    }

    async fn fetch_state(
        &self,
        validator: &Validator,
        locks: &Locks,
    ) -> Option<(State, Vec<Arc<CertifiedBlock>>)> {
        let (fetcher, peer, head) =
            (&self.schedule_fetcher, validator.to_peer(), Default::default());
        let update = match fetcher.fetch_short_update(&peer, head).await.ok()? {
            Some(update) => update,
            None => {
                let mut others = Vec::from_iter(locks.values().map(|(other, _)| other.to_peer()));
                self.shuffle(&mut others);
                fetcher.fetch_long_update(&peer, head, &others).await.ok()?
            }
        };
        let schedule = self.schedule.clone();
        run_blocking(Pool::Long, move || {
            let (snapshot, authority_update) = match &update {
                Update::Snapshot(snapshot) => (&**snapshot, None),
                Update::Authority(update) => (&update.snapshot, Some(update)),
                Update::Blocks(_) => return None,
            };
            let header = &snapshot.header;
            let roster = schedule.get_epoch(header.voter_epoch)?.roster().clone();
            if !header.has_records_of(&schedule) {
                return None;
            }
            let mut state =
                snapshot.verify(Arc::new(schedule.network().clone()), roster, None).ok()?;
            let Some(update) = authority_update else { return Some((state, Vec::new())) };
            update.apply_blocks(&mut state).ok()?;
            Some((state, update.blocks.clone()))
        })
        .await
    }

    /// Sends `request` to each of `pending`. Removes and returns those that accept it.
    async fn offer_authority_blocks<'a>(
        &self,
        request: &Request,
        pending: &mut Vec<&'a Validator>,
    ) -> Vec<&'a Validator> {
        let offers =
            pending.iter().map(|each| self.query_ledger::<()>(each, request, TRANSFER_TIMEOUT));
        let mut replies = join_all(offers).await.into_iter();
        pending.extract_if(.., |_| replies.next().flatten().is_some()).collect()
    }

    /// Sends `blocks`, which end at `height`, to the validators of `locks`, until voters sign a later one.
    async fn publish_authority_blocks(
        &self,
        blocks: Vec<Arc<CertifiedBlock>>,
        height: Height,
        locks: &Locks,
    ) -> Result<(), RecoveryError> {
        let (request, deadline) = (Request::Recover(blocks), Instant::now() + RESUME_TIMEOUT);
        let mut pending = Vec::from_iter(locks.values().map(|(validator, _)| validator));
        let mut accepted = Vec::new();
        while Instant::now() < deadline {
            accepted.extend(self.offer_authority_blocks(&request, &mut pending).await);
            self.shuffle(&mut accepted);
            if let Some(validator) = accepted.first()
                && let Some(head) =
                    self.schedule_fetcher.fetch_verified_head(&validator.to_peer()).await
                && head.header.height > height
            {
                // The records are final now, and the caller may report their end.
                let _ = self.fetch_schedule().await;
                return Ok(());
            }
            sleep(RESUME_POLL_INTERVAL).await;
        }
        Err(RecoveryError::NotResumed { height, accepted_count: accepted.len() })
    }
}

fn count_running(roster: &Roster, locks: &Locks) -> usize {
    roster.validators.iter().filter(|validator| locks.contains_key(&validator.ed25519)).count()
}

/// Fails unless the voters that would report their lock on `state` include a member of every quorum,
/// and returns how many more there are. A voter with a later head reports none, nor does an empty disk.
fn count_spare_voters(state: &State, locks: &Locks) -> Result<usize, RecoveryError> {
    let (voters, head) = (&state.voters().roster().validators, state.header().get_position());
    let replies = voters.iter().filter_map(|voter| locks.get(&voter.ed25519));
    let actual =
        replies.filter(|(_, reply)| reply.position.height > 0 && reply.position <= head).count();
    let required = voters.len() + 1 - state.parameters().quorum();
    actual.checked_sub(required).ok_or(RecoveryError::TooFewVoters { required, actual })
}

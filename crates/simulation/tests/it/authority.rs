//! The authority against an operator's mistakes.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{
    fs,
    future::{pending, ready},
    io::{self, Write},
    net::SocketAddr,
    num::NonZeroU32,
    os::{fd::AsRawFd, unix::fs::symlink},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use coreguard_client::{
    Client, ClientConfig,
    authority::{
        Authority, AuthorityError, Change, DesiredState, DesiredStateError, Planner, Rollup,
        Target, prove_possession,
    },
};
use coreguard_network::simulation::{Link, get_address};
use coreguard_protocol::{
    ChainView, RecordList, Schedule, ScheduleRecord, Slot, ValIndex, Validator,
    codec::{self, Encode},
    development,
    hex::to_hex,
    messages::{CustodyStatus, NodeStatus, RepairStatus, kind},
};
use coreguard_refine::BuilderAuthorizer;
use coreguard_runtime::TokioClock;
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, get_builder_key};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

use crate::{
    schedule_conflicts::{append_signed, get_schedule},
    support::*,
};

const AUTHORITY_HOST: HostIndex = 1_900;
const UNUSED_HOST: HostIndex = 1_800;
const HORIZON_EPOCHS: NonZeroU32 = NonZeroU32::new(2).unwrap();

/// The authority's inputs, which outlive its processes.
pub struct Operator {
    pub state: DesiredState,
    pub planner: Planner,
    clock_offset: Duration,
    clock_lag: Duration,
    ignores_incomplete_successors: bool,
    /// Only `network recover` does.
    pub uses_key_for_connections: bool,
    directory: TempDir,
}

/// Runs `scenario` on six validators whose schedule is due for a record.
pub fn run_with_operator(scenario: impl AsyncFnOnce(&mut Cluster, Operator)) {
    run_with_validators(6, scenario);
}

fn run_with_validators(count: ValIndex, scenario: impl AsyncFnOnce(&mut Cluster, Operator)) {
    run_with_config(ClusterConfig::new(1, count), scenario);
}

pub fn run_with_config(config: ClusterConfig, scenario: impl AsyncFnOnce(&mut Cluster, Operator)) {
    run_with(ClusterConfig { epoch_count: 2, ..config }, async |cluster| {
        let builder = to_hex(&get_builder_key().public());
        let cores = Vec::from_iter(0..cluster.parameters().core_count());
        let rollups = format!("[[rollups]]\nbuilder = '{builder}'\ncores = {cores:?}");
        let text = format!("programs = ['compute', 'publish']\nvalidators = []\n{rollups}");
        let validators = cluster.schedule.get_last_record().roster.validators.clone();
        let state = DesiredState { validators, ..DesiredState::from_toml(&text).unwrap() };
        let operator = Operator {
            state,
            planner: Planner {
                seed: development::get_authority_seed(),
                horizon_epochs: HORIZON_EPOCHS,
            },
            clock_offset: Duration::ZERO,
            clock_lag: Duration::ZERO,
            ignores_incomplete_successors: false,
            uses_key_for_connections: false,
            directory: TempDir::new().unwrap(),
        };
        scenario(cluster, operator).await;
    });
}

impl Operator {
    fn revoke_builder(&mut self) {
        self.state.revoked.push(self.state.rollups.remove(0).builder.to_bytes());
    }

    fn revoke_second_core(&mut self) {
        let Rollup { builder, ref mut cores, .. } = self.state.rollups[0];
        self.state.revoked.push(BuilderAuthorizer { core: cores.remove(1), builder }.hash().0);
    }

    pub fn get_records_path(&self) -> PathBuf {
        self.directory.path().join("records")
    }

    /// Returns a new client, and the paths of the records file and of the saved `state`.
    pub async fn prepare_process(&self, cluster: &Cluster) -> (Client, PathBuf, PathBuf) {
        cluster.wait_for_slot(cluster.get_slot() + 1).await;
        let time = cluster.parameters().get_slot_start(cluster.get_slot()) + self.clock_offset;
        let schedule = Arc::new(Schedule::new(cluster.schedule.network().clone()));
        let client = Client::new(ClientConfig {
            clock: Arc::new(TokioClock::new(time - self.clock_lag)),
            seed: development::get_seed(cluster.get_slot()),
            connection_key: self
                .uses_key_for_connections
                .then(|| self.planner.seed.derive_signing_key()),
            ..ClientConfig::new(schedule, cluster.network.bind(AUTHORITY_HOST, cluster.link))
        });
        let state_path = self.directory.path().join("desired-state.toml");
        fs::write(&state_path, self.state.to_toml()).unwrap();
        (client.unwrap(), self.get_records_path(), state_path)
    }
}

/// Runs a new authority process once.
pub async fn run_authority(cluster: &Cluster, operator: &Operator) -> Result<(), AuthorityError> {
    let (client, records_path, state_path) = operator.prepare_process(cluster).await;
    let mut authority = Authority::open(client.clone(), operator.planner.clone(), records_path)?;
    if operator.ignores_incomplete_successors {
        authority.ignore_incomplete_successors();
    }
    let result = authority.run_once(&state_path).await;
    cluster.schedule.extend(client.schedule().get_records(0, usize::MAX)).unwrap();
    result
}

async fn wait_for_schedule_end(cluster: &Cluster) {
    cluster.wait_for_slot(cluster.parameters().get_epoch_start(cluster.schedule.end_epoch())).await;
}

/// Starts a host with a new key, and puts it at index `validator` of `state`.
pub async fn start_successor(
    cluster: &mut Cluster,
    state: &mut DesiredState,
    validator: ValIndex,
) -> HostIndex {
    let host = cluster.add_host(validator);
    state.validators[usize::from(validator)] =
        Validator::new(&cluster.get_host(host).seed, get_address(host));
    cluster.restart([host]).await;
    host
}

#[test]
fn handover_needs_a_proof_of_possession() {
    run_with_operator(async |cluster, mut operator| {
        let (old_key, successor) =
            (cluster.schedule.get_authority(), development::get_seed(500).derive_signing_key());
        let mut mistyped_key = successor.public().to_bytes();
        mistyped_key[7] ^= 1;
        operator.state.next_authority = Some(mistyped_key.into());
        let error = run_authority(cluster, &operator).await.unwrap_err();
        assert!(error.to_string().contains("next_authority_proof"), "{error}");
        assert_eq!(cluster.schedule.get_authority(), old_key);

        operator.state.next_authority_proof = Some(prove_possession(&successor));
        assert!(matches!(
            run_authority(cluster, &operator).await,
            Err(AuthorityError::UnprovenKey(_))
        ));
        operator.state.next_authority = Some(successor.public());
        run_authority(cluster, &operator).await.unwrap();
        assert_eq!(cluster.schedule.get_authority(), successor.public());

        // An outdated file must not hand the network back to a key that has been destroyed.
        let retired_key = operator.planner.seed.derive_signing_key();
        operator.planner.seed = development::get_seed(500);
        operator.state.next_authority = Some(retired_key.public());
        operator.state.next_authority_proof = Some(prove_possession(&retired_key));
        assert!(matches!(
            run_authority(cluster, &operator).await,
            Err(AuthorityError::RetiredKey(_))
        ));
    });
}

#[test]
fn authority_with_its_clock_a_year_ahead_signs_nothing() {
    run_with_operator(async |cluster, mut operator| {
        operator.clock_offset = Duration::from_secs(365 * 86_400);
        // One validator that shares the error does not confirm it, and does not stop a right clock.
        cluster.get_host(0).set_clock_offset(operator.clock_offset.as_millis() as i64);
        let result = run_authority(cluster, &operator).await;
        assert_eq!(cluster.schedule.end_epoch(), 2);
        assert!(matches!(result, Err(AuthorityError::Clock { .. })));

        operator.clock_offset = Duration::ZERO;
        run_authority(cluster, &operator).await.unwrap();
        assert_eq!(cluster.schedule.end_epoch(), 3);
    });
}

#[test]
fn authority_recovers_from_two_mistyped_addresses() {
    run_with_operator(async |cluster, mut operator| {
        let validators = operator.state.validators.clone();
        operator.state.validators[0].address = get_address(UNUSED_HOST).into();
        operator.state.validators[1].address = get_address(UNUSED_HOST + 1).into();
        run_authority(cluster, &operator).await.unwrap();
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2)).await;

        operator.state.validators = validators.clone();
        run_authority(cluster, &operator).await.unwrap();
        assert_eq!(cluster.schedule.get_last_record().roster.validators, validators);
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(3)).await;
        certify_small(cluster, 0).await;
    });
}

#[test]
fn network_whose_validators_first_start_after_its_first_record_gets_a_ledger_and_receipts() {
    run_with_operator(async |cluster, operator| {
        cluster.list_hosts().for_each(|host| cluster.wipe_disk(host));
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(5)).await;
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(4).await;
        run_authority(cluster, &operator).await.unwrap();
        assert!(cluster.wait_until_signing(4).await);
        certify_small(cluster, 0).await;
    });
}

#[test]
fn new_keys_alone_are_no_quorum() {
    run_with_operator(async |cluster, mut operator| {
        for validator in 0..5 {
            cluster.kill([validator]);
            start_successor(cluster, &mut operator.state, validator).await;
        }
        let result = run_authority(cluster, &operator).await;
        assert!(matches!(result, Err(AuthorityError::BelowQuorum { quorum: 5, actual: 1 })));
    });
}

/// Runs the authority once in each of the next `epoch_count` epochs.
pub async fn run_authority_each_epoch(cluster: &Cluster, operator: &Operator, epoch_count: u32) {
    let parameters = cluster.parameters();
    for _ in 0..epoch_count {
        let next_epoch = parameters.get_epoch_index(cluster.get_slot()) + 1;
        cluster.wait_for_slot(parameters.get_epoch_start(next_epoch)).await;
        run_authority(cluster, operator).await.unwrap();
    }
}

#[test]
fn replacement_waits_until_the_previous_successor_has_its_shards() {
    for is_forced in [false, true] {
        run_with_operator(async |cluster, mut operator| {
            let packages = [certify_small(cluster, 0).await];
            let successor = start_successor(cluster, &mut operator.state, 0).await;
            start_successor(cluster, &mut operator.state, 1).await;
            // The authority still reaches it, but it reaches no holder.
            cluster.isolate(&[successor]);
            run_authority_each_epoch(cluster, &operator, 5).await;
            let validators = &cluster.schedule.get_last_record().roster.validators;
            assert_eq!(validators[0], operator.state.validators[0]);
            assert_ne!(validators[1], operator.state.validators[1]);

            operator.ignores_incomplete_successors = is_forced;
            if !is_forced {
                cluster.isolate(&[]);
            }
            run_authority_each_epoch(cluster, &operator, 4).await;
            let validators = &cluster.schedule.get_last_record().roster.validators;
            assert_eq!(*validators, operator.state.validators);
            assert_eq!(cluster.has_shards(successor, &packages), !is_forced);
        });
    }
}

#[test]
fn replacement_waits_for_a_successor_whose_start_a_jump_has_overtaken() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 300;
    run_with_config(config, async |cluster, mut operator| {
        certify_small(cluster, 0).await;
        let successor = start_successor(cluster, &mut operator.state, 0).await;
        cluster.isolate(&[successor]);
        run_authority_each_epoch(cluster, &operator, 5).await;
        cluster.set_clocks_ahead(600);
        run_authority_each_epoch(cluster, &operator, 2).await;
        start_successor(cluster, &mut operator.state, 1).await;
        cluster.isolate(&[successor]);
        run_authority_each_epoch(cluster, &operator, 4).await;
        let validators = &cluster.schedule.get_last_record().roster.validators;
        assert_eq!(validators[0], operator.state.validators[0]);
        assert_ne!(validators[1], operator.state.validators[1]);

        cluster.isolate(&[]);
        run_authority_each_epoch(cluster, &operator, 4).await;
        assert_eq!(cluster.schedule.get_last_record().roster.validators, operator.state.validators);
    });
}

#[test]
fn dry_run_follows_the_network_time() {
    run_with_operator(async |cluster, mut operator| {
        operator.clock_lag = Duration::from_secs(3_600);
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        operator.planner.preview_changes(&client, &records_path, &state_path).await.unwrap();
    });
}

#[test]
fn running_authority_signs_after_an_outage_has_removed_the_offset() {
    run_with_operator(async |cluster, operator| {
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        let mut authority =
            Authority::open(client.clone(), operator.planner.clone(), records_path).unwrap();
        let (status, epoch_slots) = (authority.watch_status(), cluster.parameters().epoch_slots);
        let remove_offset = async {
            for slot_count in [2 * epoch_slots, 0] {
                cluster.set_clocks_ahead(slot_count);
                cluster.wait_slots(2).await;
            }
            assert!(status.borrow().clock_offset > Duration::ZERO);
            cluster.kill(cluster.list_hosts());
            cluster.wait_slots(2 * epoch_slots + 2).await;
            cluster.restart(cluster.list_hosts()).await;
            cluster.follow_host_time(0);
            cluster.wait_slots(4 * epoch_slots).await;
            assert_eq!(status.borrow().publication_error, None);
            assert_eq!(status.borrow().clock_offset, Duration::ZERO);
            let end_epoch = cluster.get_host(0).get_status().unwrap().sync.schedule_end_epoch;
            assert!(end_epoch > cluster.parameters().get_epoch_index(cluster.get_slot()));
        };
        run_beside(&mut authority, &state_path, remove_offset).await;
    });
}

#[test]
fn slow_authority_signs_after_all_validators_of_its_epoch_have_stopped() {
    run_with_operator(async |cluster, mut operator| {
        let successors = Vec::from_iter((0..6).map(|index| cluster.replace_validator(index, 1)));
        cluster.append_record(6, |_| {});
        cluster.publish_schedule().await;
        cluster.restart(successors).await;
        operator.state.validators = cluster.schedule.get_last_record().roster.validators.clone();
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(10)).await;
        run_authority(cluster, &operator).await.unwrap();
        cluster.kill(0..6);

        let end_epoch = cluster.schedule.end_epoch();
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(end_epoch - 1)).await;
        operator.clock_lag = Duration::from_secs(3_600);
        run_authority(cluster, &operator).await.unwrap();
        assert!(cluster.schedule.end_epoch() > end_epoch);
    });
}

#[test]
fn dry_run_predicts_the_changes_and_signs_nothing() {
    run_with_operator(async |cluster, mut operator| {
        start_successor(cluster, &mut operator.state, 0).await;
        let stopped = start_successor(cluster, &mut operator.state, 1).await;
        cluster.kill([stopped]);
        operator.revoke_second_core();
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        let preview = operator.planner.preview_changes(&client, &records_path, &state_path);
        let changes = preview.await.unwrap();
        assert!(
            matches!(
                changes[..],
                [
                    (2, Change::ReplaceValidator { index: 0, has_answered: true, .. }),
                    (2, Change::RemoveAuthorizer { core: 1, .. }),
                    (5, Change::ReplaceValidator { index: 1, has_answered: false, .. }),
                ]
            ),
            "{changes:?}"
        );
        assert!(!records_path.exists());
        assert_eq!(cluster.get_host(2).get_status().unwrap().sync.schedule_end_epoch, 2);

        run_authority(cluster, &operator).await.unwrap();
        let epoch = cluster.schedule.get_epoch(2).unwrap();
        assert_eq!(*epoch.get_validator(0), operator.state.validators[0]);
        assert_eq!(epoch.roster().authorizers[1], []);
    });
}

#[test]
fn moved_authority_and_a_validator_that_has_its_unsent_record_do_not_split_the_schedule() {
    run_with_operator(async |cluster, mut operator| {
        save_pending_record(cluster, &operator, &operator.state);
        let records_path = operator.get_records_path();
        let (old_file, old) = (fs::read(&records_path).unwrap(), (*cluster.schedule).clone());
        old.load_records_file(&old_file).unwrap();
        let (client, offer) = (cluster.create_client(), old.get_records(2, 1).encode());
        cluster.kill(1..6);
        exchange(client.endpoint(), 0, kind::OFFER_SCHEDULE, &[&offer]).await.unwrap();
        cluster
            .network
            .set_cuts((1..6).chain([AUTHORITY_HOST]).flat_map(|host| [(0, host), (host, 0)]));
        cluster.restart(1..6).await;

        fs::remove_file(&records_path).unwrap();
        operator.revoke_second_core();
        run_authority(cluster, &operator).await.unwrap();
        assert_eq!(cluster.schedule.get_epoch(2).unwrap().roster().authorizers[1], []);
        cluster.isolate(&[]);

        // The restored file has the record that is not final.
        fs::write(&records_path, old_file).unwrap();
        run_authority_each_epoch(cluster, &operator, 2).await;
        assert_eq!(fs::read(&records_path).unwrap(), cluster.schedule.encode_records_file());
        for host in cluster.list_hosts() {
            assert_eq!(
                get_schedule(cluster, host).get_records(0, 9),
                cluster.schedule.get_records(0, 9)
            );
        }
    });
}

#[test]
fn validator_that_missed_a_rotation_refuses_the_retired_keys_record() {
    run_with_operator(async |cluster, mut operator| {
        let record = ScheduleRecord {
            first_epoch: 2,
            epoch_count: 1_000,
            ..cluster.schedule.get_last_record()
        };
        let retired_key = operator.planner.seed.derive_signing_key();
        let offer =
            RecordList(vec![record.sign(&cluster.schedule.network().id(), &retired_key)]).encode();
        cluster.kill([0]);
        let new_key = development::get_seed(500).derive_signing_key();
        operator.state.next_authority = Some(new_key.public());
        operator.state.next_authority_proof = Some(prove_possession(&new_key));
        run_authority(cluster, &operator).await.unwrap();
        cluster.kill(1..6);
        cluster.restart([0]).await;

        let client = cluster.create_client();
        let reply = exchange(client.endpoint(), 0, kind::OFFER_SCHEDULE, &[&offer]).await;
        assert_eq!(reply, Ok(vec![codec::encode(&2_u32)]));
        cluster.restart(1..6).await;
        cluster.wait_slots(3).await;
        let schedule = cluster.get_host(0).node.as_ref().unwrap().schedule();
        assert_eq!(schedule.get_records(0, 9), cluster.schedule.get_records(0, 9));
    });
}

#[test]
fn restarted_validators_accept_the_record_that_corrects_all_their_addresses() {
    run_with_operator(async |cluster, mut operator| {
        let validators = operator.state.validators.clone();
        for (host, validator) in (UNUSED_HOST..).zip(&mut operator.state.validators) {
            validator.address = get_address(host).into();
        }
        run_authority(cluster, &operator).await.unwrap();
        cluster.kill(cluster.list_hosts());
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2)).await;
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(2).await;

        operator.state.validators = validators;
        run_authority(cluster, &operator).await.unwrap();
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(3) + 2).await;
        certify_small(cluster, 0).await;
    });
}

#[test]
fn retired_or_unrelated_key_fails_once_it_cannot_sign() {
    run_with_operator(async |cluster, mut operator| {
        let new_key = development::get_seed(500).derive_signing_key();
        operator.state.next_authority = Some(new_key.public());
        operator.state.next_authority_proof = Some(prove_possession(&new_key));
        run_authority(cluster, &operator).await.unwrap();
        // The old key may repeat the publication of its last record.
        run_authority(cluster, &operator).await.unwrap();
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        let preview = operator.planner.preview_changes(&client, &records_path, &state_path).await;
        assert!(matches!(preview, Err(AuthorityError::WrongKey { .. })), "{preview:?}");
        let retired_seed =
            std::mem::replace(&mut operator.planner.seed, development::get_seed(501));
        let result = run_authority(cluster, &operator).await;
        assert!(matches!(result, Err(AuthorityError::WrongKey { .. })), "{result:?}");

        operator.planner.seed = retired_seed;
        wait_for_schedule_end(cluster).await;
        let result = run_authority(cluster, &operator).await;
        assert!(matches!(result, Err(AuthorityError::WrongKey { .. })), "{result:?}");
    });
}

#[test]
fn replaced_key_cannot_return_at_another_index() {
    run_with_operator(async |cluster, mut operator| {
        let replaced = operator.state.validators[5].clone();
        start_successor(cluster, &mut operator.state, 5).await;
        run_authority_each_epoch(cluster, &operator, 2).await;
        operator.state.validators[4] = replaced;
        let error = run_authority(cluster, &operator).await.unwrap_err();
        assert!(format!("{error:?}").contains("MovedKey"), "{error:?}");
    });
}

/// Makes `host` report that it lacks a shard of anchor slot `slot`.
fn report_missing_shard(cluster: &Cluster, host: HostIndex, slot: Slot) {
    cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
        Some(match context.kind {
            kind::GET_CUSTODY_STATUS if !context.is_initiator => {
                let status = codec::decode(&message).unwrap();
                let complete_anchor_end = slot;
                codec::encode(&CustodyStatus {
                    missing_shard_count: 1,
                    complete_anchor_end,
                    ..status
                })
            }
            kind::GET_REPAIR_STATUS if !context.is_initiator => {
                let incomplete_slots = Vec::from_iter(Some(slot..slot + 1));
                let status = codec::decode(&message).unwrap();
                codec::encode(&RepairStatus { missing_shard_count: 1, incomplete_slots, ..status })
            }
            _ => message,
        })
    }));
}

/// Returns whether a record replaces a running validator while the successor of another is down, and
/// validator `n` lacks a shard of `missing_slots[n]`.
fn is_replaced_in_handover(validator_count: ValIndex, missing_slots: &[Slot]) -> bool {
    let mut is_replaced = false;
    run_with_validators(validator_count, async |cluster, mut operator| {
        certify_small(cluster, 0).await;
        let [first, second] = [validator_count - 2, validator_count - 1];
        let successor = start_successor(cluster, &mut operator.state, first).await;
        cluster.kill([successor]);
        run_authority_each_epoch(cluster, &operator, 1).await;
        start_successor(cluster, &mut operator.state, second).await;
        (0..)
            .zip(missing_slots)
            .for_each(|(host, &slot)| report_missing_shard(cluster, host, slot));
        run_authority_each_epoch(cluster, &operator, 3).await;
        let actual = &cluster.schedule.get_last_record().roster.validators;
        let has_successor = |index: usize| actual[index] == operator.state.validators[index];
        assert!(has_successor(first.into()));
        is_replaced = has_successor(second.into());
    });
    is_replaced
}

#[test]
fn first_replacement_waits_for_a_refilling_or_stopped_validator() {
    for is_stopped in [false, true] {
        run_with_validators(6, async |cluster, mut operator| {
            certify_small(cluster, 0).await;
            match is_stopped {
                true => cluster.kill([0]),
                false => report_missing_shard(cluster, 0, 1),
            }
            start_successor(cluster, &mut operator.state, 5).await;
            let is_replaced = |cluster: &Cluster| {
                cluster.schedule.get_last_record().roster.validators[5]
                    == operator.state.validators[5]
            };
            run_authority_each_epoch(cluster, &operator, 2).await;
            assert!(!is_replaced(cluster), "is_stopped: {is_stopped}");
            cluster.get_host(0).behavior.lock().rewrite = None;
            cluster.restart([0]).await;
            run_authority_each_epoch(cluster, &operator, 3).await;
            assert!(is_replaced(cluster), "is_stopped: {is_stopped}");
        });
    }
}

#[test]
fn refilling_validator_does_not_count_towards_a_complete_quorum() {
    assert!(!is_replaced_in_handover(9, &[1]));
}

#[test]
fn replacement_is_deferred_by_the_holders_of_one_slot_and_not_by_incomplete_validators() {
    // The quorum is 9, and 10 validators stay.
    assert!(is_replaced_in_handover(12, &[1, 2, 3, 4, 5, 6]));
    assert!(!is_replaced_in_handover(12, &[1, 1]));
}

#[test]
fn link_to_the_records_file_shares_its_lock() {
    run_with_operator(async |cluster, operator| {
        let (client, records_path, _) = operator.prepare_process(cluster).await;
        let link_path = records_path.with_file_name("link");
        symlink(&records_path, &link_path).unwrap();
        let open = |path| Authority::open(client.clone(), operator.planner.clone(), path);
        let _authority = open(records_path).unwrap();
        assert!(matches!(open(link_path), Err(AuthorityError::Locked(_))));
    });
}

/// Runs `scenario` beside `authority`, which follows the file at `state_path`.
async fn run_beside(
    authority: &mut Authority,
    state_path: &Path,
    scenario: impl Future<Output = ()>,
) {
    tokio::select! {
        biased;
        result = authority.run(state_path) => panic!("the authority ended: {result:?}"),
        () = scenario => {}
    }
}

#[test]
fn file_that_is_being_rewritten_is_not_signed() {
    run_with_operator(async |cluster, mut operator| {
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        let mut authority =
            Authority::open(client.clone(), operator.planner.clone(), records_path).unwrap();
        let (parameters, text) = (cluster.parameters(), operator.state.to_toml());
        operator.state.rollups.clear();
        let rewrite_file = async {
            cluster.wait_for_slot(parameters.get_epoch_start(1) - 1).await;
            sleep(parameters.slot_duration() - Duration::from_millis(100)).await;
            fs::write(&state_path, operator.state.to_toml()).unwrap();
            sleep(Duration::from_millis(2_700)).await;
            fs::write(&state_path, text).unwrap();
            cluster.wait_slots(2).await;
            let record = client.schedule().get_last_record();
            assert_eq!((record.first_epoch, record.roster.iterate_authorizers(0).count()), (3, 1));

            operator.state.revoked.push(get_builder_key().public().to_bytes());
            fs::write(&state_path, operator.state.to_toml()).unwrap();
            cluster.wait_slots(parameters.epoch_slots).await;
            assert_eq!(
                client.schedule().get_last_record().roster.iterate_authorizers(0).count(),
                0
            );
        };
        run_beside(&mut authority, &state_path, rewrite_file).await;
    });
}

/// Gives the validator at `address` a DNS name in the file at `state_path`.
fn write_dns_name(state_path: &Path, address: SocketAddr) {
    let text = fs::read_to_string(state_path).unwrap();
    let name = format!("validator.test:{}", address.port());
    assert!(text.contains(&address.to_string()));
    fs::write(state_path, text.replace(&address.to_string(), &name)).unwrap();
}

#[test]
fn moved_authority_keeps_the_address_of_a_successor_whose_name_does_not_resolve() {
    run_with_operator(async |cluster, mut operator| {
        let successor = start_successor(cluster, &mut operator.state, 5).await;
        run_authority(cluster, &operator).await.unwrap();
        cluster.wait_slots(cluster.parameters().epoch_slots).await;
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        fs::remove_file(&records_path).unwrap();
        write_dns_name(&state_path, get_address(successor));
        let mut authority =
            Authority::open(client.clone(), operator.planner.clone(), records_path).unwrap();
        authority.set_resolver(Arc::new(|_| Box::pin(ready(Err(io::ErrorKind::NotFound.into())))));
        authority.run_once(&state_path).await.unwrap();
        let record = client.schedule().get_last_record();
        assert_eq!(
            (record.first_epoch, &record.roster.validators),
            (3, &operator.state.validators)
        );
    });
}

#[test]
fn silent_name_server_delays_no_record() {
    run_with_operator(async |cluster, operator| {
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        write_dns_name(&state_path, get_address(5));
        let mut authority =
            Authority::open(client.clone(), operator.planner.clone(), records_path).unwrap();
        authority.set_resolver(Arc::new(|_| Box::pin(pending())));
        let check_records = async {
            for epoch in 1..4 {
                cluster.wait_for_slot(cluster.parameters().get_epoch_start(epoch) + 1).await;
                assert_eq!(client.schedule().end_epoch(), epoch + 3);
            }
        };
        run_beside(&mut authority, &state_path, check_records).await;
    });
}

#[test]
fn address_record_of_another_ip_version_moves_no_validator() {
    run_with_operator(async |cluster, mut operator| {
        let [ipv4, ipv6] = [get_address(5), "[2001:db8::5]:9000".parse().unwrap()];
        operator.state.validators[5].address = ipv6.into();
        run_authority(cluster, &operator).await.unwrap();
        cluster.wait_slots(cluster.parameters().epoch_slots).await;
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        write_dns_name(&state_path, ipv6);
        let mut authority =
            Authority::open(client.clone(), operator.planner.clone(), records_path).unwrap();
        authority.set_resolver(Arc::new(move |_| Box::pin(ready(Ok(vec![ipv4, ipv6])))));
        authority.run_once(&state_path).await.unwrap();
        let record = client.schedule().get_last_record();
        assert_eq!((record.first_epoch, record.roster.validators[5].address), (3, ipv6.into()));
    });
}

#[test]
fn desired_state_is_read_once_from_a_pipe() {
    run_with_operator(async |cluster, operator| {
        let (client, records_path, _) = operator.prepare_process(cluster).await;
        let (reader, mut writer) = io::pipe().unwrap();
        writer.write_all(operator.state.to_toml().as_bytes()).unwrap();
        drop(writer);
        let path = format!("/dev/fd/{}", reader.as_raw_fd());
        let mut authority =
            Authority::open(client.clone(), operator.planner, records_path).unwrap();
        authority.run_once(path.as_ref()).await.unwrap();
        assert_eq!(client.schedule().end_epoch(), 3);
    });
}

#[test]
fn running_authority_keeps_the_desired_state_from_a_pipe() {
    for starts_in_outage in [false, true] {
        run_with_operator(async |cluster, mut operator| {
            let (client, records_path, _) = operator.prepare_process(cluster).await;
            let (reader, mut writer) = io::pipe().unwrap();
            operator.revoke_builder();
            writer.write_all(operator.state.to_toml().as_bytes()).unwrap();
            drop(writer);
            let path = format!("/dev/fd/{}", reader.as_raw_fd());
            let mut authority =
                Authority::open(client.clone(), operator.planner, records_path).unwrap();
            let (status, epoch_slots) =
                (authority.watch_status(), cluster.parameters().epoch_slots);
            let stopped_hosts = 0..if starts_in_outage { 3 } else { 0 };
            cluster.kill(stopped_hosts.clone());
            let check_status = async {
                cluster.wait_slots(epoch_slots).await;
                cluster.restart(stopped_hosts).await;
                cluster.wait_slots(2 * epoch_slots).await;
                assert_eq!(status.borrow().desired_state_error, None);
                assert_eq!(
                    client.schedule().get_last_record().roster.iterate_authorizers(0).count(),
                    0
                );
            };
            run_beside(&mut authority, path.as_ref(), check_status).await;
        });
    }
}

#[test]
fn prefix_revokes_nothing_after_its_writer_has_died() {
    run_with_operator(async |cluster, mut operator| {
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        let mut authority =
            Authority::open(client.clone(), operator.planner.clone(), records_path).unwrap();
        let (status, epoch_slots) = (authority.watch_status(), cluster.parameters().epoch_slots);
        let prefix = DesiredState { rollups: Vec::new(), ..operator.state.clone() };
        fs::write(&state_path, prefix.to_toml()).unwrap();
        assert!(authority.run_once(&state_path).await.is_err(), "the prefix is signed");
        let complete_file = async {
            cluster.wait_slots(2 * epoch_slots).await;
            let record = client.schedule().get_last_record();
            assert_eq!((record.first_epoch, record.roster.iterate_authorizers(0).count()), (4, 1));
            let error = status.borrow().desired_state_error.clone().unwrap();
            assert!(error.contains("omits 2 of the schedule's authorizers"), "{error}");

            operator.revoke_builder();
            fs::write(&state_path, operator.state.to_toml()).unwrap();
            cluster.wait_slots(epoch_slots).await;
            assert_eq!(
                client.schedule().get_last_record().roster.iterate_authorizers(0).count(),
                0
            );
            assert_eq!(status.borrow().desired_state_error, None);
        };
        run_beside(&mut authority, &state_path, complete_file).await;
    });
}

#[test]
fn prefix_does_not_revoke_the_rollup_of_an_unsent_record() {
    run_with_operator(async |cluster, mut operator| {
        let mut proposed = operator.state.clone();
        let builder = development::get_seed(500).derive_signing_key().public();
        proposed.rollups.push(Rollup { builder, cores: vec![0], quota: None });
        save_pending_record(cluster, &operator, &proposed);
        operator.planner.horizon_epochs = NonZeroU32::new(16).unwrap();
        let result = run_authority(cluster, &operator).await;
        assert_eq!(cluster.schedule.get_last_record().roster.iterate_authorizers(0).count(), 2);
        assert!(matches!(result, Err(AuthorityError::Target(DesiredStateError::Omission(_)))));
    });
}

/// Saves the next record for `state`, as an authority does that is interrupted before its offer.
fn save_pending_record(cluster: &Cluster, operator: &Operator, state: &DesiredState) -> Target {
    let (target, schedule) =
        (state.to_target(cluster.parameters()).unwrap(), (*cluster.schedule).clone());
    let record = operator.planner.plan_record(&schedule, 0, &target).unwrap().unwrap();
    let signed = record.sign(&schedule.network().id(), &operator.planner.seed.derive_signing_key());
    schedule.extend(RecordList(vec![signed])).unwrap();
    fs::write(operator.get_records_path(), schedule.encode_records_file()).unwrap();
    target
}

#[test]
fn schedule_continues_after_an_unsent_record_has_invalidated_the_desired_state() {
    run_with_operator(async |cluster, mut operator| {
        let mut proposed = operator.state.clone();
        start_successor(cluster, &mut proposed, 4).await;
        operator.state.validators[5] = proposed.validators[4].clone();
        let target = save_pending_record(cluster, &operator, &proposed);

        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        let mut authority =
            Authority::open(client.clone(), operator.planner, records_path).unwrap();
        let status = authority.watch_status();
        let check_records = async {
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(3) + 2).await;
            let record = client.schedule().get_last_record();
            assert_eq!((record.first_epoch, record.roster), (5, target.roster));
            assert!(status.borrow().desired_state_error.is_some());
        };
        run_beside(&mut authority, &state_path, check_records).await;
    });
}

#[test]
fn validator_that_acknowledges_records_slowly_does_not_delay_the_authority() {
    for epochs_per_offer in [1, 32] {
        run_with_operator(async |cluster, _| {
            (0..1_000).for_each(|_| cluster.append_record(1, |_| {}));
            cluster.publish_schedule().await;
            let link = Link { delay: Duration::from_millis(400), ..cluster.link };
            cluster.network.set_link(5, link);
            let mut end_epoch = 2_u32;
            cluster.get_host(5).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    Some(match context.kind {
                        kind::GET_NODE_STATUS if !context.is_initiator => {
                            let status = codec::decode(&message).unwrap();
                            codec::encode(&NodeStatus { schedule_end_epoch: 2, ..status })
                        }
                        kind::OFFER_SCHEDULE if !context.is_initiator => {
                            end_epoch += epochs_per_offer;
                            codec::encode(&end_epoch)
                        }
                        _ => message,
                    })
                }));
            let start_instant = Instant::now();
            cluster.publish_schedule().await;
            assert!(start_instant.elapsed().as_secs() < 12, "{:?}", start_instant.elapsed());
        });
    }
}

#[test]
fn failed_query_for_the_scheduled_ip_version_moves_no_validator() {
    run_with_operator(async |cluster, operator| {
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        write_dns_name(&state_path, get_address(5));
        let mut authority =
            Authority::open(client.clone(), operator.planner.clone(), records_path).unwrap();
        let ipv6 = "[2001:db8::5]:9000".parse().unwrap();
        authority.set_resolver(Arc::new(move |_| Box::pin(ready(Ok(vec![ipv6])))));
        authority.run_once(&state_path).await.unwrap();
        let record = client.schedule().get_last_record();
        assert_eq!(
            (record.first_epoch, &record.roster.validators),
            (2, &operator.state.validators)
        );
    });
}

#[test]
fn key_of_an_unsent_record_keeps_its_index_while_several_records_are_due() {
    run_with_validators(9, async |cluster, mut operator| {
        let mut proposed = operator.state.clone();
        start_successor(cluster, &mut proposed, 1).await;
        operator.state.validators[2] = proposed.validators[1].clone();
        let target = save_pending_record(cluster, &operator, &proposed);

        operator.planner.horizon_epochs = NonZeroU32::new(16).unwrap();
        let result = run_authority(cluster, &operator).await;
        assert!(cluster.schedule.get_last_record().roster == target.roster, "the key has moved");
        assert!(
            matches!(result, Err(AuthorityError::Target(DesiredStateError::Roster(_)))),
            "{result:?}"
        );
    });
}

#[test]
fn authority_that_starts_in_an_outage_keeps_the_last_records_ip_version() {
    run_with_operator(async |cluster, mut operator| {
        let ipv6: SocketAddr = "[2001:db8::5]:9000".parse().unwrap();
        operator.state.validators[5].address = ipv6.into();
        run_authority(cluster, &operator).await.unwrap();
        cluster.kill(cluster.list_hosts());
        operator.planner.horizon_epochs = NonZeroU32::new(16).unwrap();
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        fs::remove_file(&records_path).unwrap();
        write_dns_name(&state_path, ipv6);
        let mut authority =
            Authority::open(client.clone(), operator.planner, records_path).unwrap();
        authority.set_resolver(Arc::new(move |_| Box::pin(ready(Ok(vec![ipv6])))));
        let check_records = async {
            sleep(Duration::from_secs(60)).await;
            cluster.restart(cluster.list_hosts()).await;
            sleep(Duration::from_secs(120)).await;
            let records = client.schedule().get_records(3, usize::MAX).0;
            assert!(!records.is_empty());
            for signed in records {
                assert_eq!(signed.record.roster.validators[5].address, ipv6.into());
            }
        };
        run_beside(&mut authority, &state_path, check_records).await;
    });
}

#[test]
fn authority_takes_no_record_that_only_one_validator_has() {
    run_with_operator(async |cluster, operator| {
        cluster.kill([0]);
        run_authority(cluster, &operator).await.unwrap();
        cluster.kill(1..6);
        cluster.restart([0]).await;
        append_signed(get_schedule(cluster, 0), 1_000, |_| {});
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        fs::remove_file(&records_path).unwrap();
        let mut authority =
            Authority::open(client.clone(), operator.planner.clone(), records_path).unwrap();
        let status = authority.watch_status();
        let restart_majority = async {
            sleep(Duration::from_secs(60)).await;
            cluster.kill([0]);
            cluster.restart(1..6).await;
            sleep(Duration::from_secs(120)).await;
            assert_eq!(client.schedule().get_records(2, 1), cluster.schedule.get_records(2, 1));
            assert_eq!(status.borrow().publication_error, None);
            assert!(status.borrow().published_end_epoch > Some(3));
        };
        run_beside(&mut authority, &state_path, restart_majority).await;
    });
}

#[test]
fn authority_that_starts_in_an_outage_signs_no_record_without_a_pending_edit() {
    run_with_operator(async |cluster, mut operator| {
        let first_epoch = cluster.schedule.end_epoch();
        cluster.kill(cluster.list_hosts());
        operator.planner.horizon_epochs = NonZeroU32::new(16).unwrap();
        operator.revoke_builder();
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        let mut authority =
            Authority::open(client.clone(), operator.planner, records_path).unwrap();
        let check_records = async {
            sleep(Duration::from_secs(60)).await;
            cluster.restart(cluster.list_hosts()).await;
            sleep(Duration::from_secs(120)).await;
            assert!(client.schedule().end_epoch() > first_epoch);
            for signed in client.schedule().get_records(first_epoch, usize::MAX).0 {
                assert_eq!(signed.record.roster.iterate_authorizers(0).count(), 0);
            }
        };
        run_beside(&mut authority, &state_path, check_records).await;
    });
}

#[test]
fn block_interval_follows_the_desired_state_and_stays_without_it() {
    run_with_operator(async |cluster, mut operator| {
        for block_ms in [Some(500), None] {
            operator.state.block_ms = block_ms;
            wait_for_schedule_end(cluster).await;
            run_authority(cluster, &operator).await.unwrap();
            cluster.wait_slots(1).await;
            let get_height =
                || cluster.get_host(0).get_status().unwrap().ledger.head.unwrap().height;
            cluster.wait_slots(1).await;
            let start_height = get_height();
            cluster.wait_slots(1).await;
            assert!((11..=13).contains(&(get_height() - start_height)), "{block_ms:?}");
        }
    });
}

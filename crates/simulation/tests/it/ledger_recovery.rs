//! A ledger that has lost its quorum for good, and one that has forked.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

mod rejoin;

use std::{fs, ops::Range, sync::Arc, time::Duration};

use coreguard_client::authority::{Authority, AuthorityError, RecoveryError, prove_possession};
use coreguard_ledger::{CertifiedBlock, Header, Height, Message, Request, Subject, Update};
use coreguard_protocol::{
    ChainView, Reason, Schedule, ValIndex, codec, development, hex::to_hex, messages::kind,
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex};
use tokio::time::sleep;

use crate::{
    authority::{
        Operator, run_authority, run_authority_each_epoch, run_with_operator, start_successor,
    },
    ledger_halts::{remove_ledger, resume_ledger},
    schedule_conflicts::{append_signed, get_schedule},
    support::*,
};

fn run_recovery(scenario: impl AsyncFnOnce(&mut Cluster, Operator)) {
    run_with_operator(async |cluster, mut operator| {
        operator.uses_key_for_connections = true;
        scenario(cluster, operator).await;
    });
}

fn get_head(cluster: &Cluster, host: HostIndex) -> Header {
    cluster.get_host(host).get_status().unwrap().ledger.head.unwrap()
}

/// Runs `coreguard network recover` once.
async fn recover_ledger(cluster: &Cluster, operator: &Operator) -> Result<Height, RecoveryError> {
    let (client, records_path, state_path) = operator.prepare_process(cluster).await;
    let mut authority =
        Authority::open(client.clone(), operator.planner.clone(), records_path).unwrap();
    let result = authority.recover_ledger(&state_path).await;
    cluster.schedule.extend(client.schedule().get_records(0, usize::MAX)).unwrap();
    result.map(|outcome| outcome.height).map_err(|error| match error {
        AuthorityError::Recovery(error) => error,
        error => panic!("{error}"),
    })
}

/// As [`recover_ledger`], and again after the time that it names if it is not due.
async fn recover_when_due(cluster: &Cluster, operator: &Operator) -> Result<Height, RecoveryError> {
    match recover_ledger(cluster, operator).await {
        Err(RecoveryError::NotDue { wait_secs, .. }) => sleep(Duration::from_secs(wait_secs)).await,
        result => return result,
    }
    recover_ledger(cluster, operator).await
}

/// Stops `hosts` for good, and starts their successors as the operator guide says.
async fn lose_keys(
    cluster: &mut Cluster,
    operator: &mut Operator,
    hosts: impl IntoIterator<Item = ValIndex> + Clone,
) -> Vec<HostIndex> {
    cluster.kill(hosts.clone());
    let mut successors = Vec::new();
    for host in hosts {
        let lost_key = cluster.get_host(host).get_key().public();
        cluster.hosts[usize::from(host)].settings.lost_predecessor = Some(lost_key);
        successors.push(start_successor(cluster, &mut operator.state, host).await);
    }
    successors
}

#[test]
fn receipts_and_listings_resume_after_a_third_or_two_thirds_of_the_keys_are_lost() {
    for lost_count in [2, 3, 4] {
        run_recovery(async |cluster, mut operator| {
            let packages = [certify_small(cluster, 0).await];
            cluster.wait_slots(3).await;
            lose_keys(cluster, &mut operator, 0..lost_count).await;
            let error = run_authority(cluster, &operator).await.unwrap_err();
            assert!(error.to_string().contains("coreguard network recover"), "{error}");
            let result = recover_ledger(cluster, &operator).await;
            assert!(matches!(result, Err(RecoveryError::NotDue { .. })), "{result:?}");
            assert!(!operator.get_records_path().exists());

            let height = recover_when_due(cluster, &operator).await.unwrap();
            run_authority_each_epoch(cluster, &operator, 3).await;
            assert_eq!(
                cluster.schedule.get_last_record().roster.validators,
                operator.state.validators
            );
            for host in cluster.list_running_hosts() {
                assert!(get_head(cluster, host).height > height);
                assert_eq!(get_schedule(cluster, host).end_epoch(), cluster.schedule.end_epoch());
            }
            let later = certify_small(cluster, 0).await;
            check_readable(cluster, &packages).await;
            run_authority_each_epoch(cluster, &operator, 3).await;
            assert!(get_head(cluster, 5).closed_end > later.signed.anchor_slot);
            let listed = cluster.create_client().list_guarantees(0, 0..u32::MAX).await.unwrap();
            let hashes = Vec::from_iter(listed.iter().map(|each| each.package_hash()));
            assert_eq!(hashes, [packages[0].hash(), later.hash()]);
        });
    }
}

#[test]
fn validator_that_is_down_during_a_recovery_rejoins() {
    run_recovery(async |cluster, mut operator| {
        cluster.wait_slots(3).await;
        lose_keys(cluster, &mut operator, 0..3).await;
        cluster.kill([3]);
        let height = recover_when_due(cluster, &operator).await.unwrap();
        run_authority_each_epoch(cluster, &operator, 3).await;
        cluster.restart([3]).await;
        let has_rejoined = |cluster: &Cluster| crate::ledger::get_head(cluster, 3).height > height;
        assert!(cluster.wait_until(10, has_rejoined).await);
    });
}

#[test]
fn recovery_signs_nothing_with_a_quorum_or_too_few_voters_or_successors() {
    run_recovery(async |cluster, mut operator| {
        cluster.wait_slots(2).await;
        lose_keys(cluster, &mut operator, 0..1).await;
        let result = recover_when_due(cluster, &operator).await;
        assert!(matches!(result, Err(RecoveryError::HasQuorum { actual: 5, .. })), "{result:?}");
        cluster.kill(1..3);
        let result = recover_when_due(cluster, &operator).await;
        assert!(
            matches!(result, Err(RecoveryError::TooFewSuccessors { actual: 4, .. })),
            "{result:?}"
        );
        lose_keys(cluster, &mut operator, 1..5).await;
        let result = recover_when_due(cluster, &operator).await;
        assert!(matches!(result, Err(RecoveryError::TooFewVoters { actual: 1, .. })), "{result:?}");
        assert!(!operator.get_records_path().exists());
    });
}

/// An open bug: see `journal/bugs/recovery-needs-a-first-block.md`.
#[test]
#[should_panic(expected = "NoHead")]
fn recovery_replaces_keys_that_are_lost_before_the_first_block() {
    run_recovery(async |cluster, mut operator| {
        remove_ledger(cluster).await;
        lose_keys(cluster, &mut operator, 0..2).await;
        resume_ledger(cluster);
        cluster.wait_slots(8).await;
        recover_when_due(cluster, &operator).await.unwrap();
    });
}

/// Stalls the messages of the rounds that `is_stalled` selects, on all hosts.
fn stall_messages(cluster: &Cluster, is_stalled: fn(&Message) -> bool) {
    for host in &cluster.hosts {
        host.behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let request = (context.kind == kind::LEDGER && context.is_initiator)
                .then(|| codec::decode(&message).ok());
            match request.flatten() {
                Some(Request::Deliver(envelope)) if is_stalled(&envelope.message) => None,
                _ => Some(message),
            }
        }));
    }
}

/// The observer reports a second block at the height that only the lost leader has made final.
#[test]
fn recovery_keeps_a_block_that_only_a_lost_validator_knows_to_be_final() {
    run_recovery(async |cluster, mut operator| {
        cluster.wait_slots(3).await;
        sleep(Duration::from_secs(3)).await;
        let height = get_head(cluster, 0).height;
        stall_messages(cluster, |message| {
            matches!(message, Message::Certificate(certificate)
                if matches!(certificate.ballot.subject, Subject::Precommit(_)))
        });
        let find_leader = |cluster: &Cluster| {
            cluster.list_hosts().find(|&host| get_head(cluster, host).height > height)
        };
        assert!(cluster.wait_until(2, |cluster| find_leader(cluster).is_some()).await);
        let leader = find_leader(cluster).unwrap();
        lose_keys(cluster, &mut operator, [leader, (leader + 1) % 6]).await;
        stall_messages(cluster, |_| false);
        assert_eq!(get_head(cluster, (leader + 2) % 6).height, height);
        assert_eq!(recover_when_due(cluster, &operator).await.unwrap(), height + 2);
    });
}

/// The locked block needs the old key's signature, and the block after it the new key's.
#[test]
fn recovery_completes_a_locked_rotation_with_one_run_for_each_key() {
    run_recovery(async |cluster, mut operator| {
        cluster.wait_slots(2).await;
        sleep(Duration::from_secs(3)).await;
        let height = get_head(cluster, 5).height;
        stall_messages(cluster, is_precommit_vote);
        let next_seed = development::get_seed(500);
        let next_key = next_seed.derive_signing_key();
        operator.state.next_authority = Some(next_key.public());
        operator.state.next_authority_proof = Some(prove_possession(&next_key));
        let rotation = Schedule::clone(&cluster.schedule);
        append_signed(&rotation, 1, |record| record.next_authority = Some(next_key.public()));
        let client = cluster.create_client();
        client.schedule().extend(rotation.get_records(0, usize::MAX)).unwrap();
        client.exchange_records().await.unwrap();
        lose_keys(cluster, &mut operator, 0..2).await;
        stall_messages(cluster, |_| false);
        cluster.wait_slots(2).await;
        assert_eq!(get_head(cluster, 5).height, height);

        let error = recover_when_due(cluster, &operator).await.unwrap_err();
        assert!(error.to_string().contains(&to_hex(&next_key.public())), "{error}");
        cluster.restart(cluster.list_running_hosts()).await;
        cluster.wait_slots(2).await;
        // Each key has its own files.
        fs::remove_file(operator.get_records_path().with_added_extension("blocks")).unwrap();
        fs::remove_file(operator.get_records_path()).unwrap();
        operator.planner.seed = next_seed;
        assert_eq!(recover_when_due(cluster, &operator).await.unwrap(), height + 2);
        assert_eq!(cluster.schedule.get_authority(), next_key.public());
        run_authority_each_epoch(cluster, &operator, 2).await;
        certify_small(cluster, 0).await;
    });
}

fn is_precommit_vote(message: &Message) -> bool {
    matches!(message, Message::Vote(ballot, _) if matches!(ballot.subject, Subject::Precommit(_)))
}

/// Host 5 is behind, and has no lock. It is in no quorum of the last block.
#[test]
fn recovery_does_not_count_a_voter_whose_later_head_it_cannot_fetch() {
    run_recovery(async |cluster, mut operator| {
        cluster.wait_slots(2).await;
        cluster.kill([5]);
        cluster.wait_slots(4).await;
        cluster.get_host(4).behavior.lock().rewrite = Some(Box::new(|context, message| {
            let is_update = context.kind == kind::LEDGER && !context.is_initiator;
            (!is_update || codec::decode::<Update>(&message).is_err()).then_some(message)
        }));
        lose_keys(cluster, &mut operator, 0..4).await;
        cluster.restart([5]).await;
        let result = recover_when_due(cluster, &operator).await;
        assert!(matches!(result, Err(RecoveryError::TooFewVoters { actual: 1, .. })), "{result:?}");

        let height = get_head(cluster, 4).height;
        assert!(get_head(cluster, 5).height < height);
        cluster.get_host(4).behavior.lock().rewrite = None;
        assert!(recover_when_due(cluster, &operator).await.unwrap() > height);
    });
}

#[test]
fn recovery_does_not_count_a_voter_with_an_empty_disk() {
    run_recovery(async |cluster, mut operator| {
        cluster.wait_slots(2).await;
        lose_keys(cluster, &mut operator, 0..4).await;
        cluster.wipe_disk(5);
        cluster.isolate(&[5]);
        cluster.restart([5]).await;
        let result = recover_when_due(cluster, &operator).await;
        assert!(matches!(result, Err(RecoveryError::TooFewVoters { actual: 1, .. })), "{result:?}");
    });
}

/// The five silent validators of that roster may have made later blocks final.
#[test]
fn recovery_needs_enough_voters_of_the_roster_that_a_locked_block_starts() {
    run_recovery(async |cluster, mut operator| {
        cluster.replace_validator(0, 4);
        cluster.publish_schedule().await;
        operator.state.validators = cluster.schedule.get_last_record().roster.validators.clone();
        let start_slot = cluster.parameters().get_epoch_start(2);
        let last_time = cluster.parameters().get_slot_start(start_slot - 1).as_millis() as u64;
        let is_last =
            |cluster: &Cluster| (0..6).all(|host| get_head(cluster, host).time_ms >= last_time);
        assert!(cluster.wait_until(start_slot, is_last).await);
        stall_messages(cluster, is_precommit_vote);
        cluster.wait_slots(3).await;
        lose_keys(cluster, &mut operator, 1..5).await;
        let result = recover_when_due(cluster, &operator).await;
        assert!(matches!(result, Err(RecoveryError::TooFewVoters { actual: 1, .. })), "{result:?}");
    });
}

/// The first run reaches no validator that answers the second. Without host 5, a further block is needed.
#[test]
fn repeated_recovery_sends_the_same_block() {
    for unreached_hosts in [2..6, 2..5] {
        run_recovery(async |cluster, mut operator| {
            cluster.wait_slots(2).await;
            let successors = lose_keys(cluster, &mut operator, 0..2).await;
            cluster.wait_slots(8).await;
            cluster.isolate(&successors);
            let backups = Vec::from_iter(cluster.hosts.iter().map(|host| host.disk.snapshot()));
            let result = recover_when_due(cluster, &operator).await;
            let Err(RecoveryError::NotResumed { height, .. }) = result else {
                panic!("{result:?}")
            };
            let first_head = get_head(cluster, 5);
            assert_eq!(first_head.height, height);
            cluster.kill([5]);
            for host in unreached_hosts.clone() {
                cluster.replace_disk(host, backups[usize::from(host)].clone());
            }
            cluster.restart(unreached_hosts.clone()).await;

            let result = recover_when_due(cluster, &operator).await;
            assert!(matches!(result, Err(RecoveryError::NotResumed { .. })), "{result:?}");
            let head = get_head(cluster, 2);
            let hash =
                if unreached_hosts.contains(&5) { head.compute_hash() } else { head.parent_hash };
            assert_eq!(hash, first_head.compute_hash());
            cluster.isolate(&[]);
            assert!(
                cluster.wait_until(12, |cluster| get_head(cluster, 2).height > head.height).await
            );
        });
    }
}

/// No validator keeps the first run's block. The lost voters then return, and a quorum locks another.
#[test]
fn repeated_recovery_does_not_replace_a_block_that_was_locked_meanwhile() {
    run_recovery(async |cluster, mut operator| {
        cluster.wait_slots(2).await;
        let successors = lose_keys(cluster, &mut operator, 0..2).await;
        cluster.wait_slots(8).await;
        cluster.isolate(&successors);
        let backups = Vec::from_iter(cluster.hosts.iter().map(|host| host.disk.snapshot()));
        let result = recover_when_due(cluster, &operator).await;
        assert!(matches!(result, Err(RecoveryError::NotResumed { .. })), "{result:?}");
        for host in 2..6 {
            cluster.replace_disk(host, backups[usize::from(host)].clone());
        }
        stall_messages(cluster, is_precommit_vote);
        cluster.restart(0..6).await;
        cluster.wait_slots(4).await;
        cluster.kill(0..2);

        let result = recover_when_due(cluster, &operator).await;
        assert!(matches!(result, Err(RecoveryError::SavedBlocks(_))), "{result:?}");
    });
}

#[test]
fn interrupted_recovery_completes_after_all_validators_have_restarted() {
    for is_repeated in [false, true] {
        run_recovery(async |cluster, mut operator| {
            cluster.wait_slots(2).await;
            let successors = lose_keys(cluster, &mut operator, 0..2).await;
            cluster.wait_slots(2).await;
            // The authority still reaches them.
            cluster.isolate(&successors);
            let result = recover_when_due(cluster, &operator).await;
            let Err(RecoveryError::NotResumed { height, accepted_count: 4 }) = result else {
                panic!("{result:?}")
            };
            cluster.restart(cluster.list_running_hosts()).await;
            if is_repeated {
                // A further key is lost, and the records file too.
                fs::remove_file(operator.get_records_path()).unwrap();
                cluster.kill([successors[0]]);
                lose_keys(cluster, &mut operator, [2]).await;
                cluster.isolate(&[]);
                assert_eq!(recover_when_due(cluster, &operator).await.unwrap(), height + 1);
            }
            cluster.isolate(&[]);
            cluster.wait_slots(6).await;
            for host in cluster.list_running_hosts() {
                assert!(get_head(cluster, host).height > height + 1, "host {host}");
            }
        });
    }
}

#[test]
fn recovery_ends_a_halt_during_which_the_voters_were_replaced_and_stopped() {
    run_recovery(async |cluster, mut operator| {
        let successors = [0, 1].map(|index| cluster.replace_validator(index, 1));
        cluster.append_record(20, |_| {});
        cluster.publish_schedule().await;
        operator.state.validators = cluster.schedule.get_last_record().roster.validators.clone();
        cluster.kill([0, 1]);
        cluster.restart(successors).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(6)).await;
        let halted_height = get_head(cluster, 5).height;
        assert_eq!(recover_ledger(cluster, &operator).await.unwrap(), halted_height + 1);
        assert_eq!(cluster.schedule.end_epoch(), 24);
        assert!(cluster.wait_until_signing(4).await);
        certify_small(cluster, 0).await;
    });
}

/// Stops host 1 for good, and the other hosts from epoch 0 until epoch 3. A successor that never starts
/// has index 0 from epoch 2, so five of the head's voters run, but only four of the present roster.
async fn restart_after_takeover(cluster: &mut Cluster) -> Height {
    cluster.publish_schedule().await;
    cluster.wait_slots(2).await;
    cluster.kill(0..6);
    cluster.wait_for_slot(cluster.parameters().get_epoch_start(3)).await;
    cluster.restart([0, 2, 3, 4, 5]).await;
    cluster.wait_slots(6).await;
    let head = get_head(cluster, 5);
    assert!(head.voter_epoch < 2);
    head.height
}

#[test]
fn recovery_resumes_restarted_voters_if_only_the_present_roster_has_no_quorum() {
    // The schedule has ended in the first case, and covers the present in the second.
    for epoch_count in [1, 6] {
        run_recovery(async |cluster, mut operator| {
            let packages = [certify_small(cluster, 0).await];
            let lost_successor = cluster.replace_validator(0, epoch_count);
            let halted_height = restart_after_takeover(cluster).await;
            let lost_key = cluster.get_host(lost_successor).get_key().public();
            cluster.hosts[0].settings.lost_predecessor = Some(lost_key);
            start_successor(cluster, &mut operator.state, 0).await;
            lose_keys(cluster, &mut operator, [1]).await;

            assert!(recover_when_due(cluster, &operator).await.unwrap() > halted_height);
            run_authority_each_epoch(cluster, &operator, 3).await;
            certify_small(cluster, 0).await;
            check_readable(cluster, &packages).await;
        });
    }
}

/// The voters resume in epoch 8, and an authority block would conflict with their next one.
#[test]
fn recovery_signs_nothing_if_a_later_roster_lets_restarted_voters_resume() {
    run_recovery(async |cluster, mut operator| {
        cluster.replace_validator(0, 6);
        let successor = cluster.replace_validator(1, 20);
        operator.state.validators = cluster.schedule.get_last_record().roster.validators.clone();
        let halted_height = restart_after_takeover(cluster).await;
        cluster.restart([successor]).await;

        let result = recover_ledger(cluster, &operator).await;
        let Err(RecoveryError::NotDue { epoch: 8, wait_secs }) = result else {
            panic!("{result:?}")
        };
        // The head is then still the halted one when the authority reads it.
        stall_messages(cluster, |_| true);
        sleep(Duration::from_secs(wait_secs)).await;
        let result = recover_ledger(cluster, &operator).await;
        assert!(matches!(result, Err(RecoveryError::HasQuorum { actual: 5, .. })), "{result:?}");
        assert!(!operator.get_records_path().exists());
        stall_messages(cluster, |_| false);
        let is_resumed = |cluster: &Cluster| get_head(cluster, 5).height > halted_height + 2;
        assert!(cluster.wait_until(30, is_resumed).await);
    });
}

async fn offer_authority_block(
    cluster: &Cluster,
    operator: &Operator,
    hosts: Range<HostIndex>,
    lead: Duration,
) -> Vec<Option<Reason>> {
    offer_authority_blocks(cluster, operator, hosts, lead, 1).await
}

/// Sends `hosts` blocks of the first authority key on the head of host 0, with a time that is `lead`
/// ahead, and returns their refusals.
async fn offer_authority_blocks(
    cluster: &Cluster,
    operator: &Operator,
    hosts: Range<HostIndex>,
    lead: Duration,
    block_count: usize,
) -> Vec<Option<Reason>> {
    let (client, ..) = operator.prepare_process(cluster).await;
    let request = codec::encode(&Request::GetUpdate(Default::default(), Default::default()));
    let reply = exchange(client.endpoint(), 0, kind::LEDGER, &[&request]).await.unwrap();
    let Ok(Update::Snapshot(snapshot)) = codec::decode(&reply[0]) else { panic!("no snapshot") };
    let mut state = snapshot.load(Arc::new(client.network().clone())).unwrap();
    let forged = Schedule::new(client.network().clone());
    append_signed(&forged, 1_000, |_| {});
    let (time, mut records) = (client.clock().now() + lead, forged.get_records(2, 1));
    let key = development::get_authority_seed().derive_signing_key();
    let blocks = (0..block_count).map(|_| {
        let block = state.create_authority_block(time, std::mem::take(&mut records)).unwrap();
        let block = CertifiedBlock::sign_as_authority(block, &key);
        state.commit_authority_block(&block).unwrap();
        Arc::new(block)
    });
    let request = codec::encode(&Request::Recover(blocks.collect()));
    let mut reasons = Vec::new();
    for host in hosts {
        let reply = exchange(client.endpoint(), host, kind::LEDGER, &[&request]).await;
        reasons.push(reply.err().map(|refusal| refusal.reason));
    }
    reasons
}

#[test]
fn authority_block_is_refused_while_the_ledger_runs_and_before_its_time() {
    run_recovery(async |cluster, operator| {
        cluster.wait_slots(2).await;
        let reasons = offer_authority_block(cluster, &operator, 0..6, Duration::ZERO).await;
        assert!(reasons.iter().all(Option::is_some), "{reasons:?}");
        cluster.kill([4, 5]);
        cluster.wait_slots(8).await;
        let reasons =
            offer_authority_block(cluster, &operator, 0..4, Duration::from_secs(60)).await;
        assert_eq!(reasons, [Some(Reason::NotSynced); 4]);
        assert!((0..4).all(|host| get_schedule(cluster, host).end_epoch() == 2));
        assert_eq!(offer_authority_block(cluster, &operator, 0..1, Duration::ZERO).await, [None]);
    });
}

#[test]
fn validator_that_missed_a_rotation_refuses_the_retired_keys_block() {
    run_recovery(async |cluster, operator| {
        cluster.wait_slots(2).await;
        cluster.kill([0]);
        let new_key = development::get_seed(500).derive_signing_key().public();
        append_signed(&cluster.schedule, 100, |record| record.next_authority = Some(new_key));
        cluster.publish_schedule().await;
        cluster.wait_slots(8).await;
        cluster.kill(1..6);
        cluster.restart([0]).await;
        let reasons = offer_authority_block(cluster, &operator, 0..1, Duration::ZERO).await;
        assert_eq!(reasons, [Some(Reason::NotSynced)]);
        assert_eq!(get_schedule(cluster, 0).end_epoch(), 2);
    });
}

#[test]
fn series_of_authority_blocks_hides_no_final_block() {
    run_recovery(async |cluster, operator| {
        cluster.wait_slots(2).await;
        cluster.kill([0]);
        cluster.wait_slots(8).await;
        cluster.get_host(0).behavior.lock().rewrite = Some(Box::new(|context, message| {
            let is_fetch = context.kind == kind::LEDGER
                && context.is_initiator
                && matches!(codec::decode(&message), Ok(Request::GetUpdatePart { .. }));
            (!is_fetch).then_some(message)
        }));
        cluster.restart([0]).await;
        cluster.wait_slots(1).await;
        let height = get_head(cluster, 0).height;
        assert!((height + 2..height + 16).contains(&get_head(cluster, 1).height));
        let reasons = offer_authority_blocks(cluster, &operator, 0..1, Duration::ZERO, 16).await;
        assert_eq!(reasons, [Some(Reason::NotSynced)]);
    });
}

#[test]
fn authority_defers_replacements_while_the_ledger_is_halted_and_says_so() {
    run_recovery(async |cluster, mut operator| {
        cluster.wait_slots(2).await;
        stall_messages(cluster, |_| true);
        cluster.wait_slots(8).await;
        let old_validators = operator.state.validators.clone();
        start_successor(cluster, &mut operator.state, 0).await;
        let error = run_authority(cluster, &operator).await.unwrap_err();
        assert!(matches!(error, AuthorityError::NotFinal(2)), "{error}");
        assert!(error.to_string().contains("replacements wait"), "{error}");

        stall_messages(cluster, |_| false);
        run_authority_each_epoch(cluster, &operator, 2).await;
        assert_eq!(cluster.schedule.get_epoch(2).unwrap().roster().validators, old_validators);
        assert_eq!(cluster.schedule.get_last_record().roster.validators, operator.state.validators);
    });
}

/// Five validators return to backups, and sign other blocks than those that host 0 has.
#[test]
fn conflicting_certificate_is_reported_and_the_ledger_continues() {
    for (lost_slots, missed_slots) in [(3, 8), (8, 3)] {
        run_with(ClusterConfig::new(1, 6), async |cluster| {
            let find_conflict = |cluster: &Cluster| {
                let statuses = cluster.hosts.iter().filter_map(|host| host.get_status());
                statuses.filter_map(|status| status.ledger.conflict_height).min()
            };
            cluster.wait_slots(3).await;
            let backups = Vec::from_iter(cluster.hosts.iter().map(|host| host.disk.snapshot()));
            let common_height = get_head(cluster, 0).height;
            cluster.wait_slots(lost_slots).await;
            assert_eq!(find_conflict(cluster), None);
            cluster.kill([0]);
            (1..6).for_each(|host| cluster.replace_disk(host, backups[usize::from(host)].clone()));
            cluster.restart(1..6).await;
            cluster.wait_slots(missed_slots).await;
            cluster.restart([0]).await;
            cluster.wait_slots(12).await;
            assert!(find_conflict(cluster) > Some(common_height), "no validator reports the fork");
            assert!(get_head(cluster, 0).height.abs_diff(get_head(cluster, 1).height) <= 1);
            certify_small(cluster, 0).await;
        });
    }
}

/// The branch of host 0 has as many events as that of the others, or more.
#[test]
fn fork_that_is_older_than_the_recent_blocks_is_reported() {
    for package_count in [1, 3] {
        run_with(ClusterConfig::new(1, 6), async |cluster| {
            cluster.wait_slots(3).await;
            let backups = Vec::from_iter(cluster.hosts.iter().map(|host| host.disk.snapshot()));
            cluster.wait_slots(80).await;
            certify_series(cluster, package_count).await;
            cluster.wait_slots(3).await;
            cluster.kill([0]);
            (1..6).for_each(|host| cluster.replace_disk(host, backups[usize::from(host)].clone()));
            cluster.wait_slots(20).await;
            cluster.restart(1..6).await;
            assert!(cluster.wait_until_signing(10).await);
            certify_small(cluster, 0).await;
            cluster.wait_slots(3).await;
            cluster.restart([0]).await;
            cluster.wait_slots(12).await;
            let mut statuses = cluster.hosts.iter().filter_map(|host| host.get_status());
            assert!(statuses.any(|status| status.ledger.conflict_height.is_some()));
        });
    }
}

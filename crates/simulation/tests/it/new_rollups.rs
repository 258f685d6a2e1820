//! A rollup that is added to the desired state while the authority runs.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{fs, mem, num::NonZeroU32};

use coreguard_client::authority::{Authority, Rollup};
use coreguard_protocol::{Quota, development};
use coreguard_refine::BuilderAuthorizer;

use crate::authority::run_with_operator;

/// Adds a rollup while a record falls due, and its `quota` three slots later.
fn check_late_quota(quota: Option<Quota>) {
    run_with_operator(async |cluster, mut operator| {
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        let mut authority =
            Authority::open(client.clone(), operator.planner.clone(), records_path).unwrap();
        let builder = development::get_seed(500).derive_signing_key().public();
        let edit_file = async {
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(1) - 1).await;
            operator.state.rollups.push(Rollup { builder, cores: vec![0], quota: None });
            fs::write(&state_path, operator.state.to_toml()).unwrap();
            cluster.wait_slots(3).await;
            operator.state.rollups[1].quota = quota;
            fs::write(&state_path, operator.state.to_toml()).unwrap();
            cluster.wait_slots(cluster.parameters().epoch_slots).await;
        };
        tokio::select! {
            result = authority.run(&state_path) => panic!("the authority has stopped: {result:?}"),
            () = edit_file => {}
        }
        let authorizer = BuilderAuthorizer { core: 0, builder }.hash();
        let mut rosters = Vec::from_iter(
            client.schedule().get_records(0, usize::MAX).0.into_iter().map(|s| s.record.roster),
        );
        rosters.retain(|roster| roster.iterate_authorizers(0).any(|hash| hash == authorizer));
        assert!(!rosters.is_empty());
        for roster in rosters {
            assert_eq!(roster.get_quota(0, authorizer), quota.unwrap_or_default());
        }
    });
}

#[test]
fn rollup_is_not_signed_before_its_quota_is_written() {
    check_late_quota(Some(Quota { bytes_per_slot: NonZeroU32::new(100_000), ..Quota::default() }));
}

#[test]
fn rollup_that_gets_no_quota_is_signed() {
    check_late_quota(None);
}

#[test]
fn further_edits_do_not_delay_a_rollup() {
    run_with_operator(async |cluster, mut operator| {
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        let mut authority =
            Authority::open(client.clone(), operator.planner.clone(), records_path).unwrap();
        let edit_file = async {
            for index in 0..14 {
                cluster.wait_slots(2).await;
                let builder = development::get_seed(500 + index).derive_signing_key().public();
                operator.state.rollups.push(Rollup { builder, cores: vec![0], quota: None });
                fs::write(&state_path, operator.state.to_toml()).unwrap();
            }
        };
        tokio::select! {
            result = authority.run(&state_path) => panic!("the authority has stopped: {result:?}"),
            () = edit_file => {}
        }
        assert!(client.schedule().get_last_record().roster.iterate_authorizers(0).count() > 1);
    });
}

#[test]
fn replaced_key_is_revoked_in_the_record_that_adds_its_successor() {
    run_with_operator(async |cluster, mut operator| {
        let (client, records_path, state_path) = operator.prepare_process(cluster).await;
        let mut authority =
            Authority::open(client.clone(), operator.planner.clone(), records_path).unwrap();
        let builder = development::get_seed(500).derive_signing_key().public();
        let edit_file = async {
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(1) - 1).await;
            let old_builder = mem::replace(&mut operator.state.rollups[0].builder, builder);
            operator.state.revoked.push(old_builder.to_bytes());
            fs::write(&state_path, operator.state.to_toml()).unwrap();
            cluster.wait_slots(cluster.parameters().epoch_slots + 3).await;
        };
        tokio::select! {
            result = authority.run(&state_path) => panic!("the authority has stopped: {result:?}"),
            () = edit_file => {}
        }
        let authorizer = BuilderAuthorizer { core: 0, builder }.hash();
        let roster = client.schedule().get_last_record().roster;
        assert_eq!(Vec::from_iter(roster.iterate_authorizers(0)), [authorizer]);
        for signed in client.schedule().get_records(0, usize::MAX).0 {
            assert_eq!(signed.record.roster.iterate_authorizers(0).count(), 1);
        }
    });
}

//! A large published file travels once, and its journal resumes in either layout.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use coreguard_client::{
    ChainJournal, ChainOptions, ChainSubmitter, Client, Journal, PackageBuilder, Source,
    SubmitOptions, Work,
};
use coreguard_protocol::{
    ChainView, CoreBudget, Package, Roster, SEGMENT_LEN, VerifiedReceipt, messages::kind,
};
use coreguard_refine::Program;
use coreguard_simulation::{Cluster, ClusterConfig, get_builder_key};
use rand::Rng;

use crate::support::*;

const FILE_LEN: usize = 2_000_000;

fn run_before_listing(scenario: impl AsyncFnOnce(&mut Cluster)) {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 9) }, scenario);
}

/// Waits for an epoch that lists the transposed program, and whose roster `edit` has changed.
async fn list_program(cluster: &mut Cluster, edit: impl FnOnce(&mut Roster)) {
    let first_slot = cluster.schedule.end_epoch() * cluster.parameters().epoch_slots;
    cluster.append_record(100, |roster| {
        roster.code_hashes.push(Program::PublishTransposed.code_hash());
        edit(roster);
    });
    cluster.publish_schedule().await;
    cluster.wait_for_slot(first_slot).await;
}

/// Returns a random file and its work.
fn create_file(cluster: &mut Cluster) -> (Bytes, Work) {
    let mut file = vec![0; FILE_LEN];
    cluster.rng.fill(&mut file[..]);
    let file = Bytes::from(file);
    (file.clone(), PackageBuilder::publish(file).build().unwrap())
}

/// Registers each package that a submission of `work` in this slot may issue.
fn register_layouts(cluster: &Cluster, work: &Work) {
    let (schedule, slot) = (&*cluster.schedule, cluster.get_slot());
    for work in [work, &work.select_layout(schedule, slot)] {
        cluster.observer.register(work.sign(schedule.network(), 0, slot, &get_builder_key()));
    }
}

fn get_program(receipt: &VerifiedReceipt) -> Program {
    Program::from_code_hash(&receipt.guarantee().report().results[0].code_hash).unwrap()
}

async fn submit_work(cluster: &Cluster, client: &Client, work: &Work) -> VerifiedReceipt {
    register_layouts(cluster, work);
    client.submit_work(work, &get_builder_key(), 0, &[], SubmitOptions::default()).await.unwrap()
}

#[test]
fn pushes_carry_half_the_bytes_once_the_schedule_lists_the_program() {
    run_before_listing(async |cluster| {
        let pushed_len = Arc::new(AtomicUsize::new(0));
        let push_count = Arc::new(AtomicUsize::new(0));
        for host in &cluster.hosts {
            let (pushed_len, push_count) = (pushed_len.clone(), push_count.clone());
            host.behavior.lock().rewrite = Some(Box::new(move |context, message| {
                if context.is_initiator
                    && [kind::PUSH_SHARD, kind::PUSH_SHARD_EARLY].contains(&context.kind)
                {
                    pushed_len.fetch_add(message.len(), Relaxed);
                    push_count.fetch_add((context.message_index == 1).into(), Relaxed);
                }
                Some(message)
            }));
        }
        let client = cluster.create_client();
        let part_len = FILE_LEN / cluster.parameters().recovery_threshold();
        for (program, copy_count) in [(Program::Publish, 2), (Program::PublishTransposed, 1)] {
            if program == Program::PublishTransposed {
                list_program(cluster, |_| ()).await;
            }
            let (file, work) = create_file(cluster);
            let receipt = submit_work(cluster, &client, &work).await;
            cluster.wait_slots(1).await;
            assert_eq!(get_program(&receipt), program);
            let mean_len = pushed_len.swap(0, Relaxed) / push_count.swap(0, Relaxed);
            let expected = part_len * copy_count..part_len * copy_count + part_len / 25;
            assert!(expected.contains(&mean_len), "{mean_len} bytes per push of {program:?}");
            assert!(client.fetch_file(receipt.guarantee(), Source::Shards).await.unwrap() == file);
        }
    });
}

#[test]
fn journals_resume_the_layout_that_they_recorded() {
    let directory = tempfile::tempdir().unwrap();
    run_before_listing(async |cluster| {
        let (client, key) = (cluster.create_client(), get_builder_key());
        let submit_twice = async |name: &str, work: &Work| {
            let journal = Journal::open(directory.path().join(name)).unwrap();
            let submission =
                client.submit_resumable(work, &key, 0, &[], &journal, Default::default());
            let receipt = submission.await.unwrap();
            assert_eq!(journal.list_entries().len(), 1);

            let path = directory.path().join(format!("{name}-chain"));
            let journal = Some(ChainJournal::open(path).unwrap());
            let options = ChainOptions { journal, ..Default::default() };
            let mut chain = ChainSubmitter::start(&client, key.clone(), 0, options).await.unwrap();
            let block = chain.submit_block(work.clone(), Default::default()).await.unwrap();
            let block_receipt = block.await.unwrap();
            chain.close().await;
            [receipt, block_receipt]
                .map(|each| (get_program(&each), each.guarantee().package_hash()))
        };
        let (plain_work, later_work) = (create_file(cluster).1, create_file(cluster).1);
        register_layouts(cluster, &plain_work);
        let plain = submit_twice("plain", &plain_work).await;
        list_program(cluster, |_| ()).await;
        register_layouts(cluster, &later_work);
        let later = submit_twice("later", &later_work).await;
        assert_eq!(plain.map(|(program, _)| program), [Program::Publish; 2]);
        assert_eq!(later.map(|(program, _)| program), [Program::PublishTransposed; 2]);
        cluster.wait_slots(2).await;
        assert_eq!(submit_twice("plain", &plain_work).await, plain);
        assert_eq!(submit_twice("later", &later_work).await, later);
    });
}

#[test]
fn file_that_fits_the_core_budget_only_in_the_plain_layout_is_still_published() {
    run_before_listing(async |cluster| {
        let (work, parameters) = (create_file(cluster).1, cluster.parameters().clone());
        let signed = work.sign(cluster.schedule.network(), 0, 0, &get_builder_key());
        let package = Package::decode(&signed.encoded).unwrap();
        let data_len = package.max_bundle_len() + package.export_count() * SEGMENT_LEN;
        list_program(cluster, |roster| {
            let len = CoreBudget::new(&parameters, roster).get_charged_len(data_len, 500);
            roster.set_bytes_per_slot(Some(len as u32));
        })
        .await;
        let client = cluster.create_client();
        assert_eq!(get_program(&submit_work(cluster, &client, &work).await), Program::Publish);
    });
}

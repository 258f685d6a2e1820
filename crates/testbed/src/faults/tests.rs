//! Picks, the plan's answers and power loss.

use std::{collections::BTreeSet, fs, path::Path};

use coreguard_protocol::ChainView;
use coreguard_store::FileSystem;

use super::{
    power_loss::{Journal, JournalingFileSystem},
    *,
};
use crate::{
    NotRunnable,
    cluster::{Deployment, Layout},
    scenario::Scenario,
};

/// Lays out 24 validators and 4 rollups. `faults` has one inline table per fault.
fn build_layout(faults: &str, deployment: &Deployment) -> Result<Layout, NotRunnable> {
    let scenario = Scenario::parse(&format!(
        "name = 'test'\nseed = 1\nslots = 40\nfaults = [{faults}]\n\
         rollups = [{{ name = 'three', count = 3 }}, {{ name = 'one', count = 1 }}]\n\
         [cluster]\nvalidators = 24\nslot_ms = 1000\nrotation_slots = 4\nepoch_slots = 8\n\
         retention_slots = 100"
    ));
    Layout::new(&scenario.unwrap(), deployment, Path::new("unused"), 1 << 50)
}

fn draw_layout(faults: &str) -> Layout {
    build_layout(faults, &Deployment::default()).unwrap()
}

fn list_indices(plan: &FaultPlan) -> BTreeSet<ValIndex> {
    plan.injections.iter().map(|injection| injection.index).collect()
}

#[test]
fn counts_of_overlapping_faults_add_up() {
    let faults = "{ kind = 'pause', slots = [5, 9], pick = 'random', count = 10 },
        { kind = 'crash', slots = [2, 8], pick = 'random', count = 10 },
        { kind = 'mute', slots = [5, 9], pick = 'random', count = 4 }";
    let plan = draw_layout(faults).plan;
    assert_eq!(list_indices(&plan).len(), 24);

    let error = build_layout(&faults.replace("= 4", "= 5"), &Deployment::default()).unwrap_err();
    assert!(error.0.contains("count is 5, but the pick has 4 candidates"), "{error}");
}

#[test]
fn redraws_of_never_faulted_cover_every_validator_once() {
    let plan = draw_layout(
        "{ kind = 'wipe', slots = [1, 5.5], pick = 'never_faulted', count = 8, redraw_slots = 2 }",
    )
    .plan;
    assert_eq!((plan.injections.len(), list_indices(&plan).len()), (24, 24));
    assert_eq!(plan.injections[23].slots, SlotRange { start: 5.0, end: 5.5 });
}

#[test]
fn guarantors_are_current_and_one_per_core() {
    let layout =
        draw_layout("{ kind = 'crash', slots = [13.5, 20], pick = 'guarantors:three', count = 3 }");
    let (slot, picked) = (layout.timebase.first_slot + 13, list_indices(&layout.plan));
    for rollup in &layout.rollups[..3] {
        let group = layout.schedule.get_epoch_at(slot).unwrap().get_guarantors(rollup.core, slot);
        assert_eq!(group.unwrap().iter().filter(|index| picked.contains(index)).count(), 1);
    }
}

#[test]
fn systematic_picks_holders_of_uncoded_shards() {
    let layout =
        draw_layout("{ kind = 'mute', slots = [1, 2], pick = 'systematic:one', count = 6 }");
    let parameters = layout.schedule.parameters();
    for index in list_indices(&layout.plan) {
        let shard_index = parameters.get_shard_index(layout.rollups[3].core, index);
        assert!(usize::from(shard_index) < parameters.recovery_threshold());
    }
}

#[test]
fn successors_take_their_index_in_the_plan_and_the_schedule() {
    let Layout { plan, schedule, nodes, timebase, .. } = draw_layout(
        "{ kind = 'crash', slots = [16, 17], pick = 'all' },
         { kind = 'replace', slots = [16, 40], pick = 'random', count = 4 }",
    );
    for (injection, successor) in plan.list_replacements().zip(24..) {
        let Injection { node, index, .. } = *injection;
        for (run_slot, holder) in [(15, node), (16, successor)] {
            assert_eq!(plan.get_holder(index, run_slot.into()), holder);
            let epoch = schedule.get_epoch_at(timebase.first_slot + run_slot).unwrap();
            assert_eq!(epoch.get_validator(index).to_peer(), nodes[holder].to_peer());
        }
        assert_eq!((plan.get_lifetime(successor).start, plan.get_lifetime(node).end), (13.0, 16.0));
        assert!(plan.get_injections(successor).any(|fault| fault.kind == FaultKind::Crash));
        assert!(plan.has_intact_disk(successor) && !plan.has_intact_disk(node));
    }
    assert_eq!(nodes.len(), 28);
}

#[test]
fn hosts_derive_one_run_and_split_its_nodes() {
    let faults = "{ kind = 'replace', slots = [8, 40], pick = 'random', count = 3 }";
    let [first, second] = [0, 1].map(|host_index| {
        let hosts = vec!["127.0.0.1".into(), "127.0.0.2".into()];
        build_layout(faults, &Deployment { hosts, host_index, ..Deployment::default() }).unwrap()
    });
    assert_eq!((first.network().id(), &first.plan), (second.network().id(), &second.plan));
    assert!(
        first.nodes.iter().zip(&second.nodes).all(|(left, right)| left.is_local != right.is_local)
    );
}

#[test]
fn power_loss_keeps_exactly_what_was_synced() {
    let root = tempfile::tempdir().unwrap();
    let data = root.path().join("data");
    let journal = Journal { data_directory: data.clone(), directory: root.path().join("journal") };
    journal.prepare().unwrap();
    let disk = JournalingFileSystem::new(journal.clone());
    let create_synced = |name: &str| {
        let file = disk.open(&data.join(name), true).unwrap();
        file.write_at(name.as_bytes(), 0).unwrap();
        file.sync().unwrap();
        file
    };
    let [overwritten, truncated, ..] =
        ["overwritten", "truncated", "removed", "replaced", "gone"].map(create_synced);
    disk.remove(&data.join("gone")).unwrap();
    disk.open(&data.join("empty"), true).unwrap().write_at(b"unsynced", 0).unwrap();
    disk.sync_directory(&data).unwrap();

    overwritten.write_at(b"and extended", 4).unwrap();
    truncated.set_len(2).unwrap();
    disk.remove(&data.join("removed")).unwrap();
    create_synced("unlisted");
    create_synced("replacement");
    disk.rename(&data.join("replacement"), &data.join("replaced")).unwrap();
    // A process that restarts without a power loss leaves earlier writes as unsynced as they were.
    let restarted = JournalingFileSystem::new(journal.clone());
    restarted.open(&data.join("overwritten"), false).unwrap().write_at(b"again!", 0).unwrap();
    journal.discard_unsynced().unwrap();

    let mut names = restarted.list(&data).unwrap();
    names.sort();
    assert_eq!(names, ["empty", "overwritten", "removed", "replaced", "truncated"]);
    for name in names {
        let expected = if name == "empty" { "" } else { &name };
        assert_eq!(fs::read_to_string(data.join(&name)).unwrap(), expected);
    }
}

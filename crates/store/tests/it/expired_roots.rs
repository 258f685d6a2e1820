//! The segments roots that outlive their records.

use std::collections::BTreeSet;

use coreguard_store::*;

use crate::fixture::*;

fn find_roots(store: &Store, record: &Record) -> Vec<BTreeSet<Hash>> {
    let Entry { package_hash, segments_root, .. } = record.entry;
    let keys = [Key::Package(package_hash), Key::SegmentsRoot(segments_root)];
    store.expired_roots().find_roots(&keys).unwrap()
}

fn count_files(disk: &MemoryFileSystem) -> usize {
    let paths = list_files(disk, "state").into_iter();
    paths.filter(|path| path.to_string_lossy().contains("expired-roots")).count()
}

#[test]
fn roots_survive_expiry_merges_and_power_losses_until_they_are_removed() {
    let (disk, records) = (MemoryFileSystem::new(1), create_records(160, 8));
    // Each start begins a section, so each span of 10 slots has 20.
    for batch in records.chunks(4) {
        append_and_maintain(&open_store(&disk), batch);
    }
    for end in 1..=20 {
        open_store(&disk).expired_roots().save_expiring(end).unwrap();
        disk.crash();
        let store = open_store(&disk);
        store.expired_roots().save_expiring(end).unwrap();
        store.expire(end).unwrap();
    }
    let store = open_store(&disk);
    assert!(list_all(&store).is_empty());
    assert!((2..=10).contains(&count_files(&disk)), "{} files", count_files(&disk));
    store.expired_roots().remove_before(10).unwrap();
    for record in &records {
        let is_kept = record.entry.anchor_slot >= 10;
        let expected = BTreeSet::from_iter(is_kept.then_some(record.entry.segments_root));
        assert_eq!(find_roots(&store, record), [expected.clone(), expected]);
    }
    store.expired_roots().remove_before(20).unwrap();
    assert_eq!(count_files(&disk), 0);
}

#[test]
fn each_root_whose_shard_was_held_is_kept_and_no_other() {
    let store = open_store(&MemoryFileSystem::new(1));
    let mut records = [1, 2, 3].map(|seed| create_record(seed, 0));
    records[1].entry.package_hash = records[0].entry.package_hash;
    records[2] = strip_shard(&records[2]);
    append_and_maintain(&store, &records);
    store.expired_roots().save_expiring(1).unwrap();
    let expected = [0, 1].map(|index| records[index].entry.segments_root).into();
    assert_eq!(find_roots(&store, &records[0])[0], expected);
    assert!(find_roots(&store, &records[2]).iter().all(BTreeSet::is_empty));
}

#[test]
fn roots_that_a_full_disk_refuses_are_served_and_saved_later() {
    let (disk, records) = (MemoryFileSystem::new(1), create_records(20, 1));
    let store = open_store(&disk);
    append_and_maintain(&store, &records);
    let assert_roots = |store: &Store| {
        for record in &records {
            assert_eq!(find_roots(store, record)[0], [record.entry.segments_root].into());
        }
    };
    disk.set_fault(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
    store.expired_roots().save_expiring(20).unwrap_err();
    store.expire(20).unwrap();
    assert!(list_all(&store).is_empty());
    assert_roots(&store);
    disk.set_fault(None);
    store.expired_roots().save_expiring(20).unwrap();
    disk.crash();
    assert_roots(&open_store(&disk));
}

#[test]
fn parent_packages_survive_a_full_disk_merges_and_power_losses_until_they_are_removed() {
    let disk = MemoryFileSystem::new(1);
    let build_package =
        |slot: u32| Vec::from_iter((0..slot * slot * 500 + slot).map(|offset| (offset / 97) as u8));
    for slot in 0..20 {
        let store = open_store(&disk);
        let packages = store.parent_packages();
        packages.add_package([slot as u8; 32], &build_package(slot), slot);
        // Each further child extends the retention of this one.
        packages.add_package([99; 32], &build_package(1), slot);
        disk.set_fault(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
        packages.maintain(0).unwrap_err();
        disk.set_fault(None);
        assert_eq!(packages.find_package([99; 32]).unwrap(), Some((slot, build_package(1))));
        packages.maintain(0).unwrap();
        disk.crash();
    }
    let store = open_store(&disk);
    store.parent_packages().maintain(10).unwrap();
    let find_package = |byte| store.parent_packages().find_package([byte; 32]).unwrap();
    assert_eq!(find_package(99), Some((19, build_package(1))));
    for slot in 0..20 {
        let encoded = find_package(slot as u8).map(|(_, encoded)| encoded);
        assert!(encoded == (slot >= 10).then(|| build_package(slot)), "slot {slot}");
    }
}

#[test]
fn certified_roots_survive_a_power_loss_until_they_are_removed() {
    let (disk, [root, other_root]) = (MemoryFileSystem::new(1), [[2; 32], [3; 32]]);
    for roots in [&[(root, 7)][..], &[(root, 5), (other_root, 9)]] {
        open_store(&disk).expired_roots().save_certified(roots).unwrap();
        disk.crash();
    }
    let store = open_store(&disk);
    let roots = store.expired_roots();
    roots.remove_before(7).unwrap();
    assert_eq!(roots.find_last_anchor(root).unwrap(), Some(7));
    assert_eq!(roots.find_last_anchor(other_root).unwrap(), Some(9));
    roots.remove_before(10).unwrap();
    assert_eq!(count_files(&disk), 0);
}

//! The section scanner survives any record whose head has a valid checksum.
#![no_main]

use std::{path::Path, sync::Arc};

use coreguard_fuzz::{build_record, define_target, open_store};
use coreguard_store::{FileSystem, MemoryFileSystem, locate_shards, parse_untrusted_record};

fn check(data: &[u8]) {
    parse_untrusted_record(data).expect("the memory file system does not fail");
}

/// Cuts a stored record out of its section, from the body of its head on.
fn build_seeds() -> Vec<Vec<u8>> {
    let disk = MemoryFileSystem::new(0);
    open_store(&disk).unwrap().append(&[build_record(1)]).unwrap();
    let location = locate_shards(Arc::new(disk.clone()), Path::new("/data")).unwrap().remove(0);
    let mut section = vec![0; location.range.end as usize];
    disk.open(&location.path, false).unwrap().read_at(&mut section, 0).unwrap();
    let head_end = location.range.start as usize;
    let seeds: Vec<Vec<u8>> = (0..=u8::MAX)
        .filter_map(|head_len| {
            Some([&[head_len], &section[head_end.checked_sub(head_len.into())?..]].concat())
        })
        .filter(|input| parse_untrusted_record(input).unwrap() == 1)
        .collect();
    assert!(!seeds.is_empty(), "no suffix of the section parses as a record");
    seeds
}

define_target!(check, build_seeds);

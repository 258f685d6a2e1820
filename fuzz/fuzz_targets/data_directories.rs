//! A store whose files are damaged anywhere returns genuine data or an error.
//! The input is a list of edits: file, offset (u16) and the bits to invert, or 0 to truncate.
#![no_main]

use std::{
    path::{Path, PathBuf},
    sync::LazyLock,
};

use coreguard_fuzz::{build_record, define_target, open_store};
use coreguard_store::{FileSystem, Key, MemoryFileSystem};

const RECORD_COUNT: u8 = 14;

static DISK: LazyLock<(MemoryFileSystem, Vec<PathBuf>)> = LazyLock::new(|| {
    let disk = MemoryFileSystem::new(0);
    let store = open_store(&disk).unwrap();
    for id in 1..=RECORD_COUNT {
        store.append(&[build_record(id)]).unwrap();
        store.signing_log().record([id; 32], [id; 32], id.into(), 0).unwrap();
        store.maintain().unwrap();
    }
    store.files().write_state("name", b"value").unwrap();
    let directories = ["", "sections", "index", "state"].map(|name| Path::new("/data").join(name));
    let list_files = |directory: &PathBuf| -> Vec<PathBuf> {
        let names = disk.list(directory).unwrap();
        assert!(!names.is_empty(), "{} is empty", directory.display());
        names.into_iter().map(|name| directory.join(name)).collect()
    };
    let paths = directories.iter().flat_map(list_files).collect();
    (disk, paths)
});

fn check(data: &[u8]) -> Option<()> {
    let (disk, paths) = (DISK.0.snapshot(), &DISK.1);
    for &[file, low, high, mask] in data.as_chunks().0.iter().take(16) {
        let file = disk.open(&paths[usize::from(file) % paths.len()], false).unwrap();
        let offset = u64::from(u16::from_le_bytes([low, high])) % (file.get_len().unwrap() + 1);
        let mut byte = [0];
        file.read_at(&mut byte, offset).unwrap();
        if mask == 0 { file.set_len(offset) } else { file.write_at(&[byte[0] ^ mask], offset) }
            .unwrap();
    }
    let store = open_store(&disk).ok()?;
    _ = (store.scrub(1 << 20), store.maintain());
    for id in 1..=RECORD_COUNT {
        let expected = build_record(id);
        for found in store.find(Key::Package([id; 32])).unwrap_or_default() {
            assert_eq!(found.entry, expected.entry);
            assert!(
                store.read_shard(&found).ok().is_none_or(|shard| Some(shard) == expected.shard)
            );
        }
        let first_new_anchor = u32::from(RECORD_COUNT) + 1;
        assert!(
            store.signing_log().record([id; 32], [0; 32], id.into(), first_new_anchor).is_err()
        );
    }
    for summary in store.list(0..u32::MAX, None, None, 100).unwrap_or_default() {
        assert_eq!(summary.report_hash, [summary.anchor_slot as u8; 32]);
    }
    assert!(store.files().read_state("name").ok()?.is_none_or(|value| value == b"value"[..]));
    Some(())
}

fn build_seeds() -> Vec<Vec<u8>> {
    (0..DISK.1.len() as u8).map(|file| vec![file, 100, 0, 1]).collect()
}

define_target!(check, build_seeds);

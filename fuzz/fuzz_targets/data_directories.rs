//! A store whose files are damaged anywhere returns genuine data or an error.
//! The input is a list of edits: file, offset (u16) and the bits to invert, or 0 to truncate.
#![no_main]

use coreguard_store::UnreadableBlocks;
use std::{
    path::{Path, PathBuf},
    sync::LazyLock,
};

use bytes::Bytes;
use coreguard_fuzz::{build_record, define_target, open_store};
use coreguard_store::{
    EventAge, EventChunk, EventFileLimits, EventSpan, FileSystem, Key, MemoryFileSystem, StateFiles,
};

const RECORD_COUNT: u8 = 14;
/// The ledger's log has a second checkpoint from this item on, and the first event files are sealed.
const CHECKPOINT_ID: u8 = 10;
const EVENT_LIMITS: EventFileLimits = EventFileLimits { chunk_count: 6, slot_count: 100 };

fn build_item(id: u8) -> Bytes {
    vec![id; 20].into()
}

fn write_ledger(files: &StateFiles) {
    let (mut log, _) = files.open_checkpoint_log("ledger", UnreadableBlocks::Keep).unwrap();
    let events = files.open_event_files(EVENT_LIMITS).unwrap();
    for id in 1..=RECORD_COUNT {
        let items = [build_item(id)];
        if id == CHECKPOINT_ID { log.replace(&items) } else { log.append(&items) }.unwrap();
        let (indices, slots) = (id.into()..u64::from(id) + 1, id.into()..=id.into());
        let chunk = EventChunk { core: (id % 2).into(), indices, slots, content: build_item(id) };
        events.write_chunks(EventAge::Recent, &[chunk]).unwrap();
    }
}

fn check_ledger(files: &StateFiles) {
    if let Ok((_, items)) = files.open_checkpoint_log("ledger", UnreadableBlocks::Discard) {
        let generations = [1..=CHECKPOINT_ID - 1, CHECKPOINT_ID..=RECORD_COUNT];
        let generations = generations.map(|ids| Vec::from_iter(ids.map(build_item)));
        assert!(generations.iter().any(|generation| generation.starts_with(&items)));
    }
    let Ok(events) = files.open_event_files(EVENT_LIMITS) else { return };
    for id in 1..=RECORD_COUNT {
        match events.read_span((id % 2).into(), id.into(), Some(id.into())) {
            EventSpan::Stored(content) => assert_eq!(content, build_item(id)),
            span => assert!(matches!(span, EventSpan::Missing { .. }), "{span:?}"),
        }
    }
}

static DISK: LazyLock<(MemoryFileSystem, Vec<PathBuf>)> = LazyLock::new(|| {
    let disk = MemoryFileSystem::new(0);
    let store = open_store(&disk).unwrap();
    for id in 1..=RECORD_COUNT {
        store.append(&[build_record(id)]).unwrap();
        store.signing_log().record([id; 32], [id; 32], id.into(), 0).unwrap();
        store.maintain().unwrap();
    }
    store.files().write_state("name", b"value").unwrap();
    write_ledger(store.files());
    let directories =
        ["", "sections", "index", "state", "ledger"].map(|name| Path::new("/data").join(name));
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
    check_ledger(store.files());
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
    // The offsets are in a file's first block, a section's tail copies, and its packed commits.
    let list_edits = |file| [0, 0x10, 0x20, 0x30].map(|high| vec![file, 100, high, 1]);
    (0..DISK.1.len() as u8).flat_map(list_edits).collect()
}

define_target!(check, build_seeds);

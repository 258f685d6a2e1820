//! What the runner does to a data directory from outside its node.

use std::{
    collections::HashMap,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use coreguard_store::{OsFileSystem, invert_section_byte, locate_shards};
use rand::{Rng, seq::IndexedRandom};

/// Maps the error for an absent file to `None`.
pub(crate) fn allow_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Removes `directory` and its contents, if it exists.
pub fn remove_tree(directory: &Path) -> io::Result<()> {
    allow_absent(fs::remove_dir_all(directory)).map(drop)
}

/// Recreates the directories of `source` in `target`, and passes each file to `transfer`.
pub(super) fn transfer_tree(
    source: &Path,
    target: &Path,
    transfer: &impl Fn(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    fs::create_dir_all(target)?;
    for entry in allow_absent(fs::read_dir(source))?.into_iter().flatten() {
        let entry = entry?;
        let (source, target) = (entry.path(), target.join(entry.file_name()));
        if entry.file_type()?.is_dir() {
            transfer_tree(&source, &target, transfer)?;
        } else {
            transfer(&source, &target)?;
        }
    }
    Ok(())
}

/// Copies `source`, which nothing may be changing, to `target`.
pub fn copy_tree(source: &Path, target: &Path) -> io::Result<()> {
    transfer_tree(source, target, &|source, target| fs::copy(source, target).map(drop))
}

/// Returns the bytes allocated to `path` and everything under it. Files may vanish meanwhile.
pub fn measure_tree(path: &Path) -> u64 {
    const BLOCK_LEN: u64 = 512;
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    fs::metadata(path).map_or(0, |metadata| metadata.blocks() * BLOCK_LEN)
        + entries.map(|entry| measure_tree(&entry.path())).sum::<u64>()
}

/// Returns the length of each file under `directory`. Files may vanish meanwhile.
pub fn list_file_lens(directory: &Path) -> io::Result<HashMap<PathBuf, u64>> {
    let mut file_lens = HashMap::new();
    for entry in allow_absent(fs::read_dir(directory))?.into_iter().flatten() {
        let path = entry?.path();
        match allow_absent(fs::metadata(&path))? {
            Some(metadata) if metadata.is_dir() => file_lens.extend(list_file_lens(&path)?),
            metadata => file_lens.extend(metadata.map(|metadata| (path, metadata.len()))),
        }
    }
    Ok(file_lens)
}

/// Inverts one byte in each of a random `fraction` of the shards stored in `directory`.
pub fn corrupt_shards(directory: &Path, fraction: f64, rng: &mut impl Rng) -> io::Result<()> {
    let shards = locate_shards(Arc::new(OsFileSystem), directory).map_err(io::Error::other)?;
    let count = (shards.len() as f64 * fraction).ceil() as usize;
    for shard in shards.choose_multiple(rng, count).collect::<Vec<_>>() {
        let offset = rng.random_range(shard.range.clone());
        // The section may have expired, or its last record may still be being written.
        allow_absent(invert_section_byte(&OsFileSystem, &shard.path, offset))?;
    }
    Ok(())
}

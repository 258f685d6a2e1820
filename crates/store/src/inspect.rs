//! Access to section files without a [`Store`](crate::Store), for fault injection and fuzzing.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::{Buf, BufMut};

use crate::aligned::DIRECT_ALIGNMENT;
use crate::directory::{Directory, NamedFile, allow_absent};
use crate::frame::Salt;
use crate::identity::Header;
use crate::record::BlockReader;
use crate::sections::{Location, Sections, get_section_name};
use crate::tail_copy::{SECTION_COPY_OFFSETS, decode_copy};
use crate::{Entry, Error, FileSystem, Identity, MemoryFileSystem};

/// Where one stored shard is.
#[derive(Clone, Debug)]
pub struct ShardLocation {
    pub entry: Entry,
    /// The section file.
    pub path: PathBuf,
    /// The bytes of the proof, the bundle shard and the segment shards. [`invert_section_byte`] on
    /// any of them damages the shard and leaves the guarantee intact.
    pub range: Range<u64>,
}

/// Returns every shard in the data directory `directory`, oldest first, superseded ones included.
/// It takes no lock, so the node may be running.
pub fn locate_shards(
    file_system: Arc<dyn FileSystem>,
    directory: &Path,
) -> Result<Vec<ShardLocation>, Error> {
    let directory = Directory::new(file_system, directory.to_owned());
    let Some(header) = Header::load(&directory)? else { return Ok(Vec::new()) };
    let sections = Sections::open(directory, header)?;
    let mut locations = Vec::new();
    for section in sections.list_range(&(Location(0)..Location::MAX)) {
        let path = sections.directory.get_path(&get_section_name(section));
        let range = Location::new(section, 0)..Location::new(section, u64::MAX);
        // A running node may expire the section meanwhile.
        allow_absent(sections.scan(range, |record| {
            if record.shard_index().is_some() {
                let range = record.get_blocks_range();
                locations.push(ShardLocation { entry: record.entry, path: path.clone(), range });
            }
            Ok(())
        }))?;
    }
    Ok(locations)
}

/// Durably inverts the byte at `offset` of the section `path`, and its tail copies, through which a
/// start would otherwise read the original. It does not extend the file.
pub fn invert_section_byte(
    file_system: &dyn FileSystem,
    path: &Path,
    offset: u64,
) -> io::Result<()> {
    let file = NamedFile { file: file_system.open(path, false)?, path: path.to_owned() };
    let mut offsets = vec![offset];
    for start in SECTION_COPY_OFFSETS.map(|offset| offset as u64) {
        let data = file.read(start, DIRECT_ALIGNMENT).unwrap_or_default();
        let salt = Salt(data.clone().try_get_u64().unwrap_or_default());
        if let Some((block, tail)) = decode_copy(salt, &data, u64::MAX)
            && (block..block + tail.len() as u64).contains(&offset)
        {
            offsets.push(start);
        }
    }
    for offset in offsets {
        let mut byte = [0];
        if file.file.read_at(&mut byte, offset)? == 1 {
            file.file.write_at(&[!byte[0]], offset)?;
        }
    }
    file.file.sync()
}

/// The entry point for fuzzing: scans a section made from `data`, reads the blocks of every record
/// in it, and returns the record count. It must not panic.
///
/// A fuzzer cannot guess a checksum, so the first byte gives the number of bytes after it that are
/// wrapped in a valid head frame. The rest follows unchanged.
pub fn parse_untrusted_record(data: &[u8]) -> Result<usize, Error> {
    let Some((&head_len, data)) = data.split_first() else { return Ok(0) };
    let (head, rest) = data.split_at(data.len().min(head_len.into()));
    let salt = Salt(u64::from_be_bytes(*b"fuzzsalt"));
    let mut content = Vec::new();
    salt.encode_frame(&mut content, 0, |body| body.put_slice(head));
    content.put_slice(rest);

    let directory = Directory::new(Arc::new(MemoryFileSystem::new(0)), "/".into());
    let file = directory.replace_file(&get_section_name(0), &content)?;
    let mut record_count = 0;
    let identity = Identity { network_id: [0; 32], validator_key: [0; 32] };
    Sections::open(directory, Header { version: 1, identity, salt })?.scan(
        Location(0)..Location::MAX,
        |record| {
            let reader = BlockReader::new(&file, salt, &record);
            reader.read_shard();
            if let Some(last) = record.get_segment_count().checked_sub(1) {
                reader.read_segment_shards(&[last as u16, 0]);
            }
            record_count += 1;
            Ok(())
        },
    )?;
    Ok(record_count)
}

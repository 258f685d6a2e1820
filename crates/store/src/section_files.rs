//! What the section files were at start-up. They may be copies from different moments, or come from
//! an earlier data directory of the same validator, which had another salt.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};

use crate::aligned::DIRECT_ALIGNMENT;
use crate::directory::{Directory, NamedFile, allow_absent};
use crate::frame::Salt;
use crate::identity::Header;
use crate::record::CHECKSUM_LEN;
use crate::restored_file::RestoredTails;
use crate::sections::{get_section_name, list_sections};
use crate::tail_copy::SECTION_RECORDS_START;
use crate::{Error, Log};

/// A log of the sections that were indexed with another salt than the directory's.
const SALTS_FILE: &str = "state/section-salts";

pub struct SectionFile {
    pub salt: Salt,
    /// Whether existing runs describe another file of this number.
    pub is_replaced: bool,
    /// Only readable zeros follow this offset.
    pub content_len: u64,
    pub restored_tails: RestoredTails,
}

impl SectionFile {
    /// Returns the last offset at which a record can end. Its last checksum may end with zeros.
    pub fn get_max_end(&self) -> u64 {
        self.content_len + CHECKSUM_LEN as u64 - 1
    }
}

pub type SectionFiles = BTreeMap<u32, SectionFile>;

/// Examines every section, and fails if one has another owner or format than `header`.
pub fn examine_sections(directory: &Directory, header: Header) -> Result<SectionFiles, Error> {
    let items = Log::read(directory, header.salt, SALTS_FILE)?.into_iter();
    let indexed_salts: BTreeMap<_, _> = items
        .filter_map(|mut item| Some((item.try_get_u32().ok()?, Salt(item.try_get_u64().ok()?))))
        .collect();
    let mut files = SectionFiles::new();
    for number in list_sections(directory)? {
        let Some(file) = allow_absent(directory.open(&get_section_name(number)))? else { continue };
        let prefix = directory.salvage_range(&file, 0, SECTION_RECORDS_START)?;
        let salt = header.decode_section_salt(&prefix).map_err(|cause| Error::ForeignSection {
            path: file.path.clone(),
            cause: Box::new(cause),
        })?;
        let indexed_salt = *indexed_salts.get(&number).unwrap_or(&header.salt);
        let salt = salt.unwrap_or(indexed_salt);
        let restored_tails = RestoredTails::load(directory, &file, &prefix, salt)?;
        let content_len = measure_content(&restored_tails.apply(file))?;
        let is_replaced = salt.0 != indexed_salt.0;
        files.insert(number, SectionFile { salt, is_replaced, content_len, restored_tails });
    }
    Ok(files)
}

/// Records the salts of `files`. No run of a replaced file may remain.
pub fn save_salts(directory: &Directory, salt: Salt, files: &SectionFiles) -> Result<(), Error> {
    let items = files.iter().filter(|(_, file)| file.salt.0 != salt.0).map(|(number, file)| {
        let mut item = number.to_be_bytes().to_vec();
        item.put_u64(file.salt.0);
        item
    });
    Log::write_items(directory, salt, SALTS_FILE, &Vec::from_iter(items))
}

fn measure_content(file: &NamedFile) -> Result<u64, Error> {
    let mut end = file.get_len()?;
    while end > 0 {
        let start = (end - 1) / DIRECT_ALIGNMENT as u64 * DIRECT_ALIGNMENT as u64;
        let Ok(block) = file.read(start, (end - start) as usize) else { break };
        if let Some(index) = block.iter().rposition(|&byte| byte != 0) {
            return Ok(start + index as u64 + 1);
        }
        end = start;
    }
    Ok(end)
}

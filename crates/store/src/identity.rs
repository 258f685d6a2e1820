//! The header that binds a data directory to a format version, a network and a validator.
//!
//! It is the content of the `identity` file and the start of every section, so the loss of one
//! copy loses nothing. Later format versions must keep this layout.
//!
//! | Structure | Layout, with lengths in bytes |
//! |---|---|
//! | Header | `coreguard-store\n` 16, version 4, network ID 32, validator key 32, salt 8, checksum 8 (seed 0). |

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut};

use crate::directory::{Directory, IDENTITY_FILE, NamedFile, allow_absent};
use crate::frame::{Salt, compute_checksum};
use crate::sections::{get_section_name, list_sections};
use crate::{Error, Hash};

const MAGIC: &[u8; 16] = b"coreguard-store\n";
/// A directory keeps the oldest version that can hold its records, so that earlier releases open it.
const FORMAT_VERSIONS: RangeInclusive<u32> = 1..=2;
pub const HEADER_LEN: usize = 100;

/// The owner of a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub network_id: Hash,
    /// The validator's Ed25519 public key.
    pub validator_key: [u8; 32],
}

#[derive(Clone, Copy)]
pub struct Header {
    pub version: u32,
    pub identity: Identity,
    pub salt: Salt,
}

impl Header {
    pub fn encode(&self) -> Vec<u8> {
        let mut output = MAGIC.to_vec();
        output.put_u32(self.version);
        output.put_slice(&self.identity.network_id);
        output.put_slice(&self.identity.validator_key);
        output.put_u64(self.salt.0);
        output.put_u64(compute_checksum(0, &output));
        output
    }

    /// Returns `None` if `data` is damaged.
    fn decode(data: &[u8]) -> Result<Option<Self>, Error> {
        let Some((content, checksum)) = data.split_last_chunk() else { return Ok(None) };
        let is_intact =
            data.len() == HEADER_LEN && compute_checksum(0, content).to_be_bytes() == *checksum;
        let Some(mut fields) = content.strip_prefix(MAGIC).filter(|_| is_intact) else {
            return Ok(None);
        };
        let version = fields.get_u32();
        if !FORMAT_VERSIONS.contains(&version) {
            return Err(Error::UnsupportedVersion {
                found: version,
                supported: *FORMAT_VERSIONS.end(),
            });
        }
        let mut identity = Identity { network_id: [0; 32], validator_key: [0; 32] };
        fields.copy_to_slice(&mut identity.network_id);
        fields.copy_to_slice(&mut identity.validator_key);
        Ok(Some(Self { version, identity, salt: Salt(fields.get_u64()) }))
    }

    /// Returns `None` if the header that `file` starts with is damaged or unreadable.
    fn read(file: &NamedFile) -> Result<Option<Self>, Error> {
        Self::decode(&file.read(0, HEADER_LEN).unwrap_or_default())
    }

    /// Returns the first intact copy of the header, or `None` if `directory` is new.
    pub fn load(directory: &Directory) -> Result<Option<Self>, Error> {
        let identity_file = allow_absent(directory.open(IDENTITY_FILE))?;
        if let Some(header) = identity_file.as_ref().map(Self::read).transpose()?.flatten() {
            return Ok(Some(header));
        }
        let sections = list_sections(directory)?;
        // An older section may come from an earlier directory, whose salt no other file has.
        for &section in sections.iter().rev() {
            let file = directory.open(&get_section_name(section))?;
            if let Some(header) = Self::read(&file)? {
                return Ok(Some(header));
            }
        }
        if identity_file.is_some() || !sections.is_empty() {
            return Err(Error::DamagedFile { path: directory.get_path(IDENTITY_FILE) });
        }
        Ok(None)
    }

    /// Returns the salt of the section that starts with `prefix` and must have this header's owner, or
    /// `None` if its own header is damaged.
    pub fn decode_section_salt(&self, prefix: &[u8]) -> Result<Option<Salt>, Error> {
        let Some(header) = Self::decode(&prefix[..prefix.len().min(HEADER_LEN)])? else {
            return Ok(None);
        };
        header.check_owner(self.identity)?;
        Ok(Some(header.salt))
    }

    fn check_owner(&self, expected: Identity) -> Result<(), Error> {
        let found = self.identity;
        if found.network_id != expected.network_id {
            let (found, expected) = (found.network_id, expected.network_id);
            return Err(Error::WrongNetwork { found, expected });
        }
        if found.validator_key != expected.validator_key {
            let (found, expected) = (found.validator_key, expected.validator_key);
            return Err(Error::WrongValidator { found, expected });
        }
        Ok(())
    }

    /// Checks that `directory` belongs to `expected`, or claims it if it is new.
    pub fn load_or_create(directory: &Directory, expected: Identity) -> Result<Self, Error> {
        let header = Self::load(directory)?.unwrap_or_else(|| Self {
            version: *FORMAT_VERSIONS.start(),
            identity: expected,
            salt: Salt(directory.file_system.generate_salt()),
        });
        header.check_owner(expected)?;
        let encoded = header.encode();
        if !directory.read_file(IDENTITY_FILE).is_ok_and(|data| data.as_deref() == Some(&encoded)) {
            directory.replace_file(IDENTITY_FILE, &encoded)?;
        }
        Ok(header)
    }
}

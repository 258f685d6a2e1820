//! `network.json`: everything needed to join a network or to verify its receipts.

use jam_std_common::hash_encoded;
use serde::{Deserialize, Serialize};
use serde_with::serde_as;

use crate::{Hash, Parameters, Public, RosterError, ScheduleRecord, codec::Encode, hex::Hex};

/// The hash of a [`NetworkSpec`]. It is part of the ALPN, of each package and of each signature
/// that JAM does not define.
pub type NetworkId = Hash;

const FORMAT_VERSION: u8 = 1;

/// The contents of `network.json`.
#[serde_as]
#[derive(Clone, Debug, Encode, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkSpec {
    version: u8,
    parameters: Parameters,
    #[serde_as(as = "Hex")]
    authority: Public,
    first_record: ScheduleRecord,
}

/// Why a network specification is unusable.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum NetworkError {
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    #[error("version is {0}, but this release reads version {FORMAT_VERSION}")]
    Version(u8),
    #[error("{0}")]
    Parameters(String),
    #[error("first_record must start at epoch 0 and cover at least one epoch")]
    FirstRecordRange,
    #[error("first_record is invalid: {0}")]
    Roster(#[from] RosterError),
}

/// A validated [`NetworkSpec`] and its ID.
#[derive(Clone, Debug)]
pub struct Network {
    spec: NetworkSpec,
    id: NetworkId,
}

impl Network {
    /// Creates a network. `authority` signs the record after `first_record`.
    pub fn new(
        parameters: Parameters,
        authority: Public,
        first_record: ScheduleRecord,
    ) -> Result<Self, NetworkError> {
        parameters.validate().map_err(NetworkError::Parameters)?;
        if first_record.first_epoch != 0 || first_record.epoch_count == 0 {
            return Err(NetworkError::FirstRecordRange);
        }
        first_record.roster.validate(&parameters)?;
        let spec = NetworkSpec { version: FORMAT_VERSION, parameters, authority, first_record };
        Ok(Self { id: hash_encoded(&spec), spec })
    }

    /// Parses the text of `network.json`.
    pub fn from_json(text: &str) -> Result<Self, NetworkError> {
        let spec: NetworkSpec = serde_json::from_str(strip_byte_order_mark(text))?;
        if spec.version != FORMAT_VERSION {
            return Err(NetworkError::Version(spec.version));
        }
        Self::new(spec.parameters, spec.authority, spec.first_record)
    }

    /// Returns the text of `network.json`.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(&self.spec).expect("the specification has no map keys") + "\n"
    }

    /// Returns the network ID.
    pub fn id(&self) -> NetworkId {
        self.id
    }

    /// Returns the fixed parameters.
    pub fn parameters(&self) -> &Parameters {
        &self.spec.parameters
    }

    /// Returns the first authority's key.
    pub fn authority(&self) -> Public {
        self.spec.authority
    }

    /// Returns the record that starts at epoch 0. The network ID authenticates it.
    pub fn first_record(&self) -> &ScheduleRecord {
        &self.spec.first_record
    }
}

/// Some editors start a UTF-8 file with U+FEFF.
pub(crate) fn strip_byte_order_mark(text: &str) -> &str {
    text.trim_start_matches('\u{feff}')
}

//! The desired-state file: what the authority moves the schedule towards.

use std::{
    collections::BTreeMap, fmt, io, net::SocketAddr, ops::RangeInclusive, str::FromStr, sync::Arc,
};

use coreguard_ledger::MAX_LISTED_ENTRIES;
use coreguard_protocol::{
    BLOCK_MS_RANGE, BYTES_PER_SLOT_RANGE, CORE_BUILDER_CAPACITY, CodeHash, CoreBudget, CoreIndex,
    DEFAULT_BLOCK_MS, DEFAULT_PACKAGES_PER_SLOT, HostPort, PACKAGES_PER_SLOT_RANGE, Parameters,
    Public, Quota, Roster, RosterError, Signature, Validator,
    codec::Encode,
    development,
    hex::{Hex, parse_hex, to_hex},
    is_weak_key,
    messages::MAX_RECORD_LIST_LEN,
};
use coreguard_refine::{BuilderAuthorizer, Program, get_pvm_code_hash};
use jam_std_common::bandersnatch;
use serde::{Deserialize, Deserializer, Serialize, de::Error as _};
use serde_with::{DeserializeFromStr, SerializeDisplay, serde_as};

use super::{Removals, Target, UNLIMITED, resolver::Lookup};

/// A record that fits no message could be signed but never sent, and receipts embed several.
const MAX_ROSTER_LEN: usize = MAX_RECORD_LIST_LEN / 8;

/// The contents of a desired-state TOML file.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DesiredState<V = Validator> {
    /// The active programs. The default is the built-in ones and `pvm`, but the authority adds
    /// `publish-transposed` to a schedule only if the file names it.
    #[serde(default = "ProgramId::get_builtins")]
    pub programs: Vec<ProgramId>,
    /// The time between two blocks of the ledger. Without it, the schedule keeps its value.
    pub block_ms: Option<u32>,
    /// The packages that a core admits per slot. Without it, the schedule keeps its value.
    pub packages_per_slot: Option<u32>,
    /// The bytes that a core admits per slot. Without it, the schedule keeps its value.
    pub bytes_per_slot: Option<u32>,
    /// The key that takes over from the running authority.
    #[serde_as(as = "Option<Hex>")]
    pub next_authority: Option<Public>,
    /// That key's [proof of possession](super::prove_possession).
    #[serde_as(as = "Option<Hex>")]
    pub next_authority_proof: Option<Signature>,
    /// What the schedule may lose: each is a builder's key, or its authorizer hash on one core.
    #[serde_as(as = "Vec<Hex>")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked: Vec<[u8; 32]>,
    /// Who may submit to which cores.
    #[serde(default)]
    pub rollups: Vec<Rollup>,
    /// The validators, by index.
    pub validators: Vec<V>,
}

/// A [`Validator`] as the file has it, whose address may be a DNS name.
#[serde_as]
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ValidatorEntry {
    #[serde_as(as = "Hex")]
    ed25519: Public,
    #[serde_as(as = "Hex")]
    bandersnatch: bandersnatch::Public,
    address: HostPort,
}

/// One builder key and the cores that accept it.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rollup {
    /// The builder's Ed25519 public key.
    #[serde_as(as = "Hex")]
    pub builder: Public,
    /// Its own core and any fallback cores.
    pub cores: Vec<CoreIndex>,
    /// Its limit on each of `cores`. [`UNLIMITED`] removes a limit that the schedule has.
    #[serde(default, deserialize_with = "deserialize_quota")]
    pub quota: Option<Quota>,
}

fn deserialize_quota<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Quota>, D::Error> {
    let mut table = toml::Table::deserialize(input)?;
    for (_, limit) in table.iter_mut().filter(|(_, limit)| limit.as_str() == Some("unlimited")) {
        *limit = UNLIMITED.get().into();
    }
    table.try_into().map(Some).map_err(|error| D::Error::custom(error.to_string().trim_end()))
}

/// A code hash, written as hexadecimal text or as the name of a built-in program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct ProgramId(pub CodeHash);

/// Refuses a `packages_per_slot` with which all cores admit more than one full list per second, the
/// rate that distant validators sustain. The default and `old_value` stay valid.
pub(super) fn check_ledger_capacity(
    parameters: &Parameters,
    roster: &Roster,
    old_value: u32,
) -> Result<(), DesiredStateError> {
    let slot_capacity = MAX_LISTED_ENTRIES as u64 * u64::from(parameters.slot_ms) / 1_000;
    let core_capacity = u32::try_from(slot_capacity / u64::from(parameters.core_count()));
    let max_value = core_capacity.unwrap_or(u32::MAX).max(DEFAULT_PACKAGES_PER_SLOT);
    match roster.get_packages_per_slot() {
        value if value <= max_value.max(old_value) => Ok(()),
        value => Err(DesiredStateError::ExceedsLedger { value, max_value }),
    }
}

/// Why a desired state is unusable.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum DesiredStateError {
    #[error("{0}")]
    Toml(String),
    #[error("builder {} lists core {core}, but the core count is {core_count}", to_hex(.builder))]
    UnknownCore { builder: Public, core: CoreIndex, core_count: CoreIndex },
    #[error("builder {} lists core {core} twice, with different quotas", to_hex(.builder))]
    ConflictingQuotas { builder: Public, core: CoreIndex },
    #[error("builder {} lists core {core}, but is in `revoked`; delete one of the two", to_hex(.builder))]
    RevokedRollup { builder: Public, core: CoreIndex },
    #[error("{name} is {value}, but must be from {} to {}", .range.start(), .range.end())]
    OutOfRange { name: &'static str, value: u32, range: RangeInclusive<u32> },
    #[error(
        "packages_per_slot is {value}, but the ledger lists at most {max_value} for each core and slot"
    )]
    ExceedsLedger { value: u32, max_value: u32 },
    #[error("it may be truncated, because it omits {0}")]
    Omission(String),
    #[error("it may be truncated, because it ends in a number; end its last line with a newline")]
    UnterminatedNumber,
    #[error(
        "validator {index} has address {address}, but needs an IP and port that peers can dial"
    )]
    UnspecifiedAddress { index: usize, address: SocketAddr },
    #[error("validator {index} has address {address}, which does not resolve: {error}")]
    UnresolvedAddress { index: usize, address: HostPort, error: io::Error },
    #[error("validators {first_index} and {index} both have address {address}")]
    DuplicateAddress { first_index: usize, index: usize, address: SocketAddr },
    #[error("anyone can sign for key {}; use a key from `coreguard keygen`", to_hex(.0))]
    WeakKey(Public),
    #[error("key {} is a well-known development key; use a key from `coreguard keygen`", to_hex(.0))]
    DevelopmentKey(Public),
    #[error(
        "the roster has {0} bytes, but the limit is {MAX_ROSTER_LEN}; list fewer rollups or cores"
    )]
    Oversize(usize),
    #[error(transparent)]
    Roster(#[from] RosterError),
}

impl From<toml::de::Error> for DesiredStateError {
    /// `error` holds the whole text, which may be a key file's.
    fn from(error: toml::de::Error) -> Self {
        Self::Toml(coreguard_runtime::mask_secrets(&error.to_string()))
    }
}

impl DesiredState<ValidatorEntry> {
    pub(super) fn parse(text: &str) -> Result<Self, DesiredStateError> {
        let state = toml::from_str(text)?;
        // A number is the only value whose prefix is valid, and one more digit then changes it.
        let extended = format!("{text}0").parse::<toml::Table>();
        if extended.is_ok_and(|extended| text.parse() != Ok(extended)) {
            return Err(DesiredStateError::UnterminatedNumber);
        }
        Ok(state)
    }

    pub(super) fn list_addresses(&self) -> Vec<HostPort> {
        self.validators.iter().map(|entry| entry.address.clone()).collect()
    }

    /// Returns the result for each of [`Self::list_addresses`]. It blocks for DNS names.
    pub(super) fn resolve_blocking(&self) -> Vec<Lookup> {
        self.validators.iter().map(|entry| entry.address.resolve()).collect()
    }

    /// Overwrites each of `validators` whose entry has an address in `lookups`.
    pub(super) fn copy_resolved(&self, lookups: &[Lookup], validators: &mut [Validator]) {
        for ((entry, lookup), validator) in self.validators.iter().zip(lookups).zip(validators) {
            if let (&ValidatorEntry { ed25519, bandersnatch, .. }, Ok(addresses)) = (entry, lookup)
                && let Ok(address) =
                    HostPort::select_address(addresses.clone(), Some(validator.address.into()))
            {
                *validator = Validator { ed25519, bandersnatch, address: address.into() };
            }
        }
    }

    /// Returns the state with the addresses in `lookups`. A validator of `scheduled` whose name does
    /// not resolve keeps its address, so that one expired domain cannot stop the authority.
    pub(super) fn apply_lookups(
        self,
        lookups: Vec<Lookup>,
        scheduled: &[Validator],
    ) -> Result<DesiredState, DesiredStateError> {
        let Self {
            programs,
            block_ms,
            packages_per_slot,
            bytes_per_slot,
            next_authority,
            next_authority_proof,
            revoked,
            rollups,
            validators,
        } = self;
        let apply_lookup = |(index, (entry, lookup)): (usize, (_, Lookup))| {
            let ValidatorEntry { ed25519, bandersnatch, address } = entry;
            // A successor takes the IP version of its predecessor.
            let previous = scheduled.get(index).map(|old| SocketAddr::from(old.address));
            let lookup = lookup.and_then(|addresses| {
                let selected = HostPort::select_address(addresses, previous)?;
                // A lookup succeeds even if only one of its A and AAAA queries does.
                if address.to_literal().is_none()
                    && previous.is_some_and(|previous| previous.is_ipv6() != selected.is_ipv6())
                {
                    return Err(io::Error::other(format!(
                        "it gives {selected}, but only a literal address changes the IP version"
                    )));
                }
                Ok(selected)
            });
            let address = match (lookup, scheduled.iter().find(|old| old.ed25519 == ed25519)) {
                (Ok(resolved), _) => resolved.into(),
                (Err(error), Some(old)) => {
                    tracing::warn!(index, %address, %error, "cannot resolve a validator's address");
                    old.address
                }
                (Err(error), None) => {
                    return Err(DesiredStateError::UnresolvedAddress { index, address, error });
                }
            };
            Ok(Validator { ed25519, bandersnatch, address })
        };
        let entries = validators.into_iter().zip(lookups).enumerate();
        let validators = entries.map(apply_lookup).collect::<Result<_, _>>()?;
        Ok(DesiredState {
            programs,
            block_ms,
            packages_per_slot,
            bytes_per_slot,
            next_authority,
            next_authority_proof,
            revoked,
            rollups,
            validators,
        })
    }
}

impl DesiredState {
    /// Parses the text of a desired-state file. It blocks while it resolves DNS names.
    pub fn from_toml(text: &str) -> Result<Self, DesiredStateError> {
        let state = DesiredState::parse(text)?;
        let lookups = state.resolve_blocking();
        state.apply_lookups(lookups, &[])
    }

    /// Returns the rollups in the text of a desired-state file, and resolves no DNS name.
    pub fn parse_rollups(text: &str) -> Result<Vec<Rollup>, DesiredStateError> {
        Ok(DesiredState::parse(text)?.rollups)
    }

    /// Returns the text of a desired-state file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML representation")
    }

    /// Returns the roster and the next authority that the state describes.
    pub fn to_target(&self, parameters: &Parameters) -> Result<Target, DesiredStateError> {
        let Self { next_authority, next_authority_proof, .. } = *self;
        let (roster, removals) = self.build_roster(parameters)?;
        Ok(Target { roster: Arc::new(roster), next_authority, next_authority_proof, removals })
    }

    /// Returns the roster that the state describes. The order of rollups and programs is irrelevant.
    pub fn to_roster(&self, parameters: &Parameters) -> Result<Roster, DesiredStateError> {
        let (roster, _) = self.build_roster(parameters)?;
        check_ledger_capacity(parameters, &roster, 0)?;
        Ok(roster)
    }

    fn build_roster(
        &self,
        parameters: &Parameters,
    ) -> Result<(Roster, Removals), DesiredStateError> {
        let core_count = parameters.core_count();
        let mut removals = Removals::default();
        for &value in &self.revoked {
            let builder = value.into();
            let hashes = (0..core_count).map(|core| BuilderAuthorizer { core, builder }.hash());
            removals.revoked_authorizers.extend(hashes.chain([value.into()]));
        }
        let mut authorizers = vec![Vec::new(); core_count.into()];
        let mut quotas = BTreeMap::new();
        for &Rollup { builder, ref cores, quota } in &self.rollups {
            for &core in cores {
                let hash = BuilderAuthorizer { core, builder }.hash();
                // Otherwise a prefix without this entry would be a valid revocation.
                if removals.revoked_authorizers.contains(&hash) {
                    return Err(DesiredStateError::RevokedRollup { builder, core });
                }
                if quotas.insert(hash, quota).is_some_and(|other| other != quota) {
                    return Err(DesiredStateError::ConflictingQuotas { builder, core });
                }
                let quota = removals.lift_limits(hash, quota.unwrap_or_default());
                (authorizers.get_mut(usize::from(core)))
                    .ok_or(DesiredStateError::UnknownCore { builder, core, core_count })?
                    .extend([hash].into_iter().chain(quota.to_entry(hash)));
            }
        }
        let mut roster = Roster {
            validators: self.validators.clone(),
            authorizers: authorizers.into_iter().map(sort_unique).collect(),
            code_hashes: sort_unique(self.programs.iter().map(|program| program.0).collect()),
        };
        // A package is charged R times a fixed length, so a lower budget would refuse every one.
        let (min_len, max_len) = BYTES_PER_SLOT_RANGE.into_inner();
        let min_charged_len =
            CoreBudget::new(parameters, &roster).get_charged_len(min_len as usize, 0) as u32;
        for (name, value, range) in [
            ("block_ms", self.block_ms, BLOCK_MS_RANGE),
            ("packages_per_slot", self.packages_per_slot, PACKAGES_PER_SLOT_RANGE),
            ("bytes_per_slot", self.bytes_per_slot, min_charged_len..=max_len),
        ] {
            if let Some(value) = value.filter(|value| !range.contains(value)) {
                return Err(DesiredStateError::OutOfRange { name, value, range });
            }
        }
        roster.set_block_ms(self.block_ms.unwrap_or(DEFAULT_BLOCK_MS));
        roster.set_packages_per_slot(self.packages_per_slot.unwrap_or(DEFAULT_PACKAGES_PER_SLOT));
        roster.set_bytes_per_slot(self.bytes_per_slot);
        roster.validate(parameters)?;
        if roster.encoded_size() > MAX_ROSTER_LEN {
            return Err(DesiredStateError::Oversize(roster.encoded_size()));
        }
        self.check_addresses()?;
        let keys = (self.validators.iter().map(|validator| validator.ed25519))
            .chain(self.rollups.iter().map(|rollup| rollup.builder))
            .chain(self.next_authority);
        for key in keys {
            if is_weak_key(key) {
                return Err(DesiredStateError::WeakKey(key));
            }
            if !parameters.is_development && development::is_development_key(key) {
                return Err(DesiredStateError::DevelopmentKey(key));
            }
        }
        report_oversubscribed_cores(&roster);
        Ok((roster, removals))
    }

    /// A wrong address cannot be corrected for the epochs that are already signed.
    fn check_addresses(&self) -> Result<(), DesiredStateError> {
        let mut indices_by_address = BTreeMap::new();
        for (index, validator) in self.validators.iter().enumerate() {
            let address = SocketAddr::from(validator.address);
            if address.ip().is_unspecified() || address.port() == 0 {
                return Err(DesiredStateError::UnspecifiedAddress { index, address });
            }
            if let Some(first_index) = indices_by_address.insert(address, index) {
                return Err(DesiredStateError::DuplicateAddress { first_index, index, address });
            }
        }
        Ok(())
    }
}

/// It is no error, because a fallback core seldom gets the packages of all its builders at once.
fn report_oversubscribed_cores(roster: &Roster) {
    let cores = Vec::from_iter(
        (roster.list_oversubscribed_cores().into_iter())
            .map(|(core, builder_count)| format!("core {core} has {builder_count}")),
    );
    if !cores.is_empty() {
        tracing::warn!(
            "a core admits a package in every slot from at most {CORE_BUILDER_CAPACITY} builders, \
             and refuses further ones as RateLimited, but {}",
            cores.join(", ")
        );
    }
}

fn sort_unique<T: Ord>(mut items: Vec<T>) -> Vec<T> {
    items.sort();
    items.dedup();
    items
}

fn list_named_programs() -> [(&'static str, CodeHash); 4] {
    [
        ("compute", Program::Compute.code_hash()),
        ("publish", Program::Publish.code_hash()),
        ("publish-transposed", Program::PublishTransposed.code_hash()),
        ("pvm", get_pvm_code_hash()),
    ]
}

impl ProgramId {
    /// Returns the IDs of the built-in programs, and `pvm`, which permits every PVM program.
    pub fn get_builtins() -> Vec<Self> {
        list_named_programs().map(|(_, code_hash)| Self(code_hash)).into()
    }
}

impl FromStr for ProgramId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match list_named_programs().iter().find(|(name, _)| text.trim().eq_ignore_ascii_case(name)) {
            Some(&(_, code_hash)) => Ok(Self(code_hash)),
            None => parse_hex(text).map(Self).map_err(|error| {
                format!("program {text:?} is not \"compute\", \"publish\", \"publish-transposed\", \"pvm\" or a code hash: {error}")
            }),
        }
    }
}

impl fmt::Display for ProgramId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match list_named_programs().iter().find(|(_, code_hash)| *code_hash == self.0) {
            Some((name, _)) => formatter.write_str(name),
            None => formatter.write_str(&to_hex(&self.0)),
        }
    }
}

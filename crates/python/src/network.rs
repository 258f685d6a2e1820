//! A network's files: `network.json`, keys and receipts.

use std::{
    collections::BTreeMap,
    fmt::Display,
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use coreguard_client::Error;
use coreguard_protocol::{
    self as protocol, ChainView, CoreIndex, NetworkId, Receipt, Schedule, Seed, Slot, hex::to_hex,
};
use coreguard_runtime::{
    Clock, SystemClock, format_unreadable_path, mask_secrets, read_limited_text,
};
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::{
    errors::{Exception, Result},
    values::{Value, convert_receipt},
};

/// For each network, the clock of the client that last called `sync_clock`. `build_package` has no
/// client, and must anchor by that clock.
pub static SYNCED_CLOCKS: Mutex<BTreeMap<NetworkId, Arc<dyn Clock>>> = Mutex::new(BTreeMap::new());

/// A network's identity, and the schedule records that are known to be true.
#[pyclass(frozen, module = "coreguard")]
pub struct Network(pub Schedule);

impl Network {
    pub fn check_core(&self, core: i64) -> Result<CoreIndex> {
        let core_count = self.0.parameters().core_count();
        CoreIndex::try_from(core).ok().filter(|&core| core < core_count).ok_or_else(|| {
            let last_core = core_count - 1;
            Exception::from_invalid_argument(format!("core is {core}, expected 0 to {last_core}"))
        })
    }
}

#[pymethods]
impl Network {
    /// Reads a `network.json`.
    #[staticmethod]
    fn load(path: PathBuf) -> Result<Self> {
        let network = parse_file(&path, "a network file", protocol::Network::from_json)?;
        Ok(Self(Schedule::new(network)))
    }

    /// Parses the text of a `network.json`.
    #[new]
    fn new(text: &str) -> Result<Self> {
        let network = protocol::Network::from_json(text)
            .map_err(|error| Exception::from_invalid_data(mask_secrets(&error.to_string())))?;
        Ok(Self(Schedule::new(network)))
    }

    #[getter]
    fn id(&self) -> NetworkId {
        self.0.network().id()
    }

    #[getter]
    pub fn parameters(&self) -> Parameters {
        Parameters { network_id: self.id(), values: self.0.parameters().clone() }
    }

    fn __getnewargs__(&self) -> (String,) {
        (self.0.network().to_json(),)
    }

    fn __repr__(&self) -> String {
        format!("<Network {}>", to_hex(&self.id()))
    }
}

/// The constants of a network.
#[pyclass(frozen, module = "coreguard._native")]
pub struct Parameters {
    network_id: NetworkId,
    values: protocol::Parameters,
}

#[pymethods]
impl Parameters {
    #[getter]
    fn validator_count(&self) -> u16 {
        self.values.validator_count
    }

    #[getter]
    fn core_count(&self) -> CoreIndex {
        self.values.core_count()
    }

    #[getter]
    fn slot_ms(&self) -> u32 {
        self.values.slot_ms
    }

    /// Returns the slot of the local clock, unless `Client.sync_clock` has found the network ahead.
    pub fn get_current_slot(&self) -> Slot {
        let synced_time = SYNCED_CLOCKS.lock().get(&self.network_id).map(|clock| clock.now());
        self.values.get_slot(synced_time.unwrap_or_else(|| SystemClock.now()))
    }

    /// Returns the first slot in which a package of `anchor_slot` is no longer retained.
    fn get_retention_end_slot(&self, anchor_slot: Slot) -> Slot {
        self.values.get_expiry_slot(anchor_slot)
    }
}

/// Returns the Ed25519 secret of a `coreguard keygen` file.
#[pyfunction]
pub fn load_secret_key(path: PathBuf) -> Result<[u8; 32]> {
    let seed = parse_file(&path, "a key file", str::parse::<Seed>)?;
    Ok(seed.derive_signing_key().to_secret_bytes())
}

/// Decodes and verifies the `contents` of a receipt file, offline.
///
/// Raises `UnconfirmedReceiptError` if it needs validators that `network` does not name. With
/// `allow_unconfirmed` it accepts those, although a retired authority key can invent them.
#[pyfunction]
#[pyo3(signature = (network, contents, *, allow_unconfirmed = false))]
pub fn verify_receipt(
    py: Python<'_>,
    network: &Network,
    contents: bytes::Bytes,
    allow_unconfirmed: bool,
) -> Result<Value> {
    let verify =
        if allow_unconfirmed { Receipt::verify_unconfirmed } else { Receipt::verify_with_schedule };
    py.detach(|| {
        let receipt = Receipt::from_bytes(&contents).map_err(Error::from)?;
        verify(receipt.clone(), &network.0).map_err(Error::from)?;
        Ok(convert_receipt(&receipt))
    })
}

/// Raises `OSError` if `path` is unreadable, and `InvalidDataError` if it is not `description`.
fn parse_file<T, E: Display>(
    path: &Path,
    description: &str,
    parse: impl FnOnce(&str) -> std::result::Result<T, E>,
) -> Result<T> {
    let to_invalid_data = |error: &dyn Display| {
        let cause = mask_secrets(&error.to_string());
        Exception::from_invalid_data(format!("{} is not {description}: {cause}", path.display()))
    };
    match File::open(path).and_then(read_limited_text) {
        Ok(text) => parse(&text).map_err(|error| to_invalid_data(&error)),
        Err(error) if error.raw_os_error().is_none() => Err(to_invalid_data(&error)),
        Err(error) => Err(convert_read_error(path, error)),
    }
}

pub fn convert_read_error(path: &Path, error: io::Error) -> Exception {
    let message = format!("cannot read {}: {error}", format_unreadable_path(path));
    PyErr::from(io::Error::new(error.kind(), message)).into()
}
